package depot.workload;

import depot.geometry.Space;
import java.util.SplittableRandom;

/// The unit cube.
record UniformDistribution(Space space, RoundRobinSplit split) implements DropDistribution {
  @Override
  public long drops(int partition) {
    return split.drops(partition);
  }

  @Override
  public void draw(
      int partition, long index, SplittableRandom random, double[] coordinates, int offset) {
    for (int axis = 0; axis < space.axes(); axis++) {
      coordinates[offset + axis] = random.nextDouble();
    }
  }
}
