package depot.bound.raster;

import depot.bound.raster.Tile.NearRows;
import java.util.Arrays;

/// The weight of the ball at every point of a raster over one tile, and the heaviest point in each
/// of some boxes.
///
/// A drop adds its weight where a column of the raster enters its circle, and subtracts it where
/// the column leaves. Running sums then give every ball's weight, exactly, in fixed point. The
/// discs' weight is smooth, so it is summed at a few nodes and interpolated.
///
/// The number of boxes along a side divides that of the nodes, which divides that of the lines.
final class Raster {
  static final int MAX_LINES = 1024;
  static final int MAX_NODES = 64;
  static final int MAX_BOXES = 32;

  /// A weight overflows at 128.
  private static final float UNITS_PER_WEIGHT = 0x1p24f;

  /// The low bits of a peak hold its line within its box.
  private static final int LINE_BITS = 127;

  private final KernelTables kernels;
  private final TileWorker worker;

  /// The discs' weight at each node, line by line.
  private final float[] field = new float[(MAX_NODES + 1) * (MAX_NODES + 1)];

  private final float[] rises = new float[field.length];
  private final float[] nodeXs = new float[field.length];
  private final float[] nodeYs = new float[field.length];
  private final int[] entries = new int[field.length];
  private final float[] nodeShrinks = new float[field.length];

  /// For each line, how much each column gains on reaching it. All zero between scans.
  private int[][] differences = {};

  private final int[][] peaks = new int[MAX_BOXES][MAX_LINES];
  private final int[] weights = new int[MAX_LINES];
  private final int[] slopes = new int[MAX_LINES];
  private final int[] discWeights = new int[MAX_LINES];
  private final int[] nextDiscWeights = new int[MAX_LINES];
  private final int[] crossings = new int[MAX_LINES];
  private final float[] columnNumbers = new float[MAX_LINES];

  /// The boxes above a limit: the negated peak, then the row of boxes × lines + the column.
  private final long[] ranked = new long[MAX_BOXES * MAX_BOXES];

  private boolean hasDiscs;
  private int nodes;
  private int lines;
  private int boxes;
  private float offsetX;
  private float offsetY;

  Raster(KernelTables kernels, TileWorker worker) {
    this.kernels = kernels;
    this.worker = worker;
    for (int column = 0; column < MAX_LINES; column++) {
      columnNumbers[column] = column;
    }
  }

  /// Sums the discs that have a positive weight at the corners of `count` × `count` squares.
  void sumDiscs(Tile tile, float[] weightByDisc, int count) {
    nodes = count;
    hasDiscs = tile.nearDiscs.count > 0;
    Arrays.fill(field, 0, (count + 1) * (count + 1), 0);
    for (int line = 0, node = 0; hasDiscs && line <= count; line++) {
      for (int column = 0; column <= count; column++, node++) {
        nodeXs[node] = (float) column / count - 0.5f;
        nodeYs[node] = (float) line / count - 0.5f;
        nodeShrinks[node] = 1 / (float) tile.chart.stretch(nodeXs[node], nodeYs[node]);
      }
    }
    for (int disc = 0; disc < tile.nearDiscs.count; disc++) {
      if (weightByDisc[disc] > 0) {
        addKernel(tile.nearDiscs, disc, weightByDisc[disc]);
        worker.operations += (long) count * count;
      }
    }
  }

  private void addKernel(NearRows discs, int disc, float weight) {
    int count = (nodes + 1) * (nodes + 1);
    KernelTables.findEntries(
        nodeXs,
        nodeYs,
        nodeShrinks,
        count,
        discs.xs[disc],
        discs.ys[disc],
        discs.scales[disc],
        entries);
    float[] upper = kernels.upper;
    int table = discs.tables[disc];
    for (int node = 0; node < count; node++) {
      field[node] += weight * upper[table + entries[node]];
    }
  }

