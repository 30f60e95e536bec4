package depot.bound;

import depot.geometry.Space;
import depot.search.Deadline;
import depot.search.schedule.ParallelLoop;
import java.util.List;
import java.util.concurrent.atomic.DoubleAdder;

/// Finds overloaded balls in Euclidean space, by a [TubeSearch] of each of some [Regions].
record BoxOracle(Space space, ParallelLoop loop) {
  /// The search works with a radius this much longer, which is far above its rounding errors.
  private static final double SLACK = 1 + 1e-9;

  /// All the regions in which a ball of at most this radius needs to be looked for.
  List<Box> regions(Weighted rows, double radius) {
    return Regions.shuffled(Regions.of(rows.tiling(), radius * SLACK, loop), loop.random());
  }

  /// Lowers weights in place until no ball centred in the regions is overloaded. Weights only fall,
  /// so a region that has been searched stays safe whatever happens in the others.
  ///
  /// @param rows with rounded weights
  /// @param finest the side of a box that is shaved as if it were one ball
  /// @return what these regions cost, in weight and in seconds on all threads
  Inspection shave(Weighted rows, double radius, double finest, List<Box> regions) {
    double before = rows.total();
    var busySeconds = new DoubleAdder();
    List<TubeSearch> done =
        loop.forEach(
            regions.size(),
            () -> new TubeSearch(rows, radius * SLACK, finest, loop),
            (search, index) -> {
              Deadline began = loop.deadline().fromNow(0);
              search.shave(regions.get(index));
              busySeconds.add(began.secondsElapsed());
            });
    return new Inspection(
        VectorList.join(space, done.stream().map(TubeSearch::trimmed).toList()),
        before - rows.total(),
        busySeconds.sum() / loop.threads());
  }
}
