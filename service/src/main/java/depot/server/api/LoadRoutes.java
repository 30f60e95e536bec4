package depot.server.api;

import static depot.server.api.Revisions.orStale;
import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.Batch;
import depot.cluster.partition.PartitionLeaders;
import depot.cluster.partition.PartitionReply;
import depot.formats.LoadJson;
import depot.geometry.Weights;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import depot.store.Digest;
import depot.store.LoadBatch;
import depot.store.LoadQuery;
import depot.store.RestoreId;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// `/v1/loads`, and the loads of one partition: opening, filling and closing them.
public final class LoadRoutes {

  private static final int MAX_MANIFEST_BYTES = 512 << 10;
  private static final int PARTITIONS_AT_ONCE = 32;

  /// A page of the list ends with the partition that takes it to this many loads.
  private static final int MAX_LISTED_LOADS = 10_000;

  /// Or to this many records: see [Load#records].
  private static final int MAX_LISTED_RECORDS = 20_000;

  private static final int MAX_RECORDS_OF_A_PARTITION = 2_000;

  /// @param more whether further loads may follow the last
  record Page(List<Load> loads, boolean more) {}

  private final Topology topology;
  private final PartitionLeaders leaders;
  private final PartitionRoutes batches;
  private final ExportRoutes exports;

  public LoadRoutes(
      Topology topology, PartitionLeaders leaders, PartitionRoutes batches, ExportRoutes exports) {
    this.topology = topology;
    this.leaders = leaders;
    this.batches = batches;
    this.exports = exports;
  }

  public void addTo(Router router) {
    router
        .get("/v1/loads", this::list)
        .put("/v1/partitions/{p}/loads/{id}", orStale(this::open))
        .put("/v1/admin/partitions/{p}/loads/{id}", orStale(this::open))
        .put("/v1/partitions/{p}/loads/{id}/batches/{n}", this::save)
        .post("/v1/partitions/{p}/loads/{id}/close", orStale(this::close));
  }

  private HttpReply open(HttpCall call) throws InterruptedException {
    int partition = batches.partition(call);
    call.requireOnlyParameters();
    JsonNode opening = parse(() -> json(call, MAX_MANIFEST_BYTES));
    if (LoadPrivacy.of(call).isAlias(id(call))) {
      throw new ProblemException(
          409, "an alias can list or close its load, but opens none; give the load's own id");
    }
    LoadManifest manifest = parse(() -> LoadJson.readOpening(id(call), opening));
    requireRoom(partition, manifest.id(), parse(() -> LoadJson.readThousandths(opening)));
    if (manifest.restore()) {
      throw new ProblemException(400, "a restore is no load to open; run 'depot restore'");
    }
    LoadManifest entry =
        LoadJson.isUnnamed(manifest, opening) ? asFirst(call, partition, manifest) : manifest;
    PartitionReply answer =
        leaders.openLoad(partition, entry, Revisions.expectedBy(call), Timing.CLIENT_COMMIT);
    if (answer.kind() == PartitionReply.Kind.REJECTED
        || answer.kind() == PartitionReply.Kind.CONFLICT) {
      throw new ProblemException(409, LoadPrivacy.of(call).shownRefusal(answer.text(), id(call)));
    }
    Load opened = loads(partition, answer).getFirst();
    return HttpReply.json(200, LoadJson.write(LoadPrivacy.of(call).shown(opened, id(call), true)));
  }

  /// Otherwise a new load would save its first batches, and never finish.
  private void requireRoom(int partition, String id, long thousandths) throws InterruptedException {
    if (thousandths == 0) {
      return;
    }
    PartitionReply known =
        leaders.listLoads(partition, new LoadQuery("", id, "", ""), Timing.CLIENT_COMMIT);
    if (loads(partition, known).isEmpty() && thousandths > Weights.MAX - known.digest()) {
      throw new ProblemException(
          409,
          "the drops of partition %s may weigh %,d in all, and this load would take them past that, so it was not opened. Give weights in a larger unit, or use more partitions"
              .formatted(partition, Weights.MAX / Weights.UNIT));
    }
  }

