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

/// Reads some pages of an [OccupancyBitmap] off segments' trees. It skips a subtree that lies
/// outside the pages, in one cell, or in cells that are set already. So crowded places cost in
/// proportion to their cells, and not to their drops.
public final class OccupancyExtractor {
  private static final int CELL_TO_PAGE_SHIFT = BLOCK_SHIFT + PAGE_SHIFT;

  private final double rowsPerUnit;
  private final double columnsPerUnit;
  private final long[] wanted;

  /// For each wanted page, its cells so far: a list at first, and blocks once that is full.
  private final Page[] pages;

  private final boolean[] expanded;

  /// The last page that was looked up.
  private long lastKey;

  private int lastSlot;

  private OccupancyExtractor(int level, List<Long> pageKeys) {
    rowsPerUnit = 1 / NestedGrid.side(level, 0, 2);
    columnsPerUnit = 1 / NestedGrid.side(level, 1, 2);
    wanted = pageKeys.stream().mapToLong(key -> key).sorted().distinct().toArray();
    pages = new Page[wanted.length];
    Arrays.setAll(pages, _ -> new Page());
    expanded = new boolean[wanted.length];
    lastSlot = Arrays.binarySearch(wanted, lastKey);
  }

  /// The cells that the segments' drops occupy in some pages.
  public static OccupancyBitmap of(List<Segment> segments, int level, List<Long> pageKeys) {
    var extractor = new OccupancyExtractor(level, pageKeys);
    for (Segment segment : segments) {
      SegmentReader reader = segment.reader();
      reader.root().ifPresent(root -> extractor.visit(reader, root));
    }
    var found = new HashMap<Long, Page>();
    for (int slot = 0; slot < extractor.pages.length; slot++) {
      if (extractor.expanded[slot] || extractor.pages[slot].isList()) {
        found.put(extractor.wanted[slot], extractor.pages[slot]);
      }
    }
    return new OccupancyBitmap(level, found);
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
    long differing = (firstRow ^ lastRow) | (firstColumn ^ lastColumn);
    if (differing >> CELL_TO_PAGE_SHIFT == 0) {
      int slot = slotOf(firstRow, firstColumn);
      if (slot < 0 || !expanded[slot] || differing >> BLOCK_SHIFT != 0) {
        return slot >= 0;
      }
      long[] words =
          pages[slot].blockToFill(
              OccupancyBitmap.indexInPage(firstRow >> BLOCK_SHIFT, firstColumn >> BLOCK_SHIFT));
      long columns = (-1L << (firstColumn & 63)) & (-1L >>> (63 - (lastColumn & 63)));
      for (long row = firstRow; row <= lastRow; row++) {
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
    int slot = slotOf(row, column);
    if (slot < 0 || Math.abs(row) >= MAX_CELL_INDEX || Math.abs(column) >= MAX_CELL_INDEX) {
      return;
    }
    Page page = pages[slot];
    int block = OccupancyBitmap.indexInPage(row >> BLOCK_SHIFT, column >> BLOCK_SHIFT);
    if (expanded[slot]) {
      page.blockToFill(block)[(int) (row & 63)] |= 1L << (column & 63);
    } else if (!page.list(block, (int) (row & 63), (int) (column & 63))) {
      pages[slot] = page.expanded();
      expanded[slot] = true;
    }
  }

  /// The index of a cell's page among those that are wanted, or a negative number.
  private int slotOf(long row, long column) {
    long key = OccupancyBitmap.pageKey(row >> BLOCK_SHIFT, column >> BLOCK_SHIFT);
    if (key != lastKey) {
      lastKey = key;
      lastSlot = Arrays.binarySearch(wanted, key);
    }
    return lastSlot;
  }
}
