package depot.solver;

import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.geometry.Vectors;
import java.util.Arrays;

/// Arithmetic on single vectors, each in an array of its own that is never changed once shared.
final class Arrows {
  private Arrows() {}

  static double dot(double[] a, double[] b) {
    double sum = 0;
    for (int i = 0; i < a.length; i++) {
      sum += a[i] * b[i];
    }
    return sum;
  }

  /// `a + times · b`.
  static double[] plus(double[] a, double times, double[] b) {
    var sum = new double[a.length];
    for (int i = 0; i < a.length; i++) {
      sum[i] = a[i] + times * b[i];
    }
    return sum;
  }

  static double[] scaled(double[] a, double times) {
    var product = new double[a.length];
    for (int i = 0; i < a.length; i++) {
      product[i] = times * a[i];
    }
    return product;
  }

  /// The same direction at length one; zero stays zero.
  static double[] unit(double[] a) {
    double length = Math.sqrt(dot(a, a));
    return length == 0 ? a : scaled(a, 1 / length);
  }

  /// The part of `a` at right angles to a vector of length one or zero.
  static double[] across(double[] a, double[] unit) {
    return plus(a, -dot(a, unit), unit);
  }

  static double squaredChord(double[] a, double[] b) {
    return Vectors.squaredChord(a, 0, b, 0, a.length);
  }

  /// The direction that leads out of the space: up on the sphere, and zero in flat spaces.
  static double[] normal(Space space, double[] at) {
    return space == Space.GEO ? unit(at) : new double[at.length];
  }

  /// The nearest vector that is a point of the space.
  static double[] grounded(Space space, double[] at) {
    return space == Space.GEO ? scaled(unit(at), Sphere.RADIUS_METRES) : at;
  }

  static double[] at(Vectors vectors, int index) {
    return Arrays.copyOfRange(vectors.values(), vectors.offset(index), vectors.offset(index + 1));
  }

  static double[][] unpack(Vectors vectors) {
    var arrows = new double[vectors.size()][];
    Arrays.setAll(arrows, index -> at(vectors, index));
    return arrows;
  }

  static double[][] concat(double[][] first, double[][] second) {
    double[][] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }

  static Vectors pack(double[][] arrows) {
    int components = arrows[0].length;
    var values = new double[arrows.length * components];
    for (int index = 0; index < arrows.length; index++) {
      System.arraycopy(arrows[index], 0, values, index * components, components);
    }
    return new Vectors(components, values);
  }
}
