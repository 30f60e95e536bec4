package depot.search;

import depot.geometry.Points;

/// Measures sites against every drop. Safe to call from several threads. A call takes milliseconds
/// over files and may take a second on a large cluster; the higher the threshold, the cheaper it
/// is.
public interface Auditor {
  /// @param threshold drops no farther than this from their nearest site are ignored
  AuditFindings audit(Points sites, double threshold);

  /// Drops that could stand in for some points: around each, the nearest in several directions, as
  /// far as they are within a distance. It costs about as much as an audit, and is only a hint.
  default Points nearest(Points points, double within) {
    return Points.of(points.space());
  }

  /// How long an audit of the same drops has just taken, or 0 if none was timed.
  default double latestSeconds() {
    return 0;
  }

  /// The same auditor, whose latest audit took this long.
  default Auditor timedAt(double seconds) {
    Auditor inner = this;
    return new Auditor() {
      @Override
      public AuditFindings audit(Points sites, double threshold) {
        return inner.audit(sites, threshold);
      }

      @Override
      public Points nearest(Points points, double within) {
        return inner.nearest(points, within);
      }

      @Override
      public double latestSeconds() {
        return seconds;
      }
    };
  }

  /// What an audit found.
  ///
  /// @param radius the exact radius over all drops, or the threshold if that is greater
  /// @param violators for each site, its farthest drop and far ones in other directions, if they
  ///   lie beyond the threshold
  record AuditFindings(double radius, Points violators) {}
}
