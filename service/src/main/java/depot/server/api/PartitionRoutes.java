package depot.server.api;

import depot.client.PartitionClient;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.Batch;
import depot.cluster.partition.DropExporter;
import depot.cluster.partition.PartitionLeaders;
import depot.cluster.partition.PartitionReply;
import depot.cluster.rpc.RpcEndpoint;
import depot.formats.ColumnMapping;
import depot.formats.DateSource;
import depot.formats.GeoJsonPolygons;
import depot.formats.RequestIntegrity;
import depot.formats.RowRules.Edition;
import depot.geometry.Days;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import depot.spatial.Area;
import depot.store.Digest;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/// `/v1/partitions`: how many there are, and the batches that are sent to each.
public final class PartitionRoutes {
  /// Saves or retracts a batch.
  interface BatchChange {
    PartitionReply apply(Batch batch) throws InterruptedException;
  }

  /// The parameters that say where a batch of CSV or JSON has its weights and dates.
  static final List<String> COLUMN_PARAMETERS =
      List.of("weightColumn", "dateColumn", "dateFormat", "date", "timeZone");

  private static final int MAX_ID_CHARS = 256;
  private static final Pattern NUMBER = Pattern.compile("\\d{1,9}");

  private final Topology topology;
  private final PartitionLeaders leaders;
  private final DropExporter exporter;
  private final Function<RpcEndpoint, String> urls;
  private final Optional<Area> allowedArea;
  private final Supplier<Optional<Instant>> calendar;

  public PartitionRoutes(
      Topology topology,
      PartitionLeaders leaders,
      DropExporter exporter,
      Function<RpcEndpoint, String> urls,
      List<Polygon> allowedArea,
      Supplier<Optional<Instant>> calendar) {
    this.calendar = calendar;
    this.allowedArea =
        allowedArea.isEmpty()
            ? Optional.empty()
            : Optional.of(Area.ofPlaces(topology.map().space(), allowedArea, List.of()));
    this.urls = urls;
    this.topology = topology;
    this.leaders = leaders;
    this.exporter = exporter;
  }

  public void addTo(Router router) {
    router.get("/v1/partitions", this::shape).put("/v1/partitions/{p}/batches/{id}", this::save);
  }

  private HttpReply shape(HttpCall call) {
    if (!call.query("confirmed").equals(Optional.of("true"))) {
      topology.refreshPartitions();
    } else if (!topology.confirmPartitions()) {
      throw new ProblemException(
          503,
          "the catalog does not answer, so partitions may have been added that this node does not know. See 'depot status'");
    }
    var map = topology.map();
    var shape =
        new TreeMap<String, Object>(
            Map.of("space", map.space().toString(), "partitions", map.partitions()));
    shape.put("formatLevel", map.formatLevel());
    if (map.plannedPartitions() > map.partitions()) {
      shape.put("planned", map.plannedPartitions());
    }
    if (!map.growth().earlier().isEmpty()) {
      shape.put("earlier", map.growth().earlier());
    }
    allowedArea.ifPresent(area -> shape.put("allowedArea", GeoJsonPolygons.toTree(area.within())));
    return HttpReply.json(200, shape);
  }

  private HttpReply save(HttpCall call) throws InterruptedException {
    int partition = partition(call);
    String id = id(call);
    String name = "batch '%s'".formatted(id);
    Digest hash = Batch.hashOf(id);
    Optional<StreamBatch> ofStream = StreamBatch.of(call, hash);
    if (ofStream.isPresent()) {
      return saveOfStream(call, partition, name, ofStream.get());
    }
    PartitionReply outcome =
        submit(
            call,
            partition,
            id,
            true,
            hash,
            batch -> leaders.save(partition, batch, Timing.CLIENT_COMMIT));
    if (outcome.kind() == PartitionReply.Kind.CONFLICT && !outcome.savedId(hash).equals(hash)) {
      throw StreamBatch.refusalWithoutOffsets(name, partition);
    }
    return replyToBatch(call, partition, name, outcome);
  }

