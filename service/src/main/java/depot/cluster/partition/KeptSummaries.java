package depot.cluster.partition;

import depot.index.DamagedSegmentException;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.PartitionSummary;
import depot.query.PartitionSummary.Kind;
import depot.query.QueryType;
import depot.store.DurableFiles;
import depot.store.RecordChecksum;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The [summaries][PartitionSummary] of this node's large replicas, each in a file, so that they
/// outlast a restart. A kind that one partition is asked for is kept for all, since any may have to
/// take over from another replica. See journal/decisions/no-cold-plans.md.
///
/// A file is used only if it passes its checksum, and its version is in the replica's history with
/// no removal since. So losing one costs time alone. It is synced all the same, since after a power
/// cut every node would make its own again at once.
///
/// ```
/// SHARD_CODE/TYPE_SCALE = summary checksum:4
/// ```
final class KeptSummaries {
  private static final Logger log = LoggerFactory.getLogger(KeptSummaries.class);

  /// A smaller partition is summarised in a few milliseconds.
  static final long MIN_DROPS = 500_000;

  /// Of hulls, and of bitmaps. One net serves every coarser level.
  private static final int MAX_SCALES = 2;

  /// A summary is made again once a query would have to read this share of the drops beside it.
  private static final double MAX_NEWER_SHARE = 0.1;

  /// A partition that grows faster than this from one round to the next is being backfilled.
  private static final double MAX_CALM_GROWTH = 1.005;

  /// One of this node's replicas.
  interface Source {
    ShardId shard();

    /// The drops in each of its runs, the oldest first.
    List<Long> dropsByRun() throws IOException;

    /// At its current version; empty if that cannot be read now.
    Optional<PartitionSummary> summarise(Kind kind) throws IOException;
  }

  private final Path directory;
  private final long minDrops;

  /// The kinds to keep, the one that was asked for longest ago first.
  private final SequencedSet<Kind> wanted = new LinkedHashSet<>();

  /// By partition, the version of each file.
  private final Map<ShardId, Map<Kind, Coverage.Entry>> stored = new HashMap<>();

  /// Held while a file is written or purged.
  private final Object writing = new Object();

  private final AtomicLong purges = new AtomicLong();
  private Set<Kind> wantedInLastRound = Set.of();
  private final Map<ShardId, Long> dropsInLastRound = new HashMap<>();

  /// Takes up the sound files in a directory, and deletes the others.
  KeptSummaries(Path directory, long minDrops) {
    this.directory = directory;
    this.minDrops = minDrops;
    try {
      for (Path shard : DurableFiles.list(directory)) {
        for (Path file : DurableFiles.list(shard)) {
          takeUp(ShardId.ofCode(Integer.parseInt(DurableFiles.name(shard))), file);
        }
      }
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
      log.warn(
          "Some summaries in {} cannot be read, and will be made again: {}",
          directory,
          e.toString());
    }
  }

  private synchronized void takeUp(ShardId shard, Path file) {
    String[] words = DurableFiles.name(file).split("_", -1);
    var kind = new Kind(QueryType.valueOf(words[0]), Integer.parseInt(words[1]));
    want(kind);
    read(shard, kind).ifPresent(found -> storedOf(shard).put(kind, found.of()));
  }

  /// Empty unless a summary helps with this query.
  <R> Optional<R> answer(PartitionQuery<R> query, PartitionSnapshot snapshot) {
    ShardId shard = snapshot.shard();
    Kind kind =
        Kind.askedBy(query, shard)
            .filter(_ -> snapshot.entry().drops() >= minDrops)
            .flatMap(asked -> findFor(shard, asked))
            .orElse(null);
    if (kind == null) {
      return Optional.empty();
    }
    Optional<PartitionSummary> kept =
        read(shard, kind).filter(it -> it.of().version() <= snapshot.version());
    if (kept.isPresent() && !kept.get().holdsFor(snapshot)) {
      discard(shard, kind);
    }
    return kept.flatMap(summary -> summary.answer(query, snapshot));
  }

  private synchronized Optional<Kind> findFor(ShardId shard, Kind asked) {
    want(asked);
    return storedOf(shard).keySet().stream().filter(kind -> kind.serves(asked)).findFirst();
  }

  private void want(Kind asked) {
    Kind kind = wanted.stream().filter(known -> known.serves(asked)).findFirst().orElse(asked);
    wanted.removeIf(kind::serves);
    wanted.addLast(kind);
    List<Kind> ofType = wanted.stream().filter(known -> known.type() == kind.type()).toList();
    if (ofType.size() > MAX_SCALES) {
      wanted.remove(ofType.getFirst());
    }
  }

