package depot.bound;

import depot.geometry.Points;
import depot.geometry.Rounding;
import depot.geometry.Space;
import depot.search.Problem;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/// What is proved so far, and the one place where shaved weights become a certificate.
final class Ledger {
  /// On the sphere, `depot verify` cannot confirm a weighted certificate for less.
  private static final double SHORTEST_METRES = 1;

  private final Problem problem;
  private final DoubleSupplier bestRadius;
  private final Consumer<Certificate> better;
  private final double least;
  private final Clearance clearance;
  private Certificate best;

  /// @param least no bound below this is looked for
  Ledger(
      Problem problem,
      Certificate start,
      double least,
      DoubleSupplier bestRadius,
      Consumer<Certificate> better) {
    this.problem = problem;
    this.best = start;
    this.clearance = new Clearance(problem.fixed());
    this.least = Math.max(least, problem.space() == Space.GEO ? SHORTEST_METRES : 0);
    this.bestRadius = bestRadius;
    this.better = better;
  }

  /// The radius of the best proof, or the least that is worth proving.
  double lowest() {
    return Math.max(best.lowerBound(), least) * (1 + margin());
  }

  /// No proof can go beyond this radius.
  double highest() {
    return Math.min(bestRadius.getAsDouble(), CircleSweep.longestRadius(problem.space()));
  }

  /// Whether no bound could be better by enough to matter.
  boolean closed() {
    return lowest() * (1 + 2 * margin()) >= highest();
  }

  /// Reports a certificate if the weights add up to more than k, and the bound is the best yet.
  ///
  /// @param shaved multiples of the grain, of which no closed ball of the radius holds more than 1
  void offer(Points drops, Weighted shaved, double radius) {
    double[] weights = shaved.weights();
    int[] rows =
        IntStream.range(0, weights.length)
            .filter(row -> weights[row] > 0 && clearance.clears(shaved.tiling(), row, radius))
            .toArray();
    long[] grains =
        Arrays.stream(rows).mapToLong(row -> (long) (weights[row] / Weighted.GRAIN)).toArray();
    if (Arrays.stream(grains).sum() > problem.k() / Weighted.GRAIN && radius > lowest()) {
      offer(
          new Certificate(drops.select(rows), grains, Rounding.boundDown(radius / (1 + margin()))));
    }
  }

  void offer(Certificate certificate) {
    if (certificate.lowerBound() > best.lowerBound()) {
      best = certificate;
      better.accept(certificate);
    }
  }

  Clearance clearance() {
    return clearance;
  }

  Certificate best() {
    return best;
  }

  /// Room for an independent check, whose work grows as the room shrinks, and faster in more
  /// dimensions.
  private double margin() {
    return problem.space().axes() == 2 ? 1e-6 : 1e-4;
  }
}
