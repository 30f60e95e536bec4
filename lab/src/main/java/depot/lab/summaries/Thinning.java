package depot.lab.summaries;

import depot.geometry.Points;
import depot.search.NetSource.Coreset;
import depot.spatial.ZOrder;

/// A summary that merges by thinning the union again. A drop is then within the old error of a
/// point that is within the new error of a kept one, so errors add at every level of the tree.
interface Thinning extends Summary<Coreset> {
  int budget();

  /// At most [#budget] of the points, which are in Z-order and more than that.
  Coreset thin(Points points);

  @Override
  default Coreset of(Points drops) {
    return drops.size() <= budget() ? new Coreset(drops, 0) : thin(drops.select(ZOrder.of(drops)));
  }

  @Override
  default Coreset merge(Coreset left, Coreset right) {
    Coreset thinned = of(left.points().concat(right.points()));
    return new Coreset(thinned.points(), Math.max(left.error(), right.error()) + thinned.error());
  }

  @Override
  default Coreset sample(Coreset summary) {
    return summary;
  }
}
