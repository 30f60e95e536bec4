package depot.solver;

import depot.search.Deadline;
import depot.search.Problem;
import java.util.Arrays;
import java.util.BitSet;

/// Makes room for uncovered drops by moving many sites a little, with the relaxation method of
/// Agmon, Motzkin and Schoenberg.
///
/// A sweep takes each drop and gap of a [Rim] in turn, and pulls its sites somewhat more than far
/// enough to cover it. That may strain their neighbours, which give way in the next sweep, until
/// the strain has spread to where there is slack. While it lasts, the radius rises.
final class Easing {
  private static final int ROUNDS = 25;
  private static final int SWEEPS_IN_A_ROUND = 8;

  /// A pull goes so many times as far as it must, except in a round's last sweeps.
  private static final double ZEAL = 1.6;

  private static final int CALM_SWEEPS = 2;

  /// A pull also leaves this share of the radius to spare, so that sweeps come to an end.
  private static final double SPARE = 1e-4;

  /// A round looks only at what is within this share of the leash from being uncovered.
  private static final double TIGHT = 0.15;

  /// The least share of the greatest excess by which a round raises the radius, if no strain is to
  /// be left.
  private static final double LEAST_RISE = 0.1;

  private final Problem problem;
  private final Rim rim;
  private final double[][] start;
  private final double[][] depots;
  private final double leash;
  private double radius;

  /// What one sweep found uncovered.
  private static final class Strain {
    final BitSet sites = new BitSet();
    double greatest;
    double sum;
    int count;

    void add(int site, double excess) {
      sites.set(site);
      greatest = Math.max(greatest, excess);
      sum += excess;
      count++;
    }
  }

  /// @param depots the sites, then the fixed depots
  /// @param leash how far a site may move: the width of the rim
  Easing(Problem problem, Rim rim, double[][] depots, double leash) {
    this.problem = problem;
    this.rim = rim;
    this.start = depots;
    this.depots = Arrays.stream(depots).map(double[]::clone).toArray(double[][]::new);
    this.leash = leash;
  }

  /// The sites, and the radius to which the strain has driven them.
  ///
  /// @param tolerated so many sites may be left with a drop beyond that radius. A few are usually
  ///   jammed, and are better freed by a long move than by a longer radius for all.
  Fit run(double least, int tolerated, Deadline deadline) {
    radius = least;
    for (int round = 1; round <= ROUNDS && !deadline.passed(); round++) {
      Rim tight = rim.beyond(depots, radius - TIGHT * leash);
      if (sweep(tight, ZEAL).count == 0) {
        break;
      }
      Strain strain = relax(tight);
      double lateness = (double) round / ROUNDS;
      if (strain.sites.cardinality() > tolerated) {
        double share = Math.max(LEAST_RISE, StrictMath.pow(lateness, 3));
        radius += tolerated > 0 ? strain.sum / strain.count : share * strain.greatest;
      } else if (tolerated > 0 && lateness > 0.5) {
        break;
      }
    }
    return new Fit(
        Arrays.stream(depots, 0, problem.k())
            .map(site -> Arrows.grounded(problem.space(), site))
            .toArray(double[][]::new),
        radius);
  }

  private Strain relax(Rim tight) {
    for (int sweep = 2; sweep < SWEEPS_IN_A_ROUND; sweep++) {
      sweep(tight, sweep <= SWEEPS_IN_A_ROUND - CALM_SWEEPS ? ZEAL : 1);
    }
    return sweep(tight, 1);
  }

  private Strain sweep(Rim tight, double zeal) {
    var strain = new Strain();
    for (Rim.Drop drop : tight.drops()) {
      if (drop.isBeyond(depots, radius)) {
        cover(drop, zeal, strain);
      }
    }
    for (Rim.Gap gap : tight.gaps()) {
      close(gap, zeal, strain);
    }
    return strain;
  }

  private void cover(Rim.Drop drop, double zeal, Strain strain) {
    int nearest = nearestMovable(drop);
    double chord = Math.sqrt(Arrows.squaredChord(drop.at(), depots[nearest]));
    strain.add(nearest, chord - radius);
    pull(nearest, drop.at(), zeal * (chord - radius + SPARE * radius) / chord);
  }

  /// A fixed depot, if no site is near.
  private int nearestMovable(Rim.Drop drop) {
    int nearest = drop.sites()[0];
    double least = Double.POSITIVE_INFINITY;
    for (int site : drop.sites()) {
      double square = Arrows.squaredChord(drop.at(), depots[site]);
      if (site < problem.k() && square < least) {
        least = square;
        nearest = site;
      }
    }
    return nearest;
  }

  /// The shortest steps that close a gap are in proportion to the corner's shares.
  private void close(Rim.Gap gap, double zeal, Strain strain) {
    Corner corner = gap.corner(depots);
    double excess = corner.radius() - gap.allowance() - radius;
    if (excess > 0 && corner.isHemmedIn()) {
      strain.add(gap.sites()[0], excess);
      double[] shares = corner.shares();
      double step = zeal * (excess + SPARE * radius) / Arrows.dot(shares, shares);
      for (int i = 0; i < shares.length; i++) {
        pull(gap.sites()[i], corner.at(), step * shares[i] / corner.radius());
      }
    }
  }

  private void pull(int site, double[] towards, double share) {
    if (site < problem.k()) {
      slide(depots[site], towards, share);
      double square = Arrows.squaredChord(depots[site], start[site]);
      if (square > leash * leash) {
        slide(depots[site], start[site], 1 - leash / Math.sqrt(square));
      }
    }
  }

  private static void slide(double[] site, double[] towards, double share) {
    for (int i = 0; i < site.length; i++) {
      site[i] += share * (towards[i] - site[i]);
    }
  }
}
