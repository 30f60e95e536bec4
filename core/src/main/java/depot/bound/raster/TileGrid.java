package depot.bound.raster;

import depot.geometry.Space;
import depot.geometry.Sphere;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/// Divides a surface into cells, each of which fits in the unit square of its own [Chart]. So the
/// squares cover every possible centre of a ball, at the poles as anywhere.
///
/// Cells lie in *bands* along the first axis. On the sphere a band runs around a parallel, and has
/// as few cells as fit; the first and last bands are single cells around the poles. A cell's key
/// has its band in the high half, and its place in the band in the low half. For one thread.
final class TileGrid {
  /// A cell is this much smaller than its square, which covers the rounding of coordinates, and the
  /// bulge of a cell's edges between the points at which they are tested.
  private static final double FIT = 0.998;

  /// On the sphere a band is lower still, as parallels curve.
  private static final double BAND_HEIGHT_SIDES = 0.98;

  private static final int TESTS_PER_EDGE = 8;
  private static final int RECENT_BANDS = 256;

  /// On the plane, coordinates may be up to this many sides from the origin.
  private static final double MAX_SIDES = 1 << 29;

  private final Space space;
  private final double side;
  private final double bandHeight;
  private final int lastBand;
  private final Map<Integer, Integer> cellsByBand;

  /// This thread's cache of that map.
  private final int[] recentBands = new int[RECENT_BANDS];

  private final int[] recentCells = new int[RECENT_BANDS];

  TileGrid(Space space, double side) {
    this(space, side, new ConcurrentHashMap<>());
  }

  private TileGrid(Space space, double side, Map<Integer, Integer> cellsByBand) {
    this.cellsByBand = cellsByBand;
    this.space = space;
    this.side = side;
    boolean geo = space == Space.GEO;
    lastBand =
        geo ? (int) Math.ceil(180 * Sphere.METRES_PER_DEGREE / (BAND_HEIGHT_SIDES * side)) : 0;
    bandHeight = geo ? 180.0 / lastBand : FIT * side;
  }

  /// The same grid, for another thread.
  TileGrid copy() {
    return new TileGrid(space, side, cellsByBand);
  }

  /// Whether a point is near enough to the origin to have a cell.
  boolean holds(double first, double second) {
    return space == Space.GEO || Math.max(Math.abs(first), Math.abs(second)) < MAX_SIDES * side;
  }

  long keyOf(double first, double second) {
    int band = bandOf(first);
    return key(band, placeInBand(band, second));
  }

  Chart chart(long key) {
    return new Chart(space, middle(key), side);
  }

  /// Reports every cell whose middle is within a distance of this one's, and some others.
  void forEachNear(long key, double distance, LongConsumer action) {
    double[] middle = middle(key);
    boolean geo = space == Space.GEO;
    double reach = geo ? distance / Sphere.METRES_PER_DEGREE : distance;
    double across = reach;
    if (geo) {
      across =
          Math.abs(middle[0]) + reach >= 90
              ? 180
              : Math.toDegrees(StrictMath.asin(Sphere.sin(reach) / Sphere.cos(middle[0])));
    }
    for (int band = bandOf(middle[0] - reach); band <= bandOf(middle[0] + reach); band++) {
      long first = placeInBand(band, middle[1] - across);
      long last = placeInBand(band, middle[1] + across);
      for (long place = first; place <= last && (!geo || place < first + cells(band)); place++) {
        action.accept(key(band, place));
      }
    }
  }

  private int bandOf(double first) {
    return space == Space.GEO
        ? Math.clamp(Math.round((first + 90) / bandHeight), 0, lastBand)
        : (int) Math.floor(first / bandHeight);
  }

  /// On the sphere it may be outside the band, and [#key] wraps it around.
  private long placeInBand(int band, double second) {
    return (long)
        Math.floor(space == Space.GEO ? (second + 180) / 360 * cells(band) : second / bandHeight);
  }

  private long key(int band, long place) {
    boolean outside = space == Space.GEO && (place < 0 || place >= cells(band));
    long wrapped = outside ? Math.floorMod(place, cells(band)) : place;
    return ((long) band << Integer.SIZE) | (wrapped & 0xffff_ffffL);
  }

  double[] middle(long key) {
    int band = (int) (key >> Integer.SIZE);
    int place = (int) key;
    return space == Space.GEO
        ? new double[] {latitude(band), (place + 0.5) * 360 / cells(band) - 180}
        : new double[] {(band + 0.5) * bandHeight, (place + 0.5) * bandHeight};
  }

  private double latitude(int band) {
    return band == lastBand ? 90 : band * bandHeight - 90;
  }

  private int cells(int band) {
    int slot = band % RECENT_BANDS;
    if (recentBands[slot] != band || recentCells[slot] == 0) {
      recentCells[slot] = cellsByBand.computeIfAbsent(band, this::fewestCells);
      recentBands[slot] = band;
    }
    return recentCells[slot];
  }

  private int fewestCells(int band) {
    if (band == 0 || band == lastBand) {
      return 1;
    }
    var chart = new Chart(space, new double[] {latitude(band), 0}, side);
    int cells = (int) (360 * Sphere.METRES_PER_DEGREE * Sphere.cos(latitude(band)) / side) + 1;
    while (!fits(chart, latitude(band), 180.0 / cells)) {
      cells += 1 + cells / 256;
    }
    return cells;
  }

  /// Tests points on the edges of the eastern half of the cell around longitude 0.
  private boolean fits(Chart chart, double latitude, double halfWidth) {
    var vector = new double[3];
    var seen = new double[2];
    for (int test = 0; test <= TESTS_PER_EDGE; test++) {
      double along = (double) test / TESTS_PER_EDGE;
      double[] points = {
        latitude - bandHeight / 2,
        along * halfWidth,
        latitude + bandHeight / 2,
        along * halfWidth,
        latitude + (along - 0.5) * bandHeight,
        halfWidth
      };
      for (int at = 0; at < points.length; at += 2) {
        space.embed(points, at, vector, 0);
        chart.project(vector[0], vector[1], vector[2], seen);
        if (Math.max(Math.abs(seen[0]), Math.abs(seen[1])) > FIT / 2) {
          return false;
        }
      }
    }
    return true;
  }
}
