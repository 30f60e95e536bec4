package depot.plan;

import static depot.plan.Arguments.require;
import static depot.plan.Question.MAX_SECONDS;
import static depot.plan.Question.MAX_THREADS;

/// How much a question may spend, and what it settles for.
///
/// @param seconds the time limit; 0 asks for the first plan that keeps the guaranteed factor
/// @param factor the search stops early once this is proved; 1 lets it use all its time
/// @param epsilon the ε of the guaranteed factor
/// @param threads 0 leaves the number to the planner
/// @param oneRound whether to use the merged coreset alone, with no pass over all the drops
/// @param allowPartial whether a cluster may leave out the partitions that it cannot reach
public record Effort(
    double seconds,
    double factor,
    double epsilon,
    int threads,
    boolean oneRound,
    boolean allowPartial) {
  // oneRound gains the classic algorithm, but no time: 0.54 s against 0.10. Off, because its radius
  // is only a bound. Turn it on to compare with the literature. See journal/decisions/rounds.md.
  //
  // allowPartial gains a plan while partitions are unavailable; how often was not measured. Off,
  // because it ignores their drops. Turn it on when a plan for the rest is better than none. See
  // journal/bugs/healthy-partitions-named-as-missing.md.
  /// That of a question which sets none of these.
  public static final Effort DEFAULT =
      new Effort(Question.DEFAULT_SECONDS, 1, Question.DEFAULT_EPSILON, 0, false, false);

  /// Checks every field.
  public Effort {
    require(seconds >= 0 && seconds <= MAX_SECONDS, "seconds", seconds, "from 0 to " + MAX_SECONDS);
    require(factor >= 1 && Double.isFinite(factor), "factor", factor, "at least 1");
    require(epsilon >= 1e-4 && epsilon <= 100, "epsilon", epsilon, "from 0.0001 to 100");
    require(threads >= 0 && threads <= MAX_THREADS, "threads", threads, "from 1 to " + MAX_THREADS);
  }

  Effort withSeconds(double limit) {
    return new Effort(limit, factor, epsilon, threads, oneRound, allowPartial);
  }

  Effort withFactor(double target) {
    return new Effort(seconds, target, epsilon, threads, oneRound, allowPartial);
  }

  Effort withEpsilon(double tolerance) {
    return new Effort(seconds, factor, tolerance, threads, oneRound, allowPartial);
  }

  Effort withThreads(int count) {
    return new Effort(seconds, factor, epsilon, count, oneRound, allowPartial);
  }

  Effort withOneRound(boolean coresetOnly) {
    return new Effort(seconds, factor, epsilon, threads, coresetOnly, allowPartial);
  }

  Effort withAllowPartial(boolean allowed) {
    return new Effort(seconds, factor, epsilon, threads, oneRound, allowed);
  }
}
