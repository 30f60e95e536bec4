package depot.planner;

import depot.geometry.Space;
import depot.plan.Certificate;
import depot.search.Bound;

/// A certificate for serving every drop.
///
/// @param sites it takes at least so many to beat the certificate's radius
record PlainBound(Certificate certificate, int sites) implements Bound {
  /// Proves nothing.
  static PlainBound none(Space space) {
    return new PlainBound(Certificate.none(space), 0);
  }

  @Override
  public double radius() {
    return certificate.lowerBound();
  }

  @Override
  public double sitesAllowing(long uncovered) {
    return uncovered == 0 ? sites : 0;
  }
}
