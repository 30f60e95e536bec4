package depot.planner;

import depot.cut.Cut;
import depot.cut.RefusalDeadline;
import depot.plan.Coverage;
import depot.query.DropSource;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/// Pins cuts for one question, and decides how long to wait for a partition and when to omit it.
final class CutPinner {
  /// Longer than a change of leader takes, so that one does not make a plan partial.
  private static final double PARTIAL_PLAN_WAIT_SECONDS = 5;

  /// The final cut's pin counts towards its age, which leaves less time for its audit.
  private static final double FINAL_PIN_TIMEOUT_SECONDS = 2;

  /// For a partition that has already been waited for in vain.
  private static final double SHORT_PIN_TIMEOUT_SECONDS = 0.3;

  private final DropSource drops;
  private final boolean allowPartial;
  private final RefusalDeadline limit;
  private final Set<Integer> failedOnce = new HashSet<>();
  private final Set<Integer> failedTwice = new HashSet<>();
  private List<Integer> knownMissing = List.of();

  /// @param limit when the question is refused if a partition is still unreachable
  CutPinner(DropSource drops, boolean allowPartial, RefusalDeadline limit) {
    this.drops = drops;
    this.allowPartial = allowPartial;
    this.limit = limit;
  }

  /// Waits for every partition, and returns a cut of those that answered.
  Cut await() {
    // A pin ends a little short of its timeout.
    knownMissing =
        allowPartial ? List.copyOf(drops.absentFor(0.9 * PARTIAL_PLAN_WAIT_SECONDS)) : List.of();
    Cut cut =
        pinWithoutWaiting()
            .orElseGet(() ->
                pin(
                    allowPartial
                        ? PARTIAL_PLAN_WAIT_SECONDS
                        : Math.max(FINAL_PIN_TIMEOUT_SECONDS, limit.deadline().secondsLeft())));

    knownMissing = allowPartial ? cut.missing() : List.of();
    return cut;
  }

  /// A cut of the partitions that answer promptly.
  Cut pin() {
    return pinWithoutWaiting().orElseGet(() -> pin(FINAL_PIN_TIMEOUT_SECONDS));
  }

  /// Whether a cut lacks only partitions that a partial plan has already waited for in vain.
  boolean suffices(Cut cut) {
    List<Integer> missing = cut.missing();
    return missing.isEmpty()
        || (Set.copyOf(knownMissing).containsAll(missing) && cut.coverage().drops() > 0);
  }

  /// Partitions that were pinned and then did not answer get a second chance.
  void recordFailure(List<Integer> partitions) {
    for (int partition : partitions) {
      if (!failedOnce.add(partition)) {
        failedTwice.add(partition);
      }
    }
  }

  /// Whether all of these have had their second chance.
  boolean allFailedTwice(List<Integer> partitions) {
    return failedTwice.containsAll(partitions);
  }

  /// Every pin would otherwise spend its whole timeout on partitions that are known to be missing.
  private Optional<Cut> pinWithoutWaiting() {
    return knownMissing.isEmpty()
        ? Optional.empty()
        : Optional.of(pin(SHORT_PIN_TIMEOUT_SECONDS)).filter(this::suffices);
  }

  private Cut pin(double seconds) {
    Coverage pinned = drops.pin(limit.allow(seconds));
    var kept = new TreeSet<>(drops.partitions());
    kept.removeAll(allowPartial ? failedTwice : Set.of());
    return new Cut(drops, pinned.restrictedTo(kept), limit.deadline(), PARTIAL_PLAN_WAIT_SECONDS);
  }
}
