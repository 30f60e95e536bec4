package depot.planner;

import depot.bound.boxes.BoxBoundSearch;
import depot.bound.boxes.BoxWeights;
import depot.bound.boxes.CandidateShortage;
import depot.bound.boxes.TownPacking;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Question;
import depot.plan.Siting;
import depot.query.PackedQuery;
import depot.query.PivotCellsQuery;
import depot.search.IntList;
import depot.search.cells.Allowance;
import depot.search.cells.AllowedPlaces;
import depot.search.cells.CellBalls;
import depot.search.cells.CellRefiner;
import depot.search.cells.SiteCapacities;
import depot.search.schedule.ParallelLoop;
import depot.solver.capacity.BottleneckAssignment;
import depot.solver.capacity.CapacityProblem;
import depot.solver.capacity.CapacitySearch;
import depot.solver.capacity.CellAssignment;
import depot.solver.capacity.RecursiveBisection;
import depot.solver.capacity.SwapSearch;
import depot.solver.partial.PartialCoverSearch;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The counted cells of one cut under a [Capacity], and the searches that work on them.
record CapacityCells(
    SearchContext context,
    Cut cut,
    CountedDrops drops,
    CellBalls cells,
    Allowance allowance,
    CapacityLimits limits,
    AllowedPlaces places) {
  private static final int EVEN_CELLS_PER_SITE = 20;
  private static final int CELLS_PER_SITE = 30;
  private static final int ROWS_PER_SITE = 50;
  private static final int PRICED_CELLS_PER_SITE = 20;
  private static final int MIN_CELLS = 2_048;

  /// With less time, annealing gets half the cells. It takes a quarter of this for each site.
  private static final double MIN_THREAD_SECONDS_PER_SITE = 0.02;

  /// An assignment of so many cells, and a certificate of as many rows and a quarter as many
  /// prices, fit in one message beside the most candidates.
  private static final int MAX_CELLS = 400_000;

  /// A priced cell with over this share of a capacity is split no more finely for it.
  private static final double MAX_PRICED_SHARE = 0.01;

  /// Only cells with this share of a capacity within the radius get a price. Rows serve the others
  /// better.
  private static final double MIN_CAPACITIES_IN_REACH = 0.3;

  /// A few cells with all the drops.
  ///
  /// @param earlier the limits of an earlier cut, if there was one
  static CapacityCells coarsest(
      SearchContext context, Cut cut, CountedDrops drops, @Nullable CapacityLimits earlier) {
    return of(context, cut, drops, drops.coarsest(), earlier, null);
  }

  /// A later cut's drops, in the cells of an assignment on this one.
  CapacityCells following(CellAssignment assigned, Cut later) {
    var query = new PivotCellsQuery(assigned.cells().roundedOutwards().lows());
    var counted = new CellBalls(later.ask(PackedQuery.of(query, later.drops())));
    return of(context, later, CountedDrops.of(later, counted), counted, limits, places);
  }

  /// A multiple of the mean keeps its figure, as long as that stands and holds the drops.
  private static CapacityCells of(
      SearchContext context,
      Cut cut,
      CountedDrops drops,
      CellBalls cells,
      @Nullable CapacityLimits earlier,
      @Nullable AllowedPlaces known) {
    Question question = context.question();
    long total = drops.weight();
    long needed = context.model().allowance(total).needed();
    int newSites = question.kind() == Question.Kind.FEWEST ? Question.MAX_SITES : question.k();
    CapacityLimits limits =
        earlier != null
                && earlier.standFor(total, cut.inArea().drops())
                && earlier.sitesToHold(needed) <= newSites
            ? earlier
            : CapacityLimits.of(question, context.model(), cut, total);
    limits.requireRoom(needed, newSites);
    AllowedPlaces places =
        known == null || question.siting() instanceof Siting.AtDrops
            ? AllowedPlaces.of(question.siting(), cells, drops.refiner())
            : known;
    return new CapacityCells(
        context, cut, drops, cells, drops.allowance(context.model()), limits, places);
  }

  CapacityCells forSites(int newSites) {
    int sites = newSites + context.fixed().size();
    int budget =
        budget(sites, isShortOfTime(sites) ? EVEN_CELLS_PER_SITE / 2 : EVEN_CELLS_PER_SITE);
    CellBalls even = refiner().evenly(cells, allowance.stake(), sites, budget);
    int all = budget * CELLS_PER_SITE / EVEN_CELLS_PER_SITE;
    return of(
        context,
        cut,
        drops,
        refiner().bySpread(even, (double) limits.capacities().greatest(), all),
        limits,
        places);
  }

  private boolean isShortOfTime(int sites) {
    Question question = context.question();
    return drops.fine().isPresent()
        && question.seconds() * question.effectiveThreads() < MIN_THREAD_SECONDS_PER_SITE * sites;
  }

  CapacityCells forChord(double chord) {
    CellBalls small = refiner().toReach(cells, chord / 3, allowance.stake(), MAX_CELLS / 4);
    return of(context, cut, drops, small, limits, places);
  }

  /// @param same has the same drops, and its own time
  CapacityCells withCut(Cut same) {
    return new CapacityCells(context, same, drops, cells, allowance, limits, places);
  }

  /// A flow over so few takes milliseconds.
  boolean areFew() {
    return cells.size() < MIN_CELLS;
  }

  CapacitySearch siteSearch() {
    return new CapacitySearch(problem(), cells);
  }

  SwapSearch swapSearch(SplittableRandom random) {
    return new SwapSearch(problem(), cells, random);
  }

  /// For sites that ignore the capacities.
  PartialCoverSearch coverSearch() {
    return new PartialCoverSearch(context.model().problem(1), allowance, refiner(), cells);
  }

  BottleneckAssignment assignment(
      CellBalls finer, Points newSites, double chord, ParallelLoop loop) {
    return new BottleneckAssignment(problem(), finer, newSites, chord, loop);
  }

  /// For sites that annealing has made for a chord above 0. Under a cover, whole fine cells need
  /// about half of their reach more than that, and no exact flow.
  BottleneckAssignment assignmentOfAnnealed(
      CellBalls finer, Points newSites, double chord, ParallelLoop loop) {
    return drops
        .fine()
        .filter(_ -> allowance.uncovered() > 0)
        .map(fine -> assignment(finer, newSites, chord + fine.usualReach() / 2, loop).roughly())
        .orElseGet(() -> assignment(finer, newSites, chord, loop));
  }

  /// An assignment that takes no flow, to k sites that begin as some given ones.
  AssignedCut bisected(Points sites, int k) {
    CapacitySearch search = siteSearch();
    Points all = search.filledUp(sites, k, new SplittableRandom(context.planner().seed()));
    return new AssignedCut(
        this, RecursiveBisection.assign(problem(), cells, search.withRoom(all, k)));
  }

  /// What a later cut is unlikely to exceed.
  Allowance laterAllowance() {
    return context.model().withRoomForArrivals(allowance, cut);
  }

  /// @param radius about the one to be proved
  BoxBoundSearch boundSearch(int k, double radius, Consumer<BoxWeights> found, ParallelLoop loop) {
    int sites = k + context.fixed().size();
    double chord = context.space().toChord(radius);
    CellBalls start = refiner().fewEnoughFor(cells, sites, chord, allowance.stake());
    int budgeted = (int) ((long) sites * start.size() / cells.size());
    return new BoxBoundSearch(
            context.model().problem(k),
            laterAllowance(),
            refiner(),
            refiner().evenly(start, allowance.stake(), sites, budget(budgeted, ROWS_PER_SITE)),
            MAX_CELLS,
            found)
        .withPrices(limits.forBound(), pricedCells(start, budgeted, chord, loop));
  }

  /// @param byReach whether a town may count on the candidates in its reach alone
  Optional<TownPacking> packTowns(int k, double ceiling, boolean byReach) {
    KdTree candidates =
        byReach && context.model().siting() instanceof Siting.Among among
            ? new KdTree(Vectors.of(among.candidates()))
            : null;
    return TownPacking.forK(
        cells, context.fixed(), limits.capacities(), candidates, allowance.uncovered(), k, ceiling);
  }

  /// Empty unless there are candidates, and too few of them.
  Optional<BoxWeights> candidateShortage(int k, double ceiling) {
    return context.model().siting() instanceof Siting.Among among
        ? context
            .untimedScheduler()
            .compute(loop ->
                CandidateShortage.forK(
                    context.model().problem(k),
                    among.candidates(),
                    cells,
                    limits.forBound(),
                    allowance.uncovered(),
                    ceiling,
                    loop))
        : Optional.empty();
  }

  private CellBalls pricedCells(CellBalls cells, int sites, double chord, ParallelLoop loop) {
    SiteCapacities capacities = limits.capacities();
    double enough =
        MIN_CAPACITIES_IN_REACH
            * Arrays.stream(capacities.fixed()).reduce(capacities.least(), Math::min);
    var dense = new boolean[cells.size()];
    loop.forEach(
        cells.size(),
        IntList::new,
        (near, cell) -> {
          cells.near(cells.centre(cell), chord, 0, near);
          dense[cell] =
              cells.size() < MIN_CELLS / 2
                  || IntStream.of(near.toArray()).mapToLong(cells::weight).sum() >= enough;
        });
    return refiner()
        .bySpread(
            new CellBalls(cells.boxes().filter(cell -> dense[cell])),
            capacities.greatest() * MAX_PRICED_SHARE,
            budget(sites, PRICED_CELLS_PER_SITE));
  }

  private static int budget(int sites, int cellsPerSite) {
    return Math.clamp(
        (long) sites * cellsPerSite,
        MIN_CELLS,
        Math.max(MAX_CELLS / 4, Math.min(2 * sites, MAX_CELLS / 2)));
  }

  private CapacityProblem problem() {
    return new CapacityProblem(
        context.fixed(),
        context.model().siting(),
        places,
        limits.capacities(),
        allowance,
        cut,
        refiner(),
        MAX_CELLS,
        cut::isCancelled);
  }

  private CellRefiner refiner() {
    return drops.refiner();
  }
}
