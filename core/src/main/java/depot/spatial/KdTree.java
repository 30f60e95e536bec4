package depot.spatial;

import java.util.concurrent.ForkJoinTask;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A k-d tree over fixed vectors, split at the median of the widest component. Safe to share
/// between threads.
///
/// The tree is implicit: the node over slots `[from, to)` keeps its own vector in the middle one.
///
/// Large nodes also keep their bounding boxes. The splitting planes alone cannot tell a far query
/// that a tight cluster has no nearer vector, and it would visit all of the cluster.
public final class KdTree {
  private static final int LEAF_SIZE = 8;

  /// Larger nodes keep a box. Their middle slots are over half of this apart, so each has its own
  /// entry in [#boxes].
  private static final int MAX_UNBOXED_SIZE = 64;

  /// Inside a pool, the halves of a node of this size are built in parallel.
  private static final int MIN_FORK_SIZE = 1 << 17;

  private final int components;
  private final double[] values;
  private final int[] vectorAtSlot;
  private final byte[] componentAtSlot;

  /// For each large node, the least value of each component, and then the greatest.
  private final double[] boxes;

  public KdTree(Vectors vectors) {
    components = vectors.components();
    values = vectors.values().clone();
    vectorAtSlot = IntStream.range(0, vectors.size()).toArray();
    componentAtSlot = new byte[vectors.size()];
    boxes = new double[boxOf(vectors.size()) + 2 * components];
    build(0, vectors.size());
  }

  /// The index of the nearest vector, or -1 if the tree is empty.
  public int nearest(double[] query, int offset) {
    return nearestExcept(query, offset, -1);
  }

  /// The index of the nearest vector other than `excluded`, or -1 if there is none.
  public int nearestExcept(double[] query, int offset, int excluded) {
    var search = new NearestSearch(query, offset, excluded, -1);
    search.visit(0, vectorAtSlot.length);
    return search.nearest;
  }

  /// The index of the nearest vector that passes a test, or -1 if there is none.
  public int nearestAmong(double[] query, int offset, IntPredicate eligible) {
    var search = new NearestSearch(query, offset, -1, -1);
    search.eligible = eligible;
    search.visit(0, vectorAtSlot.length);
    return search.nearest;
  }

  /// The index of the nearest vector that is closer than a chord, or -1 if there is none.
  public int nearestWithin(double[] query, int offset, double chord) {
    var search = new NearestSearch(query, offset, -1, -1);
    search.leastSquare = chord * chord;
    search.visit(0, vectorAtSlot.length);
    return search.nearest;
  }

  /// The index of any vector within a squared chord; if there is none, that of the nearest.
  public int nearEnough(double[] query, int offset, double squaredChord) {
    var search = new NearestSearch(query, offset, -1, squaredChord);
    search.visit(0, vectorAtSlot.length);
    return search.nearest;
  }

  /// Reports the index of every vector in a closed ball, in no particular order.
  public void within(double[] centre, int offset, double chord, IntConsumer found) {
    within(centre, offset, chord, Integer.MAX_VALUE, found);
  }

  /// The same, but stops after `limit` of them.
  public void within(double[] centre, int offset, double chord, int limit, IntConsumer found) {
    within(0, vectorAtSlot.length, centre, offset, chord, limit, found);
  }

  /// Returns what is left of the limit.
  private int within(
      int from, int to, double[] centre, int offset, double chord, int limit, IntConsumer found) {
    if (limit == 0 || squaredChordToBox(from, to, centre, offset) > chord * chord) {
      return limit;
    }
    if (to - from > LEAF_SIZE) {
      int middle = (from + to) >>> 1;
      double beyond = beyondSplit(middle, centre, offset);
      if (beyond <= chord) {
        limit = within(from, middle, centre, offset, chord, limit, found);
      }
      if (Math.abs(beyond) <= chord) {
        limit = within(middle, middle + 1, centre, offset, chord, limit, found);
      }
      if (-beyond <= chord) {
        limit = within(middle + 1, to, centre, offset, chord, limit, found);
      }
      return limit;
    }
    for (int slot = from; slot < to && limit > 0; slot++) {
      if (Vectors.squaredChord(values, slot * components, centre, offset, components)
          <= chord * chord) {
        found.accept(vectorAtSlot[slot]);
        limit--;
      }
    }
    return limit;
  }

  /// Zero for a node without a box. Summed in the order of a squared chord, so that rounding cannot
  /// make it exceed the squared chord to a vector in the box.
  private double squaredChordToBox(int from, int to, double[] query, int offset) {
    if (to - from <= MAX_UNBOXED_SIZE) {
      return 0;
    }
    int box = boxOf((from + to) >>> 1);
    double sum = 0;
    for (int component = 0; component < components; component++) {
      double below = boxes[box + component] - query[offset + component];
      double above = query[offset + component] - boxes[box + components + component];
      double gap = below > 0 ? below : above > 0 ? above : 0;
      sum += gap * gap;
    }
    return sum;
  }

  private int boxOf(int middle) {
    return middle / (MAX_UNBOXED_SIZE / 2) * 2 * components;
  }

  private double beyondSplit(int slot, double[] query, int offset) {
    return query[offset + componentAtSlot[slot]] - value(slot, componentAtSlot[slot]);
  }

