package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.DropBinary;
import depot.formats.GeoJsonPolygons;
import depot.formats.RequestIntegrity;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.spatial.Area;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Saves batches in a cluster's partitions, and reads their drops back. Safe for any number of
/// threads; [BatchUploader] keeps many batches in flight.
public final class PartitionClient {
  /// On the reply to a batch: the URL of the partition's leader, where the next is best sent.
  public static final String LEADER_HEADER = "Depot-Leader";

  /// On the first page of an export: the catalog did not answer, so a loss would go unnoticed.
  public static final String UNCHECKED_HEADER = "Depot-Unchecked";

  /// As a `Prefer` header: an unchecked export may also lack acknowledged batches.
  public static final String RESCUE = "rescue";

  /// How many drops come before a page that was asked for with `skip`.
  public static final String SKIPPED_HEADER = "Depot-Skipped";

  private static final long MAX_SKIP = 999_999_999_999_999_999L;

  /// On a batch: the space of its drops, which the binary form does not tell.
  public static final String SPACE_HEADER = "Depot-Space";

  /// A page of drops as the bytes of a [Segment].
  public static final String SEGMENT_MEDIA_TYPE = "application/vnd.depot.segment";

  /// A page of drops with fewer [rows][Segment#toDrops] is the last. Any other links to the next.
  public static final int PAGE_PLACES = 65_536;

  /// By then a paused leader has been replaced, and another node can do better.
  private static final Duration SMALL_BATCH_TIMEOUT = Duration.ofMillis(2500);

  /// The second node then has the batch by the time that a paused leader's successor is elected.
  private static final Duration SMALL_BATCH_HEDGE_DELAY = Duration.ofMillis(300);

  private static final int MIN_BYTES_PER_MILLISECOND = 50;
  private static final int USUAL_BYTES_PER_MILLISECOND = 5_000;

  /// On a page of drops, once its partition has split. `Depot-Version` is then that shard's.
  public static final String SHARD_HEADER = "Depot-Shard";

  /// What never changes about a cluster. Its partitions are numbered from 0.
  public record Shape(Space space, int partitions) {}

  /// One version of a partition.
  ///
  /// @param digest of its history up to that version, in 16 hexadecimal digits, as a plan shows it
  /// @param currentVersion includes every batch acknowledged before the call
  public record VersionInfo(int partition, long version, String digest, long currentVersion) {}

  private final ClusterConnection connection;

  public PartitionClient(ClusterConnection connection) {
    this.connection = connection;
  }

  public Shape shape() throws IOException {
    JsonNode shape = shapeJson();
    return new Shape(Space.named(shape.path("space").asString()), shape.path("partitions").asInt());
  }

  /// The numbers of partitions, as the catalog has confirmed them.
  ///
  /// @param open those that take batches
  /// @param planned those and the ones that are being added
  public record Counts(int open, int planned) {}

  /// Counts every partition that was added before the call. Unlike [#shape], it fails while the
  /// catalog does not answer.
  public Counts confirmedCounts() throws IOException {
    JsonNode shape =
        ClusterConnection.json(
            connection.send(ApiRequest.get("/v1/partitions?confirmed=true")),
            "space",
            "partitions");
    int open = shape.path("partitions").asInt();
    return new Counts(open, shape.path("planned").asInt(open));
  }

  /// The number of partitions when the plan with this id was published. For 0, which is no
  /// published plan, it is the present number.
  public int partitionsAt(long plan) throws IOException {
    JsonNode shape = shapeJson();
    return shape
        .path("earlier")
        .valueStream()
        .filter(earlier -> plan > 0 && plan <= earlier.path("lastPlan").asLong())
        .findFirst()
        .orElse(shape)
        .path("partitions")
        .asInt();
  }

  /// Where a drop must be for its batch to be saved, if the cluster has such a limit.
  public Optional<Area> allowedArea() throws IOException {
    JsonNode shape = shapeJson();
    return shape
        .optional("allowedArea")
        .map(json ->
            GeoJsonPolygons.read("the allowed area", json.toString().getBytes(UTF_8), _ -> {}))
        .map(
            polygons -> new Area(Space.named(shape.path("space").asString()), polygons, List.of()));
  }

