package depot.solver.capacity;

import depot.search.IntList;
import java.util.Arrays;

/// Dinic's algorithm, on exact integer capacities.
final class MaxFlow {
  private final int[] firstArc;
  private final IntList nextArc = new IntList();
  private final IntList heads = new IntList();

  /// Arcs come in pairs, so that `arc ^ 1` is the reverse.
  private long[] residuals = new long[16];

  MaxFlow(int nodes) {
    firstArc = new int[nodes];
    Arrays.fill(firstArc, -1);
  }

  /// Returns the arc's number.
  int addArc(int from, int to, long capacity) {
    int arc = heads.size();
    if (arc == residuals.length) {
      residuals = Arrays.copyOf(residuals, 2 * arc);
    }
    residuals[arc] = capacity;
    link(from, to);
    link(to, from);
    return arc;
  }

  long flow(int arc) {
    return residuals[arc ^ 1];
  }

  /// Returns the flow that it added.
  long maximise(int source, int sink) {
    long total = 0;
    for (int[] levels = levels(source); levels[sink] > 0; levels = levels(source)) {
      total += block(source, sink, levels);
    }
    return total;
  }

  private void link(int from, int to) {
    nextArc.add(firstArc[from]);
    firstArc[from] = heads.size();
    heads.add(to);
  }

  /// 1 for the source, and 0 for a node that it cannot reach.
  private int[] levels(int source) {
    var levels = new int[firstArc.length];
    var queue = new IntList();
    queue.add(source);
    levels[source] = 1;
    for (int i = 0; i < queue.size(); i++) {
      for (int arc = firstArc[queue.get(i)]; arc >= 0; arc = nextArc.get(arc)) {
        if (residuals[arc] > 0 && levels[heads.get(arc)] == 0) {
          levels[heads.get(arc)] = levels[queue.get(i)] + 1;
          queue.add(heads.get(arc));
        }
      }
    }
    return levels;
  }

  /// A blocking flow. The path is kept in an array, since it may pass through every site.
  private long block(int source, int sink, int[] levels) {
    int[] current = firstArc.clone();
    var path = new int[firstArc.length];
    long total = 0;
    for (int length = 0; current[source] >= 0; ) {
      int node = length == 0 ? source : heads.get(path[length - 1]);
      int arc = current[node];
      if (node == sink) {
        total += augment(path, length);
        length = 0;
      } else if (arc < 0) {
        levels[node] = 0;
        length--;
      } else if (residuals[arc] > 0 && levels[heads.get(arc)] == levels[node] + 1) {
        path[length++] = arc;
      } else {
        current[node] = nextArc.get(arc);
      }
    }
    return total;
  }

  private long augment(int[] path, int length) {
    long amount = Long.MAX_VALUE;
    for (int i = 0; i < length; i++) {
      amount = Math.min(amount, residuals[path[i]]);
    }
    for (int i = 0; i < length; i++) {
      residuals[path[i]] -= amount;
      residuals[path[i] ^ 1] += amount;
    }
    return amount;
  }
}
