package depot.lab.model;

/// A protocol in some state, on which a [Counterexample] is searched for or replayed.
interface Model {
  /// Takes a step if it is possible now, and returns whether it was.
  ///
  /// @throws ModelViolation if an invariant no longer holds
  boolean take(ModelStep step);

  /// Ends the faults, and then causes those that the group must outlive.
  ///
  /// @throws ModelViolation if the group stalls
  void checkProgress();

  /// A step that is always possible.
  static boolean now(Runnable effect) {
    effect.run();
    return true;
  }
}
