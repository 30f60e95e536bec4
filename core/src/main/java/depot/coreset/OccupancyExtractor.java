package depot.coreset;

import static depot.coreset.OccupancyBitmap.BLOCK_SHIFT;
import static depot.coreset.OccupancyBitmap.MAX_CELL_INDEX;
import static depot.coreset.OccupancyBitmap.PAGE_SHIFT;
import static depot.coreset.OccupancyBitmap.cellIndex;

import depot.coreset.OccupancyBitmap.Page;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.NestedGrid;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Reads some pages of an [OccupancyBitmap] off segments' trees. It skips a subtree that lies
/// outside the pages, in one cell, or in cells that are set already. So crowded places cost in
/// proportion to their cells, and not to their drops.
public final class OccupancyExtractor {
  private static final int CELL_TO_PAGE_SHIFT = BLOCK_SHIFT + PAGE_SHIFT;

  private final double rowsPerUnit;
  private final double columnsPerUnit;
  private final long[] wanted;
  private final Map<Long, Page> pages = new HashMap<>();

  /// The block of the last cell that was looked up, or null if its page is not wanted.
  private long @Nullable [] block;

  private long blockRow = Long.MIN_VALUE;
  private long blockColumn;

  private OccupancyExtractor(int level, List<Long> pageKeys) {
    rowsPerUnit = 1 / NestedGrid.side(level, 0, 2);
    columnsPerUnit = 1 / NestedGrid.side(level, 1, 2);
    wanted = pageKeys.stream().mapToLong(key -> key).sorted().toArray();
  }

  /// The cells that the segments' drops occupy in some pages.
  public static OccupancyBitmap of(List<Segment> segments, int level, List<Long> pageKeys) {
    var extractor = new OccupancyExtractor(level, pageKeys);
    for (Segment segment : segments) {
      SegmentReader reader = segment.reader();
      reader.root().ifPresent(root -> extractor.visit(reader, root));
    }
    return new OccupancyBitmap(level, extractor.pages);
  }

  /// A node has at least one drop, and all its drops are in its box, even if it has been clipped.
  private void visit(SegmentReader reader, SegmentNode node) {
    long firstRow = cellIndex(node.low(0), rowsPerUnit);
    long lastRow = cellIndex(node.high(0), rowsPerUnit);
    long firstColumn = cellIndex(node.low(1), columnsPerUnit);
    long lastColumn = cellIndex(node.high(1), columnsPerUnit);
    if (firstRow == lastRow && firstColumn == lastColumn) {
      set(firstRow, firstColumn);
    } else if (mayAddCells(firstRow, lastRow, firstColumn, lastColumn)) {
      if (node.isLeaf()) {
        setAll(reader.places(node));
      } else {
        visit(reader, reader.left(node));
        visit(reader, reader.right(node));
      }
    }
  }

  private boolean mayAddCells(long firstRow, long lastRow, long firstColumn, long lastColumn) {
    if (((firstRow ^ lastRow) | (firstColumn ^ lastColumn)) >> BLOCK_SHIFT == 0) {
      long[] words = blockOf(firstRow, firstColumn);
      long columns = (-1L << (firstColumn & 63)) & (-1L >>> (63 - (lastColumn & 63)));
      for (long row = firstRow; words != null && row <= lastRow; row++) {
        if ((words[(int) (row & 63)] & columns) != columns) {
          return true;
        }
      }
      return false;
    }
    for (long key : wanted) {
      long row = key >> Integer.SIZE;
      long column = (int) key;
      if (row >= firstRow >> CELL_TO_PAGE_SHIFT
          && row <= lastRow >> CELL_TO_PAGE_SHIFT
          && column >= firstColumn >> CELL_TO_PAGE_SHIFT
          && column <= lastColumn >> CELL_TO_PAGE_SHIFT) {
        return true;
      }
    }
    return false;
  }

  private void setAll(SegmentLeaf leaf) {
    double[] places = leaf.coordinates();
    for (int at = 0; at < 2 * leaf.size(); at += 2) {
      set(cellIndex(places[at], rowsPerUnit), cellIndex(places[at + 1], columnsPerUnit));
    }
  }

  private void set(long row, long column) {
    long[] words = blockOf(row, column);
    if (words != null && Math.abs(row) < MAX_CELL_INDEX && Math.abs(column) < MAX_CELL_INDEX) {
      words[(int) (row & 63)] |= 1L << (column & 63);
    }
  }

  private long @Nullable [] blockOf(long row, long column) {
    if (row >> BLOCK_SHIFT != blockRow || column >> BLOCK_SHIFT != blockColumn) {
      blockRow = row >> BLOCK_SHIFT;
      blockColumn = column >> BLOCK_SHIFT;
      long key = OccupancyBitmap.pageKey(blockRow, blockColumn);
      block =
          Arrays.binarySearch(wanted, key) < 0
              ? null
              : pages
                  .computeIfAbsent(key, _ -> new Page())
                  .blockToFill(OccupancyBitmap.indexInPage(blockRow, blockColumn));
    }
    return block;
  }
}
