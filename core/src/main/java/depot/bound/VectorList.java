package depot.bound;

import depot.geometry.Space;
import depot.geometry.Vectors;
import java.util.Arrays;
import java.util.List;

/// The vectors that one thread has found.
final class VectorList {
  private double[] values = new double[64];
  private int length;

  static Vectors join(Space space, List<VectorList> lists) {
    var all = new double[lists.stream().mapToInt(list -> list.length).sum()];
    int at = 0;
    for (VectorList list : lists) {
      System.arraycopy(list.values, 0, all, at, list.length);
      at += list.length;
    }
    return new Vectors(space.components(), all);
  }

  static Vectors concat(Vectors first, Vectors second) {
    int length = first.values().length;
    double[] all = Arrays.copyOf(first.values(), length + second.values().length);
    System.arraycopy(second.values(), 0, all, length, second.values().length);
    return new Vectors(first.components(), all);
  }

  void add(double[] vector) {
    if (length + vector.length > values.length) {
      values = Arrays.copyOf(values, 2 * values.length);
    }
    System.arraycopy(vector, 0, values, length, vector.length);
    length += vector.length;
  }
}
