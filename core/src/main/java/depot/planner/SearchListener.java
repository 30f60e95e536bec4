package depot.planner;

import depot.plan.Certificate;

/// Hears from a search what lets the plan's last step begin early. Both are hints.
interface SearchListener {
  SearchListener NONE = new SearchListener() {};

  /// The search expects to return after this time.
  default void endsIn(double seconds) {}

  /// The plan will probably have this certificate.
  default void proved(Certificate certificate) {}
}
