package depot.solver.hull;

import depot.geometry.Space;
import depot.search.HullSource.HullSummary;
import depot.spatial.CellHulls;
import depot.spatial.HullBuilder;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/// The area that the sites must cover, made from [CellHulls]. Immutable.
///
/// A corner of the grid is *inside* if the drops of all four cells round it come near it. A cell
/// with four such corners is *solid*. Any other is the hull of its vertices and its inside corners,
/// or no area at all if its vertices are all its drops. Those vertices are the [RimPoints].
public final class HullRegion {
  /// The cells are kept in hashed square tiles, so distant drops cost no memory in between.
  private static final int TILE_BITS = 4;

  private static final int TILE_MASK = (1 << TILE_BITS) - 1;

  /// The bits of a key within a block of 2 × 2 cells.
  private static final int BLOCK_KEY_BITS = 2;

  private static final int TOLERANCE_SUB_CELLS = 2;

  /// Polygons are widened by this, so that a hull of two vertices can be hit.
  private static final float POLYGON_MARGIN = 1e-4f;

  private static final int MIN_CELLS_PER_TASK = 4_096;

  private static final float[] SOLID = {};

  /// Where a segment enters the region.
  static final class Hit {
    /// How far along the segment, from 0 to 1.
    double share;

    /// The outward normal of the boundary in grid coordinates, or zero if it is not known.
    double normalX;

    double normalY;
  }

  private final Surface surface;
  private final double raggedness;
  private final int halfColumns;
  private final long[] tileKeys;

  /// In each tile, one more than the index of each cell, or 0 for an empty one.
  private final int[][] tiles;

  /// For each cell, null if it has no area, or else the half-planes `a·x + b·y ≤ c` that bound it.
  private final float[][] polygons;

  private final RimPoints rim;
  private final Vectors samples;

  public HullRegion(Space space, HullSummary summary) {
    CellHulls hulls = summary.hulls();
    raggedness = Math.max(0, 1 - 2 * hulls.fullShare());
    surface = Surface.of(space, summary.exponent());
    halfColumns = (int) Math.min(CellHulls.MAX_INDEX, surface.columns() / 2);
    int tileCount = 0;
    for (int cell = 0; cell < hulls.size(); cell++) {
      tileCount += startsGroup(hulls, cell, 2 * TILE_BITS) ? 1 : 0;
    }
    tileKeys = new long[4 * Integer.highestOneBit(tileCount)];
    tiles = new int[tileKeys.length][];
    var firstCells = new ArrayList<>(List.of(0));
    var reached = new byte[hulls.size()];
    for (int cell = 0; cell < hulls.size(); cell++) {
      index(hulls.column(cell), hulls.row(cell), cell);
      if (cell - firstCells.getLast() >= MIN_CELLS_PER_TASK
          && startsGroup(hulls, cell, BLOCK_KEY_BITS)) {
        firstCells.add(cell);
      }
    }
    firstCells.add(hulls.size());
    IntStream.range(0, hulls.size())
        .parallel()
        .forEach(cell -> reached[cell] = (byte) hulls.reachedCorners(cell));
    polygons = new float[hulls.size()][];
    List<Part> parts =
        IntStream.range(1, firstCells.size())
            .parallel()
            .mapToObj(
                part -> addCells(hulls, firstCells.get(part - 1), firstCells.get(part), reached))
            .toList();
    // The first cell has an empty one below it, so there is a block.
    rim = new RimPoints(parts.stream().flatMap(part -> part.blocks().stream()).toList());
    samples =
        Vectors.VectorList.join(Space.EUCLIDEAN_3, parts.stream().map(Part::samples).toList());
  }

  private record Part(List<RimPoints.Block> blocks, Vectors.VectorList samples) {}

