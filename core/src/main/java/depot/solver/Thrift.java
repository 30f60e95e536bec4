package depot.solver;

import depot.geometry.KdTree;
import depot.search.Layout;
import java.util.Arrays;
import java.util.function.Consumer;

/// Passes on only the layouts whose gain pays for the sites that they move.
///
/// A layout costs its radius, and a surcharge in proportion to the share of its sites that have
/// moved. The search behind it stays free to roam, since only trying tells whether a plan is poor.
final class Thrift implements Consumer<Layout> {
  /// A site has moved if it is this share of the radius away from every earlier one.
  static final double MOVED = 0.1;

  /// The share of the radius that moving every site must gain.
  private static final double PRICE = 0.02;

  /// So many moves are free, so that a plan of a few sites still reaches its optimum.
  private static final int FREE_MOVES = 5;

  private final double[][] earlier;
  private final KdTree tree;
  private final Consumer<Layout> better;
  private double leastCost;

  Thrift(Layout start, Consumer<Layout> better) {
    this.better = better;
    earlier = Arrows.unpack(start.sites().embed());
    tree = new KdTree(Arrows.pack(earlier));
    leastCost = start.radius();
  }

  /// Calls must not overlap.
  @Override
  public void accept(Layout layout) {
    double share = (double) Math.max(0, moves(layout) - FREE_MOVES) / layout.sites().size();
    double cost = layout.radius() * (1 + PRICE * share);
    if (cost < leastCost) {
      leastCost = cost;
      better.accept(layout);
    }
  }

  private long moves(Layout layout) {
    double far = layout.sites().space().toChord(MOVED * layout.radius());
    return Arrays.stream(Arrows.unpack(layout.sites().embed()))
        .filter(site -> Arrows.squaredChord(site, earlier[tree.nearest(site, 0)]) > far * far)
        .count();
  }
}
