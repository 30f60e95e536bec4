package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// Assigns the drops to given depots within their capacities, with about the shortest radius.
final class CapacityScoreEngine implements Engine {
  private final SearchContext context;
  private @Nullable AssignedCut last;

  CapacityScoreEngine(SearchContext context) {
    this.context = context;
  }

  @Override
  public SearchTerms start(SearchStart start) {
    CapacityCells on =
        CapacityCells.coarsest(context, start.cut(), CountedDrops.byQueries(start.cut()), null)
            .forSites(0);
    keep(
        new AssignedCut(
            on,
            context
                .untimedScheduler()
                .compute(loop ->
                    on.assignment(on.cells(), Points.of(context.space()), 0, loop).byLengthening(0))
                .orElseThrow()));
    return SearchTerms.NO_SEARCH;
  }

  @Override
  public Fit absorb(Cut cut, boolean inHaste) {
    keep(Objects.requireNonNull(last).movedTo(cut, flow -> flow.byLengthening(0)).orElseThrow());
    return Fit.GOOD;
  }

  @Override
  public SiteEvaluation audit(Cut cut, boolean inHaste) {
    AssignedCut found = Objects.requireNonNull(last);
    return new CapacityAudit(found.on(), found.assigned()).run();
  }

  private void keep(AssignedCut assigned) {
    last = assigned;
    context.best().replace(assigned.solution(), assigned.on().cut().coverage());
  }
}