  private Optional<PartitionSummary> read(ShardId shard, Kind kind) {
    Path file = fileOf(shard, kind);
    try {
      return Optional.of(
          PartitionSummary.decode(
              RecordChecksum.verify(Files.readAllBytes(file), saltOf(file), "a summary")));
    } catch (IOException | DamagedSegmentException e) {
      log.info("{} cannot be used, and will be made again: {}", file, e.toString());
      discard(shard, kind);
      return Optional.empty();
    }
  }

  /// One round of upkeep. It makes a summary only once that kind has been wanted, and the partition
  /// has been calm, since the round before. One thread calls it.
  ///
  /// @param assigned whether this node should have a partition, which it may not have started yet
  void update(List<? extends Source> sources, Predicate<ShardId> assigned) throws IOException {
    Set<Kind> now = discardUnwanted(assigned);
    List<Kind> kinds = now.stream().filter(wantedInLastRound::contains).toList();
    wantedInLastRound = now;
    for (Source source : now.isEmpty() ? List.<Source>of() : sources) {
      List<Long> runs = source.dropsByRun();
      long drops = runs.stream().mapToLong(Long::longValue).sum();
      Long before = dropsInLastRound.put(source.shard(), drops);
      if (drops >= minDrops && before != null && drops <= MAX_CALM_GROWTH * before) {
        for (Kind kind : kinds) {
          if (drops < before || isDue(source.shard(), kind, runs, drops)) {
            make(source, kind);
          }
        }
      }
    }
  }

  private synchronized Set<Kind> discardUnwanted(Predicate<ShardId> assigned) {
    stored.forEach((shard, files) ->
        List.copyOf(files.keySet()).stream()
            .filter(kind -> !assigned.test(shard) || !wanted.contains(kind))
            .forEach(kind -> discard(shard, kind)));
    return Set.copyOf(wanted);
  }

  /// A merge may have put a few new drops into one run with all the old ones.
  private synchronized boolean isDue(ShardId shard, Kind kind, List<Long> runs, long drops) {
    Coverage.Entry kept = storedOf(shard).get(kind);
    long older = 0;
    for (int run = 0;
        kept != null && run < runs.size() && older + runs.get(run) <= kept.drops();
        run++) {
      older += runs.get(run);
    }
    return drops - older > MAX_NEWER_SHARE * drops;
  }

  private void make(Source source, Kind kind) throws IOException {
    long purgesBefore = purges.get();
    PartitionSummary summary = source.summarise(kind).orElse(null);
    if (summary == null) {
      return;
    }
    Path file = fileOf(source.shard(), kind);
    byte[] body = summary.encode();
    byte[] bytes =
        RecordChecksum.append(
            ByteBuffer.allocate(body.length + RecordChecksum.BYTES).put(body), saltOf(file));
    // Not under the queries' lock, so that a slow disk holds none of them up.
    synchronized (writing) {
      if (purges.get() != purgesBefore) {
        return;
      }
      discard(source.shard(), kind);
      DurableFiles.createDirectories(file.resolveSibling(""));
      Files.write(file, bytes);
      DurableFiles.sync(file);
      DurableFiles.sync(file.resolveSibling(""));
      synchronized (this) {
        storedOf(source.shard()).put(kind, summary.of());
      }
    }
  }

  /// Deletes a partition's files for good, and gives up the summary that is being made.
  ///
  /// @param harmless tells the versions whose drops are all still there. Their files stay
  void purge(ShardId shard, Predicate<Coverage.Entry> harmless) throws IOException {
    synchronized (writing) {
      purges.incrementAndGet();
      Map<Kind, Coverage.Entry> kept;
      synchronized (this) {
        kept = new HashMap<>(storedOf(shard));
      }
      kept.values().removeIf(harmless.negate());
      synchronized (this) {
        storedOf(shard).keySet().retainAll(kept.keySet());
      }
      Path files = directory.resolve(Integer.toString(shard.code()));
      for (Path file : DurableFiles.list(files)) {
        if (kept.keySet().stream().noneMatch(kind -> fileOf(shard, kind).equals(file))) {
          DurableFiles.deleteTree(file);
          DurableFiles.sync(files);
        }
      }
    }
  }

  private synchronized void discard(ShardId shard, Kind kind) {
    storedOf(shard).remove(kind);
    try {
      Files.deleteIfExists(fileOf(shard, kind));
    } catch (IOException e) {
      log.warn("An unused summary stays on the disk until the next purge: {}", e.toString());
    }
  }

  private Map<Kind, Coverage.Entry> storedOf(ShardId shard) {
    return stored.computeIfAbsent(shard, _ -> new HashMap<>());
  }

  private Path fileOf(ShardId shard, Kind kind) {
    return directory
        .resolve(Integer.toString(shard.code()))
        .resolve(kind.type().name() + "_" + kind.scale());
  }

  /// A sound file under another's name fails its checksum too.
  private static int saltOf(Path file) {
    return DurableFiles.name(file).hashCode();
  }
}
