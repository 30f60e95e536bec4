package depot.planner;

import depot.plan.Certificate;

/// Hears from a search what lets the plan's last step begin early. All are hints.
interface SearchListener {
  SearchListener NONE = new SearchListener() {};

  /// The search expects to return after this time.
  default void endsIn(double seconds) {}

  /// How long from now a helper's certificate could come and still be published in time.
  default double secondsForCertificate() {
    return 0;
  }

  /// The plan will probably have this certificate.
  default void proved(Certificate certificate) {}
}
