package depot.planner;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.stream.IntStream;

/// The best radius for sites anywhere, by trying everything. For a dozen points in general
/// position.
public final class BruteForce {
  private BruteForce() {}

  public static double optimum(Points points, int k) {
    int subsets = 1 << points.size();
    double[] oneSite = oneSiteRadii(points);
    double[] best = oneSite.clone();
    for (int sites = 2; sites <= k; sites++) {
      for (int set = subsets - 1; set > 0; set--) {
        for (int part = set; part > 0; part = (part - 1) & set) {
          best[set] = Math.min(best[set], Math.max(oneSite[part], best[set ^ part]));
        }
      }
    }
    return best[subsets - 1];
  }

  /// The radius of the smallest ball around each subset, by its bits.
  ///
  /// The same for sites among some candidates.
  static double optimum(Points points, int k, Points candidates) {
    return IntStream.range(1, 1 << candidates.size())
        .filter(set -> Integer.bitCount(set) <= k)
        .mapToDouble(set -> Shapes.radius(points, subset(candidates, set)))
        .min()
        .orElseThrow();
  }

  /// A smallest ball is centred at the circumcentre of at most d+1 of its points.
  public static double[] oneSiteRadii(Points points) {
    var radii = new double[1 << points.size()];
    Arrays.fill(radii, 1, radii.length, Double.POSITIVE_INFINITY);
    for (int support = 1; support < radii.length; support++) {
      if (Integer.bitCount(support) <= points.space().axes() + 1) {
        Points constraints = subset(points, support);
        Points centre =
            constraints.size() == 1
                ? constraints
                : circumcentre(Vectors.of(constraints)).locate(points.space());
        for (int set = support; set < radii.length; set = (set + 1) | support) {
          radii[set] = Math.min(radii[set], Shapes.radius(subset(points, set), centre));
        }
      }
    }
    return radii;
  }

  /// Moves along each new edge's direction, orthogonal to the edges before, until it is midway.
  private static Vectors circumcentre(Vectors constraints) {
    int components = constraints.components();
    double[] centre = Arrays.copyOf(constraints.values(), components);
    var directions = new double[constraints.size()][];
    for (int point = 1; point < constraints.size(); point++) {
      int offset = constraints.offset(point);
      double[] direction =
          IntStream.range(0, components)
              .mapToDouble(c -> constraints.values()[offset + c] - constraints.values()[c])
              .toArray();
      for (int earlier = 1; earlier < point; earlier++) {
        addScaled(
            direction,
            directions[earlier],
            -dot(direction, directions[earlier]) / dot(directions[earlier], directions[earlier]));
      }
      directions[point] = direction;
      double excess =
          constraints.squaredChord(point, centre, 0) - constraints.squaredChord(0, centre, 0);
      addScaled(centre, direction, excess / (2 * dot(direction, direction)));
    }
    return new Vectors(components, centre);
  }

  private static Points subset(Points points, int set) {
    return points.select(
        IntStream.range(0, points.size()).filter(point -> (set >> point & 1) == 1).toArray());
  }

  private static double dot(double[] a, double[] b) {
    return IntStream.range(0, a.length).mapToDouble(c -> a[c] * b[c]).sum();
  }

  private static void addScaled(double[] sum, double[] term, double scale) {
    Arrays.setAll(sum, c -> sum[c] + scale * term[c]);
  }
}
