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

  /// Stray drops are first covered at this multiple of the earlier radius. At that radius itself,
  /// every cell is tight, and mending one stirs up hundreds.
  private static final double ELBOW_ROOM = 1.003;

  /// The sites are then squeezed towards this multiple of it.
  private static final double AMBITION = 0.997;

  /// The share of the sites that careful work may move.
  private static final double MOST_MOVES = 0.08;

  /// Careful work gets this share of the time, and at least so many seconds.
  private static final double CAREFUL_SHARE = 0.3;

  private static final double CAREFUL_SECONDS = 2;

  /// The share of that time for which it waits for a finer net.
  private static final double WAITING_SHARE = 0.4;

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
    double mostMoves = Math.ceil(MOST_MOVES * earlier.length);
    double left = deadline.secondsLeft();
    Deadline careful =
        deadline.fromNow(Math.min(left, Math.max(CAREFUL_SECONDS, CAREFUL_SHARE * left)));
    // A few drops underrate the cells, so an audit beyond that figure finds all the large ones.
    double large = earlierRadius(venture.known().onePerBucket(), 0);
    double target =
        venture
            .audit(earlier, large)
            .map(found -> earlierRadius(Arrows.unpack(found.worst().embed()), large))
            .orElse(large);
    var _ = venture.refine(careful.fromNow(WAITING_SHARE * careful.secondsLeft()));
    var descent =
        new Descent(
            venture,
            earlier,
            Manner.GENTLE,
            Concessions.GRUDGING,
            layout -> moves(layout, Thrift.MOVED * target) <= mostMoves,
            careful.orWhen(() -> venture.referee().bestRadius() < BEATEN * target));
    descent.goFor(ELBOW_ROOM * target, AMBITION * target);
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
