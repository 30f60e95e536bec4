package depot.server.api;

import depot.assign.Assigner;
import depot.assign.Trips;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanListing;
import depot.cluster.roads.ClusterRoads;
import depot.formats.SiteLookup;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.SiteLabel;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import depot.territory.Territories;
import depot.territory.TerritoryJson;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Which of a plan's sites serves a place, and all the places that each serves.
public final class LookupRoutes {
  /// A body up to this size takes about a millisecond. A longer one would keep other requests from
  /// its virtual thread's carrier.
  private static final int MAX_QUICK_BODY_BYTES = 16 << 10;

  /// Each takes up to 100 MB for its rows and its reply.
  private static final int MAX_LONG_AT_ONCE =
      Math.clamp(
          Runtime.getRuntime().maxMemory() >> 29, 1, Runtime.getRuntime().availableProcessors());

  /// For preparing a plan. The other cores are left to the node's usual work.
  private static final int THREADS = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);

  /// @param ids of the plan's sites
  @SuppressWarnings("ArrayRecordComponent")
  private record Sites(Assigner assigner, long[] ids) {
    static Sites of(Plan plan) {
      return new Sites(
          Assigner.of(plan, THREADS), plan.labels().stream().mapToLong(SiteLabel::id).toArray());
    }
  }

  private final PlanRoutes plans;
  private final PreparedPlans<Sites> assigners;
  private final PreparedPlans<byte[]> drawings;
  private final Space space;
  private final ExecutorService workers = Threads.cachedPool("look-up");
  private final Semaphore turns = new Semaphore(MAX_LONG_AT_ONCE, true);

  public LookupRoutes(PlanRoutes plans, PlanArchive archive, ClusterRoads roads, Space space) {
    this.plans = plans;
    this.assigners = new PreparedPlans<>(archive, roads, Sites::of, it -> it.assigner().bytes());
    this.drawings =
        new PreparedPlans<>(
            archive,
            roads,
            plan -> TerritoryJson.write(plan, Territories.of(plan, List.of(), THREADS)),
            json -> json.length);
    this.space = space;
  }

  public void addTo(Router router) {
    router
        .post("/v1/plans/{id}/assign", PlanRoutes.orUnavailable(this::assign))
        .get("/v1/plans/{id}/territories.geojson", PlanRoutes.orUnavailable(this::territories));
  }

  private HttpReply assign(HttpCall call) throws Exception {
    boolean isOfLatest = call.path("id").equals("latest");
    // A misspelt name would route parcels by another plan.
    call.requireOnlyParameters(
        isOfLatest ? new String[] {"name", "atLeast", "k"} : new String[] {"k"});
    PartitionRoutes.requireSpace(call, space);
    String type = call.header("Content-Type").orElse("");
    byte[] body = call.body(BatchBodyParser.MAX_BYTES);
    PlanListing listing = isOfLatest ? plans.latestInUse(call) : plans.find(call);
    Sites plan = assigners.of(listing, call);
    Callable<HttpReply> answer =
        () -> answer(listing.id(), plan, BatchBodyParser.places(space, type, body));
    return body.length <= MAX_QUICK_BODY_BYTES ? answer.call() : onPlatformThread(answer);
  }

  private HttpReply territories(HttpCall call) throws Exception {
    PlanListing listing = call.path("id").equals("latest") ? plans.latest(call) : plans.find(call);
    if (space.axes() != 2) {
      throw new ProblemException(404, "a plan in %s has no territories".formatted(space));
    }
    String query = PlanRoutes.k(call).map(k -> "?k=" + k).orElse("");
    return HttpReply.of(200, "application/geo+json", drawings.of(listing, call))
        .withHeader(
            "Content-Location", PlanRoutes.pathOf(listing.id()) + "/territories.geojson" + query);
  }

  private static HttpReply answer(long id, Sites plan, Points places) {
    Trips trips = plan.assigner().assign(places);
    var sites = new long[places.size()];
    Arrays.setAll(
        sites,
        row ->
            trips.sites()[row] == Trips.NO_SITE
                ? SiteLookup.NO_SITE
                : plan.ids()[trips.sites()[row]]);
    return HttpReply.of(
        200, "application/json", new SiteLookup(id, sites, trips.distances()).toJson());
  }

  private HttpReply onPlatformThread(Callable<HttpReply> work) throws Exception {
    if (!turns.tryAcquire(Timing.Http.CAPACITY_WAIT.toNanos(), TimeUnit.NANOSECONDS)) {
      throw new ProblemException(429, "this node is busy with other look-ups; ask again later");
    }
    try {
      return workers.submit(work).get();
    } catch (ExecutionException e) {
      throw Threads.causeOf(e, Exception.class);
    } finally {
      turns.release();
    }
  }
}
