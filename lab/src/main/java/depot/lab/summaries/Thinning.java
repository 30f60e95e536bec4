package depot.lab.summaries;

import depot.geometry.Points;
import depot.geometry.ZOrder;
import depot.search.Sampler.Sample;

/// A summary that merges by thinning the union again. A drop is then within the old error of a
/// point that is within the new error of a kept one, so errors add at every level of the tree.
interface Thinning extends Summary<Sample> {
  int budget();

  /// At most [#budget] of the points, which are in Z-order and more than that.
  Sample thin(Points points);

  @Override
  default Sample of(Points drops) {
    return drops.size() <= budget() ? new Sample(drops, 0) : thin(drops.select(ZOrder.of(drops)));
  }

  @Override
  default Sample merge(Sample left, Sample right) {
    Sample thinned = of(left.points().concat(right.points()));
    return new Sample(thinned.points(), Math.max(left.error(), right.error()) + thinned.error());
  }

  @Override
  default Sample sample(Sample summary) {
    return summary;
  }
}
