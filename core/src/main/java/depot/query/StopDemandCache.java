package depot.query;

import depot.audit.AuditRequest;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.roads.StopDemand;
import depot.roads.StopPages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Answers a node's [StopDemandQuery]s, and remembers what each layer of each partition snapped to.
/// All of it is in memory, and is made again when it is missing. Safe for threads.
public final class StopDemandCache {
  /// A map, and the filters through which its drops are seen, the outermost first.
  public record Subject(String mapHash, List<DropFilter> filters) {
    /// Empty unless the query is for stops.
    public static Optional<Subject> of(PartitionQuery<?> query) {
      var filters = new ArrayList<DropFilter>();
      return innermost(query, filters) instanceof StopDemandQuery asked
          ? Optional.of(new Subject(asked.mapHash(), filters))
          : Optional.empty();
    }

    /// Equal for subjects that mean the same.
    public ByteBuffer key() {
      return ByteBuffer.wrap(query(null, 1).encode());
    }

    private PartitionQuery<StopDemand> query(@Nullable StopPages stops, long sampleStride) {
      PartitionQuery<StopDemand> query = new StopDemandQuery(mapHash, stops, sampleStride);
      for (DropFilter filter : filters.reversed()) {
        query = filter.around(query);
      }
      return query;
    }
  }

  /// Reads an earlier version of a partition, if it still can.
  public interface History {
    Optional<StopDemand> read(long version, Function<PartitionSnapshot, StopDemand> reader);
  }

  /// Names what is left of the batches after one version and up to another. The digest is that of
  /// the last change to them, so it tells apart the histories before and after a loss.
  private record Batches(long after, long upTo, long lastRemoval, long digest, long drops) {}

  private record Snapped(long sampleStride, StopDemand demand) {
    long bytes() {
      return (long) StopDemandQuery.CLIENT_BYTES * demand.size()
          + (long) Long.BYTES * demand.sample().length;
    }
  }

  private record Key(ByteBuffer subject, ShardId shard) {}

  private static final int ENTRY_BYTES = 1_024;
  private static final int MIN_SPARE_DIVISOR = 16;

  private final HeapBudget budget;
  private final Function<String, StopPages> maps;

  private final Map<Key, Map<Batches, HeapBudget.Share<Snapped>>> kept = new LinkedHashMap<>();

  /// @param maps gives the stops of a hash, for one thread
  public StopDemandCache(HeapBudget budget, Function<String, StopPages> maps) {
    this.budget = budget;
    this.maps = maps;
  }

  /// @param query one that has a [Subject]
  @SuppressWarnings("unchecked") // A filter's result is that of the query inside it.
  public <R> R answer(PartitionQuery<R> query, PartitionSnapshot snapshot, History history) {
    var filters = new ArrayList<DropFilter>();
    var asked = (StopDemandQuery) innermost(query, filters);
    var subject = new Subject(asked.mapHash(), filters);
    Coverage.Entry known = asked.since().entryOf(snapshot.shard()).orElse(null);
    StopDemand demand = asked.emptyResult();
    if (known == null) {
      SplittableRandom random = StopDemandQuery.randomFor(snapshot).split();
      for (Snapped layer : snap(subject, snapshot, asked.sampleStride())) {
        demand =
            demand.merge(
                layer
                    .demand
                    .slice(asked.fromStop(), asked.toStop())
                    .thinned(asked.sampleStride() / layer.sampleStride, random));
      }
    } else if (known.version() <= snapshot.version() && snapshot.hasOnlyGrownSince(known)) {
      PartitionQuery<StopDemand> whole =
          subject.query(maps.apply(subject.mapHash), asked.sampleStride());
      demand =
          history
              .read(
                  known.version(),
                  before ->
                      whole
                          .answer(arrivals(before, snapshot))
                          .slice(asked.fromStop(), asked.toStop()))
              .orElse(demand);
    }
    return (R) demand;
  }

  /// Snaps whatever a query on this snapshot would have to.
  public void prepare(Subject subject, PartitionSnapshot snapshot) {
    var _ = snap(subject, snapshot, Long.MAX_VALUE);
  }

  /// Whether more can be prepared without much risk of displacing what is kept.
  public boolean hasRoom() {
    return budget.spareBytes() > budget.heapBytes() / MIN_SPARE_DIVISOR;
  }

  /// Forgets what was snapped of a shard while this was not its latest removal. Work that is under
  /// way keeps nothing.
  public synchronized void purge(ShardId shard, long removal) {
    kept.replaceAll(
        (key, layers) -> key.shard.equals(shard) ? new ConcurrentHashMap<>(layers) : layers);
    kept.forEach((key, layers) ->
        discard(layers, it -> key.shard.equals(shard) && it.lastRemoval != removal));
  }

