package depot.coreset;

import static depot.coreset.OccupancyBitmap.BLOCK_CELLS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// For each pixel of one block of a [BitmapHoles], a distance within which all its points have a
/// drop. Lengths are in cell heights. A drop may be anywhere in its cell, so they are taken to a
/// cell's farthest corner.
///
/// The first bounds come from dilating the bitmap by ever larger discs, 64 cells to a word. Branch
/// and bound tightens a pixel on demand. Every value that is ever stored is a true bound, so
/// threads need no locks.
final class BlockHoles {
  static final int PIXELS = 64;
  static final long[] EMPTY_BLOCK = new long[BLOCK_CELLS];

  private static final int PIXEL_CELLS = 8;

  /// A pixel with this border on both sides fits in a word.
  private static final int MAX_BORDER_CELLS = 27;

  private static final float TOLERANCE_CELLS = 0.1f;

  /// A disc by which the bitmap is dilated.
  ///
  /// @param halfWidths for each number of rows between two cells, the most columns between them at
  ///   which all points of one are within the radius of all points of the other
  @SuppressWarnings("ArrayRecordComponent")
  private record Disc(float radius, int[] halfWidths) {}

  /// The proportions of a block's cells, and the discs that suit them.
  static final class CellShape {
    private static final double MAX_RADIUS_MEAN_SIDES = 20;
    private static final double RADIUS_RATIO = 1.09;

    private final float width;
    private final List<Disc> discs = new ArrayList<>();

    private CellShape(float width) {
      this.width = width;
    }

    static CellShape of(double width) {
      var shape = new CellShape((float) width);
      double maxRadius =
          Math.min(MAX_BORDER_CELLS, MAX_RADIUS_MEAN_SIDES * Math.sqrt(Math.max(1, width)));
      for (double radius = 1.001 * Math.sqrt(1 + width * width);
          radius <= maxRadius;
          radius *= RADIUS_RATIO) {
        var halfWidths = new int[(int) Math.sqrt(radius * radius - width * width)];
        double needed = 0;
        for (int rows = 0; rows < halfWidths.length; rows++) {
          double up = rows + 1;
          int columns = (int) (Math.sqrt(radius * radius - up * up) / width);
          halfWidths[rows] = Math.clamp(columns - 1L, 0, MAX_BORDER_CELLS);
          needed = Math.max(needed, StrictMath.hypot(up, (halfWidths[rows] + 1) * width));
        }
        if (shape.discs.isEmpty() || (float) needed > shape.discs.getLast().radius) {
          shape.discs.add(new Disc((float) needed, halfWidths));
        }
      }
      return shape;
    }
  }

  /// This block and its eight neighbours, row by row.
  private final long[][] around;

  private final float cellWidth;

  /// The bound of a pixel that has been measured in full is negated.
  private final float[] bounds = new float[PIXELS];

  private volatile float worst;

  BlockHoles(long[][] around, CellShape shape) {
    this.around = around;
    this.cellWidth = shape.width;
    Arrays.fill(bounds, BitmapHoles.TOO_WIDE);
    dilate(shape.discs);
    updateWorst();
  }

  float worst() {
    return worst;
  }

  float bound(int pixel) {
    return Math.abs(bounds[pixel]);
  }

  /// Tightens a pixel's bound, and returns it. It stops early if the bound falls to `enough`.
  float measure(int pixel, float enough) {
    float before = bounds[pixel];
    if (before < 0 || before == BitmapHoles.TOO_WIDE) {
      return Math.abs(before);
    }
    float after = Math.min(before, new PixelSearch(pixel, before, enough).upper);
    bounds[pixel] = after > enough ? -after : after;
    updateWorst();
    return after;
  }

  private void updateWorst() {
    float max = 0;
    for (float bound : bounds) {
      max = Math.abs(bound) > max ? Math.abs(bound) : max;
    }
    worst = max;
  }

  /// A row of cells, counted from this block's first, in the left (0), own (1) or right (2) column
  /// of blocks.
  private long word(int row, int side) {
    return around[3 * ((row + BLOCK_CELLS) / BLOCK_CELLS) + side][row & (BLOCK_CELLS - 1)];
  }

  private void dilate(List<Disc> discs) {
    // For each half-width, the rows from -MAX_BORDER_CELLS on, dilated along themselves.
    var widened = new long[MAX_BORDER_CELLS + 1][];
    var rows = new long[3][BLOCK_CELLS + 2 * MAX_BORDER_CELLS];
    for (int side = 0; side < rows.length; side++) {
      int below = BLOCK_CELLS - MAX_BORDER_CELLS;
      System.arraycopy(around[side], below, rows[side], 0, MAX_BORDER_CELLS);
      System.arraycopy(around[3 + side], 0, rows[side], MAX_BORDER_CELLS, BLOCK_CELLS);
      System.arraycopy(
          around[6 + side], 0, rows[side], MAX_BORDER_CELLS + BLOCK_CELLS, MAX_BORDER_CELLS);
    }
    widened[0] = rows[1];
    int width = 0;
    long pending = -1;
    for (int next = 0; pending != 0 && next < discs.size(); next++) {
      Disc disc = discs.get(next);
      for (; width < disc.halfWidths[0]; width++) {
        widened[width + 1] = widen(widened[width], rows, width + 1);
      }
      for (int row = 0; row < BLOCK_CELLS; row += PIXEL_CELLS) {
        long covered =
            coveredPixels(widened, disc.halfWidths, row, (pending >>> row) & 0xff) << row;
        pending &= ~covered;
        for (; covered != 0; covered &= covered - 1) {
          bounds[Long.numberOfTrailingZeros(covered)] = disc.radius;
        }
      }
    }
  }

