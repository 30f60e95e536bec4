package depot.workload;

import depot.geometry.Space;
import java.util.OptionalDouble;
import java.util.SplittableRandom;

/// k balls of radius 1 near the nodes of a lattice, for which the optimum is exactly 1.
///
/// The balls are at least 3 apart, so a site that does as well serves only one of them, and each
/// needs a site of its own. Each holds two opposite points of its surface, so no site does better.
/// Each also holds its centre, which makes 1 the optimum for sites at drops too.
final class PlantedDistribution implements DropDistribution {
  private static final int SPACING = 6;
  private static final int FIXED_DROPS_PER_BALL = 3;

  /// Centres are multiples of this, so that adding the radius to one is exact.
  private static final double CENTRE_GRID_STEP = 1.0 / 1024;

  /// Keeps a random drop inside its ball even after its coordinates are rounded.
  private static final double MAX_SQUARED_RADIUS = 1 - 1e-9;

  private final Space space;
  private final RoundRobinSplit split;
  private final int k;
  private final double[] centres;

  PlantedDistribution(Space space, RoundRobinSplit split, int k, long seed) {
    if (k < 1 || k > 10_000_000 || split.total() < (long) FIXED_DROPS_PER_BALL * k) {
      throw new IllegalArgumentException(
          "planted needs k from 1 to 10000000 and at least 3k points, not k = %s and %s points"
              .formatted(k, split.total()));
    }
    this.space = space;
    this.split = split;
    this.k = k;
    centres = new double[k * space.axes()];
    int side = (int) Math.ceil(StrictMath.pow(k, 1.0 / space.axes()));
    var random = RandomStreams.random(seed, -1, 0);
    for (int ball = 0; ball < k; ball++) {
      for (int axis = 0, node = ball; axis < space.axes(); axis++, node /= side) {
        centres[ball * space.axes() + axis] =
            node % side * SPACING + random.nextInt(1024) * CENTRE_GRID_STEP;
      }
    }
  }

  @Override
  public Space space() {
    return space;
  }

  @Override
  public long drops(int partition) {
    return split.drops(partition);
  }

  @Override
  public OptionalDouble optimum() {
    return OptionalDouble.of(1);
  }

  @Override
  public void draw(
      int partition, long index, SplittableRandom random, double[] coordinates, int offset) {
    int axes = space.axes();
    long position = split.position(partition, index);
    if (position < (long) FIXED_DROPS_PER_BALL * k) {
      int ball = (int) (position % k);
      System.arraycopy(centres, ball * axes, coordinates, offset, axes);
      coordinates[offset + ball % axes] += (int) (position / k) - 1;
      return;
    }
    drawInUnitBall(random, coordinates, offset);
    int ball = random.nextInt(k);
    for (int axis = 0; axis < axes; axis++) {
      coordinates[offset + axis] += centres[ball * axes + axis];
    }
  }

  /// By rejection, which accepts three draws in ten even in four dimensions.
  private void drawInUnitBall(SplittableRandom random, double[] coordinates, int offset) {
    double square;
    do {
      square = 0;
      for (int axis = 0; axis < space.axes(); axis++) {
        double value = 2 * random.nextDouble() - 1;
        coordinates[offset + axis] = value;
        square += value * value;
      }
    } while (square > MAX_SQUARED_RADIUS);
  }
}
