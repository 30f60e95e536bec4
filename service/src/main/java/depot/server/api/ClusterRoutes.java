package depot.server.api;

import depot.cluster.catalog.CatalogClient.Outcome;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Standing;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.Administration;
import depot.cluster.membership.ClusterStatus;
import depot.cluster.membership.Membership;
import depot.server.http.Call;
import depot.server.http.ProblemException;
import depot.server.http.Reply;
import depot.server.http.Router;
import java.util.Optional;

/// The cluster's status, and its administration.
public final class ClusterRoutes {
  record Ruling(String node, String standing) {}

  private final Topology topology;
  private final Membership membership;

  public ClusterRoutes(Topology topology, Membership membership) {
    this.topology = topology;
    this.membership = membership;
  }

  public void addTo(Router router) {
    router
        .get("/v1/status", _ -> Reply.json(200, membership.reports().cluster()))
        .post("/v1/admin/nodes/{id}/drain", call -> rule(call, Standing.DRAINING))
        .post("/v1/admin/nodes/{id}/activate", call -> rule(call, Standing.ACTIVE))
        .post("/v1/admin/nodes/{id}/remove", call -> rule(call, Standing.REMOVED))
        .post("/v1/admin/nodes/{id}/lost", call -> rule(call, Standing.LOST));
  }

  private Reply rule(Call call, Standing standing) {
    String id = call.path("id");
    Member node =
        topology
            .map()
            .member(id)
            .orElseThrow(() -> new ProblemException(404, "there is no node '%s'".formatted(id)));
    if (standing == Standing.LOST && !call.query("acceptRisk").equals(Optional.of("true"))) {
      throw new ProblemException(
          400,
          Administration.riskOfLosing(id, membership.reports().cluster())
              + " To go on, add ?acceptRisk=true.");
    }
    if (standing == Standing.REMOVED) {
      ClusterStatus status = membership.reports().cluster();
      Optional<String> obstacle = Administration.obstacleToRemoving(id, status);
      if (obstacle.isPresent()) {
        throw new ProblemException(
            status.groupsOf(id).isEmpty() ? 503 : 409,
            obstacle.get() + ": drain it first, and wait for that to end");
      }
    }
    return switch (membership.administration().rule(node, standing)) {
      case Outcome.Accepted _ -> Reply.json(200, new Ruling(id, standing.toString()));
      case Outcome.Refused refused -> throw new ProblemException(409, refused.reason());
      case Outcome.Unknown _ ->
          throw new ProblemException(503, "the catalog did not answer; it is safe to ask again");
    };
  }
}
