package depot.solver.anneal;

import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.solver.index.BucketIndex;
import depot.spatial.Vec;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/// Polyak's heavy-ball method on a [PenaltyGradient]: all sites move at once, each by its own
/// Newton step plus most of its last step.
///
/// The penalised drops are those in the band below the radius. Where they are too many, each sweep
/// draws a fresh sample. The sampling noise lets sites escape poor local optima while the band is
/// wide, and falls as it narrows.
public final class HeavyBall implements Annealer {
  private static final double INITIAL_BAND = 0.35;
  private static final double FINAL_BAND = 0.012;
  private static final int INITIAL_SAMPLING_STRIDE = 16;
  private static final int STEPS_PER_SWEEP = 16;
  private static final int DROPS_PER_SITE = 150;

  /// The curvature is an upper bound, so several of the Newton steps that it gives are safe at
  /// once.
  private static final double STEP_SIZE = 4;

  private static final double MOMENTUM = 0.9;

  /// In widths of the band: how far below it drops are collected, and how far a site may go in one
  /// sweep. Without that limit, a site would move beyond where the collected drops constrain it.
  private static final double MARGIN_BANDS = 0.2;

  private static final double MAX_MOVE_BANDS = 0.5;

  private final int movable;
  private final ParallelLoop loop;
  private final BandSampler sampler;
  private final PenaltyGradient[] gradients;

  /// Four components for each site.
  private final double[] positions;

  private final double[] velocities;
  private double[][] sites;
  private double radius;

  /// @param sites those that may move, then the fixed depots
  public HeavyBall(
      double[][] sites, int movable, double radius, ParallelLoop loop, SplittableRandom random) {
    this.sites = sites;
    this.movable = movable;
    this.radius = radius;
    this.loop = loop;
    sampler =
        new BandSampler(DROPS_PER_SITE, INITIAL_SAMPLING_STRIDE, sites[0].length, loop, random);
    gradients =
        Stream.generate(() -> new PenaltyGradient(sites.length))
            .limit(loop.threads())
            .toArray(PenaltyGradient[]::new);
    positions = new double[4 * sites.length];
    velocities = new double[4 * sites.length];
  }

  @Override
  public double bandAt(double fraction) {
    return INITIAL_BAND * StrictMath.pow(FINAL_BAND / INITIAL_BAND, fraction * fraction);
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
  public void sweep(BucketIndex index, double band, BooleanSupplier stop) {
    BandDrops[] farDrops = sampler.collect(index, sites, radius * (1 - band * (1 + MARGIN_BANDS)));
    for (int site = 0; site < sites.length; site++) {
      System.arraycopy(sites[site], 0, positions, 4 * site, sites[site].length);
    }
    double bandStart = radius * (1 - band);
    for (int step = 0; step < STEPS_PER_SWEEP && !stop.getAsBoolean(); step++) {
      loop.forEach(
          gradients.length,
          share -> gradients[share].evaluate(farDrops[share], positions, bandStart, radius));
      loop.countWork(25L * Arrays.stream(farDrops).mapToInt(BandDrops::size).sum());
      loop.forEach(movable, site -> moveSite(site, MAX_MOVE_BANDS * band * radius));
    }
    finishSweep(index.space(), band);
  }

  private void finishSweep(Space space, double band) {
    var moved = new double[sites.length][];
    var clusterRadii = new double[sites.length];
    for (int site = 0; site < sites.length; site++) {
      moved[site] =
          Vec.project(
              space, Arrays.copyOfRange(positions, 4 * site, 4 * site + sites[site].length));
      for (PenaltyGradient share : gradients) {
        clusterRadii[site] =
            Math.max(clusterRadii[site], Math.sqrt(share.squaredClusterRadius(site)));
      }
    }
    sites = moved;
    radius = BandSampler.nextRadius(radius, band, clusterRadii);
  }

  private void moveSite(int site, double maxMove) {
    double curvature = Double.MIN_NORMAL;
    for (PenaltyGradient share : gradients) {
      curvature += share.curvature(site);
    }
    double[] anchor = sites[site];
    double square = 0;
    for (int component = 0, at = 4 * site; component < anchor.length; component++, at++) {
      double descent = 0;
      for (PenaltyGradient share : gradients) {
        descent += share.descent(site, component);
      }
      // At a radius near zero, the rounding of a position is an infinite excess.
      double step = STEP_SIZE * descent / curvature;
      velocities[at] = MOMENTUM * velocities[at] + (Double.isFinite(step) ? step : 0);
      double offset = positions[at] + velocities[at] - anchor[component];
      square += offset * offset;
    }
    double kept = square > maxMove * maxMove ? maxMove / Math.sqrt(square) : 1;
    for (int component = 0, at = 4 * site; component < anchor.length; component++, at++) {
      double to = anchor[component] + kept * (positions[at] + velocities[at] - anchor[component]);
      velocities[at] = to - positions[at];
      positions[at] = to;
    }
  }
}
