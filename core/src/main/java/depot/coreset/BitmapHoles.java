package depot.coreset;

import static depot.coreset.OccupancyBitmap.BLOCK_CELLS;
import static depot.coreset.OccupancyBitmap.PAGE_BLOCKS;

import depot.coreset.OccupancyBitmap.Page;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.spatial.LongMap;
import depot.spatial.NestedGrid;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/// Upper bounds on the *hole* of a disc: the greatest distance from one of its points to the
/// nearest drop. They rest on an [OccupancyBitmap] alone.
///
/// A bound is kept for each *pixel* of 8 × 8 cells. [BlockHoles] computes them when a disc first
/// reaches their block. Safe to share between threads.
public final class BitmapHoles {
  /// The answer for a disc that has a hole beyond the map's range, or that touches a pole.
  static final float TOO_WIDE = Float.POSITIVE_INFINITY;

  /// Covers the rounding of floats, and the margin that a certificate must leave.
  private static final double SAFETY_FACTOR = 1.003;

  /// Measuring a pixel lowers its first bound by about this many cells.
  private static final double TYPICAL_TIGHTENING_CELLS = 0.5;

  private static final double MAX_LATITUDE = 89.9;

  /// @param worsts a bound on all pixels of each block, or 0 if none is known. It spares most
  ///   visits to a block. Any bound that was ever read is true, so threads need no locks.
  private record PageHoles(
      long key, Page bits, AtomicReferenceArray<@Nullable BlockHoles> blocks, float[] worsts) {
    PageHoles(long key, Page bits) {
      this(key, bits, new AtomicReferenceArray<>(PAGE_BLOCKS), new float[PAGE_BLOCKS]);
    }
  }

  private final boolean geo;
  private final double blockHeightUnits;
  private final double blockWidthUnits;

  /// The length of a unit of a coordinate, at most.
  private final double unitLength;

  /// On the sphere, the number of blocks around a parallel. Otherwise 0.
  private final long columnsAround;

  private final LongMap<PageHoles> pages = new LongMap<>();
  private final Map<Long, BlockHoles.CellShape> shapesByBlockRow = new ConcurrentHashMap<>();

  public BitmapHoles(Space space, OccupancyBitmap bitmap) {
    geo = space == Space.GEO;
    blockHeightUnits = BLOCK_CELLS * NestedGrid.side(bitmap.level(), 0, 2);
    blockWidthUnits = BLOCK_CELLS * NestedGrid.side(bitmap.level(), 1, 2);
    unitLength = geo ? Sphere.METRES_PER_DEGREE : 1;
    columnsAround = geo ? (long) (360 / blockWidthUnits) : 0;
    // Blocks wider than 4° do not meet at the antimeridian, so such a map has no narrow holes.
    if (!geo || 180 % blockWidthUnits == 0) {
      bitmap
          .pages()
          .forEach(
              (key, page) -> pages.computeIfAbsent(key, _ -> new PageHoles(key, page.expanded())));
    }
  }

  /// Takes over the bounds that another map has computed for a page, if this map has that page and
  /// all that the other has around it. They then rest on drops that this map has too. Call it
  /// before the map is shared.
  public void inherit(BitmapHoles other) {
    if (blockHeightUnits != other.blockHeightUnits || blockWidthUnits != other.blockWidthUnits) {
      return;
    }
    for (PageHoles mine : pages.values()) {
      PageHoles theirs = other.pages.get(mine.key);
      if (theirs != null && hasAllAround(mine.key, other)) {
        // The arrays are not shared: what this map computes may rest on pages that the other lacks.
        for (int block = 0; block < PAGE_BLOCKS; block++) {
          mine.blocks.setPlain(block, theirs.blocks.get(block));
          mine.worsts[block] = theirs.worsts[block];
        }
      }
    }
  }

  /// A block's bounds rest on the eight blocks around it, and no others.
  private boolean hasAllAround(long key, BitmapHoles other) {
    for (int up = -1; up <= 1; up++) {
      long row = ((key >> Integer.SIZE) + up) << OccupancyBitmap.PAGE_SHIFT;
      long firstColumn = (long) (int) key << OccupancyBitmap.PAGE_SHIFT;
      // Each of its columns, and one to either side: the antimeridian may lie inside a page.
      for (long column = firstColumn - 1; column <= firstColumn + 8; column++) {
        PageHoles theirs = other.pageOf(row, wrap(column));
        PageHoles mine = pageOf(row, wrap(column));
        if (theirs != null && (mine == null || !mine.bits.equals(theirs.bits))) {
          return false;
        }
      }
    }
    return true;
  }

  /// A quick guess at [#bound]. It is [#TOO_WIDE] exactly when the bound is.
  public double estimate(double[] centre, double radius) {
    var scan = new DiscScan(centre, radius);
    return (scan.run(false, 0) - TYPICAL_TIGHTENING_CELLS) * cellHeight();
  }

  /// Every point within the radius of the centre has a drop within this distance.
  public double bound(double[] centre, double radius) {
    var scan = new DiscScan(centre, radius);
    if (scan.run(false, 0) == TOO_WIDE || scan.worstBlock == null) {
      return TOO_WIDE;
    }
    // Only the pixels that might beat the likeliest one need to be measured.
    float likeliest = scan.worstBlock.measure(scan.worstPixel, 0);
    return scan.run(true, likeliest) * cellHeight() * SAFETY_FACTOR;
  }

  private double cellHeight() {
    return blockHeightUnits / BLOCK_CELLS * unitLength;
  }

  private long wrap(long column) {
    long half = columnsAround / 2;
    return half == 0 || (column >= -half && column < half)
        ? column
        : Math.floorMod(column + half, columnsAround) - half;
  }

