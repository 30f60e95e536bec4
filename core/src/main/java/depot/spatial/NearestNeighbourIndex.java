package depot.spatial;

import depot.geometry.Points;
import depot.geometry.Space;

/// Finds the nearest of some points by true distance, where a [KdTree] knows only rounded chords.
/// Safe to share between threads.
public final class NearestNeighbourIndex {
  /// Of targets whose chords round alike, only this many are measured, unless they are so near that
  /// chords are inaccurate. The others are no nearer than [Rounding] allows for.
  private static final int MAX_TIES = 64;

  private final Points targets;
  private final KdTree tree;

  public NearestNeighbourIndex(Points targets) {
    this(targets, new KdTree(Vectors.of(targets)));
  }

  /// @param tree over the targets' vectors
  public NearestNeighbourIndex(Points targets, KdTree tree) {
    this.targets = targets;
    this.tree = tree;
  }

  /// The index of the target nearest to one of some points. There must be a target.
  public int to(Points points, int point) {
    return toExcept(points, point, -1);
  }

  /// The same among the targets other than `excluded`, of which there must be one.
  public int toExcept(Points points, int point, int excluded) {
    Space space = points.space();
    var vector = new double[space.components()];
    space.embed(points.coordinates(), points.offset(point), vector, 0);
    int[] nearest = {tree.nearestExcept(vector, 0, excluded)};
    double[] least = {points.distance(point, targets, nearest[0])};
    double chord = space.toChord(least[0]);
    tree.within(
        vector,
        0,
        Slack.widen(space, chord, Slack.FEW_OPERATIONS),
        space.isTooShortForChords(chord * chord) ? Integer.MAX_VALUE : MAX_TIES,
        rival -> {
          double distance = rival == nearest[0] ? least[0] : points.distance(point, targets, rival);
          if (distance < least[0] && rival != excluded) {
            least[0] = distance;
            nearest[0] = rival;
          }
        });
    return nearest[0];
  }

  /// Infinite if there are no targets.
  public double distance(Points points, int point) {
    return targets.isEmpty()
        ? Double.POSITIVE_INFINITY
        : points.distance(point, targets, to(points, point));
  }
}
