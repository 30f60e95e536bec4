package depot.roadsearch;

import depot.roads.IntMap;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;

/// At each node, the trip ends whose access spaces hold it: the many-to-many method of Knopp et al.
/// (2007). It is filled again for each use, since it has an array as large as the map.
///
/// A node's bucket is a list of runs in [#runs], each written by one thread:
///
/// ```
/// run = next end (trip end millis)*
/// ```
final class Buckets {
  private static final int ENDS_PER_TASK = 1024;

  interface Visitor {
    void accept(int index, int millis);
  }

  private final AtomicIntegerArray firstRun;
  private int[] runs = {};
  private int[][] nodesByTask = {};

  Buckets(int nodes) {
    firstRun = new AtomicIntegerArray(nodes);
  }

  void fill(TripEnds ends, ParallelLoop loop) {
    loop.forEach(
        nodesByTask.length,
        task -> {
          for (int node : nodesByTask[task]) {
            firstRun.setPlain(node, 0);
          }
        });
    ends.findAccess(loop);
    nodesByTask = new int[Math.ceilDiv(ends.size(), ENDS_PER_TASK)][0];
    var starts = new int[nodesByTask.length + 1];
    starts[0] = 1;
    loop.forEach(
        nodesByTask.length,
        task -> {
          int length = 0;
          for (int i = task * ENDS_PER_TASK; i < endOf(task, ends); i++) {
            length += 2 * ends.get(i).access.length;
          }
          starts[task + 1] = length;
        });
    for (int task = 0; task < nodesByTask.length; task++) {
      starts[task + 1] = Math.addExact(starts[task + 1], starts[task]);
    }
    int length = starts[nodesByTask.length];
    if (runs.length < length) {
      runs = new int[Math.addExact(length, length / 4)];
    }
    ThreadStates.forEach(
        loop,
        nodesByTask.length,
        IntMap::new,
        (sizes, task) -> writeRuns(ends, task, starts[task], sizes));
    loop.countWork(4L * length);
  }

  /// Gives the trip ends that a search space meets within a time, once for each node where it does.
  void meet(int[] space, int maxMillis, Visitor visitor) {
    int[] data = runs;
    for (int at = 0; at < space.length && space[at + 1] <= maxMillis; at += 2) {
      int millis = space[at + 1];
      for (int run = firstRun.getPlain(space[at]); run != 0; run = data[run]) {
        for (int entry = run + 2, end = data[run + 1]; entry < end; entry += 2) {
          if (millis + data[entry + 1] <= maxMillis) {
            visitor.accept(data[entry], millis + data[entry + 1]);
          }
        }
      }
    }
  }

  /// @param byNode holds the length of each node's run, and then where it starts
  private void writeRuns(TripEnds ends, int task, int start, IntMap byNode) {
    byNode.clear();
    for (int i = task * ENDS_PER_TASK; i < endOf(task, ends); i++) {
      int[] access = ends.get(i).access;
      for (int at = 0; at < access.length; at += 2) {
        int entry = byNode.entry(access[at], 2);
        byNode.setValue(entry, byNode.value(entry) + 2);
      }
    }
    var nodes = new int[byNode.size()];
    Arrays.setAll(nodes, byNode::key);
    nodesByTask[task] = nodes;
    for (int entry = 0, run = start; entry < nodes.length; entry++) {
      int length = byNode.value(entry);
      byNode.setValue(entry, run);
      runs[run] = firstRun.getAndSet(nodes[entry], run);
      runs[run + 1] = run + 2;
      run += length;
    }
    for (int i = task * ENDS_PER_TASK; i < endOf(task, ends); i++) {
      int[] access = ends.get(i).access;
      for (int at = 0; at < access.length; at += 2) {
        int run = byNode.get(access[at], 0);
        int end = runs[run + 1];
        runs[end] = i;
        runs[end + 1] = access[at + 1];
        runs[run + 1] = end + 2;
      }
    }
  }

  private static int endOf(int task, TripEnds ends) {
    return Math.min(ends.size(), (task + 1) * ENDS_PER_TASK);
  }
}
