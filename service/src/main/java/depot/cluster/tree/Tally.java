package depot.cluster.tree;

import depot.plan.Covered;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Adds up reports so that no partition counts twice, although hedged calls overlap.
///
/// A merged result cannot be taken apart, so a report is taken whole or not at all. One that has a
/// rival still under way is held unmerged: if the rival turns out to cover all of it, the rival
/// takes its place. Otherwise a hedge's quick parts would spoil the slow call that it was to help.
final class Tally<R> {
  private final Errand<R> errand;
  private final List<Report<R>> held = new ArrayList<>();
  private final Set<Integer> covered = new HashSet<>();
  private final Map<Integer, String> servedBy = new HashMap<>();
  private Covered<R> merged;

  Tally(Errand<R> errand) {
    this.errand = errand;
    this.merged = errand.none();
  }

  boolean covers(int partition) {
    return covered.contains(partition);
  }

  int size() {
    return covered.size();
  }

  void offer(Report<R> report) {
    Set<Integer> offered = report.partitions();
    List<Report<R>> rivals =
        held.stream().filter(other -> !Collections.disjoint(offered, other.partitions())).toList();
    if (Collections.disjoint(servedBy.keySet(), offered)
        && rivals.stream().allMatch(rival -> offered.containsAll(rival.partitions()))) {
      held.removeIf(other -> !Collections.disjoint(offered, other.partitions()));
      held.add(report);
      covered.addAll(offered);
    }
  }

  /// Merges, and so frees, the reports that touch none of the partitions still under way.
  void mergeAllBut(Set<Integer> underWay) {
    for (var reports = held.iterator(); reports.hasNext(); ) {
      Report<R> report = reports.next();
      if (Collections.disjoint(underWay, report.partitions())) {
        reports.remove();
        merged = servedBy.isEmpty() ? report.covered() : errand.merge(merged, report.covered());
        servedBy.putAll(report.servedBy());
      }
    }
  }

  Report<R> total(long bytesMoved) {
    mergeAllBut(Set.of());
    return new Report<>(merged, servedBy, bytesMoved);
  }
}