  private @Nullable PageHoles pageOf(long row, long column) {
    return pages.get(OccupancyBitmap.pageKey(row, column));
  }

  private long @Nullable [] bits(long row, long column) {
    PageHoles page = pageOf(row, wrap(column));
    return page == null ? null : page.bits.block(OccupancyBitmap.indexInPage(row, wrap(column)));
  }

  /// Threads may both compute a block, and then one result is discarded.
  private @Nullable BlockHoles holes(PageHoles page, long row, long column) {
    int index = OccupancyBitmap.indexInPage(row, column);
    BlockHoles holes = page.blocks.get(index);
    if (holes == null && page.bits.block(index) != null) {
      var around = new long[9][];
      for (int n = 0; n < around.length; n++) {
        long[] words = bits(row + n / 3 - 1, column + n % 3 - 1);
        around[n] = words == null ? BlockHoles.EMPTY_BLOCK : words;
      }
      holes = new BlockHoles(around, shapesByBlockRow.computeIfAbsent(geo ? row : 0, this::shape));
      page.blocks.set(index, holes);
    }
    return holes;
  }

  /// A path that is straight in latitude and longitude is no longer than it would be on the longest
  /// parallel of this row of blocks and the two beside it.
  private BlockHoles.CellShape shape(long row) {
    double nearestToEquator = Math.max(0, Math.max(row - 1, -(row + 2))) * blockHeightUnits;
    double narrowing = geo ? Sphere.cos(Math.min(nearestToEquator, MAX_LATITUDE)) : 1;
    return BlockHoles.CellShape.of(blockWidthUnits * narrowing / blockHeightUnits);
  }

  /// Visits every pixel that meets a disc, and perhaps a few more. Lengths are in block heights.
  ///
  /// On the sphere, hav d = hav Δφ + cos φ cos φ₀ hav Δλ, and x² (1 − x²/12) ≤ 4 hav x ≤ x². So a
  /// point of the disc has Δφ² + cos φ cos φ₀ Δλ² ≤ r² / (1 − m²/12), where m bounds Δφ and Δλ.
  private final class DiscScan {
    private final double centreRow;
    private final double centreColumn;
    private final double centreCosine;
    private final double radius;
    private final boolean inRange;
    private @Nullable BlockHoles worstBlock;
    private int worstPixel;

    DiscScan(double[] centre, double length) {
      centreRow = centre[0] / blockHeightUnits;
      centreColumn = centre[1] / blockWidthUnits;
      centreCosine = geo ? Sphere.cos(centre[0]) : 1;
      double units = length / unitLength;
      double turn = geo ? StrictMath.asin(Math.min(1, Math.toRadians(units) / centreCosine)) : 0;
      radius = units / blockHeightUnits / Math.sqrt(1 - turn * turn / 12) + 1e-4;
      double farthest = Math.max(Math.abs(centreRow), Math.abs(centreColumn)) + 2 * radius;
      inRange =
          farthest < (double) OccupancyBitmap.MAX_CELL_INDEX / BLOCK_CELLS
              && (!geo || Math.abs(centre[0]) + (radius + 1) * blockHeightUnits < MAX_LATITUDE);
    }

    /// The greatest of `worst` and the pixels' bounds, in cell heights.
    float run(boolean measuring, float worst) {
      if (!inRange) {
        return TOO_WIDE;
      }
      for (long row = (long) Math.floor(centreRow - radius);
          row <= centreRow + radius && worst != TOO_WIDE;
          row++) {
        worst = scanRow(row, measuring, worst);
      }
      return worst;
    }

    private float scanRow(long row, boolean measuring, float worst) {
      double farthestLatitude = Math.max(row + 1, -row) * blockHeightUnits;
      double width =
          blockWidthUnits
              / blockHeightUnits
              * (geo ? Math.sqrt(centreCosine * Sphere.cos(farthestLatitude)) : 1);
      double up = gap(centreRow - (double) row, 1);
      double halfChord = Math.sqrt(Math.max(0, radius * radius - up * up)) / width;
      PageHoles page = null;
      for (long column = (long) Math.floor(centreColumn - halfChord);
          column <= centreColumn + halfChord;
          column++) {
        long wrapped = wrap(column);
        if (page == null || (wrapped & 7) == 0 || wrapped == -columnsAround / 2) {
          page = pageOf(row, wrapped);
        }
        if (page == null) {
          return TOO_WIDE;
        }
        int index = OccupancyBitmap.indexInPage(row, wrapped);
        float known = page.worsts[index];
        if (known == 0 || known > worst) {
          BlockHoles block = holes(page, row, wrapped);
          if (block == null) {
            return TOO_WIDE;
          }
          double x = centreColumn - (double) column;
          worst = scanBlock(block, centreRow - (double) row, x, width, measuring, worst);
          if (known != block.worst()) {
            page.worsts[index] = block.worst();
          }
          if (worst == TOO_WIDE) {
            break;
          }
        }
      }
      return worst;
    }

    private float scanBlock(
        BlockHoles block, double y, double x, double width, boolean measuring, float worst) {
      for (int pixel = 0; pixel < BlockHoles.PIXELS; pixel++) {
        if (block.bound(pixel) > worst) {
          double up = gap(y - (pixel >> 3) / 8.0, 1 / 8.0);
          double across = gap(x - (pixel & 7) / 8.0, 1 / 8.0) * width;
          if (up * up + across * across <= radius * radius) {
            worst = Math.max(worst, measuring ? block.measure(pixel, worst) : block.bound(pixel));
            worstBlock = block;
            worstPixel = pixel;
          }
        }
      }
      return worst;
    }
  }

  /// The distance from a number to the interval from 0 to `length`.
  private static double gap(double at, double length) {
    return at < 0 ? -at : at > length ? at - length : 0;
  }
}
