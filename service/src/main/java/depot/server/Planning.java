package depot.server;

import depot.cluster.archive.Archive;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.Requester;
import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.Role;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.Chore;
import depot.cluster.partition.Partitions;
import depot.cluster.planning.Capacity;
import depot.cluster.planning.Clerk;
import depot.cluster.planning.Desk;
import depot.cluster.planning.Nightly;
import depot.cluster.planning.Requests;
import depot.cluster.planning.Schedule;
import depot.cluster.tree.Suspects;
import depot.cluster.tree.Tree;
import depot.cluster.wire.Wire;
import depot.plan.survey.Drops;
import depot.server.api.MapRoutes;
import depot.server.api.PlanRoutes;
import depot.server.api.RequestRoutes;
import depot.server.http.Router;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Assembles a node's part in plans: the tree, the archive, the planner if it is one, and the API.
final class Planning implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Planning.class);

  /// Well inside the time for which the wire keeps an idle connection.
  private static final long WAKING_GAP_SECONDS = 10;

  private final ScheduledExecutorService tending =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("waking-the-tree").factory());
  private final ScheduledExecutorService nights =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("nightly").factory());
  private final Tree tree;
  private final Archive archive;
  private final Chore planRepair;
  private final Clerk clerk;
  private final Requests requests;
  private @Nullable Desk desk;

  Planning(
      Topology topology,
      Wire wire,
      Catalog catalog,
      Partitions partitions,
      Path directory,
      long archiveLimitBytes)
      throws IOException {
    Runtime runtime = Runtime.getRuntime();
    var suspects = new Suspects(topology, wire, System::nanoTime);
    var surveyThreads =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("survey-", 0).factory());
    tree =
        new Tree(
            topology,
            wire,
            suspects,
            partitions,
            surveyThreads,
            runtime.availableProcessors(),
            Tree.FAN_IN,
            System::nanoTime);
    archive = new Archive(topology, wire, catalog, suspects, directory, archiveLimitBytes);
    clerk = new Clerk(tree, archive, InstantSource.system());
    requests =
        new Requests(topology, wire, suspects, archive, System::nanoTime, InstantSource.system());
    if (topology.self().has(Role.PLANNER)) {
      var capacity = new Capacity(runtime.availableProcessors(), runtime.maxMemory());
      desk = new Desk(topology.self().id(), capacity, clerk, System::nanoTime);
      desk.serve(wire);
    }
    var _ =
        tending.scheduleWithFixedDelay(
            () -> wakeTree(topology), WAKING_GAP_SECONDS, WAKING_GAP_SECONDS, TimeUnit.SECONDS);
    planRepair = new Chore("repairing-plans", Duration.ofSeconds(1), archive::tendIfDue);
  }

  Drops drops() {
    return tree.drops();
  }

  Clerk clerk() {
    return clerk;
  }

  void addTo(Router router, int maxSeconds) {
    var plans = new PlanRoutes(archive);
    plans.addTo(router);
    new MapRoutes(tree::drops, System::nanoTime).addTo(router);
    new RequestRoutes(requests, plans, tree.drops(), maxSeconds, UUID::randomUUID).addTo(router);
  }

  /// Tells the catalog, in the background, the name of this planner's schedule or that it has none.
  /// That comes before the schedule's first request.
  void reserveName(Optional<Schedule> schedule) {
    String name = schedule.map(it -> it.question().name()).orElse(null);
    nights.execute(() -> {
      while (!Thread.currentThread().isInterrupted()) {
        try {
          archive.reserveName(name);
          return;
        } catch (ArchiveUnavailableException e) {
          log.debug("The schedule's name is not recorded yet: {}", e.getMessage());
        }
      }
    });
  }

  /// @throws IllegalArgumentException if its question does not suit the cluster
  Nightly keep(Schedule schedule) {
    schedule.question().requireSuits(drops().space(), drops().partitions());
    var nightly =
        new Nightly(
            schedule,
            request -> archive.trace(request, null).first(),
            (request, question) ->
                requests
                    .answer(
                        new Requests.Submission(request, true, question, Requester.SCHEDULE),
                        () -> false)
                    .state(),
            InstantSource.system());
    var _ = nights.scheduleWithFixedDelay(() -> look(nightly), 0, 1, TimeUnit.SECONDS);
    return nightly;
  }

  private static void look(Nightly nightly) {
    try {
      nightly.look();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  Archive archive() {
    return archive;
  }

  @Override
  public void close() {
    if (desk != null) {
      desk.close();
    }
    nights.shutdownNow();
    tending.shutdown();
    planRepair.close();
  }

  private void wakeTree(Topology topology) {
    if (desk != null && topology.isFirstPlanner()) {
      tree.wake();
    }
  }
}
