package depot.server.api;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanListing;
import depot.cluster.roads.ClusterRoads;
import depot.cluster.roads.LoadedMaps;
import depot.cluster.rpc.Timeouts;
import depot.plan.ByRoad;
import depot.plan.Capacity;
import depot.plan.Plan;
import depot.query.HeapBudget;
import depot.query.HeapBudget.Share;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.ProblemException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/// What this node has worked out from the plans that it was last asked about. Each is found by the
/// digest of a plan's body, which only a listing gives. So the cache says nothing of which plans
/// exist, and needs no news of a purge, a restore or a newer plan.
final class PreparedPlans<T> {
  private static final int MAX_PLANS = 32;

  /// Each takes its plan's whole body, or the memory of a search by road.
  private static final int MAX_BUILDS_AT_ONCE = 2;

  private record Entry<T>(T value, boolean showsBoxes) {}

  private record Key(String body, Optional<Long> k) {}

  private final PlanArchive archive;
  private final ClusterRoads roads;
  private final Function<Plan, T> prepare;
  private final ToLongFunction<T> bytes;
  private final Semaphore builders = new Semaphore(MAX_BUILDS_AT_ONCE, true);
  private final SequencedMap<Key, Future<Entry<T>>> building = new LinkedHashMap<>();

  /// The one that was used longest ago first.
  private final SequencedMap<Key, Share<Entry<T>>> built = new LinkedHashMap<>();

  /// @param prepare gets a plan with its assignment and its road map, on a platform thread
  /// @param bytes gives the heap that its result takes
  PreparedPlans(
      PlanArchive archive, ClusterRoads roads, Function<Plan, T> prepare, ToLongFunction<T> bytes) {
    this.archive = archive;
    this.roads = roads;
    this.prepare = prepare;
    this.bytes = bytes;
  }

  /// It can trace the boxes of an assignment, and a box may be a single drop. So it is then not for
  /// the read token.
  T of(PlanListing listing, HttpCall call) throws Exception {
    Entry<T> entry = entryOf(listing, PlanRoutes.k(call));
    if (entry.showsBoxes() && call.readablePlanNames().isPresent()) {
      throw new ProblemException(
          403,
          "under a capacity this can show every drop, so it needs the plan or export token, not the read token");
    }
    return entry.value();
  }

  /// One that is not built in time goes on being built, for the caller's next try.
  private Entry<T> entryOf(PlanListing listing, Optional<Long> k) throws Exception {
    var key = new Key(listing.header().body(), k);
    Future<Entry<T>> build;
    synchronized (this) {
      Share<Entry<T>> kept = built.get(key);
      Optional<Entry<T>> entry = kept == null ? Optional.empty() : kept.get();
      if (entry.isPresent()) {
        built.putLast(key, kept);
        return entry.get();
      }
      if (!building.containsKey(key) && building.size() >= MAX_PLANS) {
        throw new ProblemException(429, "this node is busy preparing other plans; ask again later");
      }
      build = building.computeIfAbsent(key, _ -> start(key, listing));
    }
    try {
      return build.get(Timing.Http.CAPACITY_WAIT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      throw unavailable("this node is still preparing plan %s. Ask again".formatted(listing.id()));
    } catch (ExecutionException e) {
      throw Threads.causeOf(e, ArchiveUnavailableException.class);
    }
  }

  private Future<Entry<T>> start(Key key, PlanListing listing) {
    var task =
        new FutureTask<>(() -> {
          builders.acquireUninterruptibly();
          try {
            Entry<T> entry = build(listing, key.k());
            keep(key, entry);
            return entry;
          } finally {
            builders.release();
            synchronized (this) {
              building.remove(key);
            }
          }
        });
    Threads.daemon("prepare-plan").start(task);
    return task;
  }

  private synchronized void keep(Key key, Entry<T> entry) {
    built.putLast(key, HeapBudget.OF_PROCESS.keep(bytes.applyAsLong(entry.value()), entry));
    if (built.size() > MAX_PLANS) {
      built.pollFirstEntry().getValue().discard();
    }
  }

  private Entry<T> build(PlanListing listing, Optional<Long> k)
      throws ArchiveUnavailableException, InterruptedException {
    Plan plan = PlanRoutes.chosen(archive.readWithoutRows(listing, Timing.CLIENT_READ), k);
    boolean hasBoxes = plan.question().rules().find(Capacity.class).isPresent();
    if (hasBoxes) {
      plan = PlanRoutes.chosen(archive.read(listing), k);
    }
    ByRoad rule = plan.question().rules().find(ByRoad.class).orElse(null);
    if (rule == null) {
      return new Entry<>(prepare.apply(plan), hasBoxes);
    }
    try (LoadedMaps.Lease lease =
        roads.lease(rule.hash(), 1, 0, Timeouts.after(Timing.Http.CAPACITY_WAIT))) {
      return new Entry<>(prepare.apply(ByRoad.attach(plan, lease.map())), hasBoxes);
    } catch (IOException e) {
      throw unavailable(String.valueOf(e.getMessage()));
    } catch (IllegalArgumentException e) {
      throw new ProblemException(
          409, "plan %s is by road, but %s".formatted(listing.id(), e.getMessage()));
    }
  }

  private static ProblemException unavailable(String reason) {
    return new ProblemException(503, reason).with("missing", List.of());
  }
}
