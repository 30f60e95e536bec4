package depot.geometry;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Awkward inputs for property tests, each made from one seed.
public final class Shapes {
  private Shapes() {}

  public static Space anySpace(SplittableRandom random) {
    return Space.values()[random.nextInt(Space.values().length)];
  }

  /// A few clumps of very different widths, on poles, the antimeridian, zero or 1e15, with repeats,
  /// and sometimes rounded to seven decimals.
  public static Points awkward(Space space, int size, SplittableRandom random) {
    int axes = space.axes();
    int clumps = random.nextInt(1, 6);
    var centres = new double[clumps * axes];
    var widths = new double[clumps];
    for (int clump = 0; clump < clumps; clump++) {
      widths[clump] = Math.pow(10, random.nextDouble(-4, 2.3));
      for (int axis = 0; axis < axes; axis++) {
        double edge = Math.min(space.limit(axis), 1e15);
        double[] choices = {0, edge, -edge, random.nextDouble(-90, 90), random.nextDouble(-90, 90)};
        centres[clump * axes + axis] = choices[random.nextInt(choices.length)];
      }
    }
    boolean decimal = random.nextBoolean();
    var coordinates = new double[size * axes];
    for (int point = 0; point < size; point++) {
      int clump = random.nextInt(clumps);
      int twin = random.nextInt(8) == 0 ? random.nextInt(point + 1) : point;
      for (int axis = 0; axis < axes; axis++) {
        double value = centres[clump * axes + axis] + widths[clump] * random.nextDouble(-1, 1);
        value = wrap(space, axis, value);
        value = decimal ? Math.rint(value * 1e7) / 1e7 + 0.0 : value;
        coordinates[point * axes + axis] = twin < point ? coordinates[twin * axes + axis] : value;
      }
    }
    return new Points(space, coordinates);
  }

  /// Deals the points at random; some parts may be empty.
  public static List<Points> split(Points points, int parts, SplittableRandom random) {
    List<Points.Builder> dealt =
        Stream.generate(() -> new Points.Builder(points.space())).limit(parts).toList();
    for (int point = 0; point < points.size(); point++) {
      dealt.get(random.nextInt(1 + random.nextInt(parts))).add(points, point);
    }
    return dealt.stream().map(Points.Builder::build).toList();
  }

  /// The nearest site, by a scan.
  public static int nearest(Points points, int point, Points sites) {
    int nearest = 0;
    double least = Double.POSITIVE_INFINITY;
    for (int site = 0; site < sites.size(); site++) {
      double distance = points.distance(point, sites, site);
      if (distance < least) {
        least = distance;
        nearest = site;
      }
    }
    return nearest;
  }

  /// The distance to the nearest site.
  public static double gap(Points points, int point, Points sites) {
    return points.distance(point, sites, nearest(points, point, sites));
  }

  /// The distance of the point that is farthest from the sites.
  public static double radius(Points points, Points sites) {
    return IntStream.range(0, points.size())
        .mapToDouble(point -> gap(points, point, sites))
        .max()
        .orElse(0);
  }

  private static double wrap(Space space, int axis, double value) {
    return space == Space.GEO && axis == 1
        ? Math.IEEEremainder(value, 360)
        : Math.clamp(value, -space.limit(axis), space.limit(axis));
  }
}
