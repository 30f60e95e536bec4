package depot.solver;

import depot.geometry.Points;
import depot.search.Solution;
import depot.spatial.NearestNeighbourIndex;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Passes on only the solutions whose gain in radius outweighs a penalty for moving an earlier
/// plan's sites.
///
/// A solution costs its radius, plus a penalty in proportion to the share of its sites that have
/// moved. The search itself may move any site, since only that shows whether the earlier plan was
/// poor.
public final class MovePenalty implements Consumer<Solution> {
  /// A site has moved if it is this share of the radius away from every earlier one.
  static final double MOVE_THRESHOLD_RADII = 0.1;

  /// The share of the radius that moving every site must gain.
  static final double PENALTY_FOR_MOVING_ALL = 0.02;

  /// This many moves are free, so that a plan of a few sites still reaches its optimum.
  private static final int FREE_MOVES = 5;

  private final Points earlier;
  private final Consumer<Solution> better;
  private double bestCost;

  MovePenalty(Solution start, Consumer<Solution> better) {
    this.better = better;
    earlier = start.sites();
    bestCost = start.radius();
  }

  /// Calls must not overlap.
  @Override
  public void accept(Solution solution) {
    double cost = cost(earlier, solution);
    if (cost < bestCost) {
      bestCost = cost;
      better.accept(solution);
    }
  }

  /// A solution's radius, with the penalty for its moves from some earlier sites.
  public static double cost(Points earlier, Solution solution) {
    double share =
        (double) Math.max(0, countMoved(earlier, solution) - FREE_MOVES) / solution.sites().size();
    return solution.radius() * (1 + PENALTY_FOR_MOVING_ALL * share);
  }

  static int countMoved(Points earlier, Solution solution) {
    var nearest = new NearestNeighbourIndex(earlier);
    Points sites = solution.sites();
    return (int)
        IntStream.range(0, sites.size())
            .filter(
                site -> nearest.distance(sites, site) > MOVE_THRESHOLD_RADII * solution.radius())
            .count();
  }
}
