package depot.solver;

import depot.search.schedule.Scheduler;
import depot.search.schedule.StepSize;
import depot.solver.repair.DescentPolicy;
import depot.solver.state.SearchState;
import depot.spatial.KdTree;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;

/// Improves on an earlier plan's sites, and leaves most of them where they are.
///
/// After a search, hundreds of clusters have nearly the same radius, and new drops enlarge only a
/// few. So a quantile of the clusters' radii estimates the earlier radius. A *local phase* repairs
/// those few clusters, and descends from there with a limit on moves. A [FreshStart] gets the rest
/// of the time, and [MovePenalty] decides whether its results are worth their moves. If the
/// question limits the moves, the local phase has all the time.
final class WarmStart {
  /// The share of the clusters that may have grown beyond the earlier radius.
  private static final double MAX_GROWN_SHARE = 0.05;

  /// New drops are first covered at this multiple of the earlier radius. At that radius itself
  /// every cluster is tight, and repairing one moves hundreds.
  private static final double FIRST_TARGET_RATIO = 1.003;

  /// The sites are then tightened towards this multiple of it.
  private static final double GOAL_RATIO = 0.997;

  /// Below this multiple of the earlier radius the earlier sites were poor, and the local phase
  /// ends.
  private static final double ABANDON_RATIO = 0.995;

  /// The share of the sites that the local phase may move.
  private static final double MAX_MOVED_SHARE = 0.08;

  /// The share of the local phase for which it waits for a finer net.
  private static final double NET_WAIT_SHARE = 0.4;

  private final SearchState state;
  private final double[][] earlier;
  private final double[][] depots;
  private final KdTree tree;

  WarmStart(SearchState state, double[][] earlier) {
    this.state = state;
    this.earlier = earlier;
    depots = state.withFixed(earlier);
    tree = new KdTree(Vec.pack(depots));
  }

  void run() {
    boolean limited = state.problem().maxMoved() < earlier.length;
    Scheduler local = limited ? state.scheduler() : state.schedule().warmPhase(state.scheduler());
    // A thin sample underestimates every cluster, so an audit above its figure finds all large
    // ones.
    double threshold = earlierRadius(state.drops().onePerBucket(), 0);
    double radius =
        state
            .audit(earlier, threshold)
            .map(found -> earlierRadius(Vec.unpack(Vectors.of(found.violators())), threshold))
            .orElse(threshold);
    var _ = state.refine(local.share(NET_WAIT_SHARE));
    double maxMoved =
        limited ? state.problem().maxMoved() : Math.ceil(MAX_MOVED_SHARE * earlier.length);
    // A move is judged by the final radius, which under a limit may be far below the earlier one.
    var policy =
        DescentPolicy.warm(sites -> {
          double scale = limited ? state.radiusOf(sites) : radius;
          return countMoved(sites, MovePenalty.MOVE_THRESHOLD_RADII * scale) <= maxMoved;
        });
    var descent =
        new RadiusDescent(
            state,
            earlier,
            policy,
            local.until(() -> !limited && state.incumbent().radius() < ABANDON_RATIO * radius));
    descent.jumpTo(FIRST_TARGET_RATIO * radius, GOAL_RATIO * radius);
    double[][] sites = descent.run(StepSize.SMALL);
    if (!limited && !state.scheduler().isOver()) {
      new FreshStart(state).run(sites);
    }
  }

  /// The radius of all but the grown clusters, as far as these drops show it.
  private double earlierRadius(double[][] drops, double minRadius) {
    var radii = new double[depots.length];
    Arrays.fill(radii, minRadius);
    for (double[] drop : drops) {
      int site = tree.nearest(drop, 0);
      radii[site] = Math.max(radii[site], Math.sqrt(Vec.squaredChord(drop, depots[site])));
    }
    Arrays.sort(radii);
    return radii[(int) ((1 - MAX_GROWN_SHARE) * radii.length)];
  }

  private long countMoved(double[][] sites, double threshold) {
    return Arrays.stream(sites)
        .filter(
            site -> Vec.squaredChord(site, depots[tree.nearest(site, 0)]) > threshold * threshold)
        .count();
  }
}
