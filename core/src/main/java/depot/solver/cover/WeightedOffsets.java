package depot.solver.cover;

import depot.spatial.Vectors;
import java.util.Arrays;

/// Weighted drops that a ball might cover, as offsets from the target that it must cover.
final class WeightedOffsets {
  /// Four components, those that the space lacks being zero, then the weight.
  private static final int STRIDE = 5;

  private double[] values = new double[64 * STRIDE];
  private int size;
  private long total;

  void clear() {
    size = 0;
    total = 0;
  }

  void add(double[] vectors, int offset, double[] target, int weight) {
    if ((size + 1) * STRIDE > values.length) {
      values = Arrays.copyOf(values, 2 * values.length);
    }
    for (int component = 0; component < target.length; component++) {
      values[size * STRIDE + component] = vectors[offset + component] - target[component];
    }
    values[size++ * STRIDE + 4] = weight;
    total += weight;
  }

  void addAll(WeightedOffsets more) {
    if ((size + more.size) * STRIDE > values.length) {
      values = Arrays.copyOf(values, 2 * (size + more.size) * STRIDE);
    }
    System.arraycopy(more.values, 0, values, size * STRIDE, more.size * STRIDE);
    size += more.size;
    total += more.total;
  }

  int size() {
    return size;
  }

  long total() {
    return total;
  }

  int weight(int drop) {
    return (int) values[drop * STRIDE + 4];
  }

  double dot(int drop, double[] other) {
    int at = drop * STRIDE;
    double sum = values[at] * other[0] + values[at + 1] * other[1];
    if (other.length > 2) {
      sum += values[at + 2] * other[2];
      if (other.length > 3) {
        sum += values[at + 3] * other[3];
      }
    }
    return sum;
  }

  double squaredChord(int drop, double[] offset) {
    return Vectors.squaredChord(values, drop * STRIDE, offset, 0, offset.length);
  }

  /// The weight in a ball, or any figure up to `toBeat` if it is no more than that.
  long weightWithin(double[] offset, double radius, long toBeat) {
    long weight = total;
    for (int drop = 0; drop < size && weight > toBeat; drop++) {
      if (squaredChord(drop, offset) > radius * radius) {
        weight -= weight(drop);
      }
    }
    return weight;
  }
}
