package depot.cluster.tree;

import depot.plan.ShardId;
import depot.query.CoveredResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Merges responses so that no partition counts twice, although hedged calls overlap.
///
/// A merged result cannot be taken apart, so a response is taken whole or not at all. One that
/// overlaps a call still in flight is held unmerged: if that call's response covers all of it, it
/// takes its place. Otherwise the quick parts of a hedge would make the slow call's response
/// unusable.
final class ResponseMerger<R> {
  private final TreeOperation<R> operation;
  private final List<TreeResponse<R>> held = new ArrayList<>();
  private final Set<ShardId> covered = new HashSet<>();
  private final Map<ShardId, String> servedBy = new HashMap<>();

  /// Merged results, each covering at least twice the partitions of the next. Results of similar
  /// size are merged, as in a binary counter: folding regional nets one by one into their sum would
  /// take quadratic time.
  private final List<CoveredResult<R>> sums = new ArrayList<>();

  ResponseMerger(TreeOperation<R> operation) {
    this.operation = operation;
  }

  boolean covers(ShardId shard) {
    return covered.contains(shard);
  }

  int size() {
    return covered.size();
  }

  void offer(TreeResponse<R> response) {
    Set<ShardId> offered = response.shards();
    List<TreeResponse<R>> overlapping =
        held.stream().filter(other -> !Collections.disjoint(offered, other.shards())).toList();
    if (!offered.isEmpty()
        && Collections.disjoint(servedBy.keySet(), offered)
        && overlapping.stream().allMatch(overlap -> offered.containsAll(overlap.shards()))) {
      held.removeIf(other -> !Collections.disjoint(offered, other.shards()));
      held.add(response);
      covered.addAll(offered);
    }
  }

  /// Merges, and so frees, the responses that touch none of the partitions still in flight.
  void mergeAllBut(Set<ShardId> inFlight) {
    for (var responses = held.iterator(); responses.hasNext(); ) {
      TreeResponse<R> response = responses.next();
      if (Collections.disjoint(inFlight, response.shards())) {
        responses.remove();
        add(response.covered());
        servedBy.putAll(response.servedBy());
      }
    }
  }

  TreeResponse<R> total(long bytesMoved) {
    mergeAllBut(Set.of());
    CoveredResult<R> total =
        sums.reversed().stream().reduce(operation::merge).orElseGet(operation::none);
    return new TreeResponse<>(total, servedBy, bytesMoved);
  }

  private void add(CoveredResult<R> result) {
    CoveredResult<R> sum = result;
    while (!sums.isEmpty() && shardCount(sums.getLast()) < 2 * shardCount(sum)) {
      sum = operation.merge(sums.removeLast(), sum);
    }
    sums.add(sum);
  }

  private static int shardCount(CoveredResult<?> result) {
    return result.coverage().entries().size();
  }
}
