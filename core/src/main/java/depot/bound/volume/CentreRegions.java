package depot.bound.volume;

import depot.bound.tiling.Tiling;
import depot.search.schedule.ParallelLoop;
import depot.spatial.BoundingBox;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/// Divides the places where a ball may be centred into boxes of about its size.
///
/// The smallest ball around some rows is centred in their bounding box. So a box is cut down to the
/// rows that it can reach, and empty space costs nothing, however much of it there is.
final class CentreRegions {
  /// Enough to sample from, and to share between threads.
  private static final int TARGET_COUNT = 2_000;

  /// The longest side of a region, in radii. No ball holds two rows that are this far apart.
  private static final double MAX_SIDE_RADII = 2.5;

  /// No region is split just to make up the number if it is narrower than this.
  private static final double MIN_SIDE_RADII = 0.25;

  /// A region may be this many times as long on one axis, which a [TubeSearch] sweeps.
  private static final double MAX_ASPECT_RATIO = 8;

  private static final int SHUFFLE_RUN_LENGTH = 8;

  private CentreRegions() {}

  /// Boxes that hold the centre of the smallest ball around any rows, if it is within the radius.
  static List<BoundingBox> of(Tiling rows, double radius, ParallelLoop loop) {
    var regions = new ArrayList<BoundingBox>();
    List<BoundingBox> pending = List.of(rows.box());
    int along = rows.box().longestAxis();
    while (!pending.isEmpty()) {
      BoundingBox[] boxes = pending.toArray(BoundingBox[]::new);
      loop.forEach(
          boxes.length,
          i -> boxes[i] = boxes[i].intersection(rows.boxOfTilesNear(boxes[i], radius)));
      double side =
          radius * (regions.size() + boxes.length < TARGET_COUNT ? MIN_SIDE_RADII : MAX_SIDE_RADII);
      pending = new ArrayList<>();
      for (BoundingBox box : boxes) {
        if (!box.isEmpty() && !split(box, along, side, radius, pending)) {
          regions.add(box);
        }
      }
    }
    return regions;
  }

  /// In an order of which any stretch is a sample. Neighbours stay together in runs: they share
  /// overloads, and if they were sampled apart, each would count them.
  static List<BoundingBox> shuffled(List<BoundingBox> regions, SplittableRandom random) {
    var runs =
        new ArrayList<>(
            regions.stream().gather(Gatherers.windowFixed(SHUFFLE_RUN_LENGTH)).toList());
    Collections.shuffle(runs, random);
    return runs.stream().flatMap(List::stream).collect(Collectors.toCollection(ArrayList::new));
  }

  private static boolean split(
      BoundingBox box, int along, double side, double radius, List<BoundingBox> halves) {
    IntToDoubleFunction width = any -> box.side(any) / (any == along ? MAX_ASPECT_RATIO : 1);
    int axis = 0;
    for (int other = 1; other < box.low().length; other++) {
      axis = width.applyAsDouble(other) > width.applyAsDouble(axis) ? other : axis;
    }
    double cut = box.splitPoint(axis);
    // Far from zero the ends of a side may be adjacent doubles, with nothing to cut at between
    // them.
    boolean adjacent = cut >= box.high()[axis];
    if (width.applyAsDouble(axis) <= (adjacent ? MAX_SIDE_RADII * radius : side)) {
      return false;
    }
    halves.add(box.below(axis, adjacent ? box.low()[axis] : cut));
    halves.add(box.above(axis, cut));
    return true;
  }
}