  /// @param wanted is given a [Subject#key] and a shard
  public synchronized void retain(BiPredicate<ByteBuffer, ShardId> wanted) {
    for (Key key : List.copyOf(kept.keySet())) {
      if (!wanted.test(key.subject, key.shard)) {
        discard(Objects.requireNonNull(kept.remove(key)), _ -> true);
      }
    }
  }

  private static void discard(
      Map<Batches, HeapBudget.Share<Snapped>> layers, Predicate<Batches> unwanted) {
    layers.forEach((batches, share) -> {
      if (unwanted.test(batches)) {
        share.discard();
      }
    });
    layers.values().removeIf(HeapBudget.Share::isGone);
  }

  private static PartitionQuery<?> innermost(PartitionQuery<?> query, List<DropFilter> filters) {
    if (query instanceof FilteredQuery<?> filtered) {
      filters.add(filtered.filter());
      return innermost(filtered.inner(), filters);
    }
    return query;
  }

  private List<Snapped> snap(Subject subject, PartitionSnapshot snapshot, long maxStride) {
    Map<Batches, PartitionSnapshot> layers = layersOf(snapshot);
    var key = new Key(subject.key(), snapshot.shard());
    Map<Batches, HeapBudget.Share<Snapped>> own = keptFor(key);
    var found = new ArrayList<Snapped>();
    layers.forEach((batches, layer) -> {
      Snapped snapped =
          Optional.ofNullable(own.get(batches)).flatMap(HeapBudget.Share::get).orElse(null);
      if (snapped == null || snapped.sampleStride > maxStride) {
        PartitionSnapshot inScope = layer;
        for (DropFilter filter : subject.filters) {
          inScope = filter.view(inScope);
        }
        long stride = Math.min(maxStride, AuditRequest.sampleStrideFor(inScope.entry().drops()));
        snapped =
            new Snapped(
                stride,
                new StopDemandQuery(subject.mapHash, maps.apply(subject.mapHash), stride)
                    .answer(inScope));
        keep(key, own, batches, snapped);
      }
      found.add(snapped);
    });
    discard(own, batches -> batches.upTo <= snapshot.version() && !layers.containsKey(batches));
    return found;
  }

  private synchronized Map<Batches, HeapBudget.Share<Snapped>> keptFor(Key key) {
    return kept.computeIfAbsent(key, _ -> new ConcurrentHashMap<>());
  }

  @SuppressWarnings("ReferenceEquality") // A purge has replaced the layers by an equal copy.
  private synchronized void keep(
      Key key, Map<Batches, HeapBudget.Share<Snapped>> layers, Batches batches, Snapped snapped) {
    if (kept.get(key) == layers) {
      discard(layers, batches::equals);
      layers.put(
          batches, budget.keep(ENTRY_BYTES + key.subject.capacity() + snapped.bytes(), snapped));
    }
  }

  /// The drops of a snapshot that an earlier one lacks. The layers that both have are not read.
  private static PartitionSnapshot arrivals(PartitionSnapshot before, PartitionSnapshot now) {
    Map<Batches, PartitionSnapshot> older = layersOf(before);
    Map<Batches, PartitionSnapshot> newer = layersOf(now);
    newer.keySet().removeIf(batches -> older.remove(batches) != null);
    Segment arrived = Segment.difference(Space.GEO, segmentsOf(newer), segmentsOf(older));
    return now.withLayers(List.of(new PartitionSnapshot.Layer(arrived, now.version())));
  }

  private static List<Segment> segmentsOf(Map<Batches, PartitionSnapshot> layers) {
    return layers.values().stream().flatMap(layer -> layer.segments().stream()).toList();
  }

  /// The layers of one version go together: they are the months that an expiry has left of a run.
  private static Map<Batches, PartitionSnapshot> layersOf(PartitionSnapshot snapshot) {
    NavigableMap<Long, List<PartitionSnapshot.Layer>> byVersion =
        snapshot.layers().stream()
            .collect(
                Collectors.groupingBy(
                    PartitionSnapshot.Layer::version, TreeMap::new, Collectors.toList()));
    var layers = new LinkedHashMap<Batches, PartitionSnapshot>();
    byVersion.forEach((version, own) -> {
      PartitionSnapshot layer = snapshot.withLayers(own);
      layers.put(
          new Batches(
              Objects.requireNonNullElse(byVersion.lowerKey(version), 0L),
              version,
              snapshot.lastRemoval(),
              snapshot.digests().applyAsLong(Math.max(version, snapshot.lastRemoval())),
              layer.entry().drops()),
          layer);
    });
    return layers;
  }
}
