package depot.bound.raster;

import static depot.bound.raster.TileLoops.LINE_BITS;

import depot.bound.raster.Tile.NearRows;
import depot.search.VectorSwitch;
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

  /// Each index as a float.
  static final float[] NUMBERS = new float[MAX_LINES + VectorSwitch.MAX_LANES];

  static {
    for (int index = 0; index < NUMBERS.length; index++) {
      NUMBERS[index] = index;
    }
  }

  /// The running sums of a scan, with an element for each column.
  static final class Sums {
    int columns;

    /// For each line, how much each column gains on reaching it. All zero between scans.
    int[] differences = {};

    final int[] dropWeights = new int[MAX_LINES];

    /// The discs' weight along the lines of nodes on either side of a band. The first is used up.
    int[] discsBelow = new int[NUMBERS.length];

    int[] discsAbove = new int[NUMBERS.length];

    /// Scratch space.
    final int[] slopes = new int[MAX_LINES];

    final int[] changes = new int[MAX_LINES];

    void resize(int lines) {
      columns = lines;
      if (differences.length < (lines + 1) * stride()) {
        differences = new int[(lines + 1) * stride()];
      }
    }

    /// From one line to the next. A power of two would put a column into one set of the cache.
    int stride() {
      return columns + VectorSwitch.MAX_LANES;
    }
  }

  private final KernelTables kernels;
  private final TileWorker worker;

  /// The discs' weight at each node, line by line.
  private final float[] field = new float[VectorSwitch.padded((MAX_NODES + 1) * (MAX_NODES + 1))];

  private final float[] rises = new float[field.length];
  private final float[] nodeXs = new float[field.length];
  private final float[] nodeYs = new float[field.length];
  private final int[] entries = new int[field.length];
  private final float[] nodeShrinks = new float[field.length];

  private final Sums sums = new Sums();

  /// Before the first line, how much each column has more than the one before it.
  private final int[] firstSteps = new int[MAX_LINES + 1];

  private final int[][] peaks = new int[MAX_BOXES][MAX_LINES];
  private final int[] crossings = new int[MAX_LINES];
  private final int[] rampFirsts = new int[MAX_NODES];
  private final int[] rampSteps = new int[MAX_NODES];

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
  }

  /// Sums the discs that have a positive weight at the corners of `count` × `count` squares.
  void sumDiscs(Tile tile, float[] weightByDisc, int count) {
    hasDiscs = tile.nearDiscs.count > 0;
    Arrays.fill(field, 0, (count + 1) * (count + 1), 0);
    // All charts have the same stretch.
    for (int line = 0, node = 0; count != nodes && line <= count; line++) {
      for (int column = 0; column <= count; column++, node++) {
        nodeXs[node] = (float) column / count - 0.5f;
        nodeYs[node] = (float) line / count - 0.5f;
        nodeShrinks[node] = 1 / (float) tile.chart.stretch(nodeXs[node], nodeYs[node]);
      }
    }
    nodes = count;
    for (int disc = 0; disc < tile.nearDiscs.count; disc++) {
      if (weightByDisc[disc] > 0) {
        addKernel(tile.nearDiscs, disc, weightByDisc[disc]);
        worker.operations += (long) count * count;
      }
    }
  }

  private void addKernel(NearRows discs, int disc, float weight) {
    int count = (nodes + 1) * (nodes + 1);
    TileLoops.FASTEST
        .get()
        .findEntries(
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
    sums.resize(lines);
    Arrays.fill(firstSteps, 0, lines + 1, 0);
    for (int drop = 0; drop < drops.count; drop++) {
      if (dropWeights[drop] > 0) {
        markCircle(drops, drop, (int) (dropWeights[drop] * UNITS_PER_WEIGHT) + 1);
      }
    }
    Arrays.fill(sums.differences, lines * sums.stride(), (lines + 1) * sums.stride(), 0);
    for (int column = 0, weight = 0; column < lines; column++) {
      weight += firstSteps[column];
      sums.dropWeights[column] = weight;
    }
    sumLines();
    worker.operations += (long) lines * lines / 4 + (hasDiscs ? 2L * lines * nodes : 0);
  }

  private void markCircle(NearRows drops, int drop, int weight) {
    float x = (drops.xs[drop] + 0.5f) * lines - offsetX;
    float y = (drops.ys[drop] + 0.5f) * lines - offsetY;
    float squaredRadius = drops.scales[drop] * lines * lines;
    float middle = (lines - 1) / 2f;
    float farthest = Math.abs(y - middle) + middle;
    float nearest = Math.max(0, Math.abs(y - middle) - middle);
    // Columns within the outer half-chord meet the circle. Those within the inner one lie in it.
    float outer = (float) Math.sqrt(Math.max(0, squaredRadius - nearest * nearest));
    float inner = (float) Math.sqrt(Math.max(0, squaredRadius - farthest * farthest));
    int from = columnAtOrAfter(x - outer, 0, lines);
    int to = columnAtOrAfter(x + outer, from, lines);
    int wholeFrom = columnAtOrAfter(x - inner, from, to);
    int wholeTo = columnAtOrAfter(x + inner, wholeFrom, to);
    if (wholeFrom == wholeTo) {
      wholeFrom = to;
      wholeTo = to;
    }
    addFromFirstLine(wholeFrom, wholeTo, weight);
    if (from < wholeFrom) {
      markColumns(from, wholeFrom, x, y, squaredRadius, weight);
    }
    if (wholeTo < to) {
      markColumns(wholeTo, to, x, y, squaredRadius, weight);
    }
  }

  private static int columnAtOrAfter(float x, int min, int max) {
    return Math.min(Math.max((int) Math.ceil(x), min), max);
  }

  private void markColumns(int from, int to, float x, float y, float squaredRadius, int weight) {
    if (y > 0) {
      markArc(from, to, x, y, squaredRadius, -1, weight);
    } else {
      addFromFirstLine(from, to, weight);
    }
    if (y < lines - 1) {
      markArc(from, to, x, y, squaredRadius, 1, -weight);
    }
  }

  /// Adds a change to the first line past the lower (-1) or upper (1) arc of a circle.
  private void markArc(
      int from, int to, float x, float y, float squaredRadius, float side, int change) {
    int[] past = crossings;
    TileLoops.FASTEST.get().findCrossings(from, to, x, y, squaredRadius, side, lines, past);
    int[] differences = sums.differences;
    int stride = sums.stride();
    for (int at = 0; at < to - from; at++) {
      differences[past[at] * stride + from + at] += change;
    }
    worker.operations += 10 + to - from;
  }

  private void addFromFirstLine(int from, int to, int weight) {
    firstSteps[from] += weight;
    firstSteps[to] -= weight;
  }

  private void sumLines() {
    int shift = Integer.numberOfTrailingZeros(lines / nodes);
    int linesPerBox = lines / boxes;
    interpolate(0, sums.discsAbove);
    for (int band = 0; band < nodes; band++) {
      int[] used = sums.discsBelow;
      sums.discsBelow = sums.discsAbove;
      sums.discsAbove = used;
      interpolate(band + 1, sums.discsAbove);
      int line = band << shift;
      int[] boxPeaks = peaks[line / linesPerBox];
      if (line % linesPerBox == 0) {
        Arrays.fill(boxPeaks, 0, lines, 0);
      }
      TileLoops.FASTEST.get().sumBand(sums, line, shift, offsetY, line % linesPerBox, boxPeaks);
    }
  }

  /// The discs' weight at each column, along one line of nodes.
  private void interpolate(int nodeLine, int[] into) {
    if (!hasDiscs) {
      Arrays.fill(into, 0, lines, 0);
      return;
    }
    int columnsPerNode = lines / nodes;
    for (int node = 0; node < nodes; node++) {
      float left = field[nodeLine * (nodes + 1) + node] * UNITS_PER_WEIGHT;
      float right = field[nodeLine * (nodes + 1) + node + 1] * UNITS_PER_WEIGHT;
      float slope = (right - left) / columnsPerNode;
      rampFirsts[node] = (int) (left + slope * offsetX);
      rampSteps[node] = (int) slope + 1;
    }
    TileLoops.FASTEST.get().writeRamps(rampFirsts, rampSteps, nodes, columnsPerNode, into);
  }

  /// Counts the boxes whose peak exceeds a limit, and ranks them from the heaviest.
  int rankBoxes(float limit) {
    int count = 0;
    int width = lines / boxes;
    for (int row = 0; row < boxes; row++) {
      int[] columns = peaks[row];
      for (int from = 0; from < lines; from += width) {
        int peak = columns[from];
        for (int column = from + 1; column < from + width; column++) {
          peak = Math.max(peak, columns[column]);
        }
        if (peak > limit * UNITS_PER_WEIGHT) {
          int best = from;
          while (columns[best] != peak) {
            best++;
          }
          ranked[count++] = ((long) -peak << Integer.SIZE) | (row * lines + best);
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
