package depot.solver.anneal;

import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import depot.solver.index.BucketIndex;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/// Besag's iterated conditional modes, for sites that must stand at drops: each site in turn goes
/// to the nearby drop from which the band's drops are best served, given where the other sites
/// stand.
///
/// Rounding every site to its nearest drop would add the longest such step to the radius. Here
/// neighbours compensate for each other's steps. A drop costs the eighth power of its excess (see
/// [PenaltyGradient]), and noise on the costs lets a site leave a position that is only just the
/// best. Threads move sites without locks.
public final class IteratedConditionalModes implements Annealer {
  private static final int POSITIONS_PER_SITE = 16;
  private static final int PASSES_PER_SWEEP = 6;
  private static final int DROPS_PER_SITE = 600;
  private static final double INITIAL_BAND = 0.12;
  private static final double FINAL_BAND = 0.04;

  /// As shares of the radius: how far a site may go in one sweep, and how far below the band drops
  /// are collected.
  private static final double MAX_MOVE_RADII = 0.25;

  private static final double BAND_MARGIN_RADII = 0.1;

  /// The relative noise on costs is this many times the band's width above its final width.
  private static final double NOISE_PER_BAND = 10;

  private final int movable;
  private final ParallelLoop loop;
  private final SplittableRandom random;
  private final BandSampler sampler;
  private final double[][] sites;
  private double radius;

  /// @param sites those that may move, each at a indexed drop, then the fixed depots
  public IteratedConditionalModes(
      double[][] sites, int movable, double radius, ParallelLoop loop, SplittableRandom random) {
    this.sites = sites.clone();
    this.movable = movable;
    this.radius = radius;
    this.loop = loop;
    this.random = random;
    this.sampler = new BandSampler(DROPS_PER_SITE, 1, sites[0].length, loop, random);
  }

  @Override
  public double bandAt(double fraction) {
    return INITIAL_BAND * StrictMath.pow(FINAL_BAND / INITIAL_BAND, fraction);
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
    BandDrops[] farDrops = sampler.collect(index, sites, radius * (1 - band - BAND_MARGIN_RADII));
    List<IntList[]> bySite =
        loop.map(farDrops.length, share -> farDrops[share].bySite(sites.length));
    List<double[][]> positions =
        loop.map(
            movable,
            site -> index.around(sites[site], MAX_MOVE_RADII * radius, POSITIONS_PER_SITE));
    var clusterRadii = new double[movable];
    for (int pass = 0; pass < PASSES_PER_SWEEP && (pass == 0 || !stop.getAsBoolean()); pass++) {
      loop.countWork(200L * Arrays.stream(farDrops).mapToInt(BandDrops::size).sum());
      long seed = random.nextLong();
      loop.forEach(
          movable,
          site -> {
            var choice = new PositionCosts(positions.get(site), radius * (1 - band));
            for (int share = 0; share < farDrops.length; share++) {
              choice.addCosts(site, farDrops[share], bySite.get(share)[site]);
            }
            int best =
                choice.best(
                    NOISE_PER_BAND * (band - FINAL_BAND), new SplittableRandom(seed + site));
            sites[site] = positions.get(site)[best];
            clusterRadii[site] = Math.sqrt(choice.squaredClusterRadii[best]);
          });
    }
    radius = BandSampler.nextRadius(radius, band, clusterRadii);
  }

  /// What the band's drops would cost with one site at each of its possible positions.
  private final class PositionCosts {
    private final double[][] positions;
    private final double squaredBandStart;
    private final double scale;
    private final double[] costs;
    private final double[] squaredClusterRadii;

    PositionCosts(double[][] positions, double bandStart) {
      this.positions = positions;
      squaredBandStart = bandStart * bandStart;
      scale = 1 / (radius * radius - squaredBandStart);
      costs = new double[positions.length];
      squaredClusterRadii = new double[positions.length];
    }

    void addCosts(int site, BandDrops far, IntList drops) {
      for (int i = 0; i < drops.size(); i++) {
        double others = squareToOthers(site, far, drops.get(i));
        for (int position = 0;
            others > squaredBandStart && position < positions.length;
            position++) {
          double own = square(far, drops.get(i), positions[position]);
          double excess = Math.max(0, Math.min(own, others) - squaredBandStart) * scale;
          double fourth = excess * excess * excess * excess;
          costs[position] += fourth * fourth;
          squaredClusterRadii[position] =
              Math.max(squaredClusterRadii[position], own < others ? own : 0);
        }
      }
    }

    private double squareToOthers(int site, BandDrops far, int drop) {
      double least = Double.POSITIVE_INFINITY;
      for (int rank = 0; rank < BandDrops.NEAREST_SITES && least > squaredBandStart; rank++) {
        int other = far.nearestSite(drop, rank);
        if (other >= 0 && other != site) {
          least = Math.min(least, square(far, drop, sites[other]));
        }
      }
      return least;
    }

    /// Ties go to the first position, which is where the site stood.
    int best(double noise, SplittableRandom random) {
      int best = 0;
      for (int position = 0; position < positions.length; position++) {
        costs[position] *= 1 + noise * random.nextDouble();
        best = costs[position] < costs[best] ? position : best;
      }
      return best;
    }
  }

  private static double square(BandDrops far, int drop, double[] site) {
    return Vectors.squaredChord(far.drops(), 4 * drop, site, 0, site.length);
  }
}
