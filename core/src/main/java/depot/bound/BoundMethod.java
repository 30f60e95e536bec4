package depot.bound;

import depot.bound.lattice.IndexedNet;
import depot.bound.raster.RasterLp;
import depot.bound.tiling.WeightedTiling;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Siting;
import depot.search.HoleMap;
import depot.search.HoleSource;
import depot.search.Problem;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.RasterLpSchedule;
import depot.search.schedule.SoftBallSchedule;
import depot.search.workingset.NetLevels;
import java.util.Arrays;
import java.util.stream.LongStream;

/// The methods that raise a bound, and the one place where one is chosen.
public enum BoundMethod {
  /// Weights on drops, for balls centred at candidate sites.
  CANDIDATES("bound at candidates"),
  /// Weights on drops, for balls centred at drops: see [DropCentredBound].
  DROP_CENTRES("bound at drops"),
  /// Weights on drops of a surface, proved by an angular sweep.
  SWEEP("bound by sweep"),
  /// Weights on drops and solid discs, proved on a raster.
  SOLID_DISCS("bound by solid discs"),
  /// The same proof, where no disc fits or no map of holes was at hand.
  RASTER("bound on a raster"),
  /// Weights on drops in three or four dimensions, proved by branch and bound.
  VOLUME("bound in a volume"),
  /// The same proof, of weights that are fitted to soft balls on a lattice.
  SOFT_BALLS("bound by soft balls");

  /// Drops fill areas if their box-counting dimension is at least this, at about a quarter of the
  /// bound. Elsewhere the sweep does as well, and loses nothing to a raster.
  private static final double MIN_SOLID_DIMENSION = 1.5;

  private static final long DIMENSION_CELLS_PER_SITE = 50;

  /// Sparser drops leave holes too wide for any disc.
  private static final long MIN_SOLID_DROPS_PER_SITE = 2_000;

  /// In a long search the raster beats the sweep only where this share of the area has holes of
  /// under so many bounds.
  private static final double MIN_SOLID_SHARE = 0.04;

  private static final double NARROW_HOLE_BOUNDS = 0.05;
  private static final int SOLID_SAMPLES = 256;

  /// With more fixed depots for each new site, the total weight is too steep in the bound to steer.
  private static final int MAX_FIXED_PER_SITE = 4;

  /// The memory of a long search with discs. One stage takes half of it.
  private static final long RASTER_BYTES_PER_SITE = 400_000;

  /// A raster or a lattice needs coordinates that resolve a small part of the bound.
  private static final double MAX_COORDINATE_BOUNDS = 1 << 27;

  /// A row is *sparse* if fewer than so many drops of the first net are within so many bounds,
  /// unless it is an outlier that no ball holds together with another drop.
  private static final int MIN_SOLID_NEIGHBOURS = 4;

  private static final double NEIGHBOUR_RANGE_BOUNDS = 0.75;

  /// Drops fill volumes if sparse rows hold at most this share of a certificate's weight.
  private static final double MAX_SPARSE_SHARE = 0.02;

  /// And if rows above this weight hold at most this share of a first fit, in which a ball holds 1.
  private static final double HEAVY_ROW_WEIGHT = 0.2;

  private static final double MAX_HEAVY_SHARE = 0.08;
  private static final long MIN_VOLUME_CELLS_PER_SITE = 30;
  private static final int SPARSE_SAMPLES = 4_096;

  private final String stepName;

  BoundMethod(String stepName) {
    this.stepName = stepName;
  }

  /// How a plan's steps name it.
  public String stepName() {
    return stepName;
  }

  /// The method that weighs drops alone.
  static BoundMethod forDrops(Problem problem) {
    if (problem.siting() instanceof Siting.Among) {
      return CANDIDATES;
    }
    return problem.space().axes() == 2 ? SWEEP : VOLUME;
  }

