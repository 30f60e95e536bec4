package depot.spatial;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;
import java.util.List;

/// Embedded points, packed vector after vector. See [Space] for the embedding.
public record Vectors(int components, double[] values) {
  public Vectors {
    if (components < 2 || components > 4 || values.length % components != 0) {
      throw new IllegalArgumentException(
          "%s values do not make vectors of %s components".formatted(values.length, components));
    }
  }

  /// The vectors of some points.
  public static Vectors of(Points points) {
    Space space = points.space();
    int components = space.components();
    var values = new double[points.size() * components];
    for (int point = 0, size = points.size(); point < size; point++) {
      space.embed(points.coordinates(), points.offset(point), values, point * components);
    }
    return new Vectors(components, values);
  }

  public int size() {
    return values.length / components;
  }

  public int offset(int vector) {
    return vector * components;
  }

  public double squaredChord(int vector, double[] other, int otherOffset) {
    return squaredChord(values, offset(vector), other, otherOffset, components);
  }

  /// Subtracts before it multiplies, so the error is relative to the chord, not to the vectors.
  public static double squaredChord(
      double[] a, int offsetA, double[] b, int offsetB, int components) {
    double x = a[offsetA] - b[offsetB];
    double y = a[offsetA + 1] - b[offsetB + 1];
    double sum = x * x + y * y;
    if (components > 2) {
      double z = a[offsetA + 2] - b[offsetB + 2];
      sum += z * z;
      if (components > 3) {
        double w = a[offsetA + 3] - b[offsetB + 3];
        sum += w * w;
      }
    }
    return sum;
  }

  public Vectors concat(Vectors more) {
    double[] all = Arrays.copyOf(values, values.length + more.values.length);
    System.arraycopy(more.values, 0, all, values.length, more.values.length);
    return new Vectors(components, all);
  }

  /// The points of a space nearest to these vectors.
  public Points locate(Space space) {
    var coordinates = new double[size() * space.axes()];
    for (int vector = 0; vector < size(); vector++) {
      space.locate(values, offset(vector), coordinates, vector * space.axes());
    }
    return new Points(space, coordinates);
  }

  /// Collects vectors, growing as needed. For one thread.
  public static final class VectorList {
    private double[] values = new double[64];
    private int length;

    /// The vectors of several lists, in order.
    public static Vectors join(Space space, List<VectorList> lists) {
      var all = new double[lists.stream().mapToInt(list -> list.length).sum()];
      int at = 0;
      for (VectorList list : lists) {
        System.arraycopy(list.values, 0, all, at, list.length);
        at += list.length;
      }
      return new Vectors(space.components(), all);
    }

    public void add(double[] vector) {
      if (length + vector.length > values.length) {
        values = Arrays.copyOf(values, 2 * values.length);
      }
      System.arraycopy(vector, 0, values, length, vector.length);
      length += vector.length;
    }
  }
}
