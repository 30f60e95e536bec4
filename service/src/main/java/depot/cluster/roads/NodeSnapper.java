package depot.cluster.roads;

import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PurgePoint;
import depot.cluster.partition.SummarySource;
import depot.formats.RoadMapListing;
import depot.plan.ShardId;
import depot.query.HeapBudget;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.StopDemandCache;
import depot.query.StopDemandCache.Subject;
import depot.roads.StopPages;
import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import depot.runtime.Timing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Snaps the drops of this node's replicas: for a query, and beforehand in the background, to each
/// map that has a name and for each recent question. It fetches only the pages of stops that those
/// drops need. If one cannot be had, the replica does not answer.
final class NodeSnapper implements SummarySource {
  private static final Logger log = LoggerFactory.getLogger(NodeSnapper.class);

  /// About 20 MB for each thread that snaps. Drops come in Z-order, so few pages are in use at
  /// once.
  private static final int MAX_PAGES_IN_MEMORY = 64;

  private static final int MAX_RECENT_SUBJECTS = 2;

  private final Topology topology;
  private final PartitionHost partitions;
  private final MapList list;
  private final BlockExchange blocks;
  private final StopDemandCache cache = new StopDemandCache(HeapBudget.OF_PROCESS, this::stopsOf);
  private final SequencedMap<ByteBuffer, Subject> recent = new LinkedHashMap<>();

  private final AtomicReference<String> lastFailure = new AtomicReference<>("");

  /// A cluster without maps has no thread for them.
  private @Nullable PeriodicTask task;

  private volatile boolean closed;

  NodeSnapper(Topology topology, PartitionHost partitions, MapList list, BlockExchange blocks) {
    this.topology = topology;
    this.partitions = partitions;
    this.list = list;
    this.blocks = blocks;
  }

  @Override
  public <R> Optional<R> answer(PartitionQuery<R> query, PartitionSnapshot snapshot) {
    return Subject.of(query)
        .map(subject -> {
          remember(subject);
          return cache.answer(
              query,
              snapshot,
              (version, reader) ->
                  partitions
                      .read(snapshot.shard(), version, unlessCancelled(reader))
                      .flatMap(found -> found));
        });
  }

  @Override
  public void purge(PurgePoint point) {
    cache.purge(point.shard(), point.removal());
  }

  synchronized void wake() {
    if (task != null) {
      task.wake();
    } else if (!closed && !list.known().isEmpty()) {
      task =
          PeriodicTask.withFixedDelay(
              Threads.daemon("snapping"),
              Duration.ZERO,
              Timing.Planning.SUMMARY_UPKEEP_DELAY,
              this::prepareAll);
    }
  }

  synchronized void close() {
    closed = true;
    if (task != null) {
      task.close();
    }
  }

  private synchronized void remember(Subject subject) {
    recent.putLast(subject.key(), subject);
    if (recent.size() > MAX_RECENT_SUBJECTS) {
      recent.pollFirstEntry();
    }
  }

  private synchronized Map<ByteBuffer, Subject> wanted() {
    List<RoadMapListing> maps = list.known();
    var wanted = new LinkedHashMap<>(recent.reversed());
    wanted
        .values()
        .removeIf(subject -> maps.stream().noneMatch(map -> map.answersTo(subject.mapHash())));
    maps.stream()
        .filter(map -> !map.names().isEmpty())
        .map(map -> new Subject(map.hash(), List.of()))
        .forEach(subject -> wanted.putIfAbsent(subject.key(), subject));
    return wanted;
  }

  private void prepareAll() {
    Map<ByteBuffer, Subject> wanted = wanted();
    cache.retain((subject, shard) ->
        wanted.containsKey(subject) && partitions.statistics(shard).isPresent());
    for (Subject subject : wanted.values()) {
      IntStream.range(0, topology.map().partitions())
          .mapToObj(topology.map()::shards)
          .flatMap(List::stream)
          .takeWhile(_ -> cache.hasRoom() && !closed)
          .forEach(shard -> prepare(shard, subject));
    }
  }

  private void prepare(ShardId shard, Subject subject) {
    Runnable pace = partitions.yieldToPlans();
    Runnable yieldPoint =
        () -> {
          pace.run();
          if (closed) {
            throw new CancellationException("the node is shutting down");
          }
        };
    Function<PartitionSnapshot, Boolean> snap =
        snapshot -> {
          cache.prepare(
              subject, snapshot.mapSegments(segment -> segment.withYieldPoint(yieldPoint)));
          return true;
        };
    var _ =
        partitions
            .statistics(shard)
            .flatMap(now -> partitions.read(shard, now.version(), () -> {}, unlessCancelled(snap)));
  }

  /// The store must not take a cancellation for a failed read.
  private static <R> Function<PartitionSnapshot, Optional<R>> unlessCancelled(
      Function<PartitionSnapshot, R> reader) {
    return snapshot -> {
      try {
        return Optional.of(reader.apply(snapshot));
      } catch (CancellationException _) {
        return Optional.empty();
      }
    };
  }

  private StopPages stopsOf(String hash) {
    MapManifest manifest = manifestOf(hash);
    var inMemory = new StopPages.Page[manifest.pages().size()];
    var oldestFirst = new ArrayDeque<Integer>();
    return new StopPages(
        manifest.pages().stream().map(MapManifest.Page::box).toList(),
        Objects.requireNonNullElse(manifest.shorePages(), 0),
        manifest.maxLegMetres(),
        index -> {
          if (inMemory[index] == null) {
            inMemory[index] = page(manifest.pages().get(index).block());
            oldestFirst.add(index);
            if (oldestFirst.size() > MAX_PAGES_IN_MEMORY) {
              inMemory[oldestFirst.remove()] = null;
            }
          }
          return inMemory[index];
        });
  }

  private MapManifest manifestOf(String hash) {
    try {
      Predicate<RoadMapListing> isIt = map -> map.answersTo(hash);
      List<RoadMapListing> maps =
          list.known().stream().anyMatch(isIt) ? list.known() : list.current();
      return blocks.manifest(
          maps.stream()
              .filter(isIt)
              .findAny()
              .orElseThrow(() -> new IOException(ClusterRoads.unknown(hash)))
              .manifest());
    } catch (IOException e) {
      throw cannotSnap(e);
    }
  }

  private StopPages.Page page(String block) {
    try {
      return StopPages.Page.decode(blocks.get(block));
    } catch (IOException e) {
      throw cannotSnap(e);
    }
  }

  private CancellationException cannotSnap(IOException cause) {
    String reason = String.valueOf(cause.getMessage());
    if (!reason.equals(lastFailure.getAndSet(reason))) {
      log.warn("Drops cannot be snapped here: {}", reason);
    }
    return new CancellationException(reason);
  }
}