  private JsonNode shapeJson() throws IOException {
    return ClusterConnection.json(
        connection.send(ApiRequest.get("/v1/partitions")), "space", "partitions");
  }

  /// Saves a batch exactly once, however often it has to be sent, now or by a later call.
  ///
  /// @param id of the caller's choosing, and never used for other drops in this partition
  /// @throws ClusterException with status 409 if the id was used for other drops, or 400 if they
  ///   are not of the cluster's space. With 410 the id was saved, and a purge has forgotten with
  ///   which drops: do not send it again
  /// @throws IOException otherwise, the batch may or may not be saved: call again with the same id
  public BatchAcknowledgment save(int partition, String id, Points drops) throws IOException {
    return save(partition, id, Drops.of(drops));
  }

  /// The same for drops that may have weights and dates, with one drop to a row. Others under the
  /// same id are other drops.
  ///
  /// @throws ClusterException also with status 409 if the cluster is too old for them
  public BatchAcknowledgment save(int partition, String id, Drops drops) throws IOException {
    return put(partition, batchPath(partition, id), id.getBytes(UTF_8), drops);
  }

  /// The same for a batch of a stream, whose query may name its offsets.
  void save(int partition, String id, String query, Drops drops) throws IOException {
    var _ = put(partition, batchPath(partition, id) + query, id.getBytes(UTF_8), drops);
  }

  /// The cluster's; 0 from a node of release 0.3 or earlier, which does not say.
  public int formatLevel() throws IOException {
    return shapeJson().path("formatLevel").asInt(0);
  }

  private static String batchPath(int partition, String id) {
    return "/v1/partitions/" + partition + "/batches/" + pathSegment(id);
  }

  /// @param receiptId the bytes whose hash chooses the batch's shard
  BatchAcknowledgment put(int partition, String path, byte[] receiptId, Drops drops)
      throws IOException {
    byte[] block = DropBinary.encode(drops);
    ApiRequest request =
        ApiRequest.of("PUT", path, DropBinary.MEDIA_TYPE, block)
            .withHeader(SPACE_HEADER, drops.space().toString())
            .withTimeout(SMALL_BATCH_TIMEOUT.plusMillis(block.length / MIN_BYTES_PER_MILLISECOND))
            .hedgedAfter(
                SMALL_BATCH_HEDGE_DELAY.plusMillis(block.length / USUAL_BYTES_PER_MILLISECOND));
    long idHash = ByteBuffer.wrap(RequestIntegrity.sha256(receiptId)).getLong();
    HttpResponse<byte[]> reply = connection.sendBatch(request, partition, idHash);
    JsonNode saved = ClusterConnection.json(reply);
    long version = wholeNumber(saved, "version");
    long shard = saved.has("shard") ? wholeNumber(saved, "shard") : 0;
    if (version < 1
        || shard < 0
        || shard > ShardId.MAX_NUMBER
        || wholeNumber(saved, "partition") != partition
        || wholeNumber(saved, "drops") != drops.size()) {
      throw ClusterConnection.notFromNode(reply);
    }
    var acknowledgment = new BatchAcknowledgment(partition, version, drops.size(), (int) shard);
    connection
        .routes()
        .note(
            acknowledgment,
            reply.headers().firstValue("Idempotent-Replayed").isPresent(),
            reply.headers().firstValue(LEADER_HEADER).flatMap(it -> connection.learn(it, reply)));
    return acknowledgment;
  }

  /// Negative if the member is absent, or of another type.
  static long wholeNumber(JsonNode reply, String member) {
    return reply.path(member).isIntegralNumber() ? reply.path(member).asLong(-1) : -1;
  }

