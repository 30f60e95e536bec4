package depot.server.api;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogClient.Outcome;
import depot.cluster.catalog.MapChange;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import java.util.Map;

/// Adding partitions. The request names their number in all, so it is safe to repeat.
public record GrowthRoutes(CatalogClient catalog) {
  public void addTo(Router router) {
    router.post("/v1/admin/partitions", this::grow);
  }

  private HttpReply grow(HttpCall call) {
    call.requireOnlyParameters("total");
    int total =
        call.query("total")
            .filter(text -> text.matches("\\d{1,9}"))
            .map(Integer::parseInt)
            .orElseThrow(() ->
                new ProblemException(
                    400, "give the number of partitions in all, as in ?total=1200"));
    return switch (catalog.change(new MapChange.PlanPartitions(total), Timing.CLIENT_COMMIT)) {
      case Outcome.Accepted() -> HttpReply.json(202, Map.of("planned", total));
      case Outcome.Refused(String reason) -> throw new ProblemException(409, reason);
      case Outcome.Unknown() ->
          throw new ProblemException(
              503, "the catalog has no leader that answers. See 'depot status', and ask again");
    };
  }
}
