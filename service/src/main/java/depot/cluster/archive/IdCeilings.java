package depot.cluster.archive;

import java.time.Duration;
import java.time.Instant;

/// Bounds on the ids that any cluster has issued by some time. They grow faster than a cluster
/// issues ids, so a restored cluster that goes on from them repeats none of the lost one's,
/// whatever that did after its backup, and however often the backup is restored.
///
/// Both stay below 10^15, so they are exact in a double and in a spreadsheet's 15 digits. See
/// journal/decisions/site-ids.md.
///
/// @param plan above the id of every plan
/// @param site above the id of every site that a cluster numbered
record IdCeilings(long plan, long site) {
  private static final Instant ORIGIN = Instant.parse("2026-01-01T00:00:00Z");
  private static final long PLANS_PER_MILLI = 1;
  private static final long SITES_PER_MILLI = 100;

  /// A clock outside this range after the origin is wrong, and counts as the nearer end.
  private static final Duration MIN_AGE = Duration.ofDays(365);

  private static final Duration MAX_AGE = Duration.ofDays(300 * 365);

  /// What a cluster may have issued after the last id that is known of it, as time on the clock.
  private static final Duration UNSEEN_IDS = Duration.ofDays(1);

  /// Whether an id is as large as any ceiling.
  static boolean areReachedBy(long newestPlan) {
    return newestPlan >= at(ORIGIN).plan();
  }

  /// For a clock that is behind that of an earlier restore, after which this plan id was reached.
  static IdCeilings beyond(long planId) {
    return at(ORIGIN.plusMillis(planId / PLANS_PER_MILLI).plus(UNSEEN_IDS));
  }

  static IdCeilings at(Instant time) {
    long millis =
        Math.clamp(
            Duration.between(ORIGIN, time).toMillis(), MIN_AGE.toMillis(), MAX_AGE.toMillis());
    return new IdCeilings(PLANS_PER_MILLI * millis, SITES_PER_MILLI * millis);
  }
}
