package depot.solver.anneal;

import static depot.spatial.Vec.square;

import depot.spatial.Vec;
import java.util.Arrays;

/// Some sites, with an array for each of four components. Those that the space lacks are zero. A
/// plain scan of a few hundred is quicker than a walk of a tree. For one thread.
final class NearSiteList {
  /// In a key, these low bits of a squared chord give way to a place in the list.
  private static final long PLACE_BITS = (1 << 24) - 1;

  int size;
  private int[] sites = {};
  private double[] xs = {};
  private double[] ys = {};
  private double[] zs = {};
  private double[] ws = {};
  private double[] squares = {};
  private int[] chosen = {};

  void add(int site, double[] vector) {
    reserve(size + 1);
    sites[size] = site;
    xs[size] = vector[0];
    ys[size] = vector[1];
    zs[size] = vector.length > 2 ? vector[2] : 0;
    ws[size++] = vector.length > 3 ? vector[3] : 0;
  }

  /// Finds the squared chord from a vector to every site, and returns the least.
  double measure(double[] values, int at, int components) {
    double x = values[at];
    double y = values[at + 1];
    double z = components > 2 ? values[at + 2] : 0;
    double w = components > 3 ? values[at + 3] : 0;
    // The bits of doubles that are not negative sort as they do, and need no branch.
    long least = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
    for (int i = 0; i < size; i++) {
      squares[i] = square(xs[i] - x) + square(ys[i] - y) + square(zs[i] - z) + square(ws[i] - w);
    }
    for (int i = 0; i < size; i++) {
      least = Math.min(least, Double.doubleToRawLongBits(squares[i]));
    }
    return Double.longBitsToDouble(least);
  }

  /// Replaces the sites of another list by those that were measured within a squared chord.
  void copyWithin(double maxSquare, NearSiteList into) {
    int count = 0;
    for (int i = 0; i < size; i++) {
      chosen[count] = i;
      count += 1 - Vec.below(maxSquare, squares[i]);
    }
    into.reserve(count);
    for (int i = 0; i < count; i++) {
      into.sites[i] = sites[chosen[i]];
      into.xs[i] = xs[chosen[i]];
      into.ys[i] = ys[chosen[i]];
      into.zs[i] = zs[chosen[i]];
      into.ws[i] = ws[chosen[i]];
    }
    into.size = count;
  }

  /// Writes the sites that were measured nearest, in order, and then -1 if there are too few.
  void findNearest(int[] nearest) {
    long first = Long.MAX_VALUE;
    long second = Long.MAX_VALUE;
    long third = Long.MAX_VALUE;
    long fourth = Long.MAX_VALUE;
    for (int i = 0; i < size; i++) {
      long key = (Double.doubleToRawLongBits(squares[i]) & ~PLACE_BITS) | i;
      fourth = Math.min(fourth, Math.max(third, key));
      third = Math.min(third, Math.max(second, key));
      second = Math.min(second, Math.max(first, key));
      first = Math.min(first, key);
    }
    nearest[0] = siteOf(first);
    nearest[1] = siteOf(second);
    nearest[2] = siteOf(third);
    nearest[3] = siteOf(fourth);
  }

  private int siteOf(long key) {
    return key == Long.MAX_VALUE ? -1 : sites[(int) (key & PLACE_BITS)];
  }

  private void reserve(int count) {
    if (count > sites.length) {
      sites = Arrays.copyOf(sites, 2 * count);
      xs = Arrays.copyOf(xs, 2 * count);
      ys = Arrays.copyOf(ys, 2 * count);
      zs = Arrays.copyOf(zs, 2 * count);
      ws = Arrays.copyOf(ws, 2 * count);
      squares = new double[2 * count];
      chosen = new int[2 * count];
    }
  }
}
