package depot.lab.solver;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.lab.plans.Generated;
import depot.plan.survey.Drops;
import depot.plan.survey.Holding;
import depot.plan.survey.LocalDrops;
import depot.workload.Workload;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/// Made-up shapes of data, unlike the standard workloads, on which a search that was tuned to those
/// would show it.
public enum Terrain {
  /// A slanted line, whose optimum is its length over 2k.
  LINE(Space.EUCLIDEAN_2),
  /// Ten thin concentric rings.
  RINGS(Space.EUCLIDEAN_2),
  /// A dense core whose tail falls off as a power of the distance.
  HEAVY_TAIL(Space.EUCLIDEAN_2),
  /// A unit square, and one drop in ten thousand strewn over a square a hundred times as wide.
  OUTLIERS(Space.EUCLIDEAN_2),
  /// The whole sphere, evenly.
  GLOBE(Space.GEO),
  /// A Gaussian cap round the north pole.
  POLE(Space.GEO),
  /// A square 500 wide at 1e15, where doubles are 1/8 apart.
  FAR_SQUARE(Space.EUCLIDEAN_2),
  /// Gaussian clumps of many widths in three dimensions.
  CLUMPS_3D(Space.EUCLIDEAN_3),
  /// The same in four.
  CLUMPS_4D(Space.EUCLIDEAN_4),
  /// A rolled-up sheet in four dimensions.
  SHEET_4D(Space.EUCLIDEAN_4);

  private static final int CLUMPS = 300;
  private static final int PARTITIONS = 16;

  private final Space space;

  Terrain(Space space) {
    this.space = space;
  }

  /// The drops of a terrain, named as in `heavy-tail`, or else of a standard workload.
  public static Drops dropsOf(String name, int points, long seed, int k) {
    if (Workload.NAMES.contains(name)) {
      return Generated.drops(Workload.named(name, points, 96, seed, k));
    }
    Terrain terrain = valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
    List<Holding> holdings =
        IntStream.range(0, PARTITIONS)
            .parallel()
            .mapToObj(partition -> {
              var random = new SplittableRandom(seed * PARTITIONS + partition);
              Points drawn = terrain.draw(points / PARTITIONS, random);
              return Holding.of(partition, 1, List.of(Segment.of(drawn)));
            })
            .toList();
    return new LocalDrops(terrain.space, holdings, ForkJoinPool.commonPool());
  }

  public Points draw(int count, SplittableRandom random) {
    var drops = new Points.Builder(space, count);
    for (int drop = 0; drop < count; drop++) {
      drops.add(next(random), 0);
    }
    return drops.build();
  }

  private double[] next(SplittableRandom random) {
    double u = random.nextDouble();
    double v = random.nextDouble();
    return switch (this) {
      case LINE -> new double[] {0.6 * u, 0.8 * u};
      case RINGS -> polar(1 + random.nextInt(10) + 0.02 * u, v);
      case HEAVY_TAIL -> polar(Math.pow(1 - u, -0.4) - 1, v);
      case OUTLIERS ->
          random.nextInt(10_000) == 0 ? new double[] {100 * u, 100 * v} : new double[] {u, v};
      case GLOBE -> new double[] {Math.toDegrees(Math.asin(2 * u - 1)), 360 * v - 180};
      case POLE -> new double[] {90 - Math.sqrt(random.nextExponential()), 360 * v - 180};
      case FAR_SQUARE -> new double[] {1e15 + 500 * u, 1e15 + 500 * v};
      case CLUMPS_3D, CLUMPS_4D -> inClump(random);
      case SHEET_4D -> new double[] {u * Math.cos(12 * u), u * Math.sin(12 * u), v, v * v};
    };
  }

  private static double[] polar(double distance, double turns) {
    double angle = 2 * Math.PI * turns;
    return new double[] {distance * Math.cos(angle), distance * Math.sin(angle)};
  }

  private double[] inClump(SplittableRandom random) {
    var clump = new SplittableRandom(random.nextInt(CLUMPS));
    double width = 0.003 * Math.pow(10, clump.nextDouble());
    var drop = new double[space.axes()];
    for (int axis = 0; axis < drop.length; axis++) {
      drop[axis] = clump.nextDouble() + width * random.nextGaussian();
    }
    return drop;
  }
}
