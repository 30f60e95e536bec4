package depot.bound.raster;

import depot.search.VectorSwitch;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The unit square of a [Chart], with the rows that lie in it and the balls that are centred in it.
final class Tile {
  /// The rows of one kind that load some ball of the tile, in the tile's chart.
  static final class NearRows {
    int count;

    /// Their numbers in the [RowArrays].
    int[] rows = {};

    /// The middle of the circle in which a row loads balls.
    float[] xs = {};

    float[] ys = {};

    /// For a drop, the square of that circle's radius. For a disc, the factor from a squared
    /// distance to an entry of the [KernelTables].
    float[] scales = {};

    float[] steps = {};

    /// Where each disc's table begins.
    int[] tables = {};

    void add(int row, double x, double y, double scale, RowArrays all) {
      if (count == rows.length) {
        int capacity = VectorSwitch.padded(count + count / 2 + 1);
        rows = Arrays.copyOf(rows, capacity);
        xs = Arrays.copyOf(xs, capacity);
        ys = Arrays.copyOf(ys, capacity);
        scales = Arrays.copyOf(scales, capacity);
        steps = Arrays.copyOf(steps, capacity);
        tables = Arrays.copyOf(tables, all.tables[row] < 0 ? 0 : capacity);
      }
      rows[count] = row;
      xs[count] = (float) x;
      ys[count] = (float) y;
      scales[count] = (float) scale;
      steps[count] = all.steps[row];
      if (tables.length > 0) {
        tables[count] = all.tables[row];
      }
      count++;
    }

    /// Ends the list. The [TileLoops] then change no value in its padding.
    void finish() {
      Arrays.fill(steps, count, VectorSwitch.padded(count), 0);
    }

    /// Looks up each disc's kernel at a point, where `shrink` is 1/[Chart#stretch].
    ///
    /// @param table one of the [KernelTables]
    /// @param entries scratch space
    void findKernels(float[] table, float x, float y, float shrink, int[] entries, float[] into) {
      TileLoops.FASTEST.get().findEntries(xs, ys, scales, count, x, y, shrink, entries);
      int[] offsets = tables;
      for (int disc = 0, end = count; disc < end; disc++) {
        into[disc] = table[offsets[disc] + entries[disc]];
      }
    }
  }

  /// The constraints of the linear programme that are centred in the tile.
  static final class Balls {
    int count;
    float[] xs = {};
    float[] ys = {};

    /// A ball's dual value: its share of the fractional cover.
    float[] covers = {};

    /// The weight that it held when it was last visited.
    float[] weights = {};

    /// The change of its cover for each unit of weight above 1.
    float[] gains = {};

    private int[] idleRounds = {};

    /// Returns its index.
    int add(float x, float y, float cover) {
      if (count == xs.length) {
        int capacity = count + count / 2 + 16;
        xs = Arrays.copyOf(xs, capacity);
        ys = Arrays.copyOf(ys, capacity);
        covers = Arrays.copyOf(covers, capacity);
        weights = Arrays.copyOf(weights, capacity);
        gains = Arrays.copyOf(gains, capacity);
        idleRounds = Arrays.copyOf(idleRounds, capacity);
      }
      xs[count] = x;
      ys[count] = y;
      covers[count] = cover;
      weights[count] = 0;
      idleRounds[count] = 0;
      return count++;
    }

    /// Removes those that have been outside the cover, and lighter than a weight, for some rounds.
    void removeIdle(float minWeight, int rounds) {
      int kept = 0;
      for (int ball = 0; ball < count; ball++) {
        int idle = covers[ball] > 0 || weights[ball] > minWeight ? 0 : idleRounds[ball] + 1;
        if (idle < rounds) {
          xs[kept] = xs[ball];
          ys[kept] = ys[ball];
          covers[kept] = covers[ball];
          weights[kept] = weights[ball];
          idleRounds[kept++] = idle;
        }
      }
      count = kept;
    }
  }

  final long key;
  final Chart chart;

  /// The tiles whose balls this one's rows can load, and the reverse. A tile may have rows of a
  /// kind only once it has targets for them.
  final List<Tile> dropTargets = new ArrayList<>();

  final List<Tile> discTargets = new ArrayList<>();
  final List<Tile> dropSources = new ArrayList<>();
  final List<Tile> discSources = new ArrayList<>();

  /// The drops in this tile that may become rows, as indices into [TileSet#net] and
  /// [TileSet#extremes].
  int[] net = {};

  int[] extremes = {};

  /// The largest size of disc that fits somewhere in the tile, or [Row#DROP].
  int largestDisc = Row.DROP;

  /// Whether the largest of all discs fits at its middle, so that drops would gain nothing here.
  boolean deepInSolid;

  boolean seeded;

  final List<Row> rows = new ArrayList<>();

  /// The numbers of its rows in the [RowArrays]: drops first, and then discs.
  int firstRow;

  int firstDisc;
  int endRow;

  final NearRows nearDrops = new NearRows();
  final NearRows nearDiscs = new NearRows();
  final Balls balls = new Balls();

  /// For each two balls, a word for each near disc. Its halves are the disc's kernel at those
  /// balls, in fixed point.
  int[] kernels = {};

  /// For each 32 balls, a word for each near drop. Its bits, from the highest, say which of those
  /// balls hold the drop.
  int[][] holders = {};

  Tile(long key, Chart chart) {
    this.key = key;
    this.chart = chart;
  }

  boolean isWithin(double chord, Tile other) {
    return Vectors.squaredChord(chart.origin, 0, other.chart.origin, 0, 3) <= chord * chord;
  }

  /// Where a ball's words begin in [#kernels].
  int firstKernel(int ball) {
    return (ball >> 1) * VectorSwitch.padded(nearDiscs.count);
  }

  /// Where a ball's kernel lies in a word of [#kernels].
  static int kernelShift(int ball) {
    return (ball & 1) * Short.SIZE;
  }

  /// All ones if a ball's bit is set in a word of [#holders], and otherwise zero. Java shifts an
  /// int by the low five bits of the distance.
  static int holds(int holders, int ball) {
    return (holders << ball) >> 31;
  }

  /// Whether a circle of the chart meets the square.
  static boolean meets(double x, double y, double radius) {
    return squaredGap(x, y) < radius * radius;
  }

  /// The squared distance from a point of the chart to the square.
  static double squaredGap(double x, double y) {
    double across = Math.abs(x) - 0.5;
    double up = Math.abs(y) - 0.5;
    // Twice the positive parts, without a branch.
    across += Math.abs(across);
    up += Math.abs(up);
    return (across * across + up * up) / 4;
  }
}
