package depot.bound;

import depot.search.schedule.ParallelLoop;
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
final class Regions {
  /// Enough to sample from, and to share between threads.
  private static final int WANTED = 2_000;

  /// The longest side of a region, in radii. No ball holds two rows that are this far apart.
  private static final double WIDEST = 2.5;

  /// No region is split just to make up the number if it is narrower than this.
  private static final double NARROWEST = 0.25;

  /// A region may be this many times as long on one axis, which a [TubeSearch] sweeps.
  private static final double STRETCH = 8;

  private static final int RUN = 8;

  private Regions() {}

  /// Boxes that hold the centre of the smallest ball around any rows, if it is within the radius.
  static List<Box> of(Tiling rows, double radius, ParallelLoop loop) {
    var regions = new ArrayList<Box>();
    List<Box> pending = List.of(rows.box());
    int along = rows.box().longestAxis();
    while (!pending.isEmpty()) {
      Box[] boxes = pending.toArray(Box[]::new);
      loop.forEach(
          boxes.length,
          i -> boxes[i] = boxes[i].intersection(rows.boxOfTilesNear(boxes[i], radius)));
      double side = radius * (regions.size() + boxes.length < WANTED ? NARROWEST : WIDEST);
      pending = new ArrayList<>();
      for (Box box : boxes) {
        if (!box.isEmpty() && !split(box, along, side, radius, pending)) {
          regions.add(box);
        }
      }
    }
    return regions;
  }

  /// In an order of which any stretch is a sample. Neighbours stay together in runs: they share
  /// overloads, and if they were sampled apart, each would count them.
  static List<Box> shuffled(List<Box> regions, SplittableRandom random) {
    var runs = new ArrayList<>(regions.stream().gather(Gatherers.windowFixed(RUN)).toList());
    Collections.shuffle(runs, random);
    return runs.stream().flatMap(List::stream).collect(Collectors.toCollection(ArrayList::new));
  }

  private static boolean split(Box box, int along, double side, double radius, List<Box> halves) {
    IntToDoubleFunction width = any -> box.side(any) / (any == along ? STRETCH : 1);
    int axis = 0;
    for (int other = 1; other < box.low().length; other++) {
      axis = width.applyAsDouble(other) > width.applyAsDouble(axis) ? other : axis;
    }
    double cut = box.cut(axis);
    // Far from zero the ends of a side may be adjacent doubles, with nothing to cut at between
    // them.
    boolean adjacent = cut >= box.high()[axis];
    if (width.applyAsDouble(axis) <= (adjacent ? WIDEST * radius : side)) {
      return false;
    }
    halves.add(box.below(axis, adjacent ? box.low()[axis] : cut));
    halves.add(box.above(axis, cut));
    return true;
  }
}