  private Part addCells(CellHulls hulls, int from, int to, byte[] reached) {
    var sampleList = new Vectors.VectorList();
    var blocks = new ArrayList<RimPoints.Block>();
    var points = new ArrayList<double[]>();
    var hull = new HullBuilder();
    for (int cell = from; cell < to; cell++) {
      if (startsGroup(hulls, cell, BLOCK_KEY_BITS)) {
        sampleList.add(vectorOf(hulls, cell, hulls.vertex(cell, 0)));
      }
      addCell(hulls, cell, insideCorners(hulls, cell, reached), hull, points);
      boolean last = cell + 1 == hulls.size() || startsGroup(hulls, cell + 1, BLOCK_KEY_BITS);
      if (last && !points.isEmpty()) {
        blocks.add(RimPoints.Block.of(points));
        points.clear();
      }
    }
    return new Part(blocks, sampleList);
  }

  private static boolean startsGroup(CellHulls hulls, int cell, int keyBits) {
    return cell == 0 || hulls.key(cell) >>> keyBits != hulls.key(cell - 1) >>> keyBits;
  }

  private int insideCorners(CellHulls hulls, int cell, byte[] reached) {
    int inside = reached[cell];
    int column = hulls.column(cell);
    int row = hulls.row(cell);
    for (int corner = 0; corner < 4; corner++) {
      // `across` says on which axes the other cell lies beyond the corner.
      for (int across = 1; across < 4 && (inside >> corner & 1) == 1; across++) {
        int other =
            cellAt(
                column + (across & 1) * (2 * (corner & 1) - 1),
                row + (across >> 1) * (2 * (corner >> 1) - 1));
        if (other < 0 || (reached[other] >> (corner ^ across) & 1) == 0) {
          inside &= ~(1 << corner);
        }
      }
    }
    return inside;
  }

  private void addCell(
      CellHulls hulls, int cell, int inside, HullBuilder hull, List<double[]> rimPoints) {
    if (inside == CellHulls.ALL_CORNERS) {
      polygons[cell] = SOLID;
      return;
    }
    hull.addAll(hulls, cell);
    for (int corner = 0; corner < 4; corner++) {
      if ((inside >> corner & 1) == 1) {
        hull.add(CellHulls.cornerVertex(corner));
      }
    }
    boolean hasArea = inside != 0 || hulls.places(cell) > hulls.vertexCount(cell);
    if (hull.finish() > 1 && hasArea) {
      hull.simplify(TOLERANCE_SUB_CELLS);
      polygons[cell] = halfPlanes(hull);
    }
    for (int i = 0; i < hull.size(); i++) {
      char vertex = hull.get(i);
      int corner = HullBuilder.x(vertex) >> 7 | HullBuilder.y(vertex) >> 7 << 1;
      if ((inside >> corner & 1) == 0 || vertex != CellHulls.cornerVertex(corner)) {
        rimPoints.add(vectorOf(hulls, cell, vertex));
      }
    }
  }

  private static float[] halfPlanes(HullBuilder hull) {
    int edges = hull.size();
    // A segment also needs a half-plane at each end.
    var planes = new float[3 * (edges == 2 ? 4 : edges)];
    for (int i = 0; i < planes.length / 3; i++) {
      char from = hull.get(i % edges);
      char to = hull.get((i + 1) % edges);
      double alongX = offsetX(to) - offsetX(from);
      double alongY = offsetY(to) - offsetY(from);
      double length = Math.sqrt(alongX * alongX + alongY * alongY);
      double normalX = (i < edges ? alongY : alongX) / length;
      double normalY = (i < edges ? -alongX : alongY) / length;
      planes[3 * i] = (float) normalX;
      planes[3 * i + 1] = (float) normalY;
      planes[3 * i + 2] = (float) (normalX * offsetX(to) + normalY * offsetY(to)) + POLYGON_MARGIN;
    }
    return planes;
  }

  /// The first and last sub-cells stand for the cell's edges, so that adjacent hulls touch.
  private static double offsetX(char vertex) {
    return (double) HullBuilder.x(vertex) / HullBuilder.LAST;
  }

  private static double offsetY(char vertex) {
    return (double) HullBuilder.y(vertex) / HullBuilder.LAST;
  }

  private double[] vectorOf(CellHulls hulls, int cell, char vertex) {
    return surface.vectorAt(
        hulls.column(cell) + offsetX(vertex), hulls.row(cell) + offsetY(vertex));
  }

