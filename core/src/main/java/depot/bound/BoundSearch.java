package depot.bound;

import depot.search.Effort;
import depot.search.Problem;
import depot.search.Sampler;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntPredicate;

/// The anytime search for weighted certificates.
public final class BoundSearch {
  private BoundSearch() {}

  /// Raises the bound until the deadline. Every certificate passed to `better` has been checked for
  /// balls centred anywhere, and beats `start` and all before it. Calls to it never overlap.
  ///
  /// @param start a valid certificate, whose rows are covered drops
  /// @param bestRadius the smallest radius known to be reachable, which no bound can pass
  public static void improve(
      Problem problem,
      Certificate start,
      DoubleSupplier bestRadius,
      Sampler sampler,
      Effort effort,
      Consumer<Certificate> better) {}

  /// What a valid certificate still proves with only the rows that are `kept`: a checked bound no
  /// higher than before, or [Certificate#none] if none is found by the deadline.
  public static Certificate reprove(
      Problem problem, Certificate certificate, IntPredicate kept, Effort effort) {
    return Certificate.none(problem.space());
  }
}
