package depot.workload;

import depot.geometry.Space;
import java.util.OptionalDouble;
import java.util.SplittableRandom;

/// How many drops each partition has, and where they fall.
interface DropDistribution {
  Space space();

  long drops(int partition);

  /// Writes the coordinates of a partition's drop number `index`, which may be past its last.
  void draw(int partition, long index, SplittableRandom random, double[] coordinates, int offset);

  default OptionalDouble optimum() {
    return OptionalDouble.empty();
  }
}
