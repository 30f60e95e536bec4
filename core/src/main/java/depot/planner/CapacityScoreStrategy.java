package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import org.jspecify.annotations.Nullable;

/// Assigns the drops to given depots within their capacities, with about the shortest radius.
final class CapacityScoreStrategy implements PlanStrategy {
  private final StrategyContext context;
  private @Nullable AssignedCut last;

  CapacityScoreStrategy(StrategyContext context) {
    this.context = context;
  }

  @Override
  public SiteEvaluation evaluate(Cut cut) {
    if (last != null && cut.descendsFrom(last.on().cut().coverage())) {
      last = last.movedTo(cut, flow -> flow.byLengthening(0)).orElseThrow();
    } else {
      CapacityCells on = CapacityCells.coarsest(context, cut, null).forSites(0);
      last =
          new AssignedCut(
              on,
              context
                  .untimedScheduler()
                  .compute(loop ->
                      on.assignment(on.cells(), Points.of(context.space()), 0, loop)
                          .byLengthening(0))
                  .orElseThrow());
    }
    return new CapacityAudit(last.on(), last.assigned()).run();
  }
}
