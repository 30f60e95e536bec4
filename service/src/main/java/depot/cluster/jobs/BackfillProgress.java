package depot.cluster.jobs;

import depot.plan.Coverage;
import depot.search.Deadline;
import java.util.Optional;

/// Finds, from the surveys during a backfill, the shards that it has done with: those that are
/// sealed, or whose drops have all been sent. Only these may be read then, since reading a version
/// keeps its files, which for a growing shard would be a second copy of it.
final class BackfillProgress {
  /// A shard that grows by less than this from one look to the next is finished. The same growth of
  /// all shards together shows a backfill, and not just a cluster in which some are silent.
  private static final double MAX_CALM_GROWTH = 1.005;

  /// Fewer partitions would say too little about the area of all.
  private static final double MIN_PARTITION_SHARE = 0.75;

  private static final double GROWTH_TO_REPORT_AGAIN = 1.1;

  /// @param partitionShare the share that these shards have drops of, among the partitions that
  ///   have any or are silent
  record Finished(Coverage shards, double partitionShare) {}

  private final double periodSeconds;
  private final long minDrops;
  private Deadline nextLook;
  private Coverage lastLook = Coverage.NONE;
  private long reportedDrops;

  BackfillProgress(Deadline now, double periodSeconds, long minDrops) {
    this.nextLook = now;
    this.periodSeconds = periodSeconds;
    this.minDrops = minDrops;
  }

  /// Empty unless a backfill is under way, and has finished enough that is new.
  Optional<Finished> after(BackgroundPlanner.Survey survey) {
    if (!nextLook.passed()) {
      return Optional.empty();
    }
    nextLook = nextLook.fromNow(periodSeconds);
    Coverage before = lastLook;
    Coverage now = survey.answered();
    lastLook = now;
    Coverage finished =
        new Coverage(
            now.entries().stream()
                .filter(entry ->
                    entry.drops() > 0
                        && before
                            .entryOf(entry.shard())
                            .filter(old -> entry.drops() <= MAX_CALM_GROWTH * old.drops())
                            .isPresent())
                .toList());
    // With the children of splits, but not a partition that was silent.
    long dropsNow = now.restrictedTo(before.partitions()).drops();
    long dropsBefore = before.restrictedTo(now.partitions()).drops();
    long inUse =
        now.entries().stream()
            .filter(entry -> entry.drops() > 0)
            .map(entry -> entry.shard().partition())
            .distinct()
            .count();
    double share = (double) finished.partitions().size() / (inUse + survey.silentPartitions());
    return dropsNow > MAX_CALM_GROWTH * dropsBefore
            && finished.drops()
                >= Math.max((double) minDrops, GROWTH_TO_REPORT_AGAIN * reportedDrops)
            && share >= MIN_PARTITION_SHARE
        ? Optional.of(new Finished(finished, share))
        : Optional.empty();
  }

  /// [#after] reports nothing more until the finished shards have grown.
  void noteHandled(Finished finished) {
    reportedDrops = finished.shards().drops();
  }
}
