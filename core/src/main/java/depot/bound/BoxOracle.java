package depot.bound;

import depot.geometry.Space;
import depot.geometry.Vectors;
import depot.search.Deadline;
import java.util.List;
import java.util.concurrent.atomic.DoubleAdder;

/// Finds overloaded balls in Euclidean space, by a [BoxSearch] of each of the [Regions].
record BoxOracle(Space space, Workers workers) {
  /// The search works with a radius this much longer, which is far above its rounding errors.
  private static final double SLACK = 1 + 1e-9;

  /// A sample errs, and a proof that falls short is worth nothing.
  private static final double RISK_FOR_A_LOSS = 0.7;

  /// Looks at some regions, which are this share of them all.
  Inspection inspect(Weighted rows, double radius, double finest, List<Box> regions, double share) {
    Weighted shaved = rows.rounded();
    var busySeconds = new DoubleAdder();
    List<BoxSearch> done =
        workers.forEach(
            regions.size(),
            () -> new BoxSearch(shaved, radius * SLACK, finest, workers),
            (search, index) -> {
              Deadline began = workers.deadline().fromNow(0);
              search.shave(regions.get(index));
              busySeconds.add(began.secondsElapsed());
            });
    double loss = rows.rounded().total() - shaved.total();
    return new Inspection(
        trimmed(done),
        RISK_FOR_A_LOSS * loss / share,
        busySeconds.sum() / workers.threads() / share);
  }

  /// The proof. Weights only fall, so a region that has been searched stays safe whatever happens
  /// in the others.
  ///
  /// @param finest the side of a box that is shaved as if it were one ball
  Shaved shave(Weighted rows, double radius, double finest) {
    List<Box> regions = Regions.of(rows.tiling(), radius * SLACK, workers);
    Weighted shaved = rows.rounded();
    List<BoxSearch> done =
        workers.forEach(
            regions.size(),
            () -> new BoxSearch(shaved, radius * SLACK, finest, workers),
            (search, index) -> search.shave(regions.get(index)));
    return new Shaved(shaved, trimmed(done));
  }

  private Vectors trimmed(List<BoxSearch> searches) {
    return VectorList.join(space, searches.stream().map(BoxSearch::trimmed).toList());
  }
}
