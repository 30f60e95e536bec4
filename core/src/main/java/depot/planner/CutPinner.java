package depot.planner;

import depot.cut.Cut;
import depot.cut.Cut.UnreachableException;
import depot.cut.RefusalDeadline;
import depot.plan.Coverage;
import depot.query.DropSource;
import depot.search.Deadline;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/// Pins cuts for one question, and decides how long to wait for a partition and when to omit it.
final class CutPinner {
  /// Longer than a change of leader takes, so that one does not make a plan partial.
  private static final double PARTIAL_PLAN_WAIT_SECONDS = 5;

  /// A pin ends a little short of its timeout.
  private static final double WAITED_IN_FULL_SECONDS = 0.9 * PARTIAL_PLAN_WAIT_SECONDS;

  /// The final cut's pin counts towards its age, which leaves less time for its audit. After this
  /// long, a partial plan does better to try again without the partitions that are silent.
  private static final double FINAL_PIN_TIMEOUT_SECONDS = 2;

  /// For a partition that has already been waited for in vain.
  private static final double SHORT_PIN_TIMEOUT_SECONDS = 0.3;

  /// A shorter silence may be a change of leader or a slow node, and is not reported as an outage.
  private static final double MIN_OUTAGE_SECONDS = 1.8;

  private final DropSource drops;
  private final boolean allowPartial;
  private final RefusalDeadline limit;
  private final Set<Integer> unanswered = new HashSet<>();
  private final Set<Integer> failedOnce = new HashSet<>();
  private final Set<Integer> failedTwice = new HashSet<>();
  private List<Integer> knownMissing = List.of();
  private List<Integer> unavailable = List.of();
  private Coverage lastUnanswered = Coverage.NONE;

  /// @param limit when the question is refused if a partition is still unreachable
  CutPinner(DropSource drops, boolean allowPartial, RefusalDeadline limit) {
    this.drops = drops;
    this.allowPartial = allowPartial;
    this.limit = limit;
  }

  /// Waits for every partition, and returns a cut of those that answered.
  Cut await() {
    knownMissing = allowPartial ? List.copyOf(drops.absentFor(WAITED_IN_FULL_SECONDS)) : List.of();
    boolean waitsInFull =
        limit.allow(PARTIAL_PLAN_WAIT_SECONDS).secondsLeft() >= WAITED_IN_FULL_SECONDS;
    Cut cut =
        pin(
            allowPartial
                ? PARTIAL_PLAN_WAIT_SECONDS
                : Math.max(FINAL_PIN_TIMEOUT_SECONDS, limit.deadline().secondsLeft()));
    if (allowPartial) {
      knownMissing = waitsInFull ? unavailable : longAway(unavailable);
    }
    return cut;
  }

  /// Those of the partitions that other plans, or this one's queries, have waited for in full.
  private List<Integer> longAway(List<Integer> partitions) {
    var away = new HashSet<>(drops.absentFor(WAITED_IN_FULL_SECONDS));
    away.addAll(failedOnce);
    return partitions.stream().filter(away::contains).toList();
  }

  /// Those of the partitions that the last cut lacked that were waited for in vain. For the others,
  /// the question had too little time left to tell.
  List<Integer> unavailable() {
    return unavailable;
  }

  /// Whether all of those answer probes, so that only their pins are slow.
  boolean areOnlySlow() {
    return drops.onlySlow().containsAll(unavailable)
        && Collections.disjoint(unavailable, failedOnce);
  }

  private List<Integer> seenAway(Cut cut, double waitedSeconds) {
    var away = new HashSet<>(drops.absentFor(MIN_OUTAGE_SECONDS));
    // These have just missed a query too, so a shorter pin is enough, but not one that never began.
    away.addAll(waitedSeconds >= MIN_OUTAGE_SECONDS / 2 ? unanswered : failedOnce);
    away.addAll(unavailable);
    away.addAll(knownMissing);
    return cut.missing().stream().filter(away::contains).toList();
  }

  /// A cut of the partitions that answer promptly.
  ///
  /// @param usefulSeconds a complete plan waits this long for the last of them, since its next try
  ///   would have to pin them all again
  Cut pinFinal(double usefulSeconds) {
    return pin(Math.max(FINAL_PIN_TIMEOUT_SECONDS, allowPartial ? 0 : usefulSeconds));
  }

  /// Whether a cut lacks only partitions that a partial plan has already waited for in vain.
  boolean suffices(Cut cut) {
    List<Integer> missing = cut.missing();
    return missing.isEmpty()
        || (Set.copyOf(knownMissing).containsAll(missing) && cut.coverage().drops() > 0);
  }

  /// Partitions that were pinned and then did not answer get a second chance.
  ///
  /// @return those that count as unavailable. One that only ran out of time does not
  List<Integer> recordFailure(UnreachableException failure) {
    unanswered.addAll(failure.partitions);
    lastUnanswered = failure.asked;
    List<Integer> failed =
        failure.partitions.stream()
            .filter(partition -> !failure.outOfTime || failedOnce.contains(partition))
            .toList();
    for (int partition : failed) {
      if (!failedOnce.add(partition)) {
        failedTwice.add(partition);
      }
    }
    return failed;
  }

  /// Forgets the last failure of the partitions that answer on a new cut, if they have had a
  /// removal since. A purge has then probably deleted the versions that they were asked for.
  ///
  /// @return whether there were any
  boolean excusePurged(Cut cut) {
    var moved =
        new Coverage(
            lastUnanswered.entries().stream()
                .filter(asked -> cut.coverage().versionOf(asked.shard()) > asked.version())
                .toList());
    if (moved.entries().isEmpty() || cut.descendsFrom(moved)) {
      return false;
    }
    lastUnanswered = Coverage.NONE;
    Set<Integer> excused = moved.partitions();
    List.of(unanswered, failedOnce, failedTwice).forEach(failed -> failed.removeAll(excused));
    return true;
  }

  /// Whether all of these have had their second chance.
  boolean allFailedTwice(List<Integer> partitions) {
    return failedTwice.containsAll(partitions);
  }

  private Cut pin(double seconds) {
    Deadline wait = limit.deadline().fromNow(seconds);
    Cut cut = pinWithin(seconds);
    boolean cutShort = limit.passed() && wait.secondsElapsed() < MIN_OUTAGE_SECONDS;
    unavailable = cutShort ? seenAway(cut, wait.secondsElapsed()) : cut.missing();
    return cut;
  }

  /// Every pin would otherwise spend its whole timeout on partitions that are known to be missing.
  /// Those get a short one, and the others that it did not reach are then asked without them.
  private Cut pinWithin(double seconds) {
    if (knownMissing.isEmpty()) {
      return cutOf(drops.pin(limit.allow(seconds)));
    }
    Coverage prompt = drops.pin(limit.allow(SHORT_PIN_TIMEOUT_SECONDS));
    Cut cut = cutOf(prompt);
    if (suffices(cut)) {
      return cut;
    }
    var rest = new TreeSet<>(drops.partitions());
    rest.removeAll(prompt.partitions());
    if (!Set.copyOf(knownMissing).containsAll(rest)) {
      knownMissing.forEach(rest::remove);
    }
    return cutOf(prompt.disjointUnion(drops.pin(rest, limit.allow(seconds))));
  }

  private Cut cutOf(Coverage pinned) {
    var kept = new TreeSet<>(drops.partitions());
    kept.removeAll(allowPartial ? failedTwice : Set.of());
    return new Cut(drops, pinned.restrictedTo(kept), limit.deadline(), PARTIAL_PLAN_WAIT_SECONDS);
  }
}
