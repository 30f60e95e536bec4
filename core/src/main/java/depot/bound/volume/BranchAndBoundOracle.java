package depot.bound.volume;

import depot.bound.tiling.WeightedTiling;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.spatial.BoundingBox;
import depot.spatial.Slack;
import depot.spatial.Vectors;
import depot.spatial.Vectors.VectorList;
import java.util.List;
import java.util.concurrent.Executor;

/// Finds overloaded balls in Euclidean space, by a [TubeSearch] of each of some [CentreRegions].
public record BranchAndBoundOracle(Space space, ParallelLoop loop) {

  /// All the regions in which a ball of at most this radius needs to be looked for.
  public List<BoundingBox> regions(WeightedTiling rows, double radius) {
    return CentreRegions.shuffled(
        CentreRegions.of(rows.tiling(), radius * Slack.CHORD_SUM, loop), loop.random());
  }

  /// Lowers weights in place until no ball centred in the regions is overloaded. Weights only fall,
  /// so a region that has been searched stays safe whatever happens in the others.
  ///
  /// @param rows with rounded weights
  /// @param minSide the side of a box that is treated as one ball
  /// @param executor runs the search of each region, on the calling thread
  /// @return the centres of the balls that were overloaded
  public Vectors makeFeasible(
      WeightedTiling rows,
      double radius,
      double minSide,
      List<BoundingBox> regions,
      Executor executor) {
    List<TubeSearch> done =
        loop.forEach(
            regions.size(),
            () -> new TubeSearch(rows, radius * Slack.CHORD_SUM, minSide, loop),
            (search, index) -> executor.execute(() -> search.makeFeasible(regions.get(index))));
    return VectorList.join(space, done.stream().map(TubeSearch::violatedBalls).toList());
  }
}