  /// Below format level 7 the log cannot check that an unnamed load is the first. It still lets
  /// only one file have the id, and a named load that overtakes this one could as well have
  /// followed it.
  private LoadManifest asFirst(HttpCall call, int partition, LoadManifest manifest) {
    if (topology.map().formatLevel() >= FormatLevels.RELEASE_0_4) {
      return manifest.withOnlyIfFirst(true);
    }
    var loads = new ArrayList<Load>();
    for (String after = ""; ; after = loads.getLast().id()) {
      if (!loads.addAll(page(call, partition, new LoadQuery("", "", "", after)))) {
        break;
      }
    }
    boolean isNew = loads.stream().noneMatch(load -> load.id().equals(manifest.id()));
    Load.objectionToUnnamed(manifest.id(), loads)
        .or(() ->
            Optional.of(LoadManifest.UNNAMED_AWAITS_UPGRADE)
                .filter(_ -> isNew && manifest.id().equals(LoadManifest.UNNAMED)))
        .ifPresent(reason -> {
          throw new ProblemException(409, LoadPrivacy.of(call).shownRefusal(reason, id(call)));
        });
    return manifest;
  }

  private HttpReply save(HttpCall call) throws InterruptedException {
    int partition = batches.partition(call);
    String id = id(call);
    PartitionReply outcome =
        batches.submit(
            call,
            partition,
            id,
            true,
            batchId(call),
            batch -> leaders.save(partition, batch, position(call, batch), Timing.CLIENT_COMMIT),
            "sender");
    return batches.replyToBatch(
        call, partition, "batch %s of load '%s'".formatted(call.path("n"), id), outcome);
  }

  static Digest batchId(HttpCall call) {
    return LoadBatch.batchId(id(call), index(call));
  }

  private static int index(HttpCall call) {
    return parse(() -> Integer.parseInt(call.path("n")));
  }

  static LoadBatch position(HttpCall call, Batch batch) {
    int index = index(call);
    return parse(
        () -> new LoadBatch(id(call), index, batch.drops(), call.query("sender").orElse("")));
  }

  private HttpReply close(HttpCall call) throws InterruptedException {
    int partition = batches.partition(call);
    call.requireOnlyParameters();
    PartitionReply answer =
        leaders.closeLoad(
            partition, idOrAliased(call), Revisions.expectedBy(call), Timing.CLIENT_COMMIT);
    if (answer.kind() == PartitionReply.Kind.REJECTED) {
      throw new ProblemException(404, LoadPrivacy.of(call).shownRefusal(answer.text(), id(call)));
    }
    Load closed = loads(partition, answer).getFirst();
    return HttpReply.json(200, LoadJson.write(LoadPrivacy.of(call).shown(closed, id(call), false)));
  }

  /// The cursor `after` is `PARTITION:ID`.
  private HttpReply list(HttpCall call) {
    Optional<Integer> only = call.query("partition").map(batches::partition);
    String[] cursor = call.query("after").orElse(only.orElse(0) + ":").split(":", 2);
    int first = Math.max(batches.partition(cursor[0]), only.orElse(0));
    String afterId = cursor.length > 1 ? cursor[1] : "";
    LoadPrivacy privacy = LoadPrivacy.of(call);
    LoadQuery given = query(call, afterId);
    LoadQuery laterQuery = query(call, "");
    if (only.isEmpty()) {
      topology.refreshPartitions();
    }
    int end = only.map(partition -> partition + 1).orElse(topology.map().partitions());
    Page page =
        gather(
            first,
            end,
            // A client tells a full page by the records that it can see.
            partition ->
                privacy
                    .page(partition == first ? given : laterQuery, it -> page(call, partition, it))
                    .stream()
                    .map(Load::withoutFingerprints)
                    .toList());
    HttpReply reply =
        HttpReply.json(
            200,
            Map.of(
                "loads",
                privacy.shown(page.loads(), given).stream().map(LoadJson::write).toList()));
    return page.more() ? reply.withHeader("Link", linkAfter(call, page.loads().getLast())) : reply;
  }

