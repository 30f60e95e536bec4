package depot.search.cells;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import depot.spatial.BoundingBox;
import depot.spatial.CellBoxes;
import depot.spatial.KdTree;
import depot.spatial.NestedGrid;
import depot.spatial.Slack;
import depot.spatial.Vectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// A ball around each of some [CellBoxes], and a tree over those. All lengths are chords, and all
/// vectors have three components. Safe to share between threads.
public final class CellBalls {
  private static final int LEAF_SIZE = 12;

  /// The cells `[from, to)`, whose centres are within `spread` of a point.
  private record Node(
      int from,
      int to,
      double x,
      double y,
      double z,
      double spread,
      double maxReach,
      @Nullable Node left,
      @Nullable Node right) {}

  private final CellBoxes boxes;
  private final Points middles;

  /// Each ball's centre, and then its radius.
  private final double[] balls;

  private final @Nullable Node root;

  public CellBalls(CellBoxes boxes) {
    this.boxes = boxes;
    Space space = boxes.space();
    double[] corners = boxes.corners();
    var coordinates = new double[2 * boxes.size()];
    balls = new double[4 * boxes.size()];
    var corner = new double[2];
    var vector = new double[3];
    for (int cell = 0; cell < boxes.size(); cell++) {
      int low = CellBoxes.STRIDE * cell;
      int high = low + CellBoxes.HIGH;
      for (int axis = 0; axis < 2; axis++) {
        double middle = (corners[low + axis] + corners[high + axis]) / 2;
        coordinates[2 * cell + axis] = middle;
        corner[axis] =
            middle - corners[low + axis] > corners[high + axis] - middle
                ? corners[low + axis]
                : corners[high + axis];
      }
      space.embed(coordinates, 2 * cell, balls, 4 * cell);
      boolean onePlace = corners[low] == corners[high] && corners[low + 1] == corners[high + 1];
      for (int end = low; end <= high && !onePlace; end += CellBoxes.HIGH) {
        corner[0] = corners[end];
        space.embed(corner, 0, vector, 0);
        balls[4 * cell + 3] = Math.max(reach(cell), chord(cell, vector) + space.embeddingError());
      }
    }
    Arrays.setAll(coordinates, at -> space.allows(at % 2, coordinates[at]) ? coordinates[at] : 0);
    middles = new Points(space, coordinates);
    root = size() == 0 ? null : build(0, size());
  }

  /// The vector of a point, with three components.
  public static double[] vectorOf(Points points, int point) {
    var vector = new double[3];
    points.space().embed(points.coordinates(), points.offset(point), vector, 0);
    return vector;
  }

  public CellBoxes boxes() {
    return boxes;
  }

  public Points middles() {
    return middles;
  }

  public int size() {
    return boxes.size();
  }

  /// In thousandths.
  public long weight(int cell) {
    return boxes.weights()[cell];
  }

  /// From the middle of a cell's box to its farthest corner.
  public double reach(int cell) {
    return balls[4 * cell + 3];
  }

  public double[] centre(int cell) {
    return Arrays.copyOfRange(balls, 4 * cell, 4 * cell + 3);
  }

  public double centre(int cell, int component) {
    return balls[4 * cell + component];
  }

  public double squaredChord(int cell, double x, double y, double z) {
    double dx = balls[4 * cell] - x;
    double dy = balls[4 * cell + 1] - y;
    double dz = balls[4 * cell + 2] - z;
    return dx * dx + dy * dy + dz * dz;
  }

  public double chord(int cell, double[] vector) {
    return Math.sqrt(squaredChord(cell, vector[0], vector[1], vector[2]));
  }

  /// From each cell's middle to the nearest of some sites; infinite if there is none.
  public double[] chordsTo(Points sites, ParallelLoop loop) {
    var chords = new double[size()];
    Arrays.fill(chords, Double.POSITIVE_INFINITY);
    if (!sites.isEmpty()) {
      Vectors vectors = Vectors.of(sites);
      var tree = new KdTree(vectors);
      loop.forEach(
          size(),
          cell ->
              chords[cell] =
                  Math.sqrt(vectors.squaredChord(tree.nearest(balls, 4 * cell), balls, 4 * cell)));
      loop.countWork(100L * size());
    }
    return chords;
  }

  /// Replaces a list by the cells whose middles are within a chord of a vector, plus their reach.
  ///
  /// @param maxReach a greater reach counts as this
  public void near(double[] vector, double chord, double maxReach, IntList found) {
    found.clear();
    near(root, vector[0], vector[1], vector[2], chord, maxReach, found);
  }

  private void near(
      @Nullable Node node,
      double x,
      double y,
      double z,
      double chord,
      double maxReach,
      IntList found) {
    if (node == null) {
      return;
    }
    double limit =
        (chord + node.spread + (node.maxReach < maxReach ? node.maxReach : maxReach))
            * Slack.CHORD_SUM;
    if ((node.x - x) * (node.x - x) + (node.y - y) * (node.y - y) + (node.z - z) * (node.z - z)
        > limit * limit) {
      return;
    }
    if (node.left != null) {
      near(node.left, x, y, z, chord, maxReach, found);
      near(node.right, x, y, z, chord, maxReach, found);
      return;
    }
    for (int cell = node.from; cell < node.to; cell++) {
      double own = chord + (reach(cell) < maxReach ? reach(cell) : maxReach);
      if (squaredChord(cell, x, y, z) <= own * own) {
        found.add(cell);
      }
    }
  }

  private Node build(int from, int to) {
    BoundingBox box = BoundingBox.around(balls, 4, from, to);
    double x = (box.low()[0] + box.high()[0]) / 2;
    double y = (box.low()[1] + box.high()[1]) / 2;
    double z = (box.low()[2] + box.high()[2]) / 2;
    double square = 0;
    for (int cell = from; cell < to; cell++) {
      square = Math.max(square, squaredChord(cell, x, y, z));
    }
    int middle = to - from <= LEAF_SIZE ? -1 : firstOfUpperHalf(from, to);
    return new Node(
        from,
        to,
        x,
        y,
        z,
        Math.sqrt(square),
        box.high()[3],
        middle < 0 ? null : build(from, middle),
        middle < 0 ? null : build(middle, to));
  }

  /// Where the smallest cell of the grid around some cells is halved.
  public int firstOfUpperHalf(int from, int to) {
    int level = splitLevel(from, to - 1);
    int low = from + 1;
    for (int high = to - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (splitLevel(from, middle) > level) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int splitLevel(int a, int b) {
    double[] corners = boxes.corners();
    return NestedGrid.splitLevel(corners, CellBoxes.STRIDE * a, corners, CellBoxes.STRIDE * b, 2);
  }
}
