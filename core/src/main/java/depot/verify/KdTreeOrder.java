package depot.verify;

import depot.geometry.Points;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.stream.IntStream;

/// The order in which a search of a k-d tree meets the sites. Plans of release 0.2.0 broke ties
/// beyond a cover's radius by it, so the tree's layout is part of their format: do not change it.
final class KdTreeOrder {
  private static final int LEAF_SITES = 8;
  private static final int SAMPLED_SITES = 32;

  private final double[][] vectors;
  private final int[] siteAtSlot;
  private final int[] slotOfSite;
  private final int[] axisAtSlot;

  KdTreeOrder(Points sites) {
    siteAtSlot = IntStream.range(0, sites.size()).toArray();
    vectors = IntStream.of(siteAtSlot).mapToObj(it -> vector(sites, it)).toArray(double[][]::new);
    axisAtSlot = new int[sites.size()];
    slotOfSite = new int[sites.size()];
    arrange(0, sites.size());
    for (int slot = 0; slot < sites.size(); slot++) {
      slotOfSite[siteAtSlot[slot]] = slot;
    }
  }

  /// First is the site that the search finds: the first that it meets of the least rounded chord.
  Comparator<Integer> among(int[] tied, Points places, int place) {
    double[] vector = vector(places, place);
    int found =
        IntStream.of(tied)
            .boxed()
            .min(
                Comparator.<Integer>comparingDouble(site -> squaredChord(vectors[site], vector))
                    .thenComparingInt(site -> rank(slotOfSite[site], vector, 0, vectors.length)))
            .orElseThrow();
    return Comparator.comparingInt(site -> site == found ? -1 : slotOfSite[site]);
  }

  private static double squaredChord(double[] from, double[] to) {
    double square = 0;
    for (int axis = 0; axis < from.length; axis++) {
      square += (from[axis] - to[axis]) * (from[axis] - to[axis]);
    }
    return square;
  }

  /// The search takes the place's own half first, then the middle, and then the other half.
  private int rank(int slot, double[] place, int from, int to) {
    if (to - from <= LEAF_SITES) {
      return slot - from;
    }
    int middle = (from + to) >>> 1;
    boolean lowFirst = place[axisAtSlot[middle]] < value(middle, axisAtSlot[middle]);
    int own = lowFirst ? middle - from : to - middle - 1;
    if (slot < middle) {
      return (lowFirst ? 0 : own + 1) + rank(slot, place, from, middle);
    }
    return slot == middle ? own : (lowFirst ? own + 1 : 0) + rank(slot, place, middle + 1, to);
  }

  private void arrange(int from, int to) {
    if (to - from > LEAF_SITES) {
      int middle = (from + to) >>> 1;
      axisAtSlot[middle] = widestAxis(from, to);
      select(from, to - 1, middle, axisAtSlot[middle]);
      arrange(from, middle);
      arrange(middle + 1, to);
    }
  }

  private int widestAxis(int from, int to) {
    int widest = 0;
    double width = -1;
    for (int axis = 0; axis < vectors[0].length; axis++) {
      var sample = new DoubleSummaryStatistics();
      for (int slot = from; slot < to; slot += 1 + (to - from) / SAMPLED_SITES) {
        sample.accept(value(slot, axis));
      }
      if (sample.getMax() - sample.getMin() > width) {
        width = sample.getMax() - sample.getMin();
        widest = axis;
      }
    }
    return widest;
  }

  /// Hoare's quickselect.
  private void select(int low, int high, int rank, int axis) {
    while (low < high) {
      double pivot = value(rank, axis);
      int up = low;
      int down = high;
      while (up <= down) {
        while (value(up, axis) < pivot) {
          up++;
        }
        while (value(down, axis) > pivot) {
          down--;
        }
        if (up <= down) {
          int held = siteAtSlot[up];
          siteAtSlot[up++] = siteAtSlot[down];
          siteAtSlot[down--] = held;
        }
      }
      low = down < rank ? up : low;
      high = rank < up ? down : high;
    }
  }

  private double value(int slot, int axis) {
    return vectors[siteAtSlot[slot]][axis];
  }

  private static double[] vector(Points points, int point) {
    var vector = new double[points.space().components()];
    points.space().embed(points.coordinates(), points.offset(point), vector, 0);
    return vector;
  }
}
