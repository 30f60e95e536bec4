package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Coverage;
import depot.solver.capacity.BottleneckAssignment;
import depot.solver.capacity.CellAssignment;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/// An assignment of all that must be served of one cut.
record AssignedCut(CapacityCells on, CellAssignment assigned) implements SitesOnCut {
  @Override
  public Coverage coverage() {
    return on.cut().coverage();
  }

  @Override
  public double radius() {
    return on.context().space().toDistance(assigned.chord());
  }

  @Override
  public Points newSites() {
    return assigned
        .sites()
        .select(IntStream.range(on.context().fixed().size(), assigned.sites().size()).toArray());
  }

  /// The same for a later cut that has all these drops. It keeps as much as still fits.
  ///
  /// @param completion assigns the rest, or is empty if it cannot
  Optional<AssignedCut> movedTo(
      Cut later, Function<BottleneckAssignment, Optional<CellAssignment>> completion) {
    if (coverage().entries().equals(later.coverage().entries())) {
      return Optional.of(new AssignedCut(on.withCut(later), assigned));
    }
    CapacityCells next = on.following(assigned, later);
    return on.context()
        .untimedScheduler()
        .compute(loop -> completion.apply(next.assignmentAfter(this, loop)))
        .map(found -> new AssignedCut(next, found));
  }
}
