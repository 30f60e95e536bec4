package depot.bound;

import java.util.ArrayList;
import java.util.List;

/// Divides the places where a ball may be centred into boxes of about its size.
///
/// The smallest ball around some rows is centred in their bounding box. So a box is cut down to the
/// rows that it can reach, and empty space costs nothing, however much of it there is.
final class Regions {
  /// Enough to sample from, and to share between threads.
  private static final int WANTED = 2_000;

  /// The longest side of a region, in radii. No ball holds two rows that are this far apart.
  private static final double WIDEST = 2.5;

  /// No region is split just to make up the number if it is narrower than this.
  private static final double NARROWEST = 0.25;

  private Regions() {}

  /// Boxes such that any rows which fit in a closed ball also fit in one centred in some box.
  static List<Box> of(Tiling rows, double radius, Workers workers) {
    var regions = new ArrayList<Box>();
    List<Box> pending = List.of(rows.box());
    while (!pending.isEmpty()) {
      Box[] boxes = pending.toArray(Box[]::new);
      workers.forEach(
          boxes.length,
          i -> boxes[i] = boxes[i].intersection(rows.boxOfTilesNear(boxes[i], radius)));
      double side = radius * (regions.size() + boxes.length < WANTED ? NARROWEST : WIDEST);
      pending = new ArrayList<>();
      for (Box box : boxes) {
        if (!box.isEmpty() && !split(box, side, radius, pending)) {
          regions.add(box);
        }
      }
    }
    return regions;
  }

  private static boolean split(Box box, double side, double radius, List<Box> halves) {
    int axis = box.longestAxis();
    double cut = box.cut(axis);
    // Far from zero the ends of a side may be adjacent doubles, with nothing to cut at between
    // them.
    boolean adjacent = cut >= box.high()[axis];
    if (box.side(axis) <= (adjacent ? WIDEST * radius : side)) {
      return false;
    }
    halves.add(box.below(axis, adjacent ? box.low()[axis] : cut));
    halves.add(box.above(axis, cut));
    return true;
  }
}
