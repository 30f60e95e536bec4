package depot.solver.repair;

import depot.solver.cover.MovePolicy;
import java.util.function.Predicate;

/// How freely a descent moves sites, and how readily its repairs raise the radius to end in time.
///
/// @param moves for the steps that lower the radius
/// @param allowed the sites that the descent may arrive at
/// @param maxConcededGap of the gap between the audited radius and the wanted one, at most this
///   share of the radius may be conceded
/// @param maxFirstRise the most that a first failure to cover adds, as a share of the radius
/// @param maxAttemptShare the share of the time left that one attempt to cover may take
public record DescentPolicy(
    MovePolicy moves,
    Predicate<double[][]> allowed,
    double maxConcededGap,
    double maxFirstRise,
    double maxAttemptShare) {
  public static final DescentPolicy FRESH =
      new DescentPolicy(MovePolicy.MAX_SLACK, _ -> true, Double.MAX_VALUE, 0.01, 0.125);

  /// For sites that held their radius before. A wide gap then comes from a few new drops, which a
  /// few moves cover, and does not mean that the radius is out of reach.
  public static DescentPolicy warm(Predicate<double[][]> allowed) {
    return new DescentPolicy(MovePolicy.SHORT_MOVES, allowed, 0.004, 0.0025, 0.25);
  }
}
