package depot.search;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Question;
import depot.plan.Siting;

/// The k-center problem that both searches work on.
///
/// @param k the number of new sites
/// @param fixed depots that exist already. They serve drops as sites do, but never move, and are in
///   no [Solution]: an [Auditor] adds them by itself.
/// @param maxMoved the most sites that a warm start may move; k or more for no limit
/// @param origin the sites from which a plan's moves are counted, if the search may go back to them
public record Problem(
    Space space, int k, Siting siting, Points fixed, int maxMoved, Points origin) {
  public Problem {
    if (k < 1) {
      throw new IllegalArgumentException("k must be at least 1, not " + k);
    }
  }

  /// With no limit on moves.
  public Problem(Space space, int k, Siting siting, Points fixed) {
    this(space, k, siting, fixed, Question.MAX_SITES, Points.of(space));
  }

  /// With no fixed depots.
  public Problem(Space space, int k, Siting siting) {
    this(space, k, siting, Points.of(space));
  }

  /// The problem of placing `k` new sites as a question allows.
  public static Problem of(Question question, Space space, int k) {
    return new Problem(space, k, question.siting(), question.fixedIn(space));
  }

  /// The same problem for another number of new sites.
  public Problem withK(int sites) {
    return new Problem(space, sites, siting, fixed, maxMoved, origin);
  }

  public Problem withMaxMoved(int sites) {
    return new Problem(space, k, siting, fixed, sites, origin);
  }

  public Problem withOrigin(Points sites) {
    return new Problem(space, k, siting, fixed, maxMoved, sites);
  }

  /// The fixed depots, and then some new sites.
  public Points withFixed(Points sites) {
    return fixed.isEmpty() ? sites : fixed.concat(sites);
  }
}
