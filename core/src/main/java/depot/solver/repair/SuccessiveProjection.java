package depot.solver.repair;

import depot.search.Problem;
import depot.solver.state.TentativeSolution;
import depot.spatial.Vec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/// Covers uncovered drops by moving many sites a little, with the relaxation method of Agmon,
/// Motzkin and Schoenberg.
///
/// A sweep takes each of the [ActiveConstraints] in turn, and moves its sites somewhat more than
/// far enough to satisfy it. That may violate neighbouring constraints, which the next sweep
/// repairs, until the change has spread to where there is slack. While violations remain, the
/// radius rises.
public final class SuccessiveProjection {
  private static final int MAX_ROUNDS = 25;
  private static final int SWEEPS_PER_ROUND = 8;

  /// A projection goes this many times as far as it must, except in a round's last sweeps.
  private static final double OVER_RELAXATION = 1.6;

  private static final int EXACT_SWEEPS = 2;

  /// It also goes this share of the radius farther, so that the sweeps terminate.
  private static final double OVERSHOOT_RADII = 1e-4;

  /// A round looks only at constraints whose slack is under this share of the longest move.
  private static final double TIGHT_SHARE = 0.15;

  /// If no violation may remain, a round raises the radius by at least this share of the largest
  /// one.
  private static final double MIN_RADIUS_RISE = 0.1;

  private final Problem problem;
  private final ActiveConstraints constraints;
  private final double[][] start;
  private final double[][] depots;
  private final double maxMove;
  private double radius;

  /// What one sweep found uncovered.
  private static final class Violations {
    final BitSet sites = new BitSet();
    double max;
    double sum;
    int count;

    void add(int site, double excess) {
      sites.set(site);
      max = Math.max(max, excess);
      sum += excess;
      count++;
    }
  }

  /// @param depots the sites, then the fixed depots
  /// @param maxMove how far a site may move: the width that the constraints were collected for
  public SuccessiveProjection(
      Problem problem, ActiveConstraints constraints, double[][] depots, double maxMove) {
    this.problem = problem;
    this.constraints = constraints;
    this.start = depots;
    this.depots = Arrays.stream(depots).map(double[]::clone).toArray(double[][]::new);
    this.maxMove = maxMove;
  }

  /// The moved sites, and the radius that they need.
  ///
  /// @param maxViolatingSites this many sites may be left with a drop beyond that radius. Short
  ///   moves usually fail for a few, and a long move for those is better than a longer radius for
  ///   all.
  public TentativeSolution run(double minRadius, int maxViolatingSites, BooleanSupplier stop) {
    radius = minRadius;
    for (int round = 1; round <= MAX_ROUNDS && !stop.getAsBoolean(); round++) {
      ActiveConstraints tight = constraints.beyond(depots, radius - TIGHT_SHARE * maxMove);
      if (sweep(tight, OVER_RELAXATION).count == 0) {
        break;
      }
      Violations violations = relax(tight);
      double progress = (double) round / MAX_ROUNDS;
      if (violations.sites.cardinality() > maxViolatingSites) {
        double share = Math.max(MIN_RADIUS_RISE, StrictMath.pow(progress, 3));
        radius +=
            maxViolatingSites > 0 ? violations.sum / violations.count : share * violations.max;
      } else if (maxViolatingSites > 0 && progress > 0.5) {
        break;
      }
    }
    return new TentativeSolution(
        Arrays.stream(depots, 0, problem.k())
            .map(site -> Vec.project(problem.space(), site))
            .toArray(double[][]::new),
        radius);
  }

  private Violations relax(ActiveConstraints tight) {
    for (int sweep = 2; sweep < SWEEPS_PER_ROUND; sweep++) {
      sweep(tight, sweep <= SWEEPS_PER_ROUND - EXACT_SWEEPS ? OVER_RELAXATION : 1);
    }
    return sweep(tight, 1);
  }

  private Violations sweep(ActiveConstraints tight, double relaxation) {
    var violations = new Violations();
    for (ActiveConstraints.DropConstraint drop : tight.drops()) {
      if (drop.isBeyond(depots, radius)) {
        projectOnto(drop, relaxation, violations);
      }
    }
    for (ActiveConstraints.VertexConstraint vertex : tight.vertices()) {
      projectOnto(vertex, relaxation, violations);
    }
    return violations;
  }

  private void projectOnto(
      ActiveConstraints.DropConstraint drop, double relaxation, Violations violations) {
    int nearest = nearestMovable(drop);
    double chord = Math.sqrt(Vec.squaredChord(drop.at(), depots[nearest]));
    violations.add(nearest, chord - radius);
    moveTowards(
        nearest, drop.at(), relaxation * (chord - radius + OVERSHOOT_RADII * radius) / chord);
  }

  /// A fixed depot, if no site is near.
  private int nearestMovable(ActiveConstraints.DropConstraint drop) {
    int nearest = drop.sites()[0];
    double minRadius = Double.POSITIVE_INFINITY;
    for (int site : drop.sites()) {
      double square = Vec.squaredChord(drop.at(), depots[site]);
      if (site < problem.k() && square < minRadius) {
        minRadius = square;
        nearest = site;
      }
    }
    return nearest;
  }

  /// The shortest moves that satisfy a vertex are in proportion to its barycentric coordinates.
  private void projectOnto(
      ActiveConstraints.VertexConstraint vertex, double relaxation, Violations violations) {
    Circumcentre centre = vertex.centre(depots);
    double excess = centre.radius() - vertex.allowance() - radius;
    if (excess > 0 && centre.isNearTriangle()) {
      violations.add(vertex.sites()[0], excess);
      double[] barycentric = centre.barycentric();
      double step =
          relaxation * (excess + OVERSHOOT_RADII * radius) / Vec.dot(barycentric, barycentric);
      for (int i = 0; i < barycentric.length; i++) {
        moveTowards(vertex.sites()[i], centre.at(), step * barycentric[i] / centre.radius());
      }
    }
  }

  private void moveTowards(int site, double[] towards, double share) {
    if (site < problem.k()) {
      interpolate(depots[site], towards, share);
      double square = Vec.squaredChord(depots[site], start[site]);
      if (square > maxMove * maxMove) {
        interpolate(depots[site], start[site], 1 - maxMove / Math.sqrt(square));
      }
    }
  }

  private static void interpolate(double[] site, double[] towards, double share) {
    for (int i = 0; i < site.length; i++) {
      site[i] += share * (towards[i] - site[i]);
    }
  }
}
