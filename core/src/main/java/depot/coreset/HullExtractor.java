package depot.coreset;

import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.CellHulls;
import depot.spatial.HullBuilder;
import depot.spatial.NestedGrid;

/// Reads [CellHulls] off a segment's tree, whose nodes are the grid's cells. In a cell with many
/// drops it reads the leaves in the four corners and at the four sides, and then only the nodes
/// that those drops do not enclose, down to a few sub-cells. So its cost follows the number of
/// cells more than the number of drops.
///
/// Cells are grouped in tiles of 8 × 8, and a hash deals the tiles into 64 *slices*. Any slice is
/// therefore a sample of the whole area, and the slices are about equally large.
public final class HullExtractor {
  /// One bit for each slice.
  public static final long ALL_SLICES = -1;

  private static final int SUB_CELL_BITS = Byte.SIZE;

  /// The levels of the grid between a tile and its cells, and so the bits of a key within a tile.
  private static final int TILE_LEVELS = 6;

  /// A hull may leave out drops that are within this many sub-cells of it.
  private static final int TOLERANCE_SUB_CELLS = 2;

  /// A cell with fewer drops has so few leaves that all are read.
  private static final int MIN_DROPS_TO_PRUNE = 512;

  /// If each corner of a cell's bounding box is within this many sub-cells of a drop, in the
  /// Manhattan metric, the box serves as the hull.
  private static final int BOX_TOLERANCE_SUB_CELLS = 24;

  /// A node whose box is no wider or higher than this counts as one drop in its middle.
  private static final int SMALL_BOX_SUB_CELLS = 3;

  /// See [CellHulls#cornerVertex].
  private static final int CORNERS = 4;

  private final SegmentReader reader;
  private final int level;
  private final double subCellsPerUnit;
  private final long slices;
  private final int maxCells;
  private final CellHulls.Builder cells = new CellHulls.Builder();
  private final HullBuilder hull = new HullBuilder();

  /// The hull of the current cell's drops at its corners and sides.
  private final HullBuilder inner = new HullBuilder();

  private final char[] extremes = new char[2 * CORNERS];

  private HullExtractor(Segment segment, int exponent, long slices, int maxCells) {
    this.reader = segment.reader();
    this.level = NestedGrid.levelOfSquares(exponent);
    this.subCellsPerUnit = Math.scalb(1.0, SUB_CELL_BITS - exponent);
    this.slices = slices;
    this.maxCells = maxCells;
  }

  /// The hulls of the cells of side `2^exponent` in some slices, or [CellHulls#OVERFLOW].
  public static CellHulls of(Segment segment, int exponent, long slices, int maxCells) {
    var walk = new HullExtractor(segment, exponent, slices, maxCells);
    SegmentNode root = walk.reader.root().orElse(null);
    if (root == null) {
      return CellHulls.EMPTY;
    }
    for (double edge : root.box()) {
      if (Math.abs(edge) >= Math.scalb((double) CellHulls.MAX_INDEX, exponent)) {
        return CellHulls.OVERFLOW;
      }
    }
    walk.visit(root);
    return walk.cells.size() > maxCells ? CellHulls.OVERFLOW : walk.cells.build();
  }

  private void visit(SegmentNode node) {
    long key = key(node.box(), 0);
    if (cells.size() > maxCells || (node.splitLevel() > level - TILE_LEVELS && !isWanted(key))) {
      return;
    }
    if (node.isLeaf()) {
      addCellsOf(reader.places(node));
    } else if (node.splitLevel() > level) {
      finishCell(key, addCell(node));
    } else {
      visit(reader.left(node));
      visit(reader.right(node));
    }
  }

  private boolean isWanted(long key) {
    return isInSlices(key, slices);
  }

  /// Whether the cell with this key is in one of some slices.
  public static boolean isInSlices(long key, long slices) {
    long hash = (key >>> TILE_LEVELS) * 0x9e3779b97f4a7c15L;
    hash = (hash ^ hash >>> 32) * 0xbf58476d1ce4e5b9L;
    return (slices >>> (hash >>> 58) & 1) == 1;
  }

  private void addCellsOf(SegmentLeaf leaf) {
    double[] places = leaf.coordinates();
    for (int from = 0, to = 0; from < leaf.size(); from = to) {
      long key = key(places, 2 * from);
      while (to < leaf.size() && key(places, 2 * to) == key) {
        to++;
      }
      if (isWanted(key)) {
        for (int place = from; place < to; place++) {
          hull.add(vertex(places[2 * place + 1], places[2 * place]));
        }
        finishCell(key, to - from);
      }
    }
  }

  private void finishCell(long key, int places) {
    // A hull whose vertices are all the places there are stands for those points, not for an area.
    if (hull.finish() < places) {
      hull.simplify(TOLERANCE_SUB_CELLS);
    }
    cells.add(key, places, hull);
  }

