package depot.cluster.tree;

import depot.query.CoveredResult;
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
final class ResponseMerger<R> {
  private final TreeOperation<R> errand;
  private final List<TreeResponse<R>> held = new ArrayList<>();
  private final Set<Integer> covered = new HashSet<>();
  private final Map<Integer, String> servedBy = new HashMap<>();

  /// Merged results, each covering at least twice the partitions of the next. Like is merged with
  /// like, as in a binary counter: folding regional nets one by one into their sum would take
  /// quadratic time.
  private final List<CoveredResult<R>> sums = new ArrayList<>();

  ResponseMerger(TreeOperation<R> errand) {
    this.errand = errand;
  }

  boolean covers(int partition) {
    return covered.contains(partition);
  }

  int size() {
    return covered.size();
  }

  void offer(TreeResponse<R> report) {
    Set<Integer> offered = report.partitions();
    List<TreeResponse<R>> rivals =
        held.stream().filter(other -> !Collections.disjoint(offered, other.partitions())).toList();
    if (!offered.isEmpty()
        && Collections.disjoint(servedBy.keySet(), offered)
        && rivals.stream().allMatch(rival -> offered.containsAll(rival.partitions()))) {
      held.removeIf(other -> !Collections.disjoint(offered, other.partitions()));
      held.add(report);
      covered.addAll(offered);
    }
  }

  /// Merges, and so frees, the reports that touch none of the partitions still under way.
  void mergeAllBut(Set<Integer> underWay) {
    for (var reports = held.iterator(); reports.hasNext(); ) {
      TreeResponse<R> report = reports.next();
      if (Collections.disjoint(underWay, report.partitions())) {
        reports.remove();
        add(report.covered());
        servedBy.putAll(report.servedBy());
      }
    }
  }

  TreeResponse<R> total(long bytesMoved) {
    mergeAllBut(Set.of());
    CoveredResult<R> total = sums.reversed().stream().reduce(errand::merge).orElseGet(errand::none);
    return new TreeResponse<>(total, servedBy, bytesMoved);
  }

  private void add(CoveredResult<R> result) {
    CoveredResult<R> sum = result;
    while (!sums.isEmpty() && breadth(sums.getLast()) < 2 * breadth(sum)) {
      sum = errand.merge(sums.removeLast(), sum);
    }
    sums.add(sum);
  }

  private static int breadth(CoveredResult<?> result) {
    return result.coverage().entries().size();
  }
}
