package depot.solver;

import depot.geometry.Space;
import depot.search.Deadline;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/// Polyak's heavy-ball method on the [Pulls] of the worst served drops: all sites move at once,
/// each by its own Newton step plus most of its last one.
///
/// The drops that pull are those in a *band* below the radius. Where they are too many, each sweep
/// draws a fresh sample. The noise of that shakes sites out of poor arrangements while the band is
/// wide, and dies away as it narrows.
final class HeavyBall implements Annealer {
  private static final double WIDEST = 0.35;
  private static final double NARROWEST = 0.012;
  private static final int FIRST_STRIDE = 16;
  private static final int STEPS_IN_A_SWEEP = 16;
  private static final int DROPS_FOR_A_SITE = 150;

  /// The stiffness is an upper bound, so several of the steps that it allows are safe at once.
  private static final double GAIN = 4;

  private static final double MOMENTUM = 0.9;

  /// In bands: how far below the band drops are collected, and how far a site may go in one sweep.
  /// Without the leash, sites coast away from the drops that would have held them back.
  private static final double MARGIN = 0.2;

  private static final double LEASH = 0.5;

  private final int movable;
  private final ParallelLoop loop;
  private final Outskirts outskirts;
  private final Pulls[] pulls;

  /// Four components for each site.
  private final double[] positions;

  private final double[] velocities;
  private double[][] sites;
  private double radius;

  /// @param sites those that may move, then the fixed depots
  HeavyBall(
      double[][] sites, int movable, double radius, ParallelLoop loop, SplittableRandom random) {
    this.sites = sites;
    this.movable = movable;
    this.radius = radius;
    this.loop = loop;
    outskirts = new Outskirts(DROPS_FOR_A_SITE, FIRST_STRIDE, sites[0].length, loop, random);
    pulls =
        Stream.generate(() -> new Pulls(sites.length)).limit(loop.threads()).toArray(Pulls[]::new);
    positions = new double[4 * sites.length];
    velocities = new double[4 * sites.length];
  }

  @Override
  public double bandAt(double fraction) {
    return WIDEST * StrictMath.pow(NARROWEST / WIDEST, fraction * fraction);
  }

  @Override
  public double[][] sites() {
    return Arrays.copyOf(sites, movable);
  }

  @Override
  public double radius() {
    return radius;
  }

  @Override
  public void sweep(WorkingSet known, double band, Deadline deadline) {
    Fringe[] fringes = outskirts.collect(known, sites, radius * (1 - band * (1 + MARGIN)));
    for (int site = 0; site < sites.length; site++) {
      System.arraycopy(sites[site], 0, positions, 4 * site, sites[site].length);
    }
    double free = radius * (1 - band);
    for (int step = 0; step < STEPS_IN_A_SWEEP && !deadline.passed(); step++) {
      loop.forEach(
          pulls.length, share -> pulls[share].measure(fringes[share], positions, free, radius));
      loop.countWork(25L * Arrays.stream(fringes).mapToInt(Fringe::size).sum());
      loop.forEach(movable, site -> advance(site, LEASH * band * radius));
    }
    conclude(known.space(), band);
  }

  private void conclude(Space space, double band) {
    var moved = new double[sites.length][];
    var reaches = new double[sites.length];
    for (int site = 0; site < sites.length; site++) {
      moved[site] =
          Arrows.grounded(
              space, Arrays.copyOfRange(positions, 4 * site, 4 * site + sites[site].length));
      for (Pulls share : pulls) {
        reaches[site] = Math.max(reaches[site], Math.sqrt(share.squaredReach(site)));
      }
    }
    sites = moved;
    radius = Outskirts.nextRadius(radius, band, reaches);
  }

  private void advance(int site, double leash) {
    double stiffness = Double.MIN_NORMAL;
    for (Pulls share : pulls) {
      stiffness += share.stiffness(site);
    }
    double[] anchor = sites[site];
    double square = 0;
    for (int component = 0, at = 4 * site; component < anchor.length; component++, at++) {
      double force = 0;
      for (Pulls share : pulls) {
        force += share.force(site, component);
      }
      // At a radius near zero, the rounding of a position is an infinite excess.
      double step = GAIN * force / stiffness;
      velocities[at] = MOMENTUM * velocities[at] + (Double.isFinite(step) ? step : 0);
      double offset = positions[at] + velocities[at] - anchor[component];
      square += offset * offset;
    }
    double kept = square > leash * leash ? leash / Math.sqrt(square) : 1;
    for (int component = 0, at = 4 * site; component < anchor.length; component++, at++) {
      double to = anchor[component] + kept * (positions[at] + velocities[at] - anchor[component]);
      velocities[at] = to - positions[at];
      positions[at] = to;
    }
  }
}
