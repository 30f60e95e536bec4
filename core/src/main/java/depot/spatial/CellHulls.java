package depot.spatial;

import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/// The convex hull of the drops in each occupied cell of a square grid, on a surface. Immutable.
///
/// The cells are those of one level of the [NestedGrid]. A cell's *column* and `x` run along the
/// second axis, and its *row* and `y` along the first. Vertices are snapped to the sub-cells of a
/// [HullBuilder], so they are not drops, and the summary is only a hint.
///
/// The hull of hulls is the hull of the union, so merging adds no error, and gives the same result
/// in any order and any tree.
public final class CellHulls {
  /// Stands for hulls that have more cells than their budget, or a cell beyond [#MAX_INDEX].
  /// Merging it with anything gives itself.
  public static final CellHulls OVERFLOW = new Builder().build();

  public static final CellHulls EMPTY = new Builder().build();

  /// Rows and columns are at least minus this, and less than this.
  public static final int MAX_INDEX = 1 << 30;

  /// A cell's count of places stops here.
  public static final int MAX_PLACES = 255;

  /// A vertex is near a corner of its cell within this many sub-cells: a fifth of a side.
  private static final int NEAR_CORNER_SUB_CELLS = 51;

  public static final int ALL_CORNERS = 0b1111;

  private static final long COLUMN_BITS = 0x1555555555555555L;
  private static final long ROW_BITS = COLUMN_BITS << 1;

  private final long[] keys;
  private final byte[] places;
  private final int[] starts;
  private final char[] vertices;

  /// Negative until they have been counted.
  private volatile int fullCells = -1;

  private CellHulls(long[] keys, byte[] places, int[] starts, char[] vertices) {
    this.keys = keys;
    this.places = places;
    this.starts = starts;
    this.vertices = vertices;
  }

  /// The Morton code of a cell. Keys ascend in the grid's Z-order.
  public static long keyOf(int column, int row) {
    return Long.expand(column + MAX_INDEX, COLUMN_BITS) | Long.expand(row + MAX_INDEX, ROW_BITS);
  }

  /// The sub-cell in a corner. Bit 0 of `corner` chooses the high `x`, and bit 1 the high `y`.
  public static char cornerVertex(int corner) {
    return HullBuilder.vertex((corner & 1) * HullBuilder.LAST, (corner >> 1) * HullBuilder.LAST);
  }

  @SuppressWarnings("ReferenceEquality") // There is one such instance.
  public boolean overflows() {
    return this == OVERFLOW;
  }

  /// The number of cells.
  public int size() {
    return keys.length;
  }

  public boolean hasCell(int column, int row) {
    return Arrays.binarySearch(keys, keyOf(column, row)) >= 0;
  }

  public long key(int cell) {
    return keys[cell];
  }

  public int column(int cell) {
    return (int) Long.compress(keys[cell], COLUMN_BITS) - MAX_INDEX;
  }

  public int row(int cell) {
    return (int) Long.compress(keys[cell], ROW_BITS) - MAX_INDEX;
  }

  /// The distinct drops in a cell, up to [#MAX_PLACES]. One that is in two segments counts twice.
  public int places(int cell) {
    return Byte.toUnsignedInt(places[cell]);
  }

  public int vertexCount(int cell) {
    return starts[cell + 1] - starts[cell];
  }

  /// The vertices of a cell run anticlockwise.
  public char vertex(int cell, int index) {
    return vertices[starts[cell] + index];
  }

  /// One bit for each corner of a cell that has a vertex near it, numbered as in [#cornerVertex].
  public int reachedCorners(int cell) {
    int corners = 0;
    for (int at = starts[cell]; at < starts[cell + 1]; at++) {
      char vertex = vertices[at];
      int corner = HullBuilder.x(vertex) >> 7 | HullBuilder.y(vertex) >> 7 << 1;
      if (HullBuilder.squaredDistance(vertex, cornerVertex(corner))
          < NEAR_CORNER_SUB_CELLS * NEAR_CORNER_SUB_CELLS) {
        corners |= 1 << corner;
      }
    }
    return corners;
  }

  /// The share of the cells that are *full*: their drops come near all four corners.
  public double fullShare() {
    if (fullCells < 0) {
      fullCells =
          (int)
              IntStream.range(0, size())
                  .filter(cell -> reachedCorners(cell) == ALL_CORNERS)
                  .count();
    }
    return fullCells / Math.max(1.0, size());
  }

