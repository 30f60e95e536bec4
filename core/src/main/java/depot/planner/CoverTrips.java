package depot.planner;

import depot.cut.BoxFetcher;
import depot.cut.Cut;
import depot.cut.DistanceQuantile;
import depot.geometry.Points;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.NetSource;
import depot.search.Solution;
import depot.search.cells.CellBalls;
import depot.search.cells.CellRefiner;
import depot.solver.trips.TripCosts;
import depot.solver.trips.TripSearch;
import depot.spatial.NearestNeighbourIndex;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Spends a cover's spare sites and slack on the mean distance, at no cost to its radius. To the
/// [TripSearch] it shows only the drops that the sites cover already.
final class CoverTrips implements Auditor {
  /// A move must save this share of a depot's mean cost.
  private static final double MIN_GAIN_SHARE = 0.002;

  private final CoverCells on;
  private final Cut cut;
  private final double radius;
  private final NearestNeighbourIndex covering;

  private CoverTrips(CoverCells on, Cut cut, Solution found) {
    this.on = on;
    this.cut = cut;
    this.radius = found.radius();
    this.covering = new NearestNeighbourIndex(withFixed(found.sites()));
  }

  /// Empty unless it finds shorter trips in time.
  ///
  /// @param found with its exact radius
  static Optional<Solution> shorten(CoverCells on, Solution found, int k, Deadline deadline) {
    var shortest = new AtomicReference<@Nullable Solution>();
    // What has been audited is kept if a partition falls silent or time runs out.
    var _ =
        on.cut()
            .tryFetch(
                deadline::passed,
                timed -> {
                  new CoverTrips(on, timed, found)
                      .search(found.sites(), k, deadline, shortest::set);
                  return true;
                });
    return Optional.ofNullable(shortest.get());
  }

  private void search(Points start, int k, Deadline deadline, Consumer<Solution> better) {
    CellBalls cells = on.cells();
    Points drops = covered(new CellRefiner(new BoxFetcher(cut)).shrink(cells, _ -> 1).lows());
    double error = IntStream.range(0, cells.size()).mapToDouble(cells::reach).max().orElse(0);
    if (!drops.isEmpty()) {
      new TripSearch(
              on.context().model().problem(k),
              new TripCosts(cells.middles(), cells.boxes().weights()),
              new NetSource.Coreset(drops, 2 * error),
              this,
              radius,
              MIN_GAIN_SHARE)
          .improve(
              start,
              audit(start, radius / 2).violators(),
              on.context().scheduler(deadline.secondsLeft()),
              better);
    }
  }

  /// The radius is that of the cover, and exact.
  @Override
  public AuditFindings audit(Points sites, double beyond) {
    Points all = withFixed(sites);
    return new AuditFindings(
        DistanceQuantile.of(cut, all, on.allowance().uncovered(), radius),
        covered(cut.audit(all, beyond).violators()));
  }

  @Override
  public Points nearest(Points points, double within) {
    return cut.nearest(points, within);
  }

  private Points covered(Points drops) {
    return drops.select(
        IntStream.range(0, drops.size())
            .filter(drop -> covering.distance(drops, drop) <= radius)
            .toArray());
  }

  private Points withFixed(Points sites) {
    return on.context().fixed().concat(sites);
  }
}
