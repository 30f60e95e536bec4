package depot.store;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.index.Segment;
import depot.plan.ShardId;
import depot.spatial.Area;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/// Makes and counts a shard's retractions, erasures and expiries; see [Remover]. Safe for threads:
/// it takes the lock of its [PartitionStore].
public final class StoreRemovals {
  /// A few seconds of work.
  private static final long MAX_ERASURE_EDGE_TESTS = 200_000_000;

  private final PartitionStore store;
  private final PartitionContents contents;
  private final ShardId shard;
  private final Remover remover;
  private final Compactor compaction;

  StoreRemovals(
      PartitionStore store,
      PartitionContents contents,
      ShardId shard,
      Remover remover,
      Compactor compaction) {
    this.store = store;
    this.contents = contents;
    this.shard = shard;
    this.remover = remover;
    this.compaction = compaction;
  }

  /// Takes a batch back, once all its parts have come again, and ends its load if it has one. A dry
  /// run counts what this part alone would take.
  ///
  /// @throws RefusedException if there is no such load, or the batch cannot be retracted
  public RemovalResult retract(
      BatchPart part, Optional<LoadBatch> inLoad, Drops drops, boolean dryRun, EntryRules rules)
      throws IOException {
    synchronized (store) {
      store.requireOpen();
      return noted(remover.retract(part, inLoad, drops, dryRun, rules));
    }
  }

  RemovalResult retract(BatchPart part, Optional<LoadBatch> inLoad, Points drops, boolean dryRun)
      throws IOException {
    return retract(part, inLoad, Drops.of(drops), dryRun, EntryRules.STRICT);
  }

  /// Removes the drops that are now in some polygons, unless the id was used before.
  ///
  /// @throws RefusedException if a restore is under way, there is no room for the polygons, or this
  ///   is shard 0 and they have more drops than the limit
  public RemovalResult erase(
      Digest id,
      List<Polygon> polygons,
      ErasureScope scope,
      boolean dryRun,
      long limit,
      EntryRules rules)
      throws IOException {
    synchronized (store) {
      store.requireOpen();
      return noted(remover.erase(id, polygons, scope, dryRun, limit, rules));
    }
  }

  public RemovalResult erase(
      Digest id, List<Polygon> polygons, ErasureScope scope, boolean dryRun, EntryRules rules)
      throws IOException {
    return erase(id, polygons, scope, dryRun, UnfinishedWalks.NO_LIMIT, rules);
  }

  public RemovalResult erase(Digest id, List<Polygon> polygons, boolean dryRun, EntryRules rules)
      throws IOException {
    return erase(id, polygons, ErasureScope.UNKNOWN, dryRun, rules);
  }

  /// Notes, in an empty version, the [hashes][ErasureScope#hashOf] of erasures from before this
  /// partition was opened. They take nothing if they are sent again.
  public void exemptFrom(List<Long> erasures) throws IOException {
    synchronized (store) {
      store.requireOpen();
      store.notifyAll();
      remover.exemptFrom(erasures);
    }
  }

  /// Empty unless this partition has made an erasure with the id of this [key][ErasureScope#keyOf].
  ///
  /// @throws RefusedException if a restore is under way
  public Optional<ErasureScope.Found> scopeOfErasure(BatchKey key) throws IOException {
    synchronized (store) {
      store.requireOpen();
      return remover.scopeOfErasure(key);
    }
  }

  RemovalResult erase(Digest id, List<Polygon> polygons, boolean dryRun) throws IOException {
    return erase(id, polygons, dryRun, EntryRules.STRICT);
  }

  /// Removes the dated drops before a [month][Days#monthOf], and refuses any such from now on.
  ///
  /// @throws RefusedException if a restore is under way, or they are more than the limit
  public RemovalResult expire(int before, boolean dryRun, long limit, EntryRules rules)
      throws IOException {
    synchronized (store) {
      store.requireOpen();
      return noted(remover.expire(before, dryRun, limit, rules));
    }
  }

  public RemovalResult expire(int before, boolean dryRun, EntryRules rules) throws IOException {
    return expire(before, dryRun, UnfinishedWalks.NO_LIMIT, rules);
  }

  public RemovalResult expire(int before, boolean dryRun) throws IOException {
    return expire(before, dryRun, EntryRules.STRICT);
  }

  /// Whether an erasure, or its repeat, goes on to the children.
  public boolean passesOn(Digest id, List<Polygon> polygons) {
    synchronized (store) {
      return remover.passesOn(id, polygons);
    }
  }

  /// Does not wait for a batch that is being saved.
  public UnfinishedWalks unfinishedWalks() {
    return contents.walks;
  }

  /// Notes that an erasure, and the expiries up to a month, have reached every leaf. This makes no
  /// version.
  public void finishWalks(Optional<Digest> erasure, int expiredBefore) {
    synchronized (store) {
      contents.walks = contents.walks.without(erasure, expiredBefore);
    }
  }

  /// The drops that the erasure with an id has taken; 0 if there is none.
  public long erasedBy(Digest id) {
    synchronized (store) {
      return contents.removedUnder(Remover.erasureKey(id, List.of()).id());
    }
  }

  /// The same for the expiry before a month.
  public long expiredBy(int before) {
    synchronized (store) {
      return contents.removedUnder(Expiry.key(before).id());
    }
  }

  /// Counts what an erasure would take from the current version, without holding batches up.
  ///
  /// @throws RefusedException as [#erase] does, and if counting is too much work for a log entry
  public RemovalResult countErasure(Digest id, List<Polygon> polygons, EntryRules rules)
      throws IOException {
    List<SortedRun> live;
    RemovalTable pending;
    Supplier<Drops> newest;
    long version;
    synchronized (store) {
      store.requireOpen();
      Optional<RemovalResult> repeated = remover.repeatOfErasure(id, polygons, true);
      if (repeated.isPresent()) {
        return repeated.get();
      }
      version = contents.version();
      live = contents.runs.live();
      pending = new RemovalTable(contents.removals.pendingAmong(live));
      newest = contents.memtableUpTo(version);
      live.forEach(SortedRun::retain);
    }
    try {
      Drops unflushed = newest.get();
      Area area = Area.metered(unflushed.space(), polygons, edgeTestLimit());
      long drops =
          Segment.of(unflushed).clippedTo(area).drops()
              + pending.erasureOf(area, live).map(Removal::drops).orElse(0L);
      if (rules.areStrict() && drops > 0) {
        synchronized (store) {
          contents.removals.requireRoomFor(polygons);
        }
      }
      return new RemovalResult.Removed(version, drops, false);
    } finally {
      live.forEach(SortedRun::release);
    }
  }

  private IntConsumer edgeTestLimit() {
    var done = new long[1];
    return tests -> {
      done[0] += tests;
      if (done[0] > MAX_ERASURE_EDGE_TESTS) {
        throw new RefusedException(
            "an erasure may test drops against edges %s times in a partition, and these polygons need more in partition %s; nothing was erased there. Simplify them, or erase a few at a time"
                .formatted(MAX_ERASURE_EDGE_TESTS, shard.partition()));
      }
    };
  }

  private RemovalResult noted(RemovalResult result) {
    compaction.noteRemoval();
    store.notifyAll();
    return result;
  }
}
