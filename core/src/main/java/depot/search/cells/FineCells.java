package depot.search.cells;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.BoxSource;
import depot.search.schedule.ParallelLoop;
import depot.spatial.CellBoxes;
import depot.spatial.NestedGrid;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/// All of a cut's drops as small counted cells, which answer for them without a query. It divides
/// no cell of its own, and must be asked only about boxes that it has given. Safe to share between
/// threads. See journal/decisions/fine-cells.md.
public final class FineCells implements BoxSource {
  /// Chords are counted by the leading bits of their floats, which tells them to a thousandth.
  private static final int IGNORED_CHORD_BITS = 13;

  /// The cells resolve a radius if few of them reach farther than this share of it.
  private static final double MAX_REACH_RADII = 0.25;

  private static final int REACHES_SAMPLED = 1_000;

  private final CellBalls cells;
  private final double[] corners;

  /// For each cell and for the end, the weight of all before it.
  private final long[] weightBefore;

  public FineCells(CellBalls cells) {
    this.cells = cells;
    this.corners = cells.boxes().corners();
    this.weightBefore = new long[cells.size() + 1];
    for (int cell = 0; cell < cells.size(); cell++) {
      weightBefore[cell + 1] = weightBefore[cell] + cells.weight(cell);
    }
  }

  public int size() {
    return cells.size();
  }

  /// In thousandths.
  public long weight() {
    return weight(0, size());
  }

  /// About the median, as a chord.
  public double usualReach() {
    double[] some =
        IntStream.iterate(0, cell -> cell < size(), cell -> cell + 1 + size() / REACHES_SAMPLED)
            .mapToDouble(cells::reach)
            .sorted()
            .toArray();
    return some[some.length / 2];
  }

  /// Whether the cells that are large beside a radius weigh too little to decide a question.
  public boolean resolve(double radius, Allowance allowance) {
    double limit = MAX_REACH_RADII * space().toChord(radius);
    return IntStream.range(0, cells.size())
            .filter(cell -> cells.reach(cell) > limit)
            .mapToLong(cells::weight)
            .sum()
        < allowance.stake() / 2;
  }

  /// The distance from some sites beyond which a weight of these drops lies.
  ///
  /// @param likely to within a small part of a cell
  /// @param atMost never too short
  public record Radius(double likely, double atMost) {}

  public Radius radiusOf(Points sites, long uncovered, ParallelLoop loop) {
    double[] chords = cells.chordsTo(sites, loop);
    return new Radius(
        quantile(cell -> chords[cell], uncovered),
        quantile(cell -> chords[cell] + cells.reach(cell), uncovered));
  }

  private double quantile(IntToDoubleFunction chord, long uncovered) {
    var weights = new long[1 << (Integer.SIZE - 1 - IGNORED_CHORD_BITS)];
    for (int cell = 0; cell < cells.size(); cell++) {
      weights[Float.floatToRawIntBits((float) chord.applyAsDouble(cell)) >> IGNORED_CHORD_BITS] +=
          cells.weight(cell);
    }
    int bin = weights.length - 1;
    for (long beyond = weights[bin]; beyond <= uncovered && bin > 0; ) {
      beyond += weights[--bin];
    }
    return space().toDistance(Float.intBitsToFloat((bin + 1) << IGNORED_CHORD_BITS));
  }

  @Override
  public CellBoxes split(CellBoxes boxes, byte[] halvings) {
    var parts = new CellBoxes.Builder(space());
    forEachRange(
        boxes,
        (box, from, to) -> {
          double[] given = boxes.corners();
          int at = CellBoxes.STRIDE * box;
          int own = NestedGrid.splitLevel(given, at, given, at + CellBoxes.HIGH, 2) - 1;
          split(from, to, own + halvings[box], box, parts);
        });
    return parts.build();
  }

  private void split(int from, int to, int level, int parent, CellBoxes.Builder parts) {
    if (to - from == 1 || cells.splitLevel(from, to - 1) > level) {
      add(from, to, parent, parts);
    } else {
      int middle = cells.firstOfUpperHalf(from, to);
      split(from, middle, level, parent, parts);
      split(middle, to, level, parent, parts);
    }
  }

  @Override
  public CellBoxes shrink(CellBoxes boxes, long[] wanted) {
    var parts = new CellBoxes.Builder(space());
    forEachRange(boxes, (box, from, to) -> shrink(from, to, wanted[box], box, parts));
    return parts.build();
  }

  /// Follows the heavier half for as long as that is heavy enough.
  private void shrink(int from, int to, long wanted, int parent, CellBoxes.Builder parts) {
    int middle = to - from == 1 ? from : cells.firstOfUpperHalf(from, to);
    if (middle > from && weight(from, middle) >= Math.max(wanted, weight(middle, to))) {
      shrink(from, middle, wanted, parent, parts);
    } else if (middle > from && weight(middle, to) >= wanted) {
      shrink(middle, to, wanted, parent, parts);
    } else if (weight(from, to) >= wanted) {
      add(from, to, parent, parts);
    }
  }

  private interface RangeTask {
    void run(int box, int from, int to);
  }

  /// Gives the task the cells `[from, to)` of each box.
  private void forEachRange(CellBoxes boxes, RangeTask task) {
    for (int box = 0, to = 0; box < boxes.size(); box++) {
      int at = CellBoxes.STRIDE * box;
      int from = firstBeginning(boxes.corners(), at, 0, to);
      to = firstBeginning(boxes.corners(), at + CellBoxes.HIGH, 1, from);
      if (from < to) {
        task.run(box, from, to);
      }
    }
  }

  /// Gallops to the first cell that begins at or after a point in Z-order.
  ///
  /// @param least 1 if it must begin after it, and otherwise 0
  private int firstBeginning(double[] point, int offset, int least, int from) {
    int low = from;
    int high = from;
    for (int step = 1; high < cells.size() && order(high, point, offset) < least; step *= 2) {
      low = high + 1;
      high = Math.min(cells.size(), high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (order(middle, point, offset) < least) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int order(int cell, double[] point, int offset) {
    return NestedGrid.compare(corners, CellBoxes.STRIDE * cell, point, offset, 2);
  }

  private void add(int from, int to, int parent, CellBoxes.Builder parts) {
    parts.add(cells.boxes().around(from, to), 0, CellBoxes.HIGH, weight(from, to), parent);
  }

  private long weight(int from, int to) {
    return weightBefore[to] - weightBefore[from];
  }

  private Space space() {
    return cells.boxes().space();
  }
}