  /// The first page of the loads of a range of partitions.
  static Page gather(int first, int end, IntFunction<List<Load>> firstLoadsOf) {
    var listed = new ArrayList<Load>();
    int records = 0;
    boolean more = false;
    for (int from = first; from < end && !more; from += PARTITIONS_AT_ONCE) {
      Iterator<Page> pages =
          IntStream.range(from, Math.min(from + PARTITIONS_AT_ONCE, end))
              .boxed()
              .gather(
                  Gatherers.mapConcurrent(
                      PARTITIONS_AT_ONCE,
                      (Integer partition) -> shortened(firstLoadsOf.apply(partition))))
              .toList()
              .iterator();
      while (!more && pages.hasNext()) {
        Page page = pages.next();
        listed.addAll(page.loads());
        records += page.loads().stream().mapToInt(Load::records).sum();
        more = page.more() || listed.size() >= MAX_LISTED_LOADS || records >= MAX_LISTED_RECORDS;
      }
    }
    return new Page(listed, more);
  }

  private static Page shortened(List<Load> loads) {
    int kept = 0;
    for (int records = 0; kept < loads.size() && records < MAX_RECORDS_OF_A_PARTITION; kept++) {
      records += loads.get(kept).records();
    }
    return new Page(
        List.copyOf(loads.subList(0, kept)),
        kept < loads.size() || kept == LoadQuery.MAX_LOADS_PER_PAGE);
  }

  private static LoadQuery query(HttpCall call, String afterId) {
    return parse(() ->
        new LoadQuery(
            call.query("state").orElse(""),
            call.query("id").orElse(""),
            call.query("sha256").orElse(""),
            afterId));
  }

  private List<Load> page(HttpCall call, int partition, LoadQuery query) {
    try {
      PartitionReply answer = leaders.listLoads(partition, query, Timing.CLIENT_READ);
      return loads(
          partition,
          answer.kind() == PartitionReply.Kind.UNKNOWN
              ? exports.rescueLoads(call, partition, query).orElse(answer)
              : answer);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new ProblemException(503, "the listing was interrupted; ask again");
    }
  }

  private static String linkAfter(HttpCall call, Load last) {
    String filters =
        Stream.of("partition", "state", "id", "sha256")
            .flatMap(name ->
                call
                    .query(name)
                    .map(it -> name + "=" + URLEncoder.encode(it, UTF_8) + "&")
                    .stream())
            .collect(Collectors.joining());
    return "</v1/loads?%safter=%s>; rel=\"next\""
        .formatted(
            filters,
            URLEncoder.encode(
                last.partition() + ":" + LoadPrivacy.of(call).cursorAfter(last), UTF_8));
  }

  static List<Load> loads(int partition, PartitionReply answer) {
    return switch (answer.kind()) {
      case DONE -> answer.loads();
      case FORGOTTEN -> throw new ProblemException(410, answer.text());
      case REJECTED, CONFLICT -> throw new ProblemException(409, answer.text());
      case BUSY, INCOMPLETE, REFUSED, UNKNOWN, NOT_LEADER, PASSED ->
          throw new ProblemException(
              answer.kind() == PartitionReply.Kind.BUSY ? 429 : 503,
              "partition %s is unavailable: %s. It is safe to ask again"
                  .formatted(partition, answer.text()));
    };
  }

  private static String idOrAliased(HttpCall call) {
    return LoadPrivacy.of(call).idOf(id(call));
  }

  private static String id(HttpCall call) {
    if (RestoreId.matches(call.path("id"))) {
      throw new ProblemException(
          409,
          "this id is a restore's, which only that restore can fill or end. If it was interrupted, run 'depot restore --resume'");
    }
    return parse(() -> LoadManifest.requireValidId(call.path("id")));
  }

  private static JsonNode json(HttpCall call, int limitBytes) {
    return JsonMapper.shared().readTree(call.body(limitBytes));
  }

  static <T> T parse(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (JacksonException notJson) {
      throw new ProblemException(
          400, "the body is not valid JSON: " + notJson.getOriginalMessage());
    } catch (NumberFormatException notNumber) {
      throw new ProblemException(400, "the batches of a load are numbered from 0");
    } catch (IllegalArgumentException bad) {
      throw new ProblemException(400, String.valueOf(bad.getMessage()));
    }
  }
}
