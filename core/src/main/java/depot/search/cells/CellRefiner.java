package depot.search.cells;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.BoxSource;
import depot.search.schedule.ParallelLoop;
import depot.spatial.CellBoxes;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/// Makes counted cells finer where it matters most, within a budget.
public record CellRefiner(BoxSource source) {
  private static final byte MAX_HALVINGS = 8;
  private static final int MAX_GROWTH_PER_QUERY = 6;
  private static final int MIN_CELLS_PER_QUERY = 4_096;
  private static final int MAX_QUERIES = 12;

  /// Another query is not worth its trip once this share of the budget is used.
  private static final double FULL_SHARE = 0.8;

  /// The lightest cells, which are never split, take at most about this share of the budget.
  private static final double STRAY_SHARE = 0.25;

  /// A cell is heavy if this many such cells weigh one site's share of the stake.
  private static final double HEAVY_CELLS_PER_SITE = 4;

  /// A few cells with all the drops. None spans the equator or the prime meridian.
  public CellBalls coarsest(Space space) {
    return new CellBalls(source.split(CellBoxes.everywhere(space), new byte[] {2}));
  }

  /// Cells of about equal size where they are heavy, and larger ones where they are light.
  ///
  /// @param stake the weight that decides the question, in thousandths
  /// @param sites with the fixed depots
  public CellBalls evenly(CellBalls start, double stake, int sites, int budget) {
    return repeatedly(
        start,
        (cells, cell) -> {
          double share = cells.weight(cell) / stake;
          return share * STRAY_SHARE * budget < 1
              ? 0
              : cells.reach(cell) * Math.min(1, share * sites * HEAVY_CELLS_PER_SITE);
        },
        budget);
  }

  /// Splits the heavy cells that the edge of some sites' cover crosses.
  ///
  /// @param growth about how many times as many cells result
  public CellBalls alongRims(
      CellBalls cells, Points sites, double chord, double stake, double growth, ParallelLoop loop) {
    double[] chords = cells.chordsTo(sites, loop);
    return new CellBalls(
        split(
            cells.boxes(),
            cell ->
                Math.sqrt(
                    Math.max(0, cells.reach(cell) - Math.abs(chords[cell] - chord))
                        * Math.min((double) cells.weight(cell), stake)),
            (int) (growth * cells.size()) + 1));
  }

  /// Splits cells until those with a greater reach weigh at most half the stake.
  public CellBalls toReach(CellBalls start, double reach, double stake, int budget) {
    return repeatedly(
        start,
        (cells, cell) ->
            cells.reach(cell) > reach && cells.weight(cell) > stake / (2 * cells.size())
                ? cells.reach(cell)
                : 0,
        budget);
  }

  private interface Priority {
    double of(CellBalls cells, int cell);
  }

  private CellBalls repeatedly(CellBalls start, Priority priority, int budget) {
    CellBalls cells = start;
    for (int query = 0; query < MAX_QUERIES && cells.size() < FULL_SHARE * budget; query++) {
      CellBalls coarse = cells;
      CellBoxes finer =
          split(
              coarse.boxes(),
              cell -> priority.of(coarse, cell),
              Math.min(
                  budget, Math.max(MIN_CELLS_PER_QUERY, MAX_GROWTH_PER_QUERY * coarse.size())));
      if (finer.size() == coarse.size()) {
        break;
      }
      cells = new CellBalls(finer);
    }
    return cells;
  }

  /// Splits each cell into a number of parts in proportion to its priority. Each resulting cell has
  /// the index of its old one as its parent.
  ///
  /// @param budget about the most cells that result
  public CellBoxes split(CellBoxes cells, IntToDoubleFunction priority, int budget) {
    double[] priorities = IntStream.range(0, cells.size()).mapToDouble(priority).toArray();
    double unit = priorityPerPart(priorities, budget);
    CellBoxes chosen = cells.filter(cell -> halvings(priorities[cell], unit) > 0);
    var halvings = new byte[chosen.size()];
    for (int i = 0; i < halvings.length; i++) {
      halvings[i] = halvings(priorities[chosen.parents()[i]], unit);
    }
    return replace(cells, chosen, source.split(chosen, halvings));
  }

  /// For each cell, a small box in it that holds the wanted weight, or else all of it.
  public CellBoxes shrink(CellBalls cells, IntToLongFunction wanted) {
    CellBoxes chosen =
        cells
            .boxes()
            .filter(cell -> cells.reach(cell) > 0 && wanted.applyAsLong(cell) < cells.weight(cell));
    long[] weights = IntStream.of(chosen.parents()).mapToLong(wanted).toArray();
    return replace(cells.boxes(), chosen, source.shrink(chosen, weights));
  }

  private static CellBoxes replace(CellBoxes cells, CellBoxes chosen, CellBoxes parts) {
    var all = new CellBoxes.Builder(cells.space());
    for (int cell = 0, part = 0; cell < cells.size(); cell++) {
      int first = part;
      while (part < parts.size() && chosen.parents()[parts.parents()[part]] == cell) {
        all.add(parts, part++, cell);
      }
      if (part == first) {
        all.add(cells, cell, cell);
      }
    }
    return all.build();
  }

  /// By bisection, about the greatest that uses the budget.
  private static double priorityPerPart(double[] priorities, int budget) {
    double high = Arrays.stream(priorities).max().orElse(0);
    double low = high * 0x1p-40;
    for (int step = 0; step < 14; step++) {
      double middle = Math.sqrt(low) * Math.sqrt(high);
      long parts = 0;
      for (double priority : priorities) {
        parts += 1L << halvings(priority, middle);
      }
      low = parts >= budget ? middle : low;
      high = parts >= budget ? high : middle;
    }
    return low;
  }

  private static byte halvings(double priority, double unit) {
    return priority > 0 ? (byte) Math.clamp(Math.getExponent(priority / unit), 0, MAX_HALVINGS) : 0;
  }
}
