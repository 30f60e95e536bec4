package depot.store;

import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/// Decides when a partition merges, one [RunMerge] at a time. Not thread-safe; [PartitionStore]
/// guards it, but not the merge itself.
final class CompactionPolicy {
  /// Each run is then more than twice the size of all the newer ones together.
  private static final double IDLE_MERGE_RATIO = 0.5;

  /// A backfill then passes over each drop of a shard once while it arrives, and not three times.
  /// See journal/decisions/backfill-on-one-core.md.
  private static final int BACKFILL_RATIO_FACTOR = 4;

  private static final long MIN_DELETED_BYTES_FOR_CHECKPOINT = 64 << 10;

  /// A short disk is worth a checkpoint at once if that frees this part of the partition's size.
  private static final int MIN_RELIEF_DIVISOR = 8;

  private final PartitionContents contents;
  private final StoreSettings settings;
  private final InstantSource clock;
  private boolean merging;
  private long flushedVersion;
  private long flushedAtMillis;
  private long deletedAtCheckpointBytes;

  CompactionPolicy(PartitionContents contents, StoreSettings settings, InstantSource clock) {
    this.contents = contents;
    this.settings = settings;
    this.clock = clock;
  }

  boolean isMerging() {
    return merging;
  }

  /// The merge that is due. The caller must release its inputs, and [#end] it.
  Optional<RunMerge> begin(LongSupplier freeBytes) throws IOException {
    if (merging) {
      return Optional.empty();
    }
    contents.dropCostlyPins(clock.millis(), freeBytes);
    List<SortedRun> live = contents.runs.live();
    Optional<RunMerge> applying = beginApplyingRemovals(live, freeBytes);
    if (applying.isPresent()) {
      return applying;
    }
    Optional<RunMerge> forPurge =
        contents.pinnedRunsToPurge().flatMap(runs -> beginApplyingRemovals(runs, freeBytes));
    if (forPurge.isPresent()) {
      return forPurge;
    }
    Optional<RunMerge> oldest =
        oldestAwaited().filter(it -> it.addedBytes() <= freeBytes.getAsLong());
    if (oldest.isPresent()) {
      return claim(oldest);
    }
    // A removal may be waiting for disk. The runs after it must not pile up meanwhile.
    List<SortedRun> newer = live.subList(contents.removals.endOfPendingIn(live), live.size());
    double ratio = isIdle() ? IDLE_MERGE_RATIO : busyRatio(newer);
    return claim(
        RunMerge.choose(newer, ratio, freeBytes)
            .map(chosen -> chosen.excludingPinnedTail(contents.pins.usedAtMillis().keySet())));
  }

  /// The same for the newest pending removal among some runs, while no merge is under way. Empty if
  /// the disk has no room for it.
  Optional<RunMerge> beginApplyingRemovals(List<SortedRun> runs, LongSupplier freeBytes) {
    return claim(
        contents
            .removals
            .mergeToApply(runs)
            .filter(merge -> RunSet.sizeBytes(merge.inputs()) <= freeBytes.getAsLong()));
  }

  /// What can be done for a removal once [#begin] has found no room for it. As for a merge, the
  /// caller must release its inputs, and [#end] it.
  Optional<RunRewrite> beginRewrite(LongSupplier freeBytes) {
    if (merging) {
      return Optional.empty();
    }
    Optional<RunRewrite> rewrite =
        oldestAwaited()
            .flatMap(merge -> RunRewrite.firstStepOf(merge, contents.loads.anyRestore()))
            .filter(it -> it.oldest().sizeBytes() <= freeBytes.getAsLong());
    var _ = claim(rewrite.map(RunRewrite::part));
    return rewrite;
  }

  /// Only a sealed shard can be too large for its disk for good. Any other is split.
  private Optional<RunMerge> oldestAwaited() {
    return contents.state.isSealed() && contents.awaitsRemoval()
        ? contents.removals.mergeToApplyOldest(contents.runs.live())
        : Optional.empty();
  }

  private Optional<RunMerge> claim(Optional<RunMerge> merge) {
    merge.ifPresent(chosen -> chosen.inputs().forEach(SortedRun::retain));
    merging = merge.isPresent();
    return merge;
  }

  void install(SortedRun merged) throws IOException {
    contents.runs.add(merged);
    contents.deleteUnneededRuns();
  }

  void end() {
    merging = false;
  }

  void checkpointed() {
    deletedAtCheckpointBytes = contents.runs.deletedBytes();
  }

  boolean wantsCheckpoint() {
    return deletedSinceCheckpoint() >= MIN_DELETED_BYTES_FOR_CHECKPOINT && !merging && isIdle();
  }

  /// A rewriting needs room for one copy, and the removal after it for another.
  boolean checkpointHoldsNeededRoom(LongSupplier freeBytes) {
    long liveBytes = contents.runs.liveBytes();
    return deletedSinceCheckpoint()
            >= Math.max(MIN_DELETED_BYTES_FOR_CHECKPOINT, liveBytes / MIN_RELIEF_DIVISOR)
        && freeBytes.getAsLong() < 2 * liveBytes;
  }

  private long deletedSinceCheckpoint() {
    return contents.runs.deletedBytes() - deletedAtCheckpointBytes;
  }

  /// In a backfill, one of the newest runs has batches that each fill the memtable twice.
  private double busyRatio(List<SortedRun> runs) {
    boolean backfill =
        runs.stream()
            .skip(Math.max(0, runs.size() - settings.busyMergeRatio()))
            .anyMatch(run ->
                run.segment().drops()
                    >= 2L * settings.memtableDrops() * (run.range().to() - run.range().from()));
    return settings.busyMergeRatio() * (backfill ? BACKFILL_RATIO_FACTOR : 1);
  }

  private boolean isIdle() {
    if (flushedVersion != contents.runs.lastVersion()) {
      flushedVersion = contents.runs.lastVersion();
      flushedAtMillis = clock.millis();
    }
    return Math.abs(clock.millis() - flushedAtMillis) >= settings.idleAfter().toMillis();
  }
}
