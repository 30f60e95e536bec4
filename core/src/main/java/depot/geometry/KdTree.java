package depot.geometry;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/// A k-d tree over fixed vectors, split at the median of the widest component. Safe to share
/// between threads.
///
/// The tree is implicit: the node over slots `[from, to)` keeps its own vector in the middle one.
public final class KdTree {
  private static final int LEAF_SIZE = 8;

  private final int components;
  private final double[] values;
  private final int[] vectorAtSlot;
  private final byte[] componentAtSlot;

  public KdTree(Vectors vectors) {
    components = vectors.components();
    values = vectors.values().clone();
    vectorAtSlot = IntStream.range(0, vectors.size()).toArray();
    componentAtSlot = new byte[vectors.size()];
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

  /// The index of any vector within a squared chord; if there is none, that of the nearest.
  public int nearEnough(double[] query, int offset, double squaredChord) {
    var search = new NearestSearch(query, offset, -1, squaredChord);
    search.visit(0, vectorAtSlot.length);
    return search.nearest;
  }

  /// Reports the index of every vector in a closed ball, in no particular order.
  public void within(double[] centre, int offset, double chord, IntConsumer found) {
    within(0, vectorAtSlot.length, centre, offset, chord, found);
  }

  private void within(
      int from, int to, double[] centre, int offset, double chord, IntConsumer found) {
    if (to - from > LEAF_SIZE) {
      int middle = (from + to) >>> 1;
      double beyond = beyondSplit(middle, centre, offset);
      if (beyond <= chord) {
        within(from, middle, centre, offset, chord, found);
      }
      if (Math.abs(beyond) <= chord) {
        within(middle, middle + 1, centre, offset, chord, found);
      }
      if (-beyond <= chord) {
        within(middle + 1, to, centre, offset, chord, found);
      }
      return;
    }
    for (int slot = from; slot < to; slot++) {
      if (Vectors.squaredChord(values, slot * components, centre, offset, components)
          <= chord * chord) {
        found.accept(vectorAtSlot[slot]);
      }
    }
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
      build(from, middle);
      build(middle + 1, to);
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

    /// Summed in the order of a squared chord, so that rounding cannot take it above one.
    private double squaredGap() {
      return gaps[0] * gaps[0] + gaps[1] * gaps[1] + gaps[2] * gaps[2] + gaps[3] * gaps[3];
    }

    private void consider(int slot) {
      double square = Vectors.squaredChord(values, slot * components, query, offset, components);
      if (square < leastSquare && vectorAtSlot[slot] != excluded) {
        leastSquare = square;
        nearest = vectorAtSlot[slot];
      }
    }
  }
}
