package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import java.util.Optional;

/// An engine that takes sites from [SiteSwaps], and so needs no code of its own for shorter trips,
/// a limit on moves or steady sites. Each cut here is the one that it last started on or absorbed.
interface Swappable extends Engine {
  /// Sites that an engine has audited under its rules.
  ///
  /// @param solution with the radius that they reach
  /// @param meanTrip where that is not the nearest site's, in any one unit; otherwise 0
  /// @param keep makes them the engine's best, better or not
  record Trial(Solution solution, double meanTrip, Runnable keep) {
    Trial(Solution solution, Runnable keep) {
      this(solution, 0, keep);
    }

    Points sites() {
      return solution.sites();
    }

    double radius() {
      return solution.radius();
    }
  }

  /// Empty in a space that has no counted cells.
  Optional<TripSource> trips(Cut cut);

  /// Audits some allowed sites. Where the goal is a radius, it first adds those that this takes.
  /// Empty if they cannot serve enough.
  ///
  /// @param slack an assignment need not have a shorter radius than this
  Optional<Trial> trial(Points sites, Cut cut, double slack);

  /// Some sites in their order, each shifted a little if that helps them to reach the goal's
  /// radius, and then any that had to be added.
  default Points nudged(Points sites, double maxShift, Cut cut, Scheduler time) {
    return sites;
  }

  /// Those of some places where the question lets a site stand, as this engine would have them.
  default Points standing(Points allowed) {
    return allowed;
  }
}