  /// The first of three tests for [#SOLID_DISCS], by what is known before any query.
  static boolean mayUseDiscs(Problem problem, HoleSource holes, RasterLpSchedule schedule) {
    long bytesPerSite =
        schedule.hasTimeForTwoStages() ? RASTER_BYTES_PER_SITE : RASTER_BYTES_PER_SITE / 2;
    return forDrops(problem) == SWEEP
        && holes.heapBytes() >= bytesPerSite * problem.k()
        && holes.drops() >= MIN_SOLID_DROPS_PER_SITE * problem.k()
        && problem.fixed().size() <= MAX_FIXED_PER_SITE * problem.k()
        && schedule.hasTimeForStage();
  }

  /// The second test, which decides whether a map of holes is worth fetching.
  ///
  /// @param bound about the one that will be proved
  static boolean fillAreas(Problem problem, Points net, double bound, ParallelLoop loop) {
    return RasterLp.serves(problem.space(), bound) && isSolid(problem, net, bound, loop);
  }

  /// The last test. A short search with no weights to start from does without it: even on drops
  /// alone, the raster is then twice as quick as the sweep.
  static boolean holdDiscs(HoleMap holes, Points net, double bound) {
    return solidShare(holes, net, bound) >= MIN_SOLID_SHARE;
  }

  /// The share of a net's drops around which the smallest disc has narrow holes.
  static double solidShare(HoleMap holes, Points net, double bound) {
    long solid =
        LongStream.range(0, SOLID_SAMPLES)
            .mapToObj(sample -> net.at((int) (sample * net.size() / SOLID_SAMPLES)))
            .filter(drop -> holes.estimate(drop, bound / 2) < NARROW_HOLE_BOUNDS * bound)
            .count();
    return (double) solid / SOLID_SAMPLES;
  }

  /// The first of three tests for [#SOFT_BALLS], by what is known before any query.
  static boolean mayUseSoftBalls(Problem problem, SoftBallSchedule schedule) {
    return forDrops(problem) == VOLUME
        && problem.fixed().isEmpty()
        && schedule.hasTimeForStage(problem.k());
  }

  /// The second test: whether the drops are dense where a certificate has its weight. A soft ball
  /// says little about real ones that hold a few heavy rows.
  ///
  /// @param bound about the one that will be proved
  static boolean fillVolumes(
      Problem problem, IndexedNet net, Certificate certificate, double bound, ParallelLoop loop) {
    Points rows = certificate.rows();
    double sampled = 0;
    double sparse = 0;
    for (int row = 0; row < rows.size(); row += Math.ceilDiv(rows.size(), SPARSE_SAMPLES)) {
      double[] at = rows.at(row);
      boolean isSparse =
          !net.hasDropsNear(at, NEIGHBOUR_RANGE_BOUNDS * bound, MIN_SOLID_NEIGHBOURS)
              && net.hasDropsNear(at, 2 * bound, 2);
      sampled += certificate.weights()[row];
      sparse += isSparse ? certificate.weights()[row] : 0;
    }
    return net.drops().size() >= MIN_VOLUME_CELLS_PER_SITE * problem.k()
        && sparse < MAX_SPARSE_SHARE * sampled
        && isSolid(problem, net.drops(), bound, loop);
  }

  /// The last test: whether a first fit has spread its weight over light rows.
  static boolean areLight(WeightedTiling rows) {
    double heavy = Arrays.stream(rows.weights()).filter(weight -> weight > HEAVY_ROW_WEIGHT).sum();
    return heavy <= MAX_HEAVY_SHARE * rows.total();
  }

  private static boolean isSolid(Problem problem, Points net, double bound, ParallelLoop loop) {
    double farthest = Arrays.stream(net.coordinates()).map(Math::abs).max().orElse(0);
    return farthest < MAX_COORDINATE_BOUNDS * bound
        && new NetLevels(net, loop).dimension(DIMENSION_CELLS_PER_SITE * problem.k())
            >= MIN_SOLID_DIMENSION;
  }
}
