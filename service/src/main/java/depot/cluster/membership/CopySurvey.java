package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.Crowd;
import depot.cluster.rpc.Timeouts;
import depot.search.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;

/// Asks every member for its report, and again wherever one reading proves no fault: the reports
/// are of different moments, and a live node may be slow to answer.
final class CopySurvey {
  /// A lost zone costs the status this once.
  private static final Duration FIRST_WAIT = Duration.ofSeconds(1);

  private static final Duration SECOND_WAIT = Timeouts.SLOW_CALL;

  /// No recount begins later than this after the first reports have come.
  private static final Duration RECOUNT_TIME = Duration.ofSeconds(2);

  private static final long FIRST_RECOUNT_MILLIS = 60;
  private static final long LAST_RECOUNT_MILLIS = 960;

  private CopySurvey() {}

  /// @param reports of those nodes that answer in such a time
  static ReplicaCopies of(
      CatalogMap map, BiFunction<List<Member>, Duration, Map<String, NodeReport>> reports) {
    var copies = new ReplicaCopies(map, reports.apply(map.members(), FIRST_WAIT));
    List<Member> slow = copies.silentButNotMissed();
    if (!slow.isEmpty()) {
      copies.add(reports.apply(slow, SECOND_WAIT));
    }
    // Where that is cheap, followers also get the time to apply, so that their versions agree.
    boolean awaitsApplying = !Crowd.isCrowd(map.nodeRecords().size());
    Deadline lastRecount = Timeouts.after(RECOUNT_TIME);
    for (long millis = FIRST_RECOUNT_MILLIS; millis <= LAST_RECOUNT_MILLIS; millis *= 2) {
      List<Member> unsettled = copies.unsettled(awaitsApplying);
      if (unsettled.isEmpty() || lastRecount.passed()) {
        break;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
      copies.update(reports.apply(unsettled, Timeouts.CALL));
    }
    return copies;
  }
}
