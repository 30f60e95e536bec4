package depot.cluster.archive;

import java.time.Duration;
import java.time.Instant;
import java.util.random.RandomGenerator;

/// The ids from which a restored cluster goes on. A backup cannot know what its cluster issued
/// afterwards, nor who else has restored it, so both are drawn at random. See
/// journal/decisions/ids-after-a-restore.md.
///
/// @param plan counts microseconds, so under right clocks it is also above every lost cluster's. It
///   is exact in a double
/// @param site owes nothing to a clock. It has 15 digits, which a spreadsheet keeps. Two clusters
///   that each number ten million sites share an id once in 40 million times
record IdCeilings(long plan, long site) {
  /// A cluster that was never restored stays below it.
  static final long MIN_SITE = 100_000_000_000_000L;

  private static final long MAX_SITE = 9 * MIN_SITE;
  private static final Instant ORIGIN = Instant.parse("2026-01-01T00:00:00Z");
  private static final long PLANS_PER_SECOND = 1_000_000;

  /// A clock outside this range after the origin is wrong.
  private static final Duration MIN_AGE = Duration.ofDays(365);

  private static final Duration MAX_AGE = Duration.ofDays(250 * 365);

  /// What a cluster may have issued after the last plan id that is known of it.
  private static final long UNSEEN_PLANS = plansIn(Duration.ofDays(1));

  /// @param knownPlan the greatest id that a lost cluster is known to have reached, or 0
  static IdCeilings draw(Instant now, long knownPlan, RandomGenerator random) {
    Duration age = Duration.between(ORIGIN, now);
    long byClock =
        age.compareTo(MIN_AGE) < 0 || age.compareTo(MAX_AGE) > 0
            ? random.nextLong(plansIn(MIN_AGE) / 2, plansIn(MIN_AGE))
            : plansIn(age) + random.nextLong(PLANS_PER_SECOND);
    return new IdCeilings(
        byClock > knownPlan ? byClock : knownPlan + random.nextLong(UNSEEN_PLANS, 2 * UNSEEN_PLANS),
        random.nextLong(MIN_SITE, MAX_SITE));
  }

  private static long plansIn(Duration time) {
    return time.toMillis() * (PLANS_PER_SECOND / 1_000);
  }
}
