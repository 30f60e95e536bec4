package depot.spatial;

import depot.geometry.Space;
import depot.geometry.Sphere;
import java.util.Arrays;

/// Arithmetic on single vectors, each in an array of its own that is never changed once shared.
public final class Vec {
  private Vec() {}

  public static double square(double value) {
    return value * value;
  }

  /// 1 if `value` is below `limit`, else 0, with no branch for the processor to mispredict.
  public static int below(double value, double limit) {
    return (int) (Double.doubleToRawLongBits(value - limit) >>> 63);
  }

  public static double dot(double[] a, double[] b) {
    double sum = 0;
    for (int i = 0; i < a.length; i++) {
      sum += a[i] * b[i];
    }
    return sum;
  }

  /// `a + factor · b`.
  public static double[] plus(double[] a, double factor, double[] b) {
    var sum = new double[a.length];
    for (int i = 0; i < a.length; i++) {
      sum[i] = a[i] + factor * b[i];
    }
    return sum;
  }

  public static double[] scaled(double[] a, double factor) {
    var product = new double[a.length];
    for (int i = 0; i < a.length; i++) {
      product[i] = factor * a[i];
    }
    return product;
  }

  /// The same direction at length one; zero stays zero.
  public static double[] unit(double[] a) {
    double length = Math.sqrt(dot(a, a));
    return length == 0 ? a : scaled(a, 1 / length);
  }

  /// The part of `a` at right angles to a vector of length one or zero.
  public static double[] rejection(double[] a, double[] unit) {
    return plus(a, -dot(a, unit), unit);
  }

  public static double squaredChord(double[] a, double[] b) {
    return Vectors.squaredChord(a, 0, b, 0, a.length);
  }

  /// The direction that leads out of the space: up on the sphere, and zero in flat spaces.
  public static double[] normal(Space space, double[] at) {
    return space == Space.GEO ? unit(at) : new double[at.length];
  }

  /// The nearest vector that is a point of the space.
  public static double[] project(Space space, double[] at) {
    return space == Space.GEO ? scaled(unit(at), Sphere.RADIUS_METRES) : at;
  }

  public static double[] at(Vectors vectors, int index) {
    return Arrays.copyOfRange(vectors.values(), vectors.offset(index), vectors.offset(index + 1));
  }

  public static double[][] unpack(Vectors vectors) {
    var unpacked = new double[vectors.size()][];
    Arrays.setAll(unpacked, index -> at(vectors, index));
    return unpacked;
  }

  public static double[][] concat(double[][] first, double[][] second) {
    double[][] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  public static Vectors pack(double[][] unpacked) {
    int components = unpacked[0].length;
    var values = new double[unpacked.length * components];
    for (int index = 0; index < unpacked.length; index++) {
      System.arraycopy(unpacked[index], 0, values, index * components, components);
    }
    return new Vectors(components, values);
  }
}
