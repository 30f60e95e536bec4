package depot.search.workingset;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.HoleMap;
import depot.search.HoleSource;
import depot.search.HullSource;
import depot.search.NetSource;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.FetchOrder;
import depot.search.schedule.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/// The few drops of a cut that the searches hold in memory: its nets, and the drops that constraint
/// generation has added. The search for sites and the search for a bound share one. Each builds its
/// own index of it, through a [NetRefiner]. Safe to share between threads.
public final class WorkingSet implements AutoCloseable {
  /// Beyond this many added drops, the oldest are forgotten. Audits find again those that matter.
  private static final int MAX_ADDED_DROPS = 1 << 19;

  /// The work of fetching and indexing a net, for a [WorkClock].
  private static final long OPERATIONS_PER_CELL = 100;

  private final Space space;
  private final NetSource nets;
  private final HoleSource holes;
  private final Deque<Points> added = new ArrayDeque<>();
  private final FetchOrder order = new FetchOrder();
  private int addedDrops;
  private volatile boolean closed;

  /// With no maps of holes, and so no solid discs.
  public WorkingSet(Space space, NetSource nets) {
    this(space, nets, HoleSource.NONE);
  }

  public WorkingSet(Space space, NetSource nets, HoleSource holes) {
    this.holes = holes;
    this.space = space;
    this.nets = nets;
  }

  /// Adds drops that a query of the cut has found. They may become rows of a certificate.
  public synchronized void add(Points drops) {
    if (!drops.isEmpty()) {
      added.addLast(drops);
      addedDrops += drops.size();
    }
    while (addedDrops > MAX_ADDED_DROPS && added.size() > 1) {
      addedDrops -= added.removeFirst().size();
    }
  }

  /// The drops that have been added. They may repeat each other, and drops of a net.
  public synchronized Points added() {
    var all = new Points.Builder(space, addedDrops);
    added.forEach(all::addAll);
    return all.build();
  }

  public HoleSource holes() {
    return holes;
  }

  public FetchOrder order() {
    return order;
  }

  /// See [NetSource#cachedCells].
  public int cachedCells() {
    return nets.cachedCells();
  }

  /// See [NetSource#hulls].
  public HullSource hulls() {
    return nets.hulls();
  }

  /// See [NetSource#fetchOnce].
  public Optional<Points> fetchOnce(int cells, BooleanSupplier abandoned) {
    return nets.fetchOnce(cells, abandoned);
  }

  /// Starts a [HoleSource#fetch], in its turn.
  ///
  /// @param isFirst whether the search has no map meanwhile, so that fine nets should wait
  public AsyncCall<Optional<HoleMap>> fetchHoles(
      Points guide, double diagonal, boolean isFirst, Scheduler scheduler) {
    if (isFirst) {
      order.expect(FetchOrder.Summary.HOLES);
    }
    return scheduler.start(() -> {
      try {
        return order.awaitTurn(FetchOrder.Summary.HOLES, scheduler)
            ? holes.fetch(guide, diagonal, scheduler::isOver)
            : Optional.empty();
      } finally {
        order.settled(FetchOrder.Summary.HOLES);
      }
    });
  }

  /// Starts to fetch the [NetSource#outermost] drops for the first net of a solid volume.
  public AsyncCall<Points> fetchOutermost(int k, Scheduler scheduler) {
    return fetchOutermostOfNet(NetSizes.firstForSolidVolume(k), scheduler);
  }

  /// The same for the net of a budget.
  public AsyncCall<Points> fetchOutermostOfNet(int cells, Scheduler scheduler) {
    return scheduler.start(() -> nets.outermost(fetch(0, cells, scheduler)));
  }

  NetSource.Coreset fetch(double error, int cells, Scheduler scheduler) {
    NetSource.Coreset net = nets.fetch(error, cells);
    if (closed) {
      throw new CancellationException("the search is over");
    }
    scheduler.countWork(OPERATIONS_PER_CELL * net.points().size());
    return net;
  }

  /// A net that arrives from now on is cached for the next plan, but not indexed: that would take
  /// cores from the final audit.
  @Override
  public void close() {
    closed = true;
  }
}