  private HttpReply saveOfStream(HttpCall call, int partition, String name, StreamBatch stream)
      throws InterruptedException {
    // Before any replica is asked: one of an earlier release would let the batch pass an overlap.
    Optional<String> tooEarly = topology.objectionToFormatLevel(FormatLevels.RELEASE_0_5);
    if (tooEarly.isPresent()) {
      throw new ProblemException(503, "the batch names its offsets, and " + tooEarly.get());
    }
    PartitionReply outcome =
        submit(
            call,
            partition,
            id(call),
            true,
            stream.receiptId(),
            rows -> {
              Batch batch = stream.of(rows);
              if (stream.onlyIfSaved() && !hasCollision(partition, stream.receiptId())) {
                throw new ProblemException(
                    404, "%s of partition %s has none of these offsets".formatted(name, partition));
              }
              return leaders.save(partition, batch, Timing.CLIENT_COMMIT);
            },
            StreamBatch.FIRST_OFFSET,
            StreamBatch.LAST_OFFSET,
            StreamBatch.ONLY_IF_SAVED);
    if (outcome.kind() == PartitionReply.Kind.CONFLICT
        || outcome.kind() == PartitionReply.Kind.FORGOTTEN) {
      throw stream.refusal(name, partition, outcome);
    }
    return replyToBatch(call, partition, name, outcome);
  }

  private boolean hasCollision(int partition, Digest receiptId) {
    return exporter.hasCollision(partition, receiptId).orElseThrow(() -> unavailable(partition));
  }

  boolean hasSpans(int partition, Digest hash) {
    return exporter.hasSpans(partition, hash).orElseThrow(() -> unavailable(partition));
  }

  /// Of a batch or an erasure.
  static String id(HttpCall call) {
    String id = call.path("id");
    if (id.length() > MAX_ID_CHARS) {
      throw new ProblemException(
          400, "an id has at most %s characters, not %s".formatted(MAX_ID_CHARS, id.length()));
    }
    return id;
  }

  /// Reads the request's batch, and saves or retracts it.
  ///
  /// An id keeps its answer for ever, though the rules for reading a batch change. So if a body is
  /// refused, or conflicts, and its id has a receipt, its earlier readings are tried in its place.
  /// That can save nothing new: the partition compares it with the receipt.
  ///
  /// @param checkArea false for drops that were saved before
  /// @param receiptId the id under which the partition knows the batch
  /// @param otherParameters those that the query of a new batch may have, besides its columns
  /// @throws ProblemException 429, before the body is read, if the node has no room for the batch;
  ///   503 if the partition stays without a leader
  PartitionReply submit(
      HttpCall call,
      int partition,
      String id,
      boolean checkArea,
      Digest receiptId,
      BatchChange change,
      String... otherParameters)
      throws InterruptedException {
    Optional<PartitionReply> noLeader =
        leaders.awaitLeader(partition, receiptId, Timing.CLIENT_COMMIT);
    if (noLeader.isPresent()) {
      throw tryAgain(503, partition, noLeader.get());
    }
    Optional<PartitionReply> refusal = leaders.earlyRefusal(partition, receiptId);
    if (refusal.isPresent()) {
      throw tryAgain(429, partition, refusal.get());
    }
    Space space = topology.map().space();
    String type = call.header("Content-Type").orElse("");
    byte[] body = call.body(BatchBodyParser.MAX_BYTES);
    ColumnMapping columns = columns(call);
    // Release 0.1 had no weights or dates.
    Supplier<List<Batch>> asSaved =
        () ->
            Stream.concat(
                    BatchBodyParser.parseAsSaved(
                        space, id, type, body, columns, Edition.RELEASE_0_2)
                        .stream(),
                    columns.equals(ColumnMapping.DEFAULT)
                        ? BatchBodyParser.parseLiterally(space, id, type, body).stream()
                        : Stream.empty())
                .toList();

    Batch batch;
    try {
      if (checkArea) {
        call.requireOnlyParameters(
            Stream.concat(COLUMN_PARAMETERS.stream(), Stream.of(otherParameters))
                .toArray(String[]::new));
      }
      requireSpace(call, space);
      batch =
          BatchBodyParser.parse(
              space,
              id,
              type,
              body,
              columns,
              allowedArea.filter(_ -> checkArea),
              checkArea ? lastPlausibleDay() : Days.LAST);
    } catch (ProblemException unreadable) {
      List<Batch> readings =
          Stream.concat(
                  BatchBodyParser.parseAsSaved(space, id, type, body, columns, Edition.CURRENT)
                      .stream(),
                  asSaved.get().stream())
              .toList();
      if (readings.isEmpty() || !hasCollision(partition, receiptId)) {
        throw unreadable;
      }
      return untilOneMatches(readings, change).orElseThrow();
    }
    PartitionReply outcome = change.apply(batch);
    if (outcome.kind() != PartitionReply.Kind.CONFLICT) {
      return outcome;
    }
    List<Batch> others =
        asSaved.get().stream().filter(earlier -> !earlier.key().equals(batch.key())).toList();
    return untilOneMatches(others, change).orElse(outcome);
  }

