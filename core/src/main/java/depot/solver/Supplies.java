package depot.solver;

import depot.geometry.Points;
import depot.geometry.ZOrder;
import depot.search.Deadline;
import depot.search.Problem;
import depot.search.Sampler;
import depot.search.Siting;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.Scheduler;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The points that all racers start from, indexed once.
///
/// @param candidates null unless sites must be chosen among some
record Supplies(Supplies.Delivery first, @Nullable WorkingSet candidates) {
  private static final int FINE_DROPS_FOR_A_DEPOT = 2_000;

  /// However few the sites, a net of this size is cheap and saves audits.
  private static final int CHEAP_NET = 200_000;

  /// The cells that one thread has use for in one second. Four times the work has use for twice as
  /// many: a finer net is slower to search, and leaves less to settle.
  private static final int CELLS_FOR_A_SECOND = 450_000;

  /// A warm start does little work, all of it at a fine scale. It takes so many times the cells, if
  /// they are at hand.
  private static final int WARM_CELLS = 8;

  /// A net that must be fetched has at most so many times the cells of the one before. What a net
  /// costs depends on the links and on how partitions overlap, and only fetching one tells.
  private static final int MOST_GROWTH = 8;

  /// Nor is a net worth indexing unless it has so many times the cells.
  private static final double LEAST_GROWTH = 2.5;

  /// A net of more than this dimension gets only a share of the cells.
  private static final double SOLID = 1.75;

  private static final double SHARE_IF_SOLID = 0.4;

  /// A finer net is sent for only if it should come within this share of the time left.
  private static final double TIMELY = 0.4;

  /// One of a series of ever finer nets.
  ///
  /// @param next on its way, or null if there is no time or no use for it
  record Delivery(WorkingSet net, @Nullable AsyncCall<Delivery> next) {}

  /// Empty if the deadline comes before the coarse net does.
  static Optional<Supplies> fetch(
      Problem problem, double radius, boolean warm, Sampler sampler, Scheduler scheduler) {
    int depots = problem.k() + problem.fixed().size();
    double useful = CHEAP_NET + (double) FINE_DROPS_FOR_A_DEPOT * depots;
    double work = scheduler.threads() * scheduler.deadline().secondsLeft();
    double affordable = Math.max(CHEAP_NET, CELLS_FOR_A_SECOND * Math.sqrt(work));
    double remembered = warm ? Math.min(sampler.cellsAtHand(), WARM_CELLS * affordable) : 0;
    int mostCells = (int) Math.min(useful, Math.max(affordable, remembered));
    var carrier = new Carrier(sampler, depots, radius, mostCells, scheduler);
    return scheduler.await(scheduler.start(() -> carrier.supplies(problem.siting())));
  }

  private record Carrier(
      Sampler sampler, int depots, double radius, int mostCells, Scheduler scheduler) {
    Supplies supplies(Siting siting) {
      Delivery first = deliver(Sampler.coarseBudget(depots));
      return new Supplies(
          first,
          siting instanceof Siting.Among among
              ? index(among.candidates().select(ZOrder.of(among.candidates())))
              : null);
    }

    private Delivery deliver(int budget) {
      Deadline trip = scheduler.deadline().fromNow(scheduler.deadline().secondsLeft());
      Sampler.Sample sample = sampler.sample(0, budget);
      int cells = sample.points().size();
      scheduler.countWork(100L * cells);
      double fetchable = MOST_GROWTH * (double) budget;
      int finer = (int) Math.min(mostCells(sample), Math.max(fetchable, sampler.cellsAtHand()));
      double growth = (double) finer / cells;
      // Much of a trip's time does not depend on the size of its net.
      boolean timely = trip.secondsElapsed() * Math.sqrt(growth) < TIMELY * trip.secondsLeft();
      boolean wanted = sample.error() > 0 && finer > budget && growth >= LEAST_GROWTH;
      AsyncCall<Delivery> next = wanted && timely ? scheduler.start(() -> deliver(finer)) : null;
      return new Delivery(index(sample.points()), next);
    }

    /// Where drops fill a surface solidly, an [Easing] knows what lies between the cells.
    private double mostCells(Sampler.Sample sample) {
      Points net = sample.points();
      if (net.space().axes() > 2 || net.size() <= Sampler.coarseBudget(depots)) {
        return mostCells;
      }
      boolean solid =
          scheduler.compute(loop -> new NetLevels(net, loop)).dimension(net.size()) > SOLID;
      return solid ? SHARE_IF_SOLID * mostCells : mostCells;
    }

    private WorkingSet index(Points sorted) {
      return scheduler.compute(loop -> WorkingSet.of(sorted, depots, radius, loop));
    }
  }
}
