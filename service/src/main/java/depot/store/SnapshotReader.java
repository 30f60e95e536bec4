package depot.store;

import depot.geometry.Drops;
import depot.index.Segment;
import depot.plan.ShardId;
import depot.query.PartitionSnapshot;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Makes the snapshots of a partition's versions: [#retain] under the store's lock, and then
/// [#open], which may be slow, outside it.
final class SnapshotReader {

  /// All that a version needs, with a reference to each of its runs.
  ///
  /// @param rest the drops after the whole runs
  /// @param pending the removals among those runs
  record Retained(
      long version,
      RunSet.Cover cover,
      Supplier<Drops> rest,
      List<Removal> pending,
      long lastRemoval) {}

  /// The drops of a range of versions that no run holds by itself, sorted for a reader.
  private record CachedSegment(VersionRange range, Segment segment) {}

  private final ShardId shard;
  private final PartitionContents contents;
  private final VersionDigests digests;
  private final RemovalViews views;
  private final InstantSource clock;
  private volatile @Nullable CachedSegment lastSorted;

  SnapshotReader(
      ShardId shard,
      PartitionContents contents,
      VersionDigests digests,
      RemovalViews views,
      InstantSource clock) {
    this.shard = shard;
    this.contents = contents;
    this.digests = digests;
    this.views = views;
    this.clock = clock;
  }

  /// Empty if the version cannot be pinned any more, or yet.
  Optional<RunSet.Cover> pin(long version) {
    Optional<RunSet.Cover> cover = contents.coverOf(version);
    cover.ifPresent(it -> contents.pins.use(version, it.reach(), clock.millis()));
    return cover;
  }

  Optional<Retained> retain(long version) {
    RunSet.Cover cover = pin(version).orElse(null);
    if (cover == null || contents.removals.blocksReading(cover.whole())) {
      return Optional.empty();
    }
    Supplier<Drops> rest =
        cover.partly().isPresent()
            ? () -> cover.partly().get().arrivalsUpTo(version)
            : contents.memtableUpTo(Math.max(version, contents.runs.lastVersion()));
    cover.runs().forEach(SortedRun::retain);
    return Optional.of(
        new Retained(
            version,
            cover,
            rest,
            contents.removals.pendingAmong(cover.whole()),
            contents.removals.latestUpTo(version)));
  }

  /// Takes over the references.
  SnapshotHandle open(Retained retained, Runnable yieldPoint) {
    RunSet.Cover cover = retained.cover();
    long version = retained.version();
    try {
      var layers = new ArrayList<PartitionSnapshot.Layer>();
      var pending = new RemovalTable(retained.pending());
      int viewed = pending.endOfPendingIn(cover.whole());
      if (viewed > 0) {
        layers.addAll(views.of(cover.whole().subList(0, viewed), pending, yieldPoint).layers());
      }
      for (SortedRun run : cover.whole().subList(viewed, cover.whole().size())) {
        layers.add(new PartitionSnapshot.Layer(run.segmentForLookups(), run.range().to()));
      }
      if (cover.reach() < version) {
        layers.add(
            new PartitionSnapshot.Layer(
                sortedSegment(new VersionRange(cover.reach(), version), retained.rest()), version));
      }
      return new SnapshotHandle(
          new PartitionSnapshot(shard, version, layers, digests::digestAt, retained.lastRemoval()),
          cover.runs());
    } catch (RuntimeException | InternalError failure) {
      cover.runs().forEach(SortedRun::release);
      throw failure;
    }
  }

  /// A plan asks many times at one version, so the last segment is cached.
  private Segment sortedSegment(VersionRange range, Supplier<Drops> drops) {
    CachedSegment cached = lastSorted;
    if (cached == null || !cached.range().equals(range)) {
      cached = new CachedSegment(range, Segment.of(drops.get()));
      lastSorted = cached;
    }
    return cached.segment();
  }
}
