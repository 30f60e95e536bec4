package depot.lab.solver;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.lab.plans.GeneratedDrops;
import depot.query.PartitionSnapshot;
import depot.spatial.Vectors;
import depot.workload.Workload;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/// Synthetic distributions that differ from the standard workloads, to expose a search that is
/// tuned to those.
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
  SHEET_4D(Space.EUCLIDEAN_4),
  /// Towns of very unequal sizes all over the sphere, at both poles and across the antimeridian.
  WORLD(Space.GEO),
  /// One city on the antimeridian: a grid of streets 200 m apart, which thins out from the middle.
  CITY(Space.GEO),
  /// Winding roads between the towns of a country.
  ROADS(Space.GEO),
  /// Squares side by side, each a tenth as wide as the last and with as many drops.
  SCALES(Space.EUCLIDEAN_2),
  /// The nodes of a square lattice, 300 a side, where every distance has ties.
  LATTICE_2D(Space.EUCLIDEAN_2),
  /// The same in four dimensions, 20 a side.
  LATTICE_4D(Space.EUCLIDEAN_4),
  /// 50,000 addresses in a cube, a few of which have most of the drops.
  DUPLICATES_3D(Space.EUCLIDEAN_3),
  /// A cube, and one drop in 100,000 up to a million times as far away.
  STRAYS_3D(Space.EUCLIDEAN_3),
  /// A trefoil knot.
  CURVE_3D(Space.EUCLIDEAN_3),
  /// The surface of a ball.
  SHELL_3D(Space.EUCLIDEAN_3),
  /// One Gaussian, each of whose axes is half as wide as the last.
  GAUSSIAN_4D(Space.EUCLIDEAN_4);

  private static final int CLUMPS = 300;
  private static final int PARTITIONS = 16;

  private final Space space;

  Terrain(Space space) {
    this.space = space;
  }

  /// The partitions of a terrain, named as in `heavy-tail`, or else of a standard workload.
  static List<PartitionSnapshot> holdingsOf(String name, int points, long seed, int k) {
    if (Workload.NAMES.contains(name)) {
      return GeneratedDrops.holdings(Workload.named(name, points, 96, seed, k));
    }
    Terrain terrain = valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
    return IntStream.range(0, PARTITIONS)
        .parallel()
        .mapToObj(partition -> {
          var random = new SplittableRandom(seed * PARTITIONS + partition);
          Points drawn = terrain.draw(points / PARTITIONS, random);
          return PartitionSnapshot.of(partition, 1, List.of(Segment.of(drawn)));
        })
        .toList();
  }

  private Points draw(int count, SplittableRandom random) {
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
      case WORLD -> inTown(random);
      case CITY -> onStreet(random);
      case ROADS -> onRoad(new SplittableRandom(random.nextInt(CLUMPS)), u);
      case SCALES -> scaled(Math.pow(10, -random.nextInt(8)), 1 + u, v);
      case LATTICE_2D -> random.ints(2, 0, 300).asDoubleStream().toArray();
      case LATTICE_4D -> random.ints(4, 0, 20).asDoubleStream().toArray();
      case DUPLICATES_3D -> new SplittableRandom((int) Math.pow(50_000, u)).doubles(3).toArray();
      case STRAYS_3D ->
          scaled(random.nextInt(100_000) == 0 ? Math.pow(1e6, u) : 1, random.doubles(3).toArray());
      case CURVE_3D -> trefoil(2 * Math.PI * u);
      case SHELL_3D -> {
        double[] ring = polar(2 * Math.sqrt(u * (1 - u)), v);
        yield new double[] {ring[0], ring[1], 2 * u - 1};
      }
      case GAUSSIAN_4D -> DoubleStream.of(8, 4, 2, 1).map(w -> w * random.nextGaussian()).toArray();
    };
  }

  private static double[] scaled(double factor, double... point) {
    return DoubleStream.of(point).map(value -> factor * value).toArray();
  }

  private static double[] trefoil(double angle) {
    return new double[] {
      Math.sin(angle) + 2 * Math.sin(2 * angle),
      Math.cos(angle) - 2 * Math.cos(2 * angle),
      Math.sin(3 * angle)
    };
  }

  private static double[] inTown(SplittableRandom random) {
    int rank = (int) Math.pow(5_000, random.nextDouble());
    var town = new SplittableRandom(rank);
    var vector = new double[3];
    for (int axis = 0; axis < 3; axis++) {
      vector[axis] = town.nextGaussian();
    }
    double[][] awkward = {{0, 0, 1}, {0, 0, -1}, {-1, 0, 0}};
    double[] middle = rank <= awkward.length ? awkward[rank - 1] : vector;
    double width = 0.05 / Math.sqrt(rank) * Math.hypot(middle[0], Math.hypot(middle[1], middle[2]));
    double[] drop = DoubleStream.of(middle).map(x -> x + width * random.nextGaussian()).toArray();
    return new Vectors(3, drop).locate(Space.GEO).coordinates();
  }

  private static double[] onStreet(SplittableRandom random) {
    double[] offset =
        polar(0.02 * (random.nextExponential() + random.nextExponential()), random.nextDouble());
    int across = random.nextInt(2);
    offset[across] = Math.rint(offset[across] / 0.0018) * 0.0018;
    return new double[] {offset[0] - 17, offset[1] - Math.copySign(180, offset[1])};
  }

  private static double[] onRoad(SplittableRandom road, double along) {
    double[] way = polar(road.nextDouble(0.2, 3), road.nextDouble());
    double bend = 0.05 * Math.sin(road.nextDouble(5, 30) * along);
    return new double[] {
      road.nextDouble(45, 55) + along * way[0] + bend * way[1],
      road.nextDouble(0, 20) + along * way[1] - bend * way[0]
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
