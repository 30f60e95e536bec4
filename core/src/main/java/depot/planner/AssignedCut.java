package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import depot.solver.capacity.BottleneckAssignment;
import depot.solver.capacity.CellAssignment;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/// An assignment of all that must be served of one cut.
record AssignedCut(CapacityCells on, CellAssignment assigned) {
  Points newSites() {
    return assigned
        .sites()
        .select(IntStream.range(on.context().fixed().size(), assigned.sites().size()).toArray());
  }

  Solution solution() {
    return new Solution(newSites(), on.context().space().toDistance(assigned.chord()));
  }

  /// About the shortest assignment to the same sites, or this one if the time is over first.
  AssignedCut shortened(Scheduler scheduler) {
    Points sites = newSites();
    return scheduler
        .tryCompute(loop -> on.assignment(on.cells(), sites, 0, loop).byLengthening(sites.size()))
        .flatMap(shortest -> shortest)
        .filter(shortest -> shortest.chord() <= assigned.chord())
        .map(shortest -> new AssignedCut(on, shortest))
        .orElse(this);
  }

  /// The same for a later cut that has all these drops. It keeps as much as still fits.
  ///
  /// @param completion assigns the rest, or is empty if it cannot
  Optional<AssignedCut> movedTo(
      Cut later, Function<BottleneckAssignment, Optional<CellAssignment>> completion) {
    if (on.drops().areAllOf(later)) {
      return Optional.of(new AssignedCut(on.withCut(later), assigned));
    }
    CellAssignment joined = assigned.joinedWithinChord();
    CapacityCells next = on.following(joined, later);
    return on.context()
        .untimedScheduler()
        .compute(loop -> {
          BottleneckAssignment flow =
              next.assignment(next.cells(), newSites(), assigned.chord(), loop);
          flow.inherit(joined);
          return completion.apply(flow);
        })
        .map(found -> new AssignedCut(next, found));
  }
}
