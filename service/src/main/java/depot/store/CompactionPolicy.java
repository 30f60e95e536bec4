package depot.store;

import java.io.IOException;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.LongSupplier;

/// Decides when a partition merges, one [RunMerge] at a time. Not safe for threads;
/// [PartitionStore] guards it, but not the merge itself.
final class CompactionPolicy {
  /// Each run is then more than twice the size of all the newer ones together.
  private static final double QUIET_RATIO = 0.5;

  private static final long WORTH_A_CHECKPOINT_BYTES = 64 << 10;

  private final PartitionContents contents;
  private final StoreSettings tuning;
  private final InstantSource clock;
  private boolean underWay;
  private long flushedVersion;
  private long flushedAtMillis;
  private long mergedSinceCheckpointBytes;

  CompactionPolicy(PartitionContents contents, StoreSettings tuning, InstantSource clock) {
    this.contents = contents;
    this.tuning = tuning;
    this.clock = clock;
  }

  boolean isUnderWay() {
    return underWay;
  }

  /// The merge that is due. The caller must release its inputs, and [#end] it.
  Optional<RunMerge> begin(LongSupplier roomBytes) throws IOException {
    if (underWay) {
      return Optional.empty();
    }
    contents.dropCostlyPins(clock.millis());
    double ratio = isQuiet() ? QUIET_RATIO : tuning.busyMergeRatio();
    Optional<RunMerge> merge =
        RunMerge.choose(contents.runs.live(), ratio, roomBytes)
            .map(chosen -> chosen.sparing(contents.pins.usedAtMillis().keySet()));
    merge.ifPresent(chosen -> chosen.inputs().forEach(SortedRun::hold));
    underWay = merge.isPresent();
    return merge;
  }

  void install(SortedRun merged) throws IOException {
    contents.runs.add(merged);
    contents.sweep();
    mergedSinceCheckpointBytes += merged.sizeBytes();
  }

  void end() {
    underWay = false;
  }

  void checkpointed() {
    mergedSinceCheckpointBytes = 0;
  }

  boolean wantsCheckpoint() {
    return mergedSinceCheckpointBytes >= WORTH_A_CHECKPOINT_BYTES && !underWay && isQuiet();
  }

  private boolean isQuiet() {
    if (flushedVersion != contents.runs.lastVersion()) {
      flushedVersion = contents.runs.lastVersion();
      flushedAtMillis = clock.millis();
    }
    return Math.abs(clock.millis() - flushedAtMillis) >= tuning.quietAfter().toMillis();
  }
}
