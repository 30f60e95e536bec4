package depot.server.api;

import static depot.server.api.PlanRoutes.orUnavailable;
import static depot.server.api.Revisions.orStale;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.RecordAdministration;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Topology;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// The routes that make partitions missing, or end that: restores, and accepted losses.
public record RecordRoutes(Topology topology, RecordAdministration administration) {
  private static final int MAX_BODY_BYTES = 256 << 10;

  public void addTo(Router router) {
    router
        .post("/v1/admin/restore/begin", orUnavailable(this::beginRestore))
        .post("/v1/admin/restore/abandon", orUnavailable(orStale(this::abandonRestore)))
        .post("/v1/admin/losses/accept", orUnavailable(orStale(this::acceptLosses)));
  }

  private HttpReply beginRestore(HttpCall call) throws ArchiveUnavailableException {
    call.requireOnlyParameters();
    requireLevel7();
    List<Integer> partitions = partitionsIn(call);
    if (!administration.beginRestore(partitions)) {
      throw new ProblemException(409, RecordAdministration.ABANDONED);
    }
    return listing(partitions);
  }

  private HttpReply abandonRestore(HttpCall call)
      throws ArchiveUnavailableException, InterruptedException {
    call.requireOnlyParameters("acceptRisk", "savedDrops");
    requireAcceptedRisk(call, "what the restore has not brought back would count as lost");
    String saved = call.query("savedDrops").orElse("0");
    if (!saved.matches("\\d{1,18}")) {
      throw new ProblemException(400, "savedDrops must be a number of drops");
    }
    requireLevel7();
    try {
      return listing(
          administration.abandonRestore(Revisions.expectedBy(call), Long.parseLong(saved)));
    } catch (RecordAdministration.AbandonRefusedException refusal) {
      throw new ProblemException(409, String.valueOf(refusal.getMessage()));
    }
  }

  private void requireLevel7() {
    topology
        .objectionToFormatLevel(FormatLevels.RELEASE_0_4)
        .ifPresent(reason -> {
          throw new ProblemException(409, reason);
        });
  }

  private HttpReply acceptLosses(HttpCall call)
      throws ArchiveUnavailableException, InterruptedException {
    Set<Integer> partitions = Set.copyOf(partitionsIn(call));
    call.requireOnlyParameters("acceptRisk");
    requireAcceptedRisk(
        call,
        "plans and backups would take these partitions as they stand, and count as complete without what those lack");
    try {
      return listing(administration.acceptLosses(partitions, Revisions.expectedBy(call)));
    } catch (RecordAdministration.SavedTwiceException refusal) {
      throw new ProblemException(409, String.valueOf(refusal.getMessage()));
    }
  }

  // acceptRisk gains complete plans again; there is no figure for that. Off, because those plans
  // lack drops. Turn it on after reading the status. See journal/decisions/partition-records.md.
  private void requireAcceptedRisk(HttpCall call, String risk) {
    if (!call.query("acceptRisk").equals(Optional.of("true"))) {
      throw new ProblemException(400, risk + ". To go on, add ?acceptRisk=true");
    }
  }

  private List<Integer> partitionsIn(HttpCall call) {
    topology.refreshPartitions();
    int count = topology.map().plannedPartitions();
    var refusal =
        new ProblemException(
            400, "the body must be {\"partitions\": [...]}, with numbers from 0 to " + (count - 1));
    try {
      JsonNode list = JsonMapper.shared().readTree(call.body(MAX_BODY_BYTES)).path("partitions");
      if (!list.isArray()
          || !list.valueStream()
              .allMatch(it -> it.isInt() && it.asInt() >= 0 && it.asInt() < count)) {
        throw refusal;
      }
      List<Integer> named = list.valueStream().map(JsonNode::asInt).distinct().sorted().toList();
      if (!named.isEmpty() && named.getLast() >= topology.map().partitions()) {
        throw new ProblemException(
            503, "partition %s is still being added; ask again".formatted(named.getLast()));
      }
      return named;
    } catch (JacksonException _) {
      throw refusal;
    }
  }

  private static HttpReply listing(Collection<Integer> partitions) {
    return HttpReply.json(200, Map.of("partitions", partitions));
  }
}
