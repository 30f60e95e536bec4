package depot.lab.benchmark;

import depot.geometry.Points;
import depot.solver.greedy.FarthestFirst;
import depot.spatial.NearestNeighbourIndex;
import depot.workload.NewPlaces;
import depot.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/// The [NewPlaces] of a benchmark. Each takes a site for good, so they are rationed: three fall
/// during each measured plan, and a day's drops open five areas.
final class NewPlaceTraffic {
  private static final int EVENTS_PER_PLAN = 3;
  private static final int AREAS_PER_DAY = 5;

  /// In one plan of this many, starting with the first, an event falls in the final second.
  private static final int PLANS_PER_LAST_SECOND_EVENT = 5;

  /// About the time of a plan that does not search.
  private static final double MIN_PLAN_SECONDS = 0.3;

  private static final int SAMPLED_DROPS_PER_SITE = 200;

  /// Farthest-first reaches about this many times the radius of a search.
  private static final double GREEDY_RADIUS_RATIO = 1.3;

  /// A batch that the cluster has acknowledged.
  record SavedBatch(int partition, long version, double[] coordinates) {}

  private final BatchSaver client;
  private final int partitions;
  private final NewPlaces places;
  private final SplittableRandom random;
  private final List<SavedBatch> saved = new CopyOnWriteArrayList<>();
  private int searchedPlans;

  /// Learns where the drops lie from a sample, so that the cluster is asked for nothing.
  NewPlaceTraffic(BatchSaver client, Workload workload, int k, long seed) {
    this.client = client;
    this.partitions = workload.partitions();
    this.random = new SplittableRandom(seed);
    Points picks = FarthestFirst.traverse(workload.sample(SAMPLED_DROPS_PER_SITE * k), k + 1);
    Points sites = picks.select(IntStream.range(0, picks.size() - 1).toArray());
    double gap = new NearestNeighbourIndex(sites).distance(picks, sites.size());
    this.places = new NewPlaces(sites, gap / GREEDY_RADIUS_RATIO, seed);
  }

  /// Schedules the events of a plan that is about to be asked for. The result completes once all
  /// are saved.
  synchronized CompletableFuture<Void> duringPlan(double seconds) {
    double span = Math.max(seconds, MIN_PLAN_SECONDS);
    boolean lastSecond = seconds > 0 && searchedPlans++ % PLANS_PER_LAST_SECOND_EVENT == 0;
    var events = new CompletableFuture<?>[EVENTS_PER_PLAN];
    for (int event = 0; event < events.length; event++) {
      double earliest = lastSecond && event == 0 ? Math.max(0, span - 1) : 0;
      long delayMillis = (long) (1e3 * random.nextDouble(earliest, span));
      int partition = random.nextInt(partitions);
      Points drops = places.event();
      events[event] =
          CompletableFuture.runAsync(
              () -> save(partition, drops),
              CompletableFuture.delayedExecutor(
                  delayMillis, TimeUnit.MILLISECONDS, Thread::startVirtualThread));
    }
    return CompletableFuture.allOf(events);
  }

  /// Saves the new areas of one day.
  synchronized void openAreas() {
    for (int area = 0; area < AREAS_PER_DAY; area++) {
      save(random.nextInt(partitions), places.area());
    }
  }

  List<SavedBatch> saved() {
    return List.copyOf(saved);
  }

  private void save(int partition, Points drops) {
    try {
      long version = client.save(partition, UUID.randomUUID().toString(), drops).version();
      saved.add(new SavedBatch(partition, version, drops.coordinates()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
