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

/// Pins cuts for one question, and decides how long to wait for a partition and when to do without.
final class CutPinner {
  /// Longer than a change of leader takes, so that one does not make a plan partial.
  private static final double GRACE_SECONDS = 5;

  /// Other planners wait while the final cut is pinned.
  private static final double PROMPT_SECONDS = 2;

  /// For a partition that has already been waited for in vain.
  private static final double GLANCE_SECONDS = 0.3;

  private final DropSource drops;
  private final boolean allowPartial;
  private final RefusalDeadline limit;
  private final Set<Integer> silentOnce = new HashSet<>();
  private final Set<Integer> silentTwice = new HashSet<>();
  private List<Integer> excused = List.of();

  /// @param limit when a partition that is still away gets the question refused
  CutPinner(DropSource drops, boolean allowPartial, RefusalDeadline limit) {
    this.drops = drops;
    this.allowPartial = allowPartial;
    this.limit = limit;
  }

  /// Waits for every partition, and returns a cut of those that came.
  Cut await() {
    // A pin ends a little short of its patience.
    excused = allowPartial ? List.copyOf(drops.absentFor(0.9 * GRACE_SECONDS)) : List.of();
    Cut cut =
        glance()
            .orElseGet(() ->
                pin(
                    allowPartial
                        ? GRACE_SECONDS
                        : Math.max(PROMPT_SECONDS, limit.deadline().secondsLeft())));

    excused = allowPartial ? cut.missing() : List.of();
    return cut;
  }

  /// A cut of the partitions that answer promptly.
  Cut pin() {
    return glance().orElseGet(() -> pin(PROMPT_SECONDS));
  }

  /// Whether a cut lacks only partitions that a partial plan has already waited for in vain.
  boolean suffices(Cut cut) {
    List<Integer> missing = cut.missing();
    return missing.isEmpty()
        || (Set.copyOf(excused).containsAll(missing) && cut.coverage().drops() > 0);
  }

  /// Partitions that were pinned and then did not answer get a second chance.
  void noteSilent(List<Integer> partitions) {
    for (int partition : partitions) {
      if (!silentOnce.add(partition)) {
        silentTwice.add(partition);
      }
    }
  }

  /// Whether all of these have had their second chance.
  boolean hasWaitedOut(List<Integer> partitions) {
    return silentTwice.containsAll(partitions);
  }

  /// Every pin would otherwise spend all its patience on the excused.
  private Optional<Cut> glance() {
    return excused.isEmpty()
        ? Optional.empty()
        : Optional.of(pin(GLANCE_SECONDS)).filter(this::suffices);
  }

  private Cut pin(double seconds) {
    Coverage pinned = drops.pin(limit.allow(seconds));
    var kept = new TreeSet<>(drops.partitions());
    kept.removeAll(allowPartial ? silentTwice : Set.of());
    return new Cut(drops, pinned.restrictedTo(kept), limit.deadline(), GRACE_SECONDS);
  }
}
