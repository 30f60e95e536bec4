package depot.cluster.tree;

/// Limits one node's hedges of calls to live nodes, over all its operations. When many are slow,
/// the cause is load, and to repeat their work would keep them slow.
final class HedgeBudget {
  private static final double EARNED_PER_TASK = 0.1;
  private static final double MAX_SAVED_TASKS = 64;

  private double savedTasks = MAX_SAVED_TASKS;

  synchronized void earn(int tasks) {
    savedTasks =
        Math.max(
            savedTasks,
            Math.min(
                Math.max(MAX_SAVED_TASKS, EARNED_PER_TASK * tasks),
                savedTasks + EARNED_PER_TASK * tasks));
  }

  /// It may overdraw once, so that a subtree of any size can be hedged.
  synchronized boolean trySpend(int tasks) {
    if (savedTasks <= 0) {
      return false;
    }
    savedTasks -= tasks;
    return true;
  }
}