  private void index(int column, int row, int cell) {
    int slot = slotOf(column, row);
    if (tiles[slot] == null) {
      tiles[slot] = new int[1 << (2 * TILE_BITS)];
      tileKeys[slot] = tileKey(column, row);
    }
    tiles[slot][(row & TILE_MASK) << TILE_BITS | (column & TILE_MASK)] = cell + 1;
  }

  private static long tileKey(int column, int row) {
    return ((long) (row >> TILE_BITS) << Integer.SIZE) + (column >> TILE_BITS);
  }

  private int slotOf(int column, int row) {
    long key = tileKey(column, row);
    int mask = tiles.length - 1;
    int slot = (int) ((key * 0x9e3779b97f4a7c15L) >>> 40) & mask;
    while (tileKeys[slot] != key && tiles[slot] != null) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /// The index of a cell, or -1 if it is empty. Columns wrap round at the date line.
  private int cellAt(int column, int row) {
    int wrapped =
        column >= -halfColumns && column < halfColumns
            ? column
            : (int) (Math.floorMod((long) column + halfColumns, 2L * halfColumns) - halfColumns);
    int[] tile = tiles[slotOf(wrapped, row)];
    return tile == null ? -1 : tile[(row & TILE_MASK) << TILE_BITS | (wrapped & TILE_MASK)] - 1;
  }

  /// From 1 if no cell is [full][CellHulls#fullShare], to 0 if half of them are.
  double raggedness() {
    return raggedness;
  }

  Surface surface() {
    return surface;
  }

  RimPoints rim() {
    return rim;
  }

  /// One point of the region in each occupied block of 2 × 2 cells.
  Vectors samples() {
    return samples;
  }

  boolean contains(double x, double y) {
    double column = Math.floor(x);
    double row = Math.floor(y);
    int cell = cellAt((int) column, (int) row);
    float[] planes = cell < 0 ? null : polygons[cell];
    if (planes == null) {
      return false;
    }
    for (int i = 0; i < planes.length; i += 3) {
      if (planes[i] * (x - column) + planes[i + 1] * (y - row) > planes[i + 2]) {
        return false;
      }
    }
    return true;
  }

  /// Finds the first point of the region on a segment of the grid, and says whether there is one.
  boolean firstHit(double x, double y, double alongX, double alongY, Hit hit) {
    int column = (int) Math.floor(x);
    int row = (int) Math.floor(y);
    double perColumn = 1 / Math.abs(alongX);
    double perRow = 1 / Math.abs(alongY);
    double nextColumn = alongX == 0 ? 1 : (alongX > 0 ? column + 1 - x : x - column) * perColumn;
    double nextRow = alongY == 0 ? 1 : (alongY > 0 ? row + 1 - y : y - row) * perRow;
    for (double share = 0; share < 1; ) {
      int cell = cellAt(column, row);
      float[] planes = cell < 0 ? null : polygons[cell];
      if (planes != null && enters(planes, x - column, y - row, alongX, alongY, share, hit)) {
        return true;
      }
      share = Math.min(nextColumn, nextRow);
      if (nextColumn < nextRow) {
        column += alongX > 0 ? 1 : -1;
        nextColumn += perColumn;
      } else {
        row += alongY > 0 ? 1 : -1;
        nextRow += perRow;
      }
    }
    return false;
  }

  /// Clips the segment, from the share `from` on, to a polygon, by the method of Cyrus and Beck.
  private static boolean enters(
      float[] planes, double x, double y, double alongX, double alongY, double from, Hit hit) {
    hit.share = from;
    hit.normalX = 0;
    hit.normalY = 0;
    double exit = 1;
    for (int i = 0; i < planes.length && hit.share <= exit; i += 3) {
      double rate = planes[i] * alongX + planes[i + 1] * alongY;
      double room = planes[i + 2] - planes[i] * x - planes[i + 1] * y;
      if (rate < 0 && room < hit.share * rate) {
        hit.share = room / rate;
        hit.normalX = planes[i];
        hit.normalY = planes[i + 1];
      } else if (rate >= 0 && room < exit * rate) {
        exit = rate > 0 ? room / rate : -1;
      }
    }
    return hit.share <= exit;
  }
}
