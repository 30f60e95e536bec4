package depot.solver;

import depot.geometry.KdTree;
import depot.search.Deadline;
import java.util.Arrays;

/// Improves on an earlier plan's sites, and leaves most of them where they are.
///
/// In a layout that a search has worked on, hundreds of cells have nearly the same radius, and only
/// a few have since outgrown it. So the cells tell the earlier radius. The search mends those few
/// first, and then descends carefully from there.
final class WarmStart {
  /// The share of the cells that may have outgrown the earlier radius.
  private static final double OUTGROWN = 0.05;

  /// At the earlier radius itself, every cell is tight, and mending one stirs up hundreds.
  private static final double ELBOW_ROOM = 1.003;

  /// The share of the sites that may move, for each second allowed and at least one.
  private static final double MOVES_A_SECOND = 0.08;

  /// Sites whose radius careful moves bring down to this share were never good, and are let go.
  private static final double BEATEN = 0.995;

  private final Venture venture;
  private final double[][] earlier;
  private final double[][] depots;
  private final KdTree tree;

  WarmStart(Venture venture, double[][] earlier) {
    this.venture = venture;
    this.earlier = earlier;
    depots = venture.withFixed(earlier);
    tree = new KdTree(Arrows.pack(depots));
  }

  void run(Deadline deadline) {
    double mostMoves =
        Math.ceil(earlier.length * MOVES_A_SECOND * Math.max(1, deadline.secondsLeft()));
    // A few drops underrate the cells, so an audit beyond that figure finds all the large ones.
    double large = earlierRadius(venture.known().onePerBucket(), 0);
    double target =
        venture
            .audit(earlier, large)
            .map(found -> earlierRadius(Arrows.unpack(found.worst().embed()), large))
            .orElse(large);
    var _ = venture.refine(deadline.fromNow(deadline.secondsLeft() / 2));
    var descent =
        new Descent(
            venture,
            earlier,
            Manner.GENTLE,
            Concessions.GRUDGING,
            layout -> moves(layout, Thrift.MOVED * target) <= mostMoves,
            deadline
                .fromNow(deadline.secondsLeft())
                .orWhen(() -> venture.referee().bestRadius() < BEATEN * target));
    descent.goFor(ELBOW_ROOM * target);
    double[][] sites = descent.run(Stride.SHORT);
    if (!deadline.passed()) {
      FreshStart.run(venture, sites, deadline);
    }
  }

  /// The radius of all but the outgrown cells, as far as these drops show it.
  private double earlierRadius(double[][] drops, double least) {
    var radii = new double[depots.length];
    Arrays.fill(radii, least);
    for (double[] drop : drops) {
      int site = tree.nearest(drop, 0);
      radii[site] = Math.max(radii[site], Math.sqrt(Arrows.squaredChord(drop, depots[site])));
    }
    Arrays.sort(radii);
    return radii[(int) ((1 - OUTGROWN) * radii.length)];
  }

  private long moves(double[][] sites, double far) {
    return Arrays.stream(sites)
        .filter(site -> Arrows.squaredChord(site, depots[tree.nearest(site, 0)]) > far * far)
        .count();
  }
}
