package depot.planner;

import depot.bound.boxes.BoxBoundSearch;
import depot.bound.boxes.BoxWeights;
import depot.cut.Cut;
import depot.cut.DistanceQuantile;
import depot.geometry.Points;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.cells.Allowance;
import depot.search.cells.CellBalls;
import depot.search.cells.CellRefiner;
import depot.search.cells.FineCells;
import depot.search.schedule.ParallelLoop;
import depot.solver.partial.PartialCoverSearch;
import java.util.Optional;
import java.util.function.Consumer;

/// The counted cells of one cut, and the searches that work on them.
record CoverCells(
    SearchContext context, Cut cut, CountedDrops drops, CellBalls cells, Allowance allowance) {
  private static final int CELLS_PER_SITE = 100;
  private static final int MIN_CELLS = 4_096;
  private static final double MAX_GROWTH_BY_WEIGHT = 5;

  static CoverCells coarsest(SearchContext context, Cut cut, CountedDrops drops) {
    return new CoverCells(context, cut, drops, drops.coarsest(), drops.allowance(context.model()));
  }

  /// @param sites with the fixed depots
  /// @param fineness 1 for the usual number of cells
  CoverCells forSites(int sites, int fineness) {
    long budget = (long) fineness * Math.max(MIN_CELLS, CELLS_PER_SITE * sites);
    CellBalls even =
        refiner().evenly(cells, allowance.stake(), sites, (int) Math.min(budget, maxCells()));
    // The more may stay uncovered, the more the sites keep to the densest places, with a small
    // radius.
    double odds = (double) allowance.uncovered() / allowance.needed();
    return with(
        refiner()
            .toWeight(
                even,
                (double) allowance.needed() / budget,
                (int) Math.min(budget * Math.min(1 + odds, MAX_GROWTH_BY_WEIGHT), maxCells())));
  }

  CoverCells forRadius(double radius) {
    return with(
        refiner()
            .toReach(cells, context.space().toChord(radius) / 2, allowance.stake(), maxCells()));
  }

  /// Splits the cells that some sites may not cover wholly.
  CoverCells finerBeyond(Points allSites, double radius, ParallelLoop loop) {
    double[] chords = cells.chordsTo(allSites, loop);
    double chord = context.space().toChord(radius);
    return cells.size() >= maxCells()
        ? this
        : with(
            new CellBalls(
                refiner()
                    .split(
                        cells.boxes(),
                        cell ->
                            chords[cell] + cells.reach(cell) > chord
                                ? cells.reach(cell) * cells.weight(cell)
                                : 0,
                        cells.size() + Math.max(MIN_CELLS, cells.size() / 4))));
  }

  PartialCoverSearch siteSearch() {
    return new PartialCoverSearch(problem(1), allowance, refiner(), cells);
  }

  BoxBoundSearch boundSearch(int k, Consumer<BoxWeights> found) {
    return new BoxBoundSearch(problem(k), allowance, refiner(), cells, maxCells(), found);
  }

  /// With the allowance that a later cut is unlikely to exceed.
  CoverCells withRoomForArrivals() {
    return new CoverCells(
        context, cut, drops, cells, context.model().withRoomForArrivals(allowance, cut));
  }

  /// Some new sites, with their radius on this cut. Fine cells overstate it by about their reach,
  /// and take no audit.
  Solution audited(Points sites, double guess) {
    return new Solution(
        sites,
        onFineCells(sites)
            .map(FineCells.Radius::atMost)
            .orElseGet(() ->
                DistanceQuantile.of(
                    cut, context.fixed().concat(sites), allowance.uncovered(), guess)));
  }

  /// The best guess at the exact radius of some sites that were [#audited].
  double likelyRadius(Solution audited) {
    return onFineCells(audited.sites()).map(FineCells.Radius::likely).orElse(audited.radius());
  }

  private Optional<FineCells.Radius> onFineCells(Points sites) {
    Points all = context.fixed().concat(sites);
    return drops
        .fine()
        .map(fine ->
            context
                .untimedScheduler()
                .compute(loop -> fine.radiusOf(all, allowance.uncovered(), loop)));
  }

  /// The same cells, which are split by queries from now on.
  CoverCells withQueries() {
    return drops.fine().isEmpty()
        ? this
        : new CoverCells(context, cut, CountedDrops.of(cut, cells), cells, allowance);
  }

  private Problem problem(int k) {
    return context.model().problem(k);
  }

  private int maxCells() {
    return Math.max(
        MIN_CELLS,
        Math.min(CellRefiner.MAX_CELLS, context.planner().maxCells() / 2) / context.valuesOfK());
  }

  private CellRefiner refiner() {
    return drops.refiner();
  }

  private CoverCells with(CellBalls finer) {
    return new CoverCells(context, cut, drops, finer, allowance);
  }
}
