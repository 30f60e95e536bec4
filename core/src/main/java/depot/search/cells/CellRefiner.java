package depot.search.cells;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.BoxSource;
import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import depot.spatial.CellBoxes;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/// Makes counted cells finer where it matters most, within a budget.
public record CellRefiner(BoxSource source) {
  /// So many fit in one message, as a query's result or as a certificate beside the most
  /// candidates.
  public static final int MAX_CELLS = 800_000;

  private static final byte MAX_HALVINGS = 8;
  private static final int MAX_GROWTH_PER_QUERY = 6;
  private static final int MIN_CELLS_PER_QUERY = 4_096;
  private static final int MAX_QUERIES = 12;

  /// Another query is not worth its trip once this share of the budget is used.
  private static final double FULL_SHARE = 0.8;

  private static final int FINE_GROWTH_PER_QUERY = 64;
  private static final double FINE_FULL_SHARE = 0.5;

  /// The lightest cells, which are never split, take at most about this share of the budget.
  private static final double STRAY_SHARE = 0.25;

  /// A cell is heavy if this many such cells weigh one site's share of the stake.
  private static final double HEAVY_CELLS_PER_SITE = 1.5;

  /// The most cells that the balls of all sites may hold together, with some for each site on top.
  private static final long MAX_CELLS_IN_BALLS = 1_500_000;

  private static final long CELLS_PER_BALL = 30;
  private static final int BALLS_SAMPLED = 32;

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

  /// All the drops, as cells that suit any cover or capacity: a thousand times the density has ten
  /// times the cells. It takes few queries, which ask about few boxes.
  public CellBalls finely(Space space, int budget) {
    return repeatedly(
        coarsest(space),
        (cells, cell) ->
            StrictMath.cbrt(cells.weight(cell) * cells.reach(cell)) * cells.reach(cell),
        budget,
        FINE_GROWTH_PER_QUERY,
        FINE_FULL_SHARE);
  }

  /// Splits the cells that weigh more than a limit, the heaviest most.
  public CellBalls toWeight(CellBalls start, double limit, int budget) {
    return repeatedly(
        start,
        (cells, cell) ->
            cells.reach(cell) > 0 && cells.weight(cell) > limit ? (double) cells.weight(cell) : 0,
        budget);
  }

  /// Splits the cells whose weight is spread most widely. The error of n parts falls with √n, so
  /// parts go with the error to the power of two thirds.
  ///
  /// @param maxWeight a greater weight counts as this
  public CellBalls bySpread(CellBalls start, double maxWeight, int budget) {
    return repeatedly(
        start,
        (cells, cell) ->
            StrictMath.pow(
                Math.min((double) cells.weight(cell), maxWeight) * cells.reach(cell), 2.0 / 3),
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
            Math.min(MAX_CELLS, (int) (growth * cells.size()) + 1)));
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

  /// The same cells, or coarser ones with all the drops if the sites' balls would hold too many.
  /// Under a capacity thousands of balls may overlap, and a search lists the cells of each.
  public CellBalls fewEnoughFor(CellBalls fine, int sites, double chord, double stake) {
    long limit = MAX_CELLS_IN_BALLS / sites + CELLS_PER_BALL;
    CellBalls cells = fine;
    for (int budget = fine.size() / 2;
        budget > 0 && cells.size() > limit && cellsInABall(cells, chord) > limit;
        budget /= 2) {
      cells = evenly(coarsest(fine.boxes().space()), stake, sites, budget);
    }
    return cells;
  }

  /// The mean over some balls that are spread as the weight is.
  private static long cellsInABall(CellBalls cells, double chord) {
    double step = (double) cells.boxes().totalWeight() / BALLS_SAMPLED;
    var near = new IntList();
    long found = 0;
    double weight = step / 2;
    for (int cell = 0; cell < cells.size(); cell++) {
      for (weight += (double) cells.weight(cell); weight >= step; weight -= step) {
        cells.near(cells.centre(cell), chord, 0, near);
        found += near.size();
      }
    }
    return found / BALLS_SAMPLED;
  }

  private interface Priority {
    double of(CellBalls cells, int cell);
  }

  private CellBalls repeatedly(CellBalls start, Priority priority, int budget) {
    return repeatedly(start, priority, budget, MAX_GROWTH_PER_QUERY, FULL_SHARE);
  }

  private CellBalls repeatedly(
      CellBalls start, Priority priority, int budget, int maxGrowth, double fullShare) {
    CellBalls cells = start;
    for (int query = 0; query < MAX_QUERIES && cells.size() < fullShare * budget; query++) {
      CellBalls coarse = cells;
      CellBoxes finer =
          split(
              coarse.boxes(),
              cell -> priority.of(coarse, cell),
              Math.min(budget, Math.max(MIN_CELLS_PER_QUERY, maxGrowth * coarse.size())));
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
    byte[] all = halvingsWithin(budget, priorities);
    CellBoxes chosen = cells.filter(cell -> all[cell] > 0);
    var halvings = new byte[chosen.size()];
    for (int i = 0; i < halvings.length; i++) {
      halvings[i] = all[chosen.parents()[i]];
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

  /// Bisects on the priority for each part. Cells that tie then take turns until the budget is
  /// used.
  private static byte[] halvingsWithin(int budget, double[] priorities) {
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
    var halvings = new byte[priorities.length];
    long spare = budget;
    for (int cell = 0; cell < halvings.length; cell++) {
      halvings[cell] = halvings(priorities[cell], high);
      spare -= 1L << halvings[cell];
    }
    for (int cell = 0; cell < halvings.length && spare > 0; cell++) {
      byte more = halvings(priorities[cell], low);
      spare -= (1L << more) - (1L << halvings[cell]);
      halvings[cell] = more;
    }
    return halvings;
  }

  private static byte halvings(double priority, double unit) {
    return priority > 0 ? (byte) Math.clamp(Math.getExponent(priority / unit), 0, MAX_HALVINGS) : 0;
  }
}