  /// The first reply that is no conflict, or else the last.
  private static Optional<PartitionReply> untilOneMatches(List<Batch> readings, BatchChange change)
      throws InterruptedException {
    Optional<PartitionReply> reply = Optional.empty();
    for (Batch reading : readings) {
      reply = Optional.of(change.apply(reading));
      if (reply.get().kind() != PartitionReply.Kind.CONFLICT) {
        break;
      }
    }
    return reply;
  }

  /// A misspelling of these would lose weights or dates.
  private static ColumnMapping columns(HttpCall call) {
    List<String> alike =
        call.queryNames().stream()
            .filter(name -> name.matches("(?is).*weight.*|date.*|time.?zone|tz"))
            .toList();
    if (!COLUMN_PARAMETERS.containsAll(alike) || Set.copyOf(alike).size() < alike.size()) {
      throw new ProblemException(
          400,
          "name weights and dates once, as in ?weightColumn=kg&dateColumn=day; nothing was changed");
    }
    try {
      return ColumnMapping.DEFAULT
          .withWeight(call.query("weightColumn"))
          .withDates(
              DateSource.of(
                  call.query("dateColumn"),
                  call.query("dateFormat"),
                  call.query("date"),
                  call.query("timeZone")));
    } catch (IllegalArgumentException bad) {
      throw new ProblemException(400, bad.getMessage() + "; nothing was changed");
    }
  }

  private static void requireSpace(HttpCall call, Space space) {
    String stated = call.header(PartitionClient.SPACE_HEADER).orElse(space.toString());
    if (!stated.equals(space.toString())) {
      throw new ProblemException(
          400,
          "the batch is of space %s, but the cluster is of %s. Nothing of this batch was saved"
              .formatted(stated, space));
    }
  }

  /// @param name what to call the batch in an error
  HttpReply replyToBatch(HttpCall call, int partition, String name, PartitionReply outcome) {
    RemovalRoutes.refuseIfRetractedFirst(name, partition, outcome, formatLevel());
    return switch (outcome.kind()) {
      case DONE ->
          outcome.replayed()
              ? acknowledge(call, partition, outcome).withHeader("Idempotent-Replayed", "true")
              : acknowledge(call, partition, outcome);
      case CONFLICT -> throw withShard(outcome, conflict(name, partition, outcome));
      case FORGOTTEN ->
          throw withShard(
              outcome,
              new ProblemException(
                      410,
                      "%s of partition %s was saved, as version %s, and a purge has since forgotten its rows, so these cannot be compared with them. Nothing was added. If they are the same, do not send them again; other drops need a new id"
                          .formatted(name, partition, outcome.version()))
                  .with("partition", partition)
                  .with("version", outcome.version())
                  .with("drops", outcome.drops()));
      case REJECTED -> throw new ProblemException(409, outcome.text());
      case BUSY -> throw tryAgain(429, partition, outcome);
      case INCOMPLETE, REFUSED, UNKNOWN, NOT_LEADER, PASSED ->
          throw tryAgain(503, partition, outcome);
    };
  }

