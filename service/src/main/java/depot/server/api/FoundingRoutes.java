package depot.server.api;

import depot.client.FoundingClient;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.membership.Bootstrap;
import depot.cluster.membership.FoundingAnswer;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import java.util.Map;

/// The route of `depot init`, which a node serves before it has a cluster.
public record FoundingRoutes(Bootstrap bootstrap) {
  public void addTo(Router router) {
    router.post(FoundingClient.PATH, Revisions.orStale(this::init));
  }

  private HttpReply init(HttpCall call) {
    call.requireOnlyParameters();
    ExpectedRevision expected = Revisions.expectedBy(call);
    FoundingAnswer answer = bootstrap.init(expected);
    return switch (answer.kind()) {
      case STALE -> throw new ExpectedRevision.StaleException(Long.parseLong(answer.detail()));
      case ORDERED -> HttpReply.json(202, Map.of("state", "founding", "reason", answer.detail()));
      case NOT_YET -> throw new ProblemException(503, answer.detail());
      case REFUSED -> throw new ProblemException(409, answer.detail());
      case EXISTS -> {
        // Only a caller that found the seeds empty has been told a revision.
        if (expected.revision() > 0) {
          yield HttpReply.json(200, Map.of("identity", answer.detail()));
        }
        throw new ProblemException(
                409,
                "cluster %s exists already, and nothing was changed. See 'depot status'"
                    .formatted(answer.detail()))
            .with("identity", answer.detail());
      }
    };
  }
}