  private static long[] widen(long[] narrower, long[][] rows, int by) {
    long[] left = rows[0];
    long[] own = rows[1];
    long[] right = rows[2];
    var wider = new long[narrower.length];
    for (int row = 0; row < wider.length; row++) {
      wider[row] =
          narrower[row]
              | (own[row] << by)
              | (own[row] >>> by)
              | (left[row] >>> (Long.SIZE - by))
              | (right[row] << (Long.SIZE - by));
    }
    return wider;
  }

  /// Those of some pixels of a row of eight, one bit each, whose cells the dilated bitmap covers.
  private static long coveredPixels(long[][] widened, int[] halfWidths, int firstRow, long pixels) {
    int from = MAX_BORDER_CELLS + firstRow;
    for (int row = from; row < from + PIXEL_CELLS && pixels != 0; row++) {
      long cells = 0;
      for (int apart = 0; apart < halfWidths.length && cells != -1; apart++) {
        long[] words = widened[halfWidths[apart]];
        cells |= words[row + apart] | words[row - apart];
      }
      cells &= cells >>> 4;
      cells &= cells >>> 2;
      cells &= cells >>> 1;
      // The product gathers the lowest bit of each byte into the highest byte.
      pixels &= ((cells & 0x0101010101010101L) * 0x0102040810204080L) >>> 56;
    }
    return pixels;
  }

  /// Branch and bound for the point of a pixel that is farthest from the occupied cells near it.
  private final class PixelSearch {
    /// The middles of the occupied cells, counted in cells from the pixel's corner.
    private final float[] ys;

    private final float[] xs;
    private int count;

    /// Squares whose bound is within the tolerance of this are not split.
    private float lower;

    private float upper;

    PixelSearch(int pixel, float firstBound, float enough) {
      int rowBorder = Math.min((int) firstBound, MAX_BORDER_CELLS);
      int border = Math.min((int) (firstBound / cellWidth), MAX_BORDER_CELLS);
      int firstColumn = (pixel & 7) * PIXEL_CELLS - border;
      int span = PIXEL_CELLS + 2 * border;
      var words = new long[PIXEL_CELLS + 2 * rowBorder];
      for (int n = 0; n < words.length; n++) {
        int row = (pixel >> 3) * PIXEL_CELLS - rowBorder + n;
        int side = firstColumn < 0 ? 0 : 1;
        int shift = firstColumn & (Long.SIZE - 1);
        long high = (word(row, side + 1) << 1) << (Long.SIZE - 1 - shift);
        words[n] = ((word(row, side) >>> shift) | high) & ((1L << span) - 1);
        count += Long.bitCount(words[n]);
      }
      ys = new float[count];
      xs = new float[count];
      for (int n = 0, cell = 0; n < words.length; n++) {
        for (long word = words[n]; word != 0; word &= word - 1, cell++) {
          ys[cell] = n - rowBorder + 0.5f;
          xs[cell] = Long.numberOfTrailingZeros(word) - border + 0.5f;
        }
      }
      lower = enough - TOLERANCE_CELLS;
      split(PIXEL_CELLS / 2f, PIXEL_CELLS / 2f, PIXEL_CELLS / 2f);
    }

    /// Visits the quarters of a square, the most promising first.
    private void split(float y, float x, float halfSide) {
      float half = halfSide / 2;
      var quarters = new float[4];
      for (int n = 0; n < quarters.length; n++) {
        quarters[n] = reach(y + (n >> 1) * halfSide - half, x + (n & 1) * halfSide - half, half);
      }
      for (int visit = 0; visit < quarters.length; visit++) {
        int n = 0;
        for (int other = 1; other < quarters.length; other++) {
          n = quarters[other] > quarters[n] ? other : n;
        }
        float middleY = y + (n >> 1) * halfSide - half;
        float middleX = x + (n & 1) * halfSide - half;
        if (half < 1 && quarters[n] > lower + TOLERANCE_CELLS) {
          lower = Math.max(lower, reach(middleY, middleX, 0));
        }
        if (quarters[n] <= lower + TOLERANCE_CELLS || half < TOLERANCE_CELLS) {
          upper = Math.max(upper, quarters[n]);
        } else {
          split(middleY, middleX, half);
        }
        quarters[n] = 0;
      }
    }

    /// A distance within which every point of a square has a drop.
    private float reach(float y, float x, float halfSide) {
      float spread = halfSide + 0.5f;
      float width = cellWidth;
      // The JIT vectorises a minimum of ints, and not of floats.
      int least = Integer.MAX_VALUE;
      for (int cell = 0; cell < count; cell++) {
        float up = Math.abs(ys[cell] - y) + spread;
        float across = (Math.abs(xs[cell] - x) + spread) * width;
        least = Math.min(least, (int) ((up * up + across * across) * 0x1p12f));
      }
      return (float) Math.sqrt((least + 1.0) * 0x1p-12);
    }
  }
}