  private double value(int slot, int component) {
    return values[slot * components + component];
  }

  private void build(int from, int to) {
    if (to - from > LEAF_SIZE) {
      int middle = (from + to) >>> 1;
      int component = widestComponent(from, to);
      select(from, to - 1, middle, component);
      componentAtSlot[middle] = (byte) component;
      if (to - from >= MIN_FORK_SIZE && ForkJoinTask.inForkJoinPool()) {
        ForkJoinTask.invokeAll(
            ForkJoinTask.adapt(() -> build(from, middle)),
            ForkJoinTask.adapt(() -> build(middle + 1, to)));
      } else {
        build(from, middle);
        build(middle + 1, to);
      }
      if (to - from > MAX_UNBOXED_SIZE) {
        int box = boxOf(middle);
        System.arraycopy(values, middle * components, boxes, box, components);
        System.arraycopy(values, middle * components, boxes, box + components, components);
        widenOver(box, from, middle);
        widenOver(box, middle + 1, to);
      }
    }
  }

  private void widenOver(int box, int from, int to) {
    if (to - from > MAX_UNBOXED_SIZE) {
      int child = boxOf((from + to) >>> 1);
      widen(box, boxes, child);
      widen(box, boxes, child + components);
    } else {
      for (int slot = from; slot < to; slot++) {
        widen(box, values, slot * components);
      }
    }
  }

  private void widen(int box, double[] vector, int offset) {
    for (int component = 0; component < components; component++) {
      int low = box + component;
      boxes[low] = Math.min(boxes[low], vector[offset + component]);
      boxes[low + components] = Math.max(boxes[low + components], vector[offset + component]);
    }
  }

  /// Judged from a sample: the choice affects speed alone.
  private int widestComponent(int from, int to) {
    int step = 1 + (to - from) / 32;
    int widest = 0;
    double greatestWidth = -1;
    for (int component = 0; component < components; component++) {
      double low = value(from, component);
      double high = low;
      for (int slot = from + step; slot < to; slot += step) {
        low = Math.min(low, value(slot, component));
        high = Math.max(high, value(slot, component));
      }
      if (high - low > greatestWidth) {
        greatestWidth = high - low;
        widest = component;
      }
    }
    return widest;
  }

  /// Hoare's selection: nothing before `wanted` ends up above it, and nothing after it below.
  private void select(int first, int last, int wanted, int component) {
    while (first < last) {
      double pivot = value(wanted, component);
      int up = first;
      int down = last;
      while (up <= down) {
        while (value(up, component) < pivot) {
          up++;
        }
        while (value(down, component) > pivot) {
          down--;
        }
        if (up <= down) {
          swap(up++, down--);
        }
      }
      first = down < wanted ? up : first;
      last = wanted < up ? down : last;
    }
  }

  private void swap(int a, int b) {
    int vector = vectorAtSlot[a];
    vectorAtSlot[a] = vectorAtSlot[b];
    vectorAtSlot[b] = vector;
    for (int component = 0; component < components; component++) {
      double value = value(a, component);
      values[a * components + component] = value(b, component);
      values[b * components + component] = value;
    }
  }

  private final class NearestSearch {
    private final double[] query;
    private final int offset;
    private final int excluded;
    private final double enough;

    /// On each component, how far the query lies outside the cell that is being visited.
    private final double[] gaps = new double[4];

    private @Nullable IntPredicate eligible;
    private int nearest = -1;
    private double leastSquare = Double.POSITIVE_INFINITY;

    NearestSearch(double[] query, int offset, int excluded, double enough) {
      this.enough = enough;
      this.query = query;
      this.offset = offset;
      this.excluded = excluded;
    }

    void visit(int from, int to) {
      if (to - from <= LEAF_SIZE) {
        for (int slot = from; slot < to; slot++) {
          consider(slot);
        }
        return;
      }
      if (leastSquare < Double.POSITIVE_INFINITY
          && squaredChordToBox(from, to, query, offset) >= leastSquare) {
        return;
      }
      int middle = (from + to) >>> 1;
      double beyond = beyondSplit(middle, query, offset);
      visit(beyond < 0 ? from : middle + 1, beyond < 0 ? middle : to);
      if (beyond * beyond < leastSquare && leastSquare > enough) {
        int component = componentAtSlot[middle];
        double before = gaps[component];
        gaps[component] = beyond;
        if (squaredGap() < leastSquare) {
          consider(middle);
          visit(beyond < 0 ? middle + 1 : from, beyond < 0 ? to : middle);
        }
        gaps[component] = before;
      }
    }

    /// Summed in the order of a squared chord, so that rounding cannot make it exceed the squared
    /// chord to a vector in the cell.
    private double squaredGap() {
      return gaps[0] * gaps[0] + gaps[1] * gaps[1] + gaps[2] * gaps[2] + gaps[3] * gaps[3];
    }

    private void consider(int slot) {
      double square = Vectors.squaredChord(values, slot * components, query, offset, components);
      if (square < leastSquare
          && vectorAtSlot[slot] != excluded
          && (eligible == null || eligible.test(vectorAtSlot[slot]))) {
        leastSquare = square;
        nearest = vectorAtSlot[slot];
      }
    }
  }
}
