package depot.coreset;

import depot.geometry.Points;
import depot.spatial.NestedGrid;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One bit for each cell of a surface, set only if the cell holds a drop. Bitmaps of the same level
/// merge by OR, in any order, and one that lacks some drops is still true.
///
/// Cells have the sides of the [NestedGrid]'s at `level`. A *row* of cells counts along the first
/// axis, and a *column* along the second. 64 × 64 cells are a *block*, with one word for each row,
/// and 8 × 8 blocks are a [Page]. Nothing is modified once it is in a bitmap.
///
/// @param pages by their [#pageKey]
public record OccupancyBitmap(int level, Map<Long, Page> pages) {
  public static final int BLOCK_CELLS = 64;
  public static final int PAGE_BLOCKS = 64;
  public static final int PAGE_BYTES = PAGE_BLOCKS * BLOCK_CELLS * Long.BYTES;

  /// A block's row or column is a cell's, shifted by this much.
  static final int BLOCK_SHIFT = 6;

  /// A page's row or column is a block's, shifted by this much.
  static final int PAGE_SHIFT = 3;

  /// Cells farther than this from the origin have no bit.
  static final long MAX_CELL_INDEX = 1L << 39;

  /// The blocks of a page, row by row. An empty block is null.
  ///
  /// A page with few cells may instead be a list of them, until it is [#expanded]. The blocks of a
  /// partition whose drops are spread thinly over the whole map would take far more memory.
  public static final class Page {
    public static final Page EMPTY = new Page();

    /// A longer list would take more memory than all the blocks.
    static final int MAX_LISTED_CELLS = PAGE_BYTES / Integer.BYTES;

    private final long[] @Nullable [] blocks = new long[PAGE_BLOCKS][];

    /// The cells of a page that has no blocks, in any order, and perhaps repeated. Each is its
    /// block's index, its row and its column, in six bits each.
    private int[] listed = {};

    private int listedCount;

    public long @Nullable [] block(int index) {
      if (isList()) {
        throw new IllegalStateException("the page has not been expanded");
      }
      return blocks[index];
    }

    /// For a page that is being built: the block, which is made if it was empty.
    public long[] blockToFill(int index) {
      long[] block = blocks[index];
      if (block == null) {
        block = new long[BLOCK_CELLS];
        blocks[index] = block;
      }
      return block;
    }

    /// For a page that is being built: lists a cell, and says whether the list has room for more.
    boolean list(int block, int row, int column) {
      if (listedCount == listed.length) {
        listed = Arrays.copyOf(listed, Math.max(BLOCK_CELLS, 2 * listedCount));
      }
      listed[listedCount++] = (block << BLOCK_SHIFT | row) << BLOCK_SHIFT | column;
      return listedCount < MAX_LISTED_CELLS;
    }

    boolean isList() {
      return listedCount > 0;
    }

    /// The same cells, in blocks.
    public Page expanded() {
      if (!isList()) {
        return this;
      }
      var page = new Page();
      for (int at = 0; at < listedCount; at++) {
        int cell = listed[at];
        page.blockToFill(cell >> (2 * BLOCK_SHIFT))[(cell >> BLOCK_SHIFT) % BLOCK_CELLS] |=
            1L << (cell % BLOCK_CELLS);
      }
      return page;
    }

    /// Shares the blocks that only one of the two has.
    public Page union(Page other) {
      var union = new Page();
      if (isList() && other.isList()) {
        union.listedCount = listedCount + other.listedCount;
        union.listed = Arrays.copyOf(listed, union.listedCount);
        System.arraycopy(other.listed, 0, union.listed, listedCount, other.listedCount);
        return union.listedCount < MAX_LISTED_CELLS ? union : union.expanded();
      }
      long[] @Nullable [] myBlocks = expanded().blocks;
      long[] @Nullable [] theirBlocks = other.expanded().blocks;
      for (int index = 0; index < PAGE_BLOCKS; index++) {
        long[] mine = myBlocks[index];
        long[] theirs = theirBlocks[index];
        if (mine == null || theirs == null) {
          union.blocks[index] = mine == null ? theirs : mine;
        } else {
          long[] both = union.blockToFill(index);
          for (int row = 0; row < BLOCK_CELLS; row++) {
            both[row] = mine[row] | theirs[row];
          }
        }
      }
      return union;
    }
  }

