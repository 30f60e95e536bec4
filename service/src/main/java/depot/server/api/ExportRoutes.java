package depot.server.api;

import depot.client.PartitionClient;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.DropExporter;
import depot.cluster.partition.PartitionLeaders;
import depot.cluster.partition.PartitionReply;
import depot.index.Segment;
import depot.index.SkippedDrops;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import depot.store.Digest;
import depot.store.LoadQuery;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/// A partition's versions, with their drops and receipts.
public final class ExportRoutes {
  /// A page is up to 7 MB, while it is being made. Once made, it is charged to its caller alone.
  private static final int MAX_PAGES_IN_FLIGHT = 16;

  /// Says why plans treat a pinned partition as missing, if they do.
  public interface ExportCheck {
    Optional<String> objectionTo(Coverage pinned, Runnable onUnchecked)
        throws ArchiveUnavailableException;
  }

  private record Wanted(long version, Optional<Long> digest) {}

  private final Semaphore pagesInFlight = new Semaphore(MAX_PAGES_IN_FLIGHT, true);
  private final Topology topology;
  private final PartitionLeaders leaders;
  private final PartitionRoutes partitions;
  private final DropExporter exporter;
  private final ExportCheck exportCheck;

  public ExportRoutes(
      Topology topology,
      PartitionLeaders leaders,
      PartitionRoutes partitions,
      DropExporter exporter,
      ExportCheck exportCheck) {
    this.topology = topology;
    this.leaders = leaders;
    this.partitions = partitions;
    this.exporter = exporter;
    this.exportCheck = exportCheck;
  }

  public void addTo(Router router) {
    router
        .get("/v1/partitions/{p}/receipts", this::receipts)
        .get("/v1/partitions/{p}/drops", this::export)
        .get("/v1/partitions/{p}/versions/{version}", this::describeVersion);
  }

  private HttpReply receipts(HttpCall call) {
    int partition = partitions.partition(call);
    long version = version(call.query("version").orElse(""));
    Optional<String> after = call.query("after");
    if (!after.stream().allMatch(id -> id.matches("[0-9a-f]{32}"))) {
      throw new ProblemException(
          400, "after is the last id of the page before: 32 hexadecimal digits");
    }
    Optional<Digest> cursor =
        after.map(id -> Digest.read(ByteBuffer.wrap(HexFormat.of().parseHex(id))));
    Optional<byte[]> found =
        call.query("erasures").equals(Optional.of("true"))
            ? exporter.erasures(partition, version, cursor)
            : exporter.receipts(partition, version, cursor);
    return found
        .map(page -> HttpReply.of(200, "application/octet-stream", page))
        .orElseThrow(() ->
            new ProblemException(
                503,
                "no replica of partition %s can serve version %s now"
                    .formatted(partition, version)));
  }

