package depot.geometry;

import java.util.SplittableRandom;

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

  private static double wrap(Space space, int axis, double value) {
    return space == Space.GEO && axis == 1
        ? Math.IEEEremainder(value, 360)
        : Math.clamp(value, -space.limit(axis), space.limit(axis));
  }
}
