package depot.server.api;

import depot.client.RemovalAcknowledgment;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.Batch;
import depot.cluster.partition.PartitionLeaders;
import depot.cluster.partition.PartitionReply;
import depot.cluster.partition.PurgePoint;
import depot.cluster.purge.NodePurge;
import depot.files.PolygonValidator;
import depot.formats.GeoJsonPolygons;
import depot.geometry.Polygon;
import depot.plan.Scope;
import depot.plan.ShardId;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Retractions of batches and erasures of areas, in one partition at a time; and the steps of a
/// purge.
public final class RemovalRoutes {
  /// An erasure is one log entry, and stays in every checkpoint of a partition that it takes from.
  private static final int MAX_VERTICES = 50_000;

  private static final int MAX_BODY_BYTES = 4 << 20;

  private final ParseLimiter parsing = new ParseLimiter(Timing.CLIENT_READ);
  private final Topology topology;
  private final PartitionLeaders leaders;
  private final PartitionRoutes batches;
  private final NodePurge purge;

  public RemovalRoutes(
      Topology topology, PartitionLeaders leaders, PartitionRoutes batches, NodePurge purge) {
    this.purge = purge;
    this.topology = topology;
    this.leaders = leaders;
    this.batches = batches;
  }

  public void addTo(Router router) {
    router
        .post("/v1/partitions/{p}/batches/{id}/retract", this::retractBatch)
        .post(
            "/v1/partitions/{p}/loads/{id}/batches/{n}/retract",
            Revisions.orStale(this::retractBatchOfLoad))
        .put("/v1/partitions/{p}/erasures/{id}", Revisions.orStale(this::erase))
        .post("/v1/admin/partitions/{p}/purge", this::beginPurge)
        .post("/v1/admin/nodes/{id}/purge", Revisions.orStale(this::purgeNode));
  }

  private HttpReply retractBatch(HttpCall call) throws InterruptedException {
    int partition = batches.partition(call);
    String id = PartitionRoutes.id(call);
    PartitionReply outcome =
        batches.submit(
            call,
            partition,
            id,
            false,
            Batch.hashOf(id),
            batch ->
                leaders.retract(
                    partition,
                    batch,
                    Optional.empty(),
                    isDryRetraction(call),
                    Timing.CLIENT_COMMIT));
    if (outcome.kind() == PartitionReply.Kind.DONE && outcome.version() == 0) {
      if (batches.hasSpans(partition, Batch.hashOf(id))) {
        throw new ProblemException(
            409,
            "batch '%s' of partition %s is a stream's, saved by offsets, so no drop was taken. Erase its rows, or let them expire"
                .formatted(id, partition));
      }
      throw new ProblemException(
          404,
          "partition %s has no batch '%s', so no drop was taken. %s"
              .formatted(
                  partition,
                  id,
                  batches.formatLevel() >= FormatLevels.RELEASE_0_5
                      ? "After a retraction that is no dry run, it refuses that id"
                      : "If it may still be on its way, send it until it is acknowledged, and then retract it"));
    }
    return reply(partition, "batch '%s' was saved with other drops".formatted(id), outcome);
  }

  /// Only a retraction that found no batch leaves a receipt of no drops under its id.
  ///
  /// @param outcome of saving a batch
  static void refuseIfRetractedFirst(
      String name, int partition, PartitionReply outcome, int formatLevel) {
    boolean taken =
        outcome.kind() == PartitionReply.Kind.CONFLICT
            || outcome.kind() == PartitionReply.Kind.FORGOTTEN;
    if (taken && outcome.drops() == 0 && formatLevel >= FormatLevels.RELEASE_0_5) {
      throw new ProblemException(
          409,
          "%s of partition %s was retracted before it arrived, so it was not saved. To save these drops, use a new id"
              .formatted(name, partition));
    }
  }

  private HttpReply retractBatchOfLoad(HttpCall call) throws InterruptedException {
    int partition = batches.partition(call);
    PartitionReply outcome =
        batches.submit(
            call,
            partition,
            call.path("id"),
            false,
            LoadRoutes.batchId(call),
            batch ->
                leaders.retract(
                    partition,
                    batch,
                    Optional.of(LoadRoutes.position(call, batch)),
                    isDryRetraction(call),
                    Revisions.expectedBy(call),
                    Timing.CLIENT_COMMIT));
    return reply(
        partition,
        "batch %s of load '%s' was saved with other drops"
            .formatted(call.path("n"), call.path("id")),
        outcome);
  }

  private HttpReply erase(HttpCall call) throws InterruptedException {
    int partition = batches.partition(call);
    String id = PartitionRoutes.id(call);
    List<Polygon> polygons = parsing.parse(call.body(MAX_BODY_BYTES), this::polygons);
    var guard =
        GuardedRemoval.of(
            call, leaders, partition, GuardedRemoval.Type.ERASURE, batches.formatLevel());
    ExpectedRevision expected = Revisions.expectedBy(call);
    GuardedRemoval.Removal erasure = erasure(id, polygons, expected);
    PartitionReply outcome = guard.submit(erasure);
    HttpReply reply =
        reply(
            outcome,
            guard.describe(
                outcome, erasure, "erasure '%s' was made with other polygons".formatted(id)));
    // A partition that is younger than the erasure answers with version 0.
    if (guard.dryRun() || (!outcome.replayed() && outcome.version() > 0)) {
      return reply;
    }
    PartitionReply left =
        erasure(UUID.randomUUID().toString(), polygons, expected)
            .submit(partition, true, 0, Timing.CLIENT_COMMIT);
    if (left.kind() != PartitionReply.Kind.DONE) {
      throw new ProblemException(
          left.kind() == PartitionReply.Kind.REJECTED ? 409 : 503,
          "erasure '%s' was made before, but partition %s could not count the drops that remain: %s"
              .formatted(id, partition, left.text()));
    }
    return reply.withHeader(RemovalAcknowledgment.REMAINING_HEADER, String.valueOf(left.drops()));
  }

