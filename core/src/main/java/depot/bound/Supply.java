package depot.bound;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Sampler;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.ParallelLoop;

/// Keeps the search supplied with a [Pool]: it works on one net while a finer one is fetched.
final class Supply {
  private static final int FEWEST = 50_000;
  private static final int MOST = 1 << 22;

  /// Cells smaller than this part of the radius would add nothing that a proof could use.
  private static final double FINEST = 1e-4;

  /// A request must be for so many times the last one to be worth tiling.
  private static final double FINER = 1.6;

  private final Space space;
  private final Sampler sampler;
  private final ParallelLoop loop;
  private int budget;
  private AsyncCall<Pool> current;
  private AsyncCall<Pool> next;

  Supply(Space space, Sampler sampler, ParallelLoop loop, double wanted, double radius) {
    this.space = space;
    this.sampler = sampler;
    this.loop = loop;
    this.current = fetch(wanted, radius);
    this.next = current;
  }

  /// Starts to fetch a net of up to this many drops, unless one is on its way or it is hardly
  /// finer.
  void request(double wanted, double radius) {
    if (next.isDone()
        && Math.min(wanted, MOST) >= Math.min(FINER * budget, MOST)
        && budget < MOST) {
      current = next;
      next = fetch(wanted, radius);
    }
  }

  int cellsAtHand() {
    return sampler.cellsAtHand();
  }

  /// The finest net that has arrived. Waits only for the first, and passes on the sampler's
  /// failure.
  Pool pool() {
    return loop.await(next.isDone() ? next : current);
  }

  /// The same, after some patience if the net at hand has fewer drops than are needed.
  Pool pool(double needed, double patienceSeconds) {
    if (pool().drops().size() < needed) {
      var _ = loop.scheduler().with(loop.deadline().fromNow(patienceSeconds)).await(next);
    }
    return pool();
  }

  private AsyncCall<Pool> fetch(double wanted, double radius) {
    int cells = (int) Math.clamp(wanted, FEWEST, MOST);
    budget = cells;
    return loop.scheduler()
        .start(() -> {
          Points net = sampler.sample(FINEST * radius, cells).points();
          loop.countWork(100L * net.size());
          return Pool.of(net, space.toChord(radius));
        });
  }
}
