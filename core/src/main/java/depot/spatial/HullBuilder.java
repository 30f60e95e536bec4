package depot.spatial;

import java.util.Arrays;

/// The convex hull of some sub-cells of one grid cell, in exact integer arithmetic. A *vertex* is a
/// sub-cell packed into a `char`. One instance serves cell after cell, on one thread.
///
/// Only the lowest and the highest sub-cell of a column can be a vertex, and the columns are in
/// order already. So this is Andrew's monotone chain without the sort.
public final class HullBuilder {
  /// The sub-cells along a cell's side are numbered from 0 to this.
  public static final int LAST = 255;

  private final long[] occupied = new long[(LAST + 1) / Long.SIZE];
  private final int[] lowest = new int[LAST + 1];
  private final int[] highest = new int[LAST + 1];
  private final char[] sorted = new char[2 * (LAST + 1)];
  private final char[] hull = new char[2 * sorted.length];
  private int size;

  public static char vertex(int x, int y) {
    return (char) (x << Byte.SIZE | y);
  }

  public static int x(char vertex) {
    return vertex >>> Byte.SIZE;
  }

  public static int y(char vertex) {
    return vertex & LAST;
  }

  /// Twice the signed area of a triangle: positive if `c` lies left of the line from `a` to `b`.
  private static int cross(char a, char b, char c) {
    return (x(b) - x(a)) * (y(c) - y(a)) - (y(b) - y(a)) * (x(c) - x(a));
  }

  static int squaredDistance(char a, char b) {
    return (x(b) - x(a)) * (x(b) - x(a)) + (y(b) - y(a)) * (y(b) - y(a));
  }

  public void add(char vertex) {
    int x = x(vertex);
    int y = y(vertex);
    if ((occupied[x / Long.SIZE] >>> x & 1) == 0) {
      occupied[x / Long.SIZE] |= 1L << x;
      lowest[x] = y;
      highest[x] = y;
    } else {
      lowest[x] = Math.min(lowest[x], y);
      highest[x] = Math.max(highest[x], y);
    }
  }

  public void addAll(CellHulls hulls, int cell) {
    for (int i = 0; i < hulls.vertexCount(cell); i++) {
      add(hulls.vertex(cell, i));
    }
  }

  /// Computes the hull of everything added since the last call, and returns its number of vertices.
  public int finish() {
    int count = 0;
    for (int word = 0; word < occupied.length; word++) {
      for (long bits = occupied[word]; bits != 0; bits &= bits - 1) {
        int x = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        sorted[count++] = vertex(x, lowest[x]);
        if (highest[x] > lowest[x]) {
          sorted[count++] = vertex(x, highest[x]);
        }
      }
    }
    Arrays.fill(occupied, 0);
    size = 0;
    for (int i = 0; i < count; i++) {
      push(sorted[i], 2);
    }
    int lowerChain = size;
    for (int i = count - 2; i >= 0; i--) {
      push(sorted[i], lowerChain + 1);
    }
    // The upper chain ends at the first vertex.
    size -= count > 1 ? 1 : 0;
    return size;
  }

  private void push(char vertex, int minSize) {
    while (size >= minSize && cross(hull[size - 2], hull[size - 1], vertex) <= 0) {
      size--;
    }
    hull[size++] = vertex;
  }

  /// Removes vertices of the finished hull that lie within some sub-cells of a chord, by the method
  /// of Douglas and Peucker, and returns the number left.
  public int simplify(int tolerance) {
    if (size <= 3) {
      return size;
    }
    int opposite = 0;
    for (int i = 1; i < size; i++) {
      if (squaredDistance(hull[0], hull[i]) > squaredDistance(hull[0], hull[opposite])) {
        opposite = i;
      }
    }
    int count = size;
    System.arraycopy(hull, 0, sorted, 0, count);
    sorted[count] = hull[0];
    size = 0;
    keepBetween(0, opposite, tolerance);
    keepBetween(opposite, count, tolerance);
    return size;
  }

  /// Keeps the vertex `from`, and those before `to` that are needed.
  private void keepBetween(int from, int to, int tolerance) {
    int farthest = from;
    long maxArea = 0;
    for (int i = from + 1; i < to; i++) {
      int area = Math.abs(cross(sorted[from], sorted[to], sorted[i]));
      if (area > maxArea) {
        maxArea = area;
        farthest = i;
      }
    }
    if (maxArea * maxArea
        > (long) tolerance * tolerance * squaredDistance(sorted[from], sorted[to])) {
      keepBetween(from, farthest, tolerance);
      keepBetween(farthest, to, tolerance);
    } else {
      hull[size++] = sorted[from];
    }
  }

  /// Whether the finished hull has an area, and holds a sub-cell.
  public boolean encloses(char vertex) {
    for (int i = 0; i < size; i++) {
      if (cross(hull[i == 0 ? size - 1 : i - 1], hull[i], vertex) < 0) {
        return false;
      }
    }
    return size > 2;
  }

  /// The number of vertices of the finished hull.
  public int size() {
    return size;
  }

  /// A vertex of the finished hull. They run anticlockwise from the least.
  public char get(int index) {
    return hull[index];
  }
}