  static String pathSegment(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  static Optional<String> nextPage(HttpResponse<?> page) {
    return page.headers().firstValue("Link").map(link -> link.substring(1, link.indexOf('>')));
  }

  /// A version of a partition's first shard.
  ///
  /// @throws ClusterException with status 404 if it has not reached the version
  public VersionInfo version(int partition, long version) throws IOException {
    return version(ShardId.root(partition), version);
  }

  /// The same for any shard. The status is also 404 if there is no such shard.
  public VersionInfo version(ShardId shard, long version) throws IOException {
    JsonNode info =
        connection.getJson(
            "/v1/partitions/%s/versions/%s%s"
                .formatted(
                    shard.partition(), version, shard.isRoot() ? "" : "?shard=" + shard.number()));
    return JsonMapper.shared().treeToValue(info, VersionInfo.class);
  }

  /// Passes on the drops of a partition at a version that a recent plan named, page by page. After
  /// a loss, that number may stand for other drops: see [#export(Coverage.Entry, long, long,
  /// Consumer)].
  ///
  /// @throws ClusterException with status 410 if the version is no longer kept
  public void export(int partition, long version, Consumer<Segment> pages) throws IOException {
    var _ =
        export(
            page(
                "/v1/partitions/%s/drops?version=%s".formatted(partition, version),
                Optional.empty()),
            pages,
            Optional.empty());
  }

  /// The same for the rows whose first drop is numbered from `from`, and below `to`, in the order
  /// of the pages. Ranges that adjoin have each row once.
  public void export(int partition, long version, long from, long to, Consumer<Drops> rows)
      throws IOException {
    export(skipping(partition, "version=" + version, from), from, to, rows);
  }

  /// The same for exactly the drops of one shard that a plan covered. Only a plan too old to have
  /// digests is matched by its version alone.
  ///
  /// @throws ClusterException with status 410 if the version is no longer kept, or was lost
  public void export(Coverage.Entry covered, long from, long to, Consumer<Drops> rows)
      throws IOException {
    export(skipping(covered, from), from, to, rows);
  }

  private void export(ApiRequest firstPage, long from, long to, Consumer<Drops> rows)
      throws IOException {
    HttpResponse<byte[]> page = connection.send(firstPage);
    long passed = page.headers().firstValueAsLong(SKIPPED_HEADER).orElse(0);
    while (true) {
      Drops all = Segment.open(MemorySegment.ofArray(page.body())).toDrops();
      int first = 0;
      int end = 0;
      while (end < all.size() && passed < to) {
        first += passed < from ? 1 : 0;
        passed += all.count(end++);
      }
      rows.accept(end - first == all.size() ? all : all.slice(first, end));
      Optional<String> next = nextPage(page);
      if (next.isEmpty()) {
        requireLast(page, all.size());
      }
      if (next.isEmpty() || passed >= to) {
        return;
      }
      page = connection.send(pageRequest(next.get()));
    }
  }

  /// Has the replicas of a partition's first shard keep a version as if it had just been read.
  public void renew(int partition, long version) throws IOException {
    renew(new Coverage.Entry(partition, version, 0));
  }

  /// The same for any shard.
  public void renew(Coverage.Entry covered) throws IOException {
    var _ = connection.send(skipping(covered, MAX_SKIP));
  }

  private static ApiRequest skipping(Coverage.Entry covered, long drops) {
    return skipping(
        covered.partition(),
        "shard=%s&version=%s%s"
            .formatted(
                covered.shard().number(),
                covered.version(),
                covered.digest() == 0 ? "" : "&digest=%016x".formatted(covered.digest())),
        drops);
  }

  private static ApiRequest skipping(int partition, String query, long drops) {
    return pageRequest(
        "/v1/partitions/%s/drops?%s%s"
            .formatted(partition, query, drops == 0 ? "" : "&skip=" + Math.min(drops, MAX_SKIP)));
  }

  private static ApiRequest pageRequest(String path) {
    return ApiRequest.get(path).withHeader("Accept", SEGMENT_MEDIA_TYPE);
  }

  private static void requireLast(HttpResponse<byte[]> page, int rows) throws IOException {
    if (page.headers().firstValue("Depot-Version").isEmpty() || rows >= PAGE_PLACES) {
      throw new IOException(
          "the page of drops from %s lacks a node's headers, so it may not be the last. Any proxy must pass on Link and Depot-Version"
              .formatted(page.uri().getAuthority()));
    }
  }

  /// Passes on the drops of a partition, with every batch acknowledged before this call, and
  /// returns their version: the sum of its shards'.
  public long exportCurrent(int partition, Consumer<Segment> pages) throws IOException {
    return export(page(currentPage(partition), Optional.empty()), pages, Optional.empty());
  }

  /// The same, but empty, with no page passed on, if the partition has split. See [#shardCut].
  ///
  /// @param onUnchecked is run if the catalog could not say whether the partition has lost changes.
  ///   The export may then lack the latest batches too
  public OptionalLong exportUnlessSplit(
      int partition, Consumer<Segment> pages, Runnable onUnchecked) throws IOException {
    HttpResponse<byte[]> first = page(currentPage(partition), Optional.of(onUnchecked));
    return first.headers().firstValue(SHARD_HEADER).isPresent()
        ? OptionalLong.empty()
        : OptionalLong.of(export(first, pages, Optional.of(onUnchecked)));
  }

  /// A cut of all a partition's shards, in order, with every batch acknowledged before this call
  /// and no half of an erasure. [Renew][#renew(Coverage.Entry)] those that wait to be read.
  ///
  /// @param onUnchecked as for [#exportUnlessSplit]
  /// @param onUnfinishedErasure if the cut is unchecked, it may have half of one after all. This
  ///   then gets the id of its receipt in shard 0, which a backup must leave out
  public List<Coverage.Entry> shardCut(
      int partition, Runnable onUnchecked, Consumer<String> onUnfinishedErasure)
      throws IOException {
    HttpResponse<byte[]> reply =
        connection.send(
            ApiRequest.get("/v1/partitions/%s/shards".formatted(partition))
                .withHeader("Prefer", RESCUE));
    reply.headers().firstValue(UNCHECKED_HEADER).ifPresent(_ -> onUnchecked.run());
    JsonNode cut = ClusterConnection.json(reply, "shards");
    cut.optional("unfinishedErasure").map(JsonNode::asString).ifPresent(onUnfinishedErasure);
    return cut.path("shards")
        .valueStream()
        .map(it ->
            new Coverage.Entry(
                new ShardId(partition, it.path("shard").asInt()),
                it.path("version").asLong(),
                it.path("drops").asLong(),
                HexFormat.fromHexDigitsToLong(it.path("digest").asString())))
        .toList();
  }

  /// Passes on the drops of one shard of a [#shardCut].
  public void exportPages(Coverage.Entry shard, Consumer<Segment> pages) throws IOException {
    var _ = export(connection.send(skipping(shard, 0)), pages, Optional.empty());
  }

  private static String currentPage(int partition) {
    return "/v1/partitions/%s/drops".formatted(partition);
  }

  private HttpResponse<byte[]> page(String path, Optional<Runnable> onUnchecked)
      throws IOException {
    ApiRequest request = pageRequest(path);
    return connection.send(
        onUnchecked.isPresent() ? request.withHeader("Prefer", RESCUE) : request);
  }

  /// Each page's link names the version of its shard's first.
  private long export(
      HttpResponse<byte[]> firstPage, Consumer<Segment> pages, Optional<Runnable> onUnchecked)
      throws IOException {
    var versionByShard = new HashMap<String, Long>();
    for (HttpResponse<byte[]> page = firstPage; ; ) {
      Segment places = Segment.open(MemorySegment.ofArray(page.body()));
      page.headers()
          .firstValue(UNCHECKED_HEADER)
          .flatMap(_ -> onUnchecked)
          .ifPresent(Runnable::run);
      pages.accept(places);
      Optional<String> next = nextPage(page);
      versionByShard.put(
          page.headers().firstValue(SHARD_HEADER).orElse("0"),
          page.headers().firstValueAsLong("Depot-Version").orElse(-1));
      if (next.isEmpty()) {
        requireLast(page, places.toDrops().size());
        return versionByShard.values().stream().mapToLong(Long::longValue).sum();
      }
      page = page(next.get(), onUnchecked);
    }
  }
}