  /// The hulls of both sets of drops, or [#OVERFLOW] if they have more than `maxCells` cells.
  public CellHulls merge(CellHulls other, int maxCells) {
    if (overflows() || other.overflows()) {
      return OVERFLOW;
    }
    CellHulls merged = size() == 0 ? other : other.size() == 0 ? this : union(other);
    return merged.size() > maxCells ? OVERFLOW : merged;
  }

  /// Only the cells whose keys pass a test.
  public CellHulls retaining(LongPredicate wanted) {
    var kept = new Builder();
    for (int cell = 0; cell < size(); cell++) {
      if (wanted.test(keys[cell])) {
        kept.copyBefore(this, cell, keys[cell] + 1);
      }
    }
    return kept.build();
  }

  private CellHulls union(CellHulls other) {
    var merged = new Builder(size() + other.size(), vertices.length + other.vertices.length);
    var hull = new HullBuilder();
    int mine = 0;
    int theirs = 0;
    while (mine < size() && theirs < other.size()) {
      if (keys[mine] < other.keys[theirs]) {
        mine = merged.copyBefore(this, mine, other.keys[theirs]);
      } else if (other.keys[theirs] < keys[mine]) {
        theirs = merged.copyBefore(other, theirs, keys[mine]);
      } else {
        hull.addAll(this, mine);
        hull.addAll(other, theirs);
        hull.finish();
        merged.add(keys[mine], places(mine++) + other.places(theirs++), hull);
      }
    }
    merged.copyBefore(this, mine, Long.MAX_VALUE);
    merged.copyBefore(other, theirs, Long.MAX_VALUE);
    return merged.build();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CellHulls that
        && overflows() == that.overflows()
        && Arrays.equals(keys, that.keys)
        && Arrays.equals(places, that.places)
        && Arrays.equals(starts, that.starts)
        && Arrays.equals(vertices, that.vertices);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(vertices);
  }

  /// Collects cells in the order of their keys.
  public static final class Builder {
    private long[] keys;
    private byte[] places;
    private int[] starts;
    private char[] vertices;
    private int size;

    public Builder() {
      this(0, 0);
    }

    private Builder(int cells, int vertexCount) {
      keys = new long[cells];
      places = new byte[cells];
      starts = new int[cells + 1];
      vertices = new char[vertexCount];
    }

    public int size() {
      return size;
    }

    /// Adds a cell with a finished hull.
    ///
    /// @throws IllegalArgumentException if the key is out of order or out of range
    public void add(long key, int placeCount, HullBuilder hull) {
      if (key <= (size == 0 ? -1 : keys[size - 1]) || key > (ROW_BITS | COLUMN_BITS)) {
        throw new IllegalArgumentException("cell %s has the misplaced key %s".formatted(size, key));
      }
      reserve(1, hull.size());
      for (int i = 0; i < hull.size(); i++) {
        vertices[starts[size] + i] = hull.get(i);
      }
      keys[size] = key;
      places[size] = (byte) Math.min(placeCount, MAX_PLACES);
      starts[size + 1] = starts[size] + hull.size();
      size++;
    }

    /// Copies the cells from `from` on whose keys are below `limit`, and returns the next one.
    private int copyBefore(CellHulls source, int from, long limit) {
      int to = from;
      while (to < source.size() && source.keys[to] < limit) {
        to++;
      }
      int vertexCount = source.starts[to] - source.starts[from];
      reserve(to - from, vertexCount);
      System.arraycopy(source.keys, from, keys, size, to - from);
      System.arraycopy(source.places, from, places, size, to - from);
      System.arraycopy(source.vertices, source.starts[from], vertices, starts[size], vertexCount);
      int shift = starts[size] - source.starts[from];
      for (int cell = from; cell < to; cell++) {
        starts[++size] = source.starts[cell + 1] + shift;
      }
      return to;
    }

    private void reserve(int cells, int vertexCount) {
      if (size + cells > keys.length) {
        keys = Arrays.copyOf(keys, 2 * (size + cells));
        places = Arrays.copyOf(places, keys.length);
        starts = Arrays.copyOf(starts, keys.length + 1);
      }
      if (starts[size] + vertexCount > vertices.length) {
        vertices = Arrays.copyOf(vertices, 2 * (starts[size] + vertexCount));
      }
    }

    public CellHulls build() {
      return new CellHulls(
          Arrays.copyOf(keys, size),
          Arrays.copyOf(places, size),
          Arrays.copyOf(starts, size + 1),
          Arrays.copyOf(vertices, starts[size]));
    }
  }
}