  /// Raises each node by the most that the interpolated weight can rise from the middle of a cell
  /// of a raster with this many lines to its corners.
  void raiseByHalfACell(int lineCount) {
    int across = nodes + 1;
    Arrays.fill(rises, 0, across * across, 0);
    for (int line = 0; line < nodes && hasDiscs; line++) {
      for (int at = line * across; at < line * across + nodes; at++) {
        float alongX =
            Math.max(
                Math.abs(field[at + 1] - field[at]),
                Math.abs(field[at + across + 1] - field[at + across]));
        float alongY =
            Math.max(
                Math.abs(field[at + across] - field[at]),
                Math.abs(field[at + across + 1] - field[at + 1]));
        float rise = (alongX + alongY) * nodes / (2 * lineCount);
        rises[at] = Math.max(rises[at], rise);
        rises[at + 1] = Math.max(rises[at + 1], rise);
        rises[at + across] = Math.max(rises[at + across], rise);
        rises[at + across + 1] = rise;
      }
    }
    for (int at = 0; at < across * across; at++) {
      field[at] += rises[at];
    }
  }

  /// Finds the peak of each column within each row of boxes. Call [#sumDiscs] first.
  ///
  /// @param x where the raster's points lie within their cells, from 0 to 1; likewise `y`
  void scan(NearRows drops, float[] dropWeights, int lineCount, float x, float y, int boxCount) {
    lines = lineCount;
    boxes = boxCount;
    offsetX = x;
    offsetY = y;
    if (differences.length <= lines) {
      differences = new int[lines + 1][lines];
    }
    int everywhere = 0;
    for (int drop = 0; drop < drops.count; drop++) {
      if (dropWeights[drop] > 0) {
        everywhere += markCircle(drops, drop, (int) (dropWeights[drop] * UNITS_PER_WEIGHT) + 1);
      }
    }
    Arrays.fill(differences[lines], 0);
    Arrays.fill(weights, 0, lines, everywhere);
    Arrays.fill(slopes, 0, lines, 0);
    Arrays.fill(discWeights, 0, lines, 0);
    sumLines();
    worker.operations += (long) lines * lines / 4 + (hasDiscs ? 2L * lines * nodes : 0);
  }

  /// Returns the weight instead of marking it, if the circle holds the whole raster.
  private int markCircle(NearRows drops, int drop, int weight) {
    float x = (drops.xs[drop] + 0.5f) * lines - offsetX;
    float y = (drops.ys[drop] + 0.5f) * lines - offsetY;
    float squaredRadius = drops.scales[drop] * lines * lines;
    float middle = (lines - 1) / 2f;
    float farthest = Math.abs(y - middle) + middle;
    float nearest = Math.max(0, Math.abs(y - middle) - middle);
    // Columns within the outer half-chord meet the circle. Those within the inner one lie in it.
    float outer = (float) Math.sqrt(Math.max(0, squaredRadius - nearest * nearest));
    float inner = (float) Math.sqrt(Math.max(0, squaredRadius - farthest * farthest));
    int from = Math.clamp((long) Math.ceil(x - outer), 0, lines);
    int to = Math.clamp((long) Math.ceil(x + outer), from, lines);
    int wholeFrom = Math.clamp((long) Math.ceil(x - inner), from, to);
    int wholeTo = Math.clamp((long) Math.ceil(x + inner), wholeFrom, to);
    if (wholeTo - wholeFrom == lines) {
      return weight;
    }
    if (wholeFrom == wholeTo) {
      markColumns(from, to, x, y, squaredRadius, weight);
    } else {
      markColumns(from, wholeFrom, x, y, squaredRadius, weight);
      add(differences[0], wholeFrom, wholeTo, weight);
      markColumns(wholeTo, to, x, y, squaredRadius, weight);
    }
    return 0;
  }

  private void markColumns(int from, int to, float x, float y, float squaredRadius, int weight) {
    if (y > 0) {
      markArc(from, to, x, y, squaredRadius, -1, weight);
    } else {
      add(differences[0], from, to, weight);
    }
    if (y < lines - 1) {
      markArc(from, to, x, y, squaredRadius, 1, -weight);
    }
  }

  /// Adds a change to the first line past the lower (-1) or upper (1) arc of a circle.
  private void markArc(
      int from, int to, float x, float y, float squaredRadius, float side, int change) {
    int[] past = crossings;
    float[] numbers = columnNumbers;
    int last = lines;
    for (int column = from; column < to; column++) {
      float dx = numbers[column] - x;
      // Rounding can make the square slightly negative, at the very edge of the circle.
      float halfChord = (float) Math.sqrt(Math.abs(squaredRadius - dx * dx));
      past[column] = Math.min(Math.max((int) (side * halfChord + (y + 1)), 0), last);
    }
    int[][] byLine = differences;
    for (int column = from; column < to; column++) {
      byLine[past[column]][column] += change;
    }
    worker.operations += 10 + to - from;
  }