  private GuardedRemoval.Removal erasure(
      String id, List<Polygon> polygons, ExpectedRevision expected) {
    List<Polygon> whole = Polygon.withSeams(topology.map().space(), polygons);
    return (partition, dryRun, limit, timeout) -> {
      PartitionReply outcome =
          leaders.erase(partition, id, whole, dryRun, expected, limit, timeout);
      // A receipt holds the hash of its polygons, which lack the seams if release 0.2.0 stored it.
      return outcome.kind() == PartitionReply.Kind.CONFLICT && whole.size() > polygons.size()
          ? leaders.erase(partition, id, polygons, dryRun, expected, limit, timeout)
          : outcome;
    };
  }

  private HttpReply beginPurge(HttpCall call) throws InterruptedException {
    call.requireOnlyParameters();
    int partition = batches.partition(call);
    // The other shards follow in the nodes' steps.
    PartitionReply walked = leaders.walks().finish(partition, Timing.CLIENT_COMMIT);
    Optional<PurgePoint> begun =
        walked.kind() == PartitionReply.Kind.DONE
            ? leaders.beginPurge(ShardId.root(partition), Timing.CLIENT_COMMIT)
            : Optional.empty();
    return HttpReply.json(
        200,
        begun.orElseThrow(() ->
            new ProblemException(
                503,
                "partition %s takes no writes now; it is safe to ask again".formatted(partition))));
  }

  private HttpReply purgeNode(HttpCall call) {
    call.requireOnlyParameters();
    String node = call.path("id");
    if (topology.map().member(node).isEmpty()) {
      throw new ProblemException(404, "there is no node '%s'".formatted(node));
    }
    NodePurge.Request request;
    try {
      request =
          JsonMapper.shared()
              .readerFor(NodePurge.Request.class)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(call.body(MAX_BODY_BYTES));
    } catch (JacksonException bad) {
      throw new ProblemException(400, "the body is not a purge: " + bad.getOriginalMessage());
    }
    if (request == null) {
      throw new ProblemException(400, "the body is null");
    }
    return HttpReply.json(200, purge.ask(node, request, Revisions.expectedBy(call)));
  }

  private List<Polygon> polygons(byte[] body) {
    List<Polygon> polygons;
    try {
      polygons =
          GeoJsonPolygons.read("the body", body, new PolygonValidator(topology.map().space()));
      new Scope(List.of(), polygons, List.of()).requireIn(topology.map().space());
    } catch (IllegalArgumentException bad) {
      throw new ProblemException(400, bad.getMessage() + "; nothing was erased");
    }
    int vertices = polygons.stream().mapToInt(Polygon::vertices).sum();
    if (vertices > MAX_VERTICES) {
      throw new ProblemException(
          400,
          "an erasure has at most %s vertices, not %s; simplify the polygons, or erase a few at a time"
              .formatted(MAX_VERTICES, vertices));
    }
    return polygons;
  }

  /// Whether the removal is a dry run.
  private static boolean isDryRetraction(HttpCall call) {
    return isDryRun(
        call,
        Stream.concat(Stream.of("dryRun"), PartitionRoutes.COLUMN_PARAMETERS.stream())
            .toArray(String[]::new));
  }

  /// @param parameters all that the route takes
  static boolean isDryRun(HttpCall call, String... parameters) {
    call.requireOnlyParameters(parameters);

    // Gains a count before a removal that cannot be undone; its benefit was not measured. Off,
    // because it removes nothing. Turn it on before any untried removal. See
    // journal/bugs/misspelt-dry-run.md.
    return switch (call.query("dryRun").orElse("false")) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new ProblemException(400, "dryRun is true or false; nothing was changed");
    };
  }

  private static HttpReply reply(int partition, String conflict, PartitionReply outcome) {
    return reply(outcome, describe(partition, conflict, outcome));
  }

  static HttpReply reply(PartitionReply outcome, ObjectNode body) {
    HttpReply reply = HttpReply.json(200, body);
    return outcome.replayed() ? reply.withHeader("Idempotent-Replayed", "true") : reply;
  }

  /// @param conflict what to say if the id is known with other content
  /// @throws ProblemException unless it is done
  static ObjectNode describe(int partition, String conflict, PartitionReply outcome) {
    return switch (outcome.kind()) {
      case DONE -> {
        ObjectNode body =
            JsonMapper.shared()
                .createObjectNode()
                .put("partition", partition)
                .put("version", outcome.version())
                .put("removed", outcome.drops());
        // A batch that was never saved is in no shard, and the leaf that says so changes by splits.
        yield outcome.shard() == 0 || outcome.version() == 0
            ? body
            : body.put("shard", outcome.shard());
      }
      case CONFLICT ->
          throw PartitionRoutes.withShard(
              outcome,
              new ProblemException(
                      409,
                      "%s, as version %s of partition %s; nothing was changed"
                          .formatted(conflict, outcome.version(), partition))
                  .with("version", outcome.version()));
      case REJECTED, FORGOTTEN -> throw new ProblemException(409, outcome.text());
      case BUSY, INCOMPLETE, REFUSED, UNKNOWN, NOT_LEADER, PASSED ->
          throw new ProblemException(
              outcome.kind() == PartitionReply.Kind.BUSY ? 429 : 503,
              "partition %s has not confirmed the removal: %s. It is safe to send it again"
                  .formatted(partition, outcome.text()));
    };
  }
}