  /// Adds the drops of a node that lies within one cell, and returns how many places it has.
  private int addCell(SegmentNode node) {
    if (node.drops() < MIN_DROPS_TO_PRUNE) {
      return addLeaves(node, false);
    }
    boolean fillsBox = true;
    for (int corner = 0; corner < CORNERS; corner++) {
      extremes[corner] = dropNearCorner(node, corner);
      fillsBox &= manhattan(extremes[corner], corner(node, corner)) <= BOX_TOLERANCE_SUB_CELLS;
    }
    if (fillsBox) {
      for (int corner = 0; corner < CORNERS; corner++) {
        hull.add(corner(node, corner));
      }
      return CellHulls.MAX_PLACES;
    }
    for (int side = 0; side < CORNERS; side++) {
      extremes[CORNERS + side] = dropOnSide(node, side);
    }
    for (char extreme : extremes) {
      inner.add(extreme);
      hull.add(extreme);
    }
    inner.finish();
    addLeaves(node, true);
    return CellHulls.MAX_PLACES;
  }

  private int addLeaves(SegmentNode node, boolean prune) {
    if (prune && (isEnclosed(node) || addIfSmall(node))) {
      return 0;
    }
    if (!node.isLeaf()) {
      return addLeaves(reader.left(node), prune) + addLeaves(reader.right(node), prune);
    }
    double[] places = reader.places(node).coordinates();
    for (int place = 0; place < node.places(); place++) {
      hull.add(vertex(places[2 * place + 1], places[2 * place]));
    }
    return node.places();
  }

  private char dropNearCorner(SegmentNode cell, int corner) {
    char target = corner(cell, corner);
    SegmentNode node = cell;
    while (!node.isLeaf()) {
      // Odd levels halve the first axis, which is y. The right child is the higher half.
      int axisBit = node.splitLevel() % 2 == 1 ? 2 : 1;
      node = (corner & axisBit) == 0 ? reader.left(node) : reader.right(node);
    }
    double[] places = reader.places(node).coordinates();
    char nearest = vertex(places[1], places[0]);
    for (int place = 1; place < node.places(); place++) {
      char vertex = vertex(places[2 * place + 1], places[2 * place]);
      nearest = manhattan(vertex, target) < manhattan(nearest, target) ? vertex : nearest;
    }
    return nearest;
  }

  /// A drop on one side of a cell's box. Sides are numbered as in [SegmentNode#box].
  private char dropOnSide(SegmentNode cell, int side) {
    double edge = cell.box()[side];
    SegmentNode node = cell;
    while (!node.isLeaf()) {
      SegmentNode left = reader.left(node);
      node = left.box()[side] == edge ? left : reader.right(node);
    }
    double[] places = reader.places(node).coordinates();
    int place = 0;
    while (place + 1 < node.places() && places[2 * place + side % 2] != edge) {
      place++;
    }
    return vertex(places[2 * place + 1], places[2 * place]);
  }

  private boolean isEnclosed(SegmentNode node) {
    for (int corner = 0; corner < CORNERS; corner++) {
      if (!inner.encloses(corner(node, corner))) {
        return false;
      }
    }
    return true;
  }

  private boolean addIfSmall(SegmentNode node) {
    char low = corner(node, 0);
    char high = corner(node, CORNERS - 1);
    int width = HullBuilder.x(high) - HullBuilder.x(low);
    int height = HullBuilder.y(high) - HullBuilder.y(low);
    if (Math.max(width, height) > SMALL_BOX_SUB_CELLS) {
      return false;
    }
    hull.add(HullBuilder.vertex(HullBuilder.x(low) + width / 2, HullBuilder.y(low) + height / 2));
    return true;
  }

  private static int manhattan(char a, char b) {
    return Math.abs(HullBuilder.x(a) - HullBuilder.x(b))
        + Math.abs(HullBuilder.y(a) - HullBuilder.y(b));
  }

  private char corner(SegmentNode node, int corner) {
    return vertex(
        (corner & 1) == 0 ? node.low(1) : node.high(1),
        (corner & 2) == 0 ? node.low(0) : node.high(0));
  }

  private char vertex(double x, double y) {
    return HullBuilder.vertex(
        (int) subCell(x) & HullBuilder.LAST, (int) subCell(y) & HullBuilder.LAST);
  }

  private long key(double[] places, int offset) {
    return CellHulls.keyOf(
        (int) (subCell(places[offset + 1]) >> SUB_CELL_BITS),
        (int) (subCell(places[offset]) >> SUB_CELL_BITS));
  }

  /// As in the [NestedGrid], a point on a boundary belongs to the side that is farther from zero.
  private long subCell(double coordinate) {
    return (long) (coordinate * subCellsPerUnit) - (coordinate < 0 ? 1 : 0);
  }
}