  /// A leader of release 0.3 does not say how many drops were saved.
  private static ProblemException conflict(String name, int partition, PartitionReply outcome) {
    ProblemException conflict =
        new ProblemException(
                409,
                "%s of partition %s was saved with other drops, as version %s. To change its places, weights or dates, retract it first, and then use a new id"
                    .formatted(name, partition, outcome.version()))
            .with("version", outcome.version());
    return outcome.drops() > 0 ? conflict.with("drops", outcome.drops()) : conflict;
  }

  /// A version is a shard's.
  static ProblemException withShard(PartitionReply outcome, ProblemException problem) {
    return outcome.shard() == 0 ? problem : problem.with("shard", outcome.shard());
  }

  private HttpReply acknowledge(HttpCall call, int partition, PartitionReply outcome) {
    var body =
        JsonMapper.shared()
            .createObjectNode()
            .put("partition", partition)
            .put("version", outcome.version())
            .put("drops", outcome.drops());
    HttpReply reply =
        HttpReply.json(200, outcome.shard() == 0 ? body : body.put("shard", outcome.shard()));
    return outcome
        .leader()
        .filter(_ -> mayBeToldAddresses(call))
        .flatMap(topology.map()::member)
        .map(leader ->
            reply.withHeader(PartitionClient.LEADER_HEADER, urls.apply(leader.endpoint())))
        .orElse(reply);
  }

  /// For a client behind a proxy or a forwarded port, a node's address may lead elsewhere. So it is
  /// told one only if it checks whose that is. `Host` proves nothing: a proxy may rewrite it.
  private static boolean mayBeToldAddresses(HttpCall call) {
    return call.header(RequestIntegrity.IDENTITY_HEADER).isPresent();
  }

  private static ProblemException tryAgain(int status, int partition, PartitionReply outcome) {
    return new ProblemException(
        status,
        "partition %s has not confirmed the batch: %s. Send it again under the same id"
            .formatted(partition, outcome.text()));
  }

  static ProblemException unavailable(int partition) {
    return new ProblemException(503, "partition " + partition + " is unavailable");
  }

  int formatLevel() {
    return topology.map().formatLevel();
  }

  int partition(HttpCall call) {
    return partition(call.path("p"));
  }

  int partition(String name) {
    int partition = plannedPartition(name);
    if (partition >= topology.map().partitions()) {
      throw new ProblemException(
          503, "partition %s is being added: see 'depot status'".formatted(partition));
    }
    return partition;
  }

  /// Also admits a partition that is being added.
  int plannedPartition(String name) {
    int partition = NUMBER.matcher(name).matches() ? Integer.parseInt(name) : Integer.MAX_VALUE;
    if (partition >= topology.map().partitions()
        && partition < ClusterConfig.MAX_PARTITIONS
        && !topology.confirmPartitions()) {
      throw new ProblemException(
          503,
          "this node knows no partition %s, and the catalog does not answer whether it has been added. See 'depot status'"
              .formatted(partition));
    }
    var map = topology.map();
    if (partition >= map.plannedPartitions()) {
      throw new ProblemException(
          404,
          "there is no partition '%s'; they go from 0 to %s".formatted(name, map.partitions() - 1));
    }
    return partition;
  }

  /// While the date is not known, no batch is refused for its own.
  private int lastPlausibleDay() {
    return calendar
        .get()
        .map(now -> Days.lastPlausible(InstantSource.fixed(now)))
        .orElse(Days.LAST);
  }
}