  private HttpReply export(HttpCall call) throws InterruptedException {
    if (!pagesInFlight.tryAcquire(
        Timing.Http.PAGE_PERMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      throw new ProblemException(
          429, "this node is making %s pages already".formatted(MAX_PAGES_IN_FLIGHT));
    }
    try {
      return page(call);
    } finally {
      pagesInFlight.release();
    }
  }

  private HttpReply describeVersion(HttpCall call) {
    int partition = partitions.partition(call);
    long version = version(call.path("version"));
    long current = partitions.pin(partition);
    if (version > current) {
      throw new ProblemException(
          404,
          "partition %s is at version %s, and has no version %s"
              .formatted(partition, current, version));
    }
    long digest =
        exporter
            .digest(partition, current, version)
            .orElseThrow(() ->
                new ProblemException(
                    503, "no replica of partition %s answers".formatted(partition)));
    return HttpReply.json(
        200,
        new PartitionClient.VersionInfo(
            partition, version, HexFormat.of().toHexDigits(digest), current));
  }

  private HttpReply page(HttpCall call) {
    int partition = partitions.partition(call);
    double[] after =
        call.query("after")
            .map(text -> DropPages.cursor(topology.map().space(), text))
            .orElse(new double[0]);
    var unchecked = new AtomicBoolean();
    Wanted wanted =
        call.query("version")
            .map(text -> new Wanted(version(text), call.query("digest").map(ExportRoutes::digest)))
            .orElseGet(() -> pinWhole(call, partition, unchecked));
    long version = wanted.version();
    Optional<SkippedDrops> skipped =
        call.query("skip")
            .map(text -> exporter.skip(partition, version, DropPages.dropsToSkip(text, after)));
    return switch (exporter.page(
        partition, version, wanted.digest(), skipped.map(SkippedDrops::last).orElse(after))) {
      case DropExporter.Outcome.Page(Segment page) -> {
        HttpReply reply =
            DropPages.reply(
                partition, version, wanted.digest(), page, call.header("Accept").orElse(""));
        if (skipped.isPresent()) {
          reply =
              reply.withHeader(
                  PartitionClient.SKIPPED_HEADER, Long.toString(skipped.get().drops()));
        }
        yield unchecked.get() ? reply.withHeader(PartitionClient.UNCHECKED_HEADER, "true") : reply;
      }
      case DropExporter.Outcome.Gone() ->
          throw new ProblemException(
              410,
              "partition %s has merged version %s into later ones, or lost it; only recent plans can be checked"
                  .formatted(partition, version));
      case DropExporter.Outcome.Silent() ->
          throw new ProblemException(
              503,
              "no replica of partition %s answers for version %s".formatted(partition, version));
      case DropExporter.Outcome.Unavailable() -> {
        long current = partitions.pin(partition);
        throw new ProblemException(
            version > current ? 404 : 503,
            "no replica of partition %s, which is at version %s, can serve version %s now"
                .formatted(partition, current, version));
      }
    };
  }

  /// An export that names no version promises every batch that was acknowledged before it. Two
  /// replicas cannot prove that without the catalog, so a client that is rescuing drops may waive
  /// it.
  private Wanted pinWhole(HttpCall call, int partition, AtomicBoolean unchecked) {
    if (call.query("digest").isPresent()) {
      throw new ProblemException(400, "a digest belongs to a version; give 'version' too");
    }
    Optional<Coverage> confirmed = leaders.pin(ShardId.only(partition), Timing.CLIENT_READ);
    Coverage pinned =
        confirmed
            .or(() -> rescues(call) ? exporter.unconfirmedCut(partition) : Optional.empty())
            .orElseThrow(() -> PartitionRoutes.unavailable(partition));
    Optional<String> reason;
    try {
      reason = exportCheck.objectionTo(pinned, () -> unchecked.set(true));
    } catch (ArchiveUnavailableException e) {
      throw new ProblemException(503, String.valueOf(e.getMessage()));
    }
    if (confirmed.isEmpty() && !unchecked.get()) {
      throw PartitionRoutes.unavailable(partition);
    }
    if (reason.isPresent()) {
      throw new ProblemException(409, reason.get()).with("version", pinned.versionOf(partition));
    }
    Coverage.Entry entry = pinned.entries().getFirst();
    return new Wanted(entry.version(), Optional.of(entry.digest()));
  }

  private static boolean rescues(HttpCall call) {
    return call.header("Prefer").filter(it -> it.contains(PartitionClient.RESCUE)).isPresent();
  }

  /// For a partition whose log does not answer. Empty unless the client is rescuing drops.
  Optional<PartitionReply> rescueLoads(HttpCall call, int partition, LoadQuery query) {
    return rescues(call) ? exporter.unconfirmedLoads(partition, query) : Optional.empty();
  }

  private static long digest(String text) {
    if (!text.matches("\\p{XDigit}{16}")) {
      throw new ProblemException(
          400, "'%s' is not a digest: give the plan's 16 hexadecimal digits".formatted(text));
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  private static long version(String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new ProblemException(400, "'%s' is not a version".formatted(text));
    }
    return Long.parseLong(text);
  }
}
