package depot.solver;

import depot.search.schedule.Scheduler;

/// One method of the search for sites. [RadiusSearch] chooses among them.
interface SiteMethod {
  /// Its name in a plan's steps.
  String name();

  /// Searches until the span is over. It reports sites only by having the
  /// [depot.solver.state.Incumbent] audit them.
  ///
  /// @return false if it cannot serve, and another method should have the rest of the span
  boolean improve(Scheduler span);
}
