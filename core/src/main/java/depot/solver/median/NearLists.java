package depot.solver.median;

import depot.search.schedule.ParallelLoop;
import java.util.Arrays;

/// For each cell, the sites within its range and their distances, in no order.
final class NearLists {
  /// A cell that has more in range keeps about this many of the nearest, and its range shrinks.
  static final int MAX_SITES = 200;

  /// Gives the distance for a cell and a squared chord.
  interface Measure {
    double of(int cell, double squaredChord);
  }

  /// The lists of the cells from `first` on.
  ///
  /// @param starts where each cell's list begins, and then the end
  /// @param shares each distance as a share of the cell's unit, which suits a float in any space
  @SuppressWarnings("ArrayRecordComponent")
  record Chunk(int first, int[] starts, int[] sites, float[] shares) {
    int end() {
      return first + starts.length - 1;
    }
  }

  final Chunk[] chunks;

  /// For each cell, its range after any shrinking, as a distance. It is the unit of its shares.
  final double[] units;

  /// @param ranges as chords, above 0
  NearLists(DemandCells cells, double[] ranges, Sites sites, Measure measure, ParallelLoop loop) {
    chunks = new Chunk[cells.tree.chunks.size()];
    units = new double[cells.size];
    var _ =
        cells.tree.new Ranged(ranges)
            .forPairs(sites, sites.tree(), loop, () -> new Collector(ranges, measure));
  }

  private final class Collector implements CellTree.PairVisitor {
    private final double[] ranges;
    private final Measure measure;
    private int[] starts = new int[64];
    private int[] sites = new int[4 * MAX_SITES];
    private float[] shares = new float[sites.length];
    private int cells;
    private int last;

    Collector(double[] ranges, Measure measure) {
      this.ranges = ranges;
      this.measure = measure;
    }

    @Override
    public void visit(int cell, int[] near, double[] squares, int count) {
      int at = starts[cells];
      if (at + MAX_SITES > sites.length) {
        sites = Arrays.copyOf(sites, 2 * sites.length);
        shares = Arrays.copyOf(shares, sites.length);
      }
      if (cells + 2 > starts.length) {
        starts = Arrays.copyOf(starts, 2 * starts.length);
      }
      double limit = ranges[cell] * ranges[cell];
      if (count > MAX_SITES) {
        double[] sorted = Arrays.copyOf(squares, count);
        Arrays.sort(sorted);
        limit = sorted[MAX_SITES - 1];
      }
      units[cell] = Math.max(measure.of(cell, limit), 1e-6 * ranges[cell] + Double.MIN_NORMAL);
      double scale = 1 / units[cell];
      for (int i = 0, end = at + MAX_SITES; i < count && at < end; i++) {
        if (squares[i] <= limit) {
          sites[at] = near[i];
          shares[at++] = (float) (measure.of(cell, squares[i]) * scale);
        }
      }
      starts[++cells] = at;
      last = cell;
    }

    @Override
    public void endChunk(int chunk) {
      int end = starts[cells];
      chunks[chunk] =
          new Chunk(
              last + 1 - cells,
              Arrays.copyOf(starts, cells + 1),
              Arrays.copyOf(sites, end),
              Arrays.copyOf(shares, end));
      cells = 0;
    }
  }
}
