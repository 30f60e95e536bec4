package depot.planner;

import depot.cut.BoxFetcher;
import depot.cut.Cut;
import depot.cut.FineCellCache;
import depot.plan.Coverage;
import depot.plan.Siting;
import depot.search.cells.Allowance;
import depot.search.cells.CellBalls;
import depot.search.cells.CellRefiner;
import depot.search.cells.FineCells;
import java.util.Optional;

/// Where a search gets its counted cells: by queries on its cut, or from the planner's [FineCells].
///
/// @param counted the versions whose drops the cells hold: those of the cut, or slightly earlier
/// @param weight of the cut's own drops
record CountedDrops(
    CellRefiner refiner,
    CellBalls coarsest,
    Optional<FineCells> fine,
    Coverage counted,
    long weight) {
  /// A search sends some 25 queries of megabytes to every node, and its cells are then finer. That
  /// pays from so many seconds on, and from more where there are many shards.
  private static final double MIN_SECONDS_FOR_QUERIES = 20;

  private static final double QUERY_SECONDS_PER_SHARD = 0.05;

  /// How many fine cells a question fetches for itself.
  private static final int CELLS_PER_SECOND = 60_000;

  private static final int MIN_CELLS = 150_000;

  static CountedDrops byQueries(Cut cut) {
    var refiner = new CellRefiner(new BoxFetcher(cut));
    return of(cut, refiner.coarsest(cut.drops().space()));
  }

  /// @param cells with all of the cut's drops
  static CountedDrops of(Cut cut, CellBalls cells) {
    return new CountedDrops(
        new CellRefiner(new BoxFetcher(cut)),
        cells,
        Optional.empty(),
        cut.coverage(),
        cells.boxes().totalWeight());
  }

  /// Fine cells, if the queries of a large cluster would take much of the question's time. They
  /// show no single drops, which sites on drops need.
  static CountedDrops forSearch(SearchContext context, Cut cut) {
    CountedDrops exact = byQueries(cut);
    double seconds = context.question().seconds();
    if (!cut.drops().acceptsWrites()
        || cut.inArea().drops() < FineCellCache.MIN_DROPS
        || context.question().siting() instanceof Siting.AtDrops
        || seconds
            >= MIN_SECONDS_FOR_QUERIES
                + QUERY_SECONDS_PER_SHARD * cut.coverage().entries().size()) {
      return exact;
    }
    FineCellCache.Kept kept =
        context
            .planner()
            .cache()
            .fineCells()
            .cellsFor(cut, exact.weight, Math.max(MIN_CELLS, (int) (CELLS_PER_SECOND * seconds)));
    var refiner = new CellRefiner(kept.cells());
    return new CountedDrops(
        refiner,
        refiner.coarsest(context.space()),
        Optional.of(kept.cells()),
        kept.coverage(),
        exact.weight);
  }

  /// What the cut lets be left out, of the weight that the cells hold.
  Allowance allowance(Model model) {
    long held = coarsest.boxes().totalWeight();
    return new Allowance(Math.min(model.allowance(weight).uncovered(), held - 1), held);
  }

  boolean areAllOf(Cut cut) {
    return counted.entries().equals(cut.coverage().entries());
  }

  /// False if a search for about this radius needs finer cells than it can get here.
  boolean resolve(double radius, Allowance allowance) {
    return fine.map(cells -> cells.resolve(radius, allowance)).orElse(true);
  }
}
