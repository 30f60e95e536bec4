package depot.search.workingset;

import static java.util.Objects.requireNonNull;

import depot.geometry.Points;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.FetchOrder;
import depot.search.schedule.Scheduler;
import depot.search.schedule.SiteSchedule;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.DoublePredicate;
import org.jspecify.annotations.Nullable;

/// Gives a search ever finer nets of a [WorkingSet]. It fetches and indexes them in the background,
/// while the search works on the one that it has. [NetSizes] says how large they are. For one
/// thread.
///
/// @param <T> the search's index of a net
public final class NetRefiner<T> {
  /// Builds a search's index of a net.
  public interface NetIndexer<T> {
    /// @param net in Z-order
    /// @param radius the radius that the search is working at
    T index(Points net, double radius);
  }

  private final WorkingSet workingSet;
  private final Scheduler scheduler;
  private final NetIndexer<T> indexer;

  /// The nets that have been requested, by their budget of cells.
  private final NavigableMap<Integer, AsyncCall<T>> requests;

  private int currentBudget;
  private @Nullable T current;

  private NetRefiner(
      WorkingSet workingSet,
      Scheduler scheduler,
      NetIndexer<T> indexer,
      NavigableMap<Integer, AsyncCall<T>> requests) {
    this.workingSet = workingSet;
    this.scheduler = scheduler;
    this.indexer = indexer;
    this.requests = requests;
  }

  /// Starts with a coarse net, and goes on to finer ones for as long as they arrive in time.
  ///
  /// @param warm whether the search starts from an earlier plan's sites
  public static <T> NetRefiner<T> forSites(
      WorkingSet workingSet,
      Problem problem,
      double radius,
      boolean warm,
      SiteSchedule schedule,
      NetIndexer<T> indexer) {
    var refiner =
        new NetRefiner<>(workingSet, schedule.scheduler(), indexer, new ConcurrentSkipListMap<>());
    int depots = problem.k() + problem.fixed().size();
    int maxCells =
        NetSizes.maxForSites(
            depots, schedule.affordableCells(), warm ? workingSet.cachedCells() : 0);
    refiner.requestSeries(NetSizes.coarse(depots), maxCells, depots, radius, schedule);
    return refiner;
  }

  /// Starts with a coarse net, and fetches finer ones on [#request].
  public static <T> NetRefiner<T> forBound(
      WorkingSet workingSet, int k, double radius, Scheduler scheduler, NetIndexer<T> indexer) {
    var refiner = new NetRefiner<>(workingSet, scheduler, indexer, new ConcurrentSkipListMap<>());
    refiner.requestForBound(NetSizes.firstForBound(k), radius);
    return refiner;
  }

  /// The same, starting with a net that shows whether drops fill a volume.
  public static NetRefiner<Points> forSolidVolume(
      WorkingSet workingSet, int k, double radius, Scheduler scheduler) {
    var refiner =
        new NetRefiner<Points>(
            workingSet, scheduler, (net, _) -> net, new ConcurrentSkipListMap<>());
    refiner.requestForBound(NetSizes.firstForSolidVolume(k), radius);
    return refiner;
  }

  /// For another thread: the same nets, which it takes up in its own time.
  public NetRefiner<T> copy() {
    var copy = new NetRefiner<>(workingSet, scheduler, indexer, requests);
    copy.current = current;
    copy.currentBudget = currentBudget;
    return copy;
  }

  /// The net that was last taken up. A call of [#refine] must have succeeded.
  public T current() {
    return requireNonNull(current, "no net has been taken up yet");
  }

  /// Whether a net finer than the current one has arrived.
  public boolean canRefine() {
    return finer().values().stream().anyMatch(AsyncCall::isDone);
  }

  /// Whether a finer net has been requested, and none has arrived.
  public boolean isWaiting() {
    return !finer().isEmpty() && !canRefine();
  }

  /// Takes up the finest net that has arrived, and says whether that is a new one. Throws what its
  /// fetch threw.
  public boolean refine() {
    for (var request : finer().descendingMap().entrySet()) {
      if (request.getValue().isDone()) {
        current = scheduler.await(request.getValue()).orElseThrow();
        currentBudget = request.getKey();
        requests.headMap(currentBudget).clear();
        return true;
      }
    }
    return false;
  }

  /// The same, after waiting up to the end of a span for the next net.
  public boolean refine(Scheduler wait) {
    var next = finer().firstEntry();
    if (next != null && !canRefine()) {
      var _ = wait.await(next.getValue());
    }
    return refine();
  }

  /// Requests a net of up to this many cells, unless one is on its way or it would be hardly finer.
  public void request(int cells, double radius) {
    var last = requests.lastEntry();
    if (last.getValue().isDone() && NetSizes.isWorthFetchingForBound(cells, last.getKey())) {
      requestForBound(cells, radius);
    }
  }

  /// See [NetSource#cachedCells].
  public int cachedCells() {
    return workingSet.cachedCells();
  }

  private NavigableMap<Integer, AsyncCall<T>> finer() {
    return requests.tailMap(currentBudget, false);
  }

  private void requestForBound(int cells, double radius) {
    double error = NetSizes.minErrorForBound(radius);
    boolean first = requests.isEmpty();
    requests.put(
        cells,
        scheduler.start(() -> {
          int allowed = first ? cells : inTurn(cells);
          return indexer.index(workingSet.fetch(error, allowed, scheduler).points(), radius);
        }));
  }

  /// Waits for a net's turn in the [FetchOrder], unless a cached one is nearly as fine.
  ///
  /// @return the budget, or that of the cached net if the search has ended meanwhile
  private int inTurn(int cells) {
    int cached = workingSet.cachedCells();
    return !NetSizes.isMuchFiner(cells, cached)
            || workingSet.order().awaitTurn(FetchOrder.Summary.FINE_NET, scheduler)
        ? cells
        : Math.max(1, cached);
  }

  /// Each net is requested as soon as the one before has arrived, while that is being indexed.
  private void requestSeries(
      int cells, int maxCells, int depots, double radius, SiteSchedule schedule) {
    Callable<T> fetch =
        () -> {
          int allowed = cells == NetSizes.coarse(depots) ? cells : inTurn(cells);
          DoublePredicate arrivesInTime = schedule.timeFetch();
          NetSource.Coreset net = workingSet.fetch(0, allowed, scheduler);
          double limit = maxCells * NetSizes.usefulShare(net.points(), depots, scheduler);
          NetSizes.nextForSites(net, cells, limit, workingSet.cachedCells())
              .filter(next -> arrivesInTime.test((double) next / net.points().size()))
              .ifPresent(next -> requestSeries(next, maxCells, depots, radius, schedule));
          return indexer.index(net.points(), radius);
        };
    requests.put(cells, scheduler.start(fetch));
  }
}
