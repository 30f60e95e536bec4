package depot.territory;

import depot.geometry.Sphere;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;

/// The Voronoi cells of some vectors, of the plane or of the sphere. Each is found by itself: a
/// polygon is cut until none of its corners is nearer to another generator. So generators may be
/// stacked, in a line or on a circle. Safe for any number of threads.
final class Voronoi {
  private final Vectors generators;
  private final KdTree tree;

  Voronoi(Vectors generators) {
    this.generators = generators;
    tree = new KdTree(generators);
  }

  double[] generator(int index) {
    return Arrays.copyOfRange(
        generators.values(), generators.offset(index), generators.offset(index + 1));
  }

  /// A vector of three components is scaled to the sphere.
  static double[] onSurface(double[] vector) {
    if (vector.length == 2) {
      return vector;
    }
    double scale =
        Sphere.RADIUS_METRES
            / Math.sqrt(vector[0] * vector[0] + vector[1] * vector[1] + vector[2] * vector[2]);
    return new double[] {scale * vector[0], scale * vector[1], scale * vector[2]};
  }

  /// The part of a polygon that is nearest to a generator. On the sphere, the polygon must lie well
  /// within a hemisphere.
  ConvexCell cellWithin(ConvexCell polygon, int generator) {
    double[] own = generator(generator);
    var cutBy = new HashSet<Integer>();
    Set<double[]> settled = Collections.newSetFromMap(new IdentityHashMap<>());
    ConvexCell cell = polygon;
    for (int corner = 0; corner < cell.corners().size() && !cell.isEmpty(); corner++) {
      double[] at = cell.at(corner);
      if (settled.add(at)) {
        int rival = tree.nearest(at, 0);
        double[] other = generator(rival);
        // A corner that is a hair beyond a cut already made would be cut for ever.
        if (excess(own, other, at) > 0 && cutBy.add(rival)) {
          cell = cell.clipped(point -> excess(own, other, point), rival, Voronoi::onSurface);
          corner = -1;
        }
      }
    }
    return cell;
  }

  /// Positive beyond the bisector. It is taken from their middle, where rounding then does no harm.
  private static double excess(double[] own, double[] other, double[] point) {
    double sum = 0;
    for (int axis = 0; axis < own.length; axis++) {
      sum += (other[axis] - own[axis]) * (point[axis] - (own[axis] + other[axis]) / 2);
    }
    return sum;
  }
}
