package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Coverage;

/// New sites that serve enough of one cut, as a question's rules define that.
interface SitesOnCut {
  Points newSites();

  Coverage coverage();

  /// One that they reach on that cut.
  double radius();

  default Points survivingOn(Cut later) {
    return StartingSites.surviving(newSites(), coverage(), later);
  }
}