  private static void add(int[] line, int from, int to, int weight) {
    for (int column = from; column < to; column++) {
      line[column] += weight;
    }
  }

  private void sumLines() {
    int linesPerNode = lines / nodes;
    int linesPerBox = lines / boxes;
    if (hasDiscs) {
      interpolate(0, nextDiscWeights);
    }
    for (int line = 0; line < lines; line++) {
      if (hasDiscs && line % linesPerNode == 0) {
        System.arraycopy(nextDiscWeights, 0, discWeights, 0, lines);
        interpolate(line / linesPerNode + 1, nextDiscWeights);
        startSlopes(Integer.numberOfTrailingZeros(linesPerNode));
      }
      int[] boxPeaks = peaks[line / linesPerBox];
      if (line % linesPerBox == 0) {
        Arrays.fill(boxPeaks, 0, lines, 0);
      }
      advance(weights, differences[line], lines);
      notePeaks(boxPeaks, line % linesPerBox);
      if (hasDiscs) {
        addSlopes();
      }
    }
  }

  /// The discs' weight at each column, along one line of nodes.
  private void interpolate(int nodeLine, int[] into) {
    int columnsPerNode = lines / nodes;
    for (int node = 0, column = 0; node < nodes; node++) {
      float left = field[nodeLine * (nodes + 1) + node] * UNITS_PER_WEIGHT;
      float right = field[nodeLine * (nodes + 1) + node + 1] * UNITS_PER_WEIGHT;
      float slope = (right - left) / columnsPerNode;
      int value = (int) (left + slope * offsetX);
      int step = (int) slope + 1;
      for (int end = column + columnsPerNode; column < end; column++, value += step) {
        into[column] = value;
      }
    }
  }

  /// Slopes are rounded up.
  private void startSlopes(int shift) {
    float offset = offsetY;
    for (int column = 0, count = lines; column < count; column++) {
      slopes[column] = ((nextDiscWeights[column] - discWeights[column]) >> shift) + 1;
      discWeights[column] += (int) (slopes[column] * offset);
    }
  }

  private static void advance(int[] sums, int[] changes, int count) {
    for (int column = 0; column < count; column++) {
      sums[column] += changes[column];
      changes[column] = 0;
    }
  }

  private void addSlopes() {
    for (int column = 0, count = lines; column < count; column++) {
      discWeights[column] += slopes[column];
    }
  }

  private void notePeaks(int[] boxPeaks, int lineInBox) {
    for (int column = 0, count = lines; column < count; column++) {
      boxPeaks[column] =
          Math.max(
              boxPeaks[column], ((weights[column] + discWeights[column]) | LINE_BITS) - lineInBox);
    }
  }

  /// Counts the boxes whose peak exceeds a limit, and ranks them from the heaviest.
  int rankBoxes(float limit) {
    int count = 0;
    int width = lines / boxes;
    for (int row = 0; row < boxes; row++) {
      int[] columns = peaks[row];
      for (int from = 0; from < lines; from += width) {
        int best = from;
        for (int column = from + 1; column < from + width; column++) {
          best = columns[column] > columns[best] ? column : best;
        }
        if (columns[best] > limit * UNITS_PER_WEIGHT) {
          ranked[count++] = ((long) -columns[best] << Integer.SIZE) | (row * lines + best);
        }
      }
    }
    Arrays.sort(ranked, 0, count);
    return count;
  }

  float peakWeight(int rank) {
    return (peak(rank) | LINE_BITS) / UNITS_PER_WEIGHT;
  }

  float peakX(int rank) {
    return ((int) ranked[rank] % lines + offsetX) / lines - 0.5f;
  }

  float peakY(int rank) {
    int firstLine = (int) ranked[rank] / lines * (lines / boxes);
    return (firstLine + (~peak(rank) & LINE_BITS) + offsetY) / lines - 0.5f;
  }

  private int peak(int rank) {
    return -(int) (ranked[rank] >> Integer.SIZE);
  }
}