  public OccupancyBitmap union(OccupancyBitmap other) {
    if (level != other.level) {
      throw new IllegalArgumentException(
          "cannot merge bitmaps of levels %s and %s".formatted(level, other.level));
    }
    var union = new HashMap<>(pages);
    other.pages.forEach((key, page) -> union.merge(key, page, Page::union));
    return new OccupancyBitmap(level, union);
  }

  /// The keys of the pages that hold some points, in the order of their first points.
  public static List<Long> pagesOf(Points points, int level) {
    double rowsPerUnit = 1 / NestedGrid.side(level, 0, 2);
    double columnsPerUnit = 1 / NestedGrid.side(level, 1, 2);
    var keys = new LinkedHashSet<Long>();
    long previous = 0;
    for (int point = 0; point < points.size(); point++) {
      long row = cellIndex(points.coordinate(point, 0), rowsPerUnit);
      long column = cellIndex(points.coordinate(point, 1), columnsPerUnit);
      long key = pageKey(row >> BLOCK_SHIFT, column >> BLOCK_SHIFT);
      boolean inRange = Math.abs(row) < MAX_CELL_INDEX && Math.abs(column) < MAX_CELL_INDEX;
      // A net is in Z-order, so most points are in the page of the one before.
      if (inRange && (key != previous || keys.isEmpty())) {
        keys.add(key);
        previous = key;
      }
    }
    return List.copyOf(keys);
  }

  /// The keys of all pages that meet a cell of a net, whose cells are no larger than a page.
  public static List<Long> pagesMeeting(Net net, int level) {
    var keys = new LinkedHashSet<Long>();
    for (int point = 0; point < net.size(); point++) {
      for (long row : edgeAndMiddle(net, point, 0, level)) {
        for (long column : edgeAndMiddle(net, point, 1, level)) {
          if (Math.abs(row) < MAX_CELL_INDEX && Math.abs(column) < MAX_CELL_INDEX) {
            keys.add(pageKey(row >> BLOCK_SHIFT, column >> BLOCK_SHIFT));
          }
        }
      }
    }
    return List.copyOf(keys);
  }

  /// A net's cell includes its edge towards zero, and a page its lower edge. So below zero, that
  /// edge may be in another page than the rest of the cell.
  private static long[] edgeAndMiddle(Net net, int point, int axis, int level) {
    double side = NestedGrid.side(net.level(), axis, 2);
    double cellsPerUnit = 1 / NestedGrid.side(level, axis, 2);
    double coordinate = net.points().coordinate(point, axis);
    double edge = coordinate - coordinate % side;
    double middle = coordinate < 0 ? edge - side / 2 : edge + side / 2;
    return new long[] {cellIndex(edge, cellsPerUnit), cellIndex(middle, cellsPerUnit)};
  }

  /// Exact, because the scale is a power of two. It saturates at [#MAX_CELL_INDEX].
  static long cellIndex(double coordinate, double cellsPerUnit) {
    return Math.clamp(
        (long) Math.floor(coordinate * cellsPerUnit), -MAX_CELL_INDEX, MAX_CELL_INDEX);
  }

  /// The key of a block's page: the page's row in the high half, and its column in the low half.
  static long pageKey(long blockRow, long blockColumn) {
    return (blockRow >> PAGE_SHIFT) << Integer.SIZE | ((blockColumn >> PAGE_SHIFT) & 0xffff_ffffL);
  }

  static int indexInPage(long blockRow, long blockColumn) {
    return (int) ((blockRow & 7) << PAGE_SHIFT | (blockColumn & 7));
  }
}
