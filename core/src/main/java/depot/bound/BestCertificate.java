package depot.bound;

import depot.bound.exact.MaxWeightDisc;
import depot.bound.lp.FixedDepotFilter;
import depot.bound.tiling.WeightedTiling;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.search.Problem;
import depot.spatial.Rounding;
import depot.spatial.Slack;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/// The best certificate so far, and the one place where feasible weights become a certificate.
final class BestCertificate {
  /// On the sphere, `depot verify` cannot confirm a weighted certificate for less.
  private static final double MIN_BOUND_METRES = 1;

  private final Problem problem;
  private final DoubleSupplier bestRadius;
  private final Consumer<Certificate> better;
  private final double minBound;
  private final FixedDepotFilter filter;
  private Certificate best;

  /// @param minBound no bound below this is looked for
  BestCertificate(
      Problem problem,
      Certificate start,
      double minBound,
      DoubleSupplier bestRadius,
      Consumer<Certificate> better) {
    this.problem = problem;
    this.best = start;
    this.filter = new FixedDepotFilter(problem.fixed());
    this.minBound = Math.max(minBound, problem.space() == Space.GEO ? MIN_BOUND_METRES : 0);
    this.bestRadius = bestRadius;
    this.better = better;
  }

  /// The radius of the best proof, or the least that is worth proving.
  double minRadius() {
    return Math.max(best.lowerBound(), minBound) * (1 + margin());
  }

  /// No proof can go beyond this radius.
  double maxRadius() {
    return Math.min(bestRadius.getAsDouble(), MaxWeightDisc.maxRadius(problem.space()));
  }

  /// Whether no bound could be better by enough to matter.
  boolean isGapClosed() {
    return minRadius() * (1 + 2 * margin()) >= maxRadius();
  }

  /// Reports a certificate if the weights add up to more than k, and the bound is the best yet.
  ///
  /// @param drops the rows, by slot
  /// @param feasible multiples of the weight unit, of which no closed ball of the radius holds more
  ///   than 1
  void offer(Points drops, WeightedTiling feasible, double radius) {
    double[] weights = feasible.weights();
    int[] rows =
        IntStream.range(0, weights.length)
            .filter(row -> weights[row] > 0 && filter.admits(feasible.tiling(), row, radius))
            .toArray();
    long[] units =
        Arrays.stream(rows)
            .mapToLong(row -> (long) (weights[row] / WeightedTiling.WEIGHT_UNIT))
            .toArray();
    if (Arrays.stream(units).sum() > problem.k() / WeightedTiling.WEIGHT_UNIT
        && radius > minRadius()) {
      offer(
          new Certificate(drops.select(rows), units, Rounding.boundDown(radius / (1 + margin()))));
    }
  }

  void offer(Certificate certificate) {
    if (certificate.lowerBound() > best.lowerBound()) {
      best = certificate;
      better.accept(certificate);
    }
  }

  /// Whether the best certificate is more than k + 1 witnesses.
  boolean isWeighted() {
    return best.rows().size() + best.discs().count() > problem.k() + 1;
  }

  FixedDepotFilter filter() {
    return filter;
  }

  Certificate best() {
    return best;
  }

  /// The published bound is this much below the proved one, so that an independent check can
  /// confirm it.
  private double margin() {
    return problem.space().axes() == 2 ? Slack.CHECKABLE : Slack.CHECKABLE_IN_VOLUME;
  }
}
