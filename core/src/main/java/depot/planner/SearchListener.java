package depot.planner;

import depot.plan.Certificate;
import depot.plan.Coverage;

/// Hears from a search what lets the plan's last step begin early. All are hints.
interface SearchListener {
  SearchListener NONE = new SearchListener() {};

  /// The search expects to return after this time, with results for these drops.
  default void endsIn(double seconds, Coverage searched) {}

  /// How long from now a helper's certificate could come and still be published in time, and on a
  /// fresh cut.
  ///
  /// @param sitesSeconds when the sites are due
  default double secondsForCertificate(double sitesSeconds) {
    return 0;
  }

  /// The plan will probably have this certificate.
  default void proved(Certificate certificate) {}
}
