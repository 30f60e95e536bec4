package depot.server.api;

import depot.client.PartitionClient;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlannedCuts;
import depot.cluster.archive.RecordCheck;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.DropExporter;
import depot.cluster.partition.PartitionLeaders;
import depot.cluster.partition.PartitionReply;
import depot.cluster.partition.PartitionWalks.Overlap;
import depot.cluster.partition.ShardStates;
import depot.index.Segment;
import depot.index.SkippedDrops;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.runtime.Timing;
import depot.server.http.HttpCall;
import depot.server.http.HttpReply;
import depot.server.http.ProblemException;
import depot.server.http.Router;
import depot.store.Digest;
import depot.store.LoadQuery;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/// A partition's versions, with their drops and receipts.
public final class ExportRoutes {
  /// A page is up to 7 MB, while it is being made. Once made, it is charged to its caller alone.
  private static final int MAX_PAGES_IN_FLIGHT = 16;

  private static final int MAX_CUTS = 3;

  private record ShardVersion(int shard, long version, long drops, String digest) {
    ShardVersion(Coverage.Entry entry) {
      this(
          entry.shard().number(),
          entry.version(),
          entry.drops(),
          HexFormat.of().toHexDigits(entry.digest()));
    }
  }

  private final Semaphore pagesInFlight = new Semaphore(MAX_PAGES_IN_FLIGHT, true);
  private final Topology topology;
  private final PartitionLeaders leaders;
  private final PartitionRoutes partitions;
  private final DropExporter exporter;
  private final RecordCheck records;
  private final PlannedCuts plans;

  public ExportRoutes(
      Topology topology,
      PartitionLeaders leaders,
      PartitionRoutes partitions,
      DropExporter exporter,
      RecordCheck records,
      PlannedCuts plans) {
    this.topology = topology;
    this.leaders = leaders;
    this.partitions = partitions;
    this.exporter = exporter;
    this.records = records;
    this.plans = plans;
  }

  public void addTo(Router router) {
    router
        .get("/v1/partitions/{p}/receipts", this::receipts)
        .get("/v1/partitions/{p}/shards", this::shardCut)
        .get("/v1/partitions/{p}/drops", this::export)
        .get("/v1/partitions/{p}/versions/{version}", this::describeVersion);
  }

  private HttpReply receipts(HttpCall call) {
    ShardId shard = shard(call);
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
            ? exporter.erasures(shard, version, cursor)
            : exporter.receipts(shard, version, cursor);
    return found
        .map(page -> HttpReply.of(200, "application/octet-stream", page))
        .orElseThrow(() ->
            new ProblemException(
                503,
                "no replica of partition %s can serve version %s now".formatted(shard, version)));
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
    ShardId shard = shard(call);
    long version = version(call.path("version"));
    long current = currentVersion(shard);
    if (version > current) {
      throw new ProblemException(
          404,
          "partition %s is at version %s, and has no version %s"
              .formatted(shard, current, version));
    }
    long digest =
        exporter
            .digest(shard, current, version)
            .orElseThrow(() ->
                new ProblemException(503, "no replica of partition %s answers".formatted(shard)));
    return HttpReply.json(
        200,
        new PartitionClient.VersionInfo(
            shard.partition(), version, HexFormat.of().toHexDigits(digest), current));
  }

  /// Only the backup of release 0.3.0 follows a link into another shard with these headers. It
  /// would go on to take the ids of shard 0 for those of the whole partition.
  private static void refuseBackupAcrossShards(HttpCall call) {
    if (call.query("from").isPresent()
        && rescues(call)
        && call.header("Accept").orElse("").contains(PartitionClient.SEGMENT_MEDIA_TYPE)) {
      throw new ProblemException(
          409,
          "partition %s has split, and each shard has batch ids of its own. Use 'depot backup' of release 0.4.0 or later"
              .formatted(call.path("p")));
    }
  }

  private HttpReply page(HttpCall call) {
    refuseBackupAcrossShards(call);
    double[] after =
        call.query("after")
            .map(text -> DropPages.cursor(topology.map().space(), text))
            .orElse(new double[0]);
    var unchecked = new AtomicBoolean();
    ExportCursor at;
    try {
      at = cursor(call, unchecked);
    } catch (ArchiveUnavailableException e) {
      throw new ProblemException(503, String.valueOf(e.getMessage()));
    }
    ShardId shard = at.shard();
    long version = at.version();
    Optional<SkippedDrops> skipped =
        call.query("skip")
            .map(text -> exporter.skip(shard, version, DropPages.dropsToSkip(text, after)));
    return switch (exporter.page(
        shard, version, at.digest(), skipped.map(SkippedDrops::last).orElse(after))) {
      case DropExporter.Outcome.Page(Segment page) -> {
        HttpReply reply = DropPages.reply(at, page, call.header("Accept").orElse(""));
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
                  .formatted(shard, version));
      case DropExporter.Outcome.Silent() ->
          throw new ProblemException(
              503, "no replica of partition %s answers for version %s".formatted(shard, version));
      case DropExporter.Outcome.Unavailable() -> {
        long current = currentVersion(shard);
        throw new ProblemException(
            version > current ? 404 : 503,
            "no replica of partition %s, which is at version %s, can serve version %s now"
                .formatted(shard, current, version));
      }
    };
  }

  private ExportCursor cursor(HttpCall call, AtomicBoolean unchecked)
      throws ArchiveUnavailableException {
    ShardId shard = shard(call);
    int partition = shard.partition();
    boolean named = call.query("shard").isPresent();
    Optional<Long> digest = call.query("digest").map(ExportRoutes::digest);
    Optional<Long> plan = call.query("plan").map(ExportRoutes::planId);
    Long version = call.query("version").map(ExportRoutes::version).orElse(null);
    if (version != null) {
      // A split partition has no digest, and a link names the shard if there is a choice.
      boolean mayBeSum = !named && digest.isEmpty() && call.query("after").isEmpty();
      return mayBeSum && hasSplit(partition)
          ? atSum(partition, version)
          : new ExportCursor(
              shard,
              version,
              digest,
              named,
              call.query("then").map(ExportRoutes::shardNumber),
              plan);
    } else if (digest.isPresent()) {
      throw new ProblemException(400, "a digest belongs to a version; give 'version' too");
    }
    Coverage cut =
        plan.isEmpty()
            ? pinWhole(call, partition, unchecked)
            : plans
                .ofPlan(partition, plan.get())
                .orElseThrow(() ->
                    new ProblemException(
                        410,
                        "the archive has no plan %s that covers partition %s"
                            .formatted(plan.get(), partition)))
                .cut();
    if (named) {
      Coverage.Entry own = cut.entryOf(shard).orElse(new Coverage.Entry(shard, 0, 0, 0));
      return new ExportCursor(
          shard,
          own.version(),
          Optional.of(own.digest()),
          true,
          Optional.empty(),
          Optional.empty());
    }
    int from = call.query("from").map(ExportRoutes::shardNumber).orElse(0);
    return ExportCursor.in(cut, from, plan)
        .orElseThrow(() ->
            new ProblemException(
                404, "partition %s has no drops from shard %s on".formatted(partition, from)));
  }

  private boolean hasSplit(int partition) {
    if (topology.map().shards(partition).size() == 1) {
      topology.refreshPartitions();
    }
    return topology.map().shards(partition).size() > 1;
  }

  private ExportCursor atSum(int partition, long version) throws ArchiveUnavailableException {
    return plans
        .atVersion(partition, version)
        .flatMap(found -> ExportCursor.in(found.cut(), 0, Optional.of(found.plan())))
        .orElseThrow(() ->
            new ProblemException(
                410,
                "partition %s has split, and no recent plan has it at version %s. Give 'shard' with that shard's version, or no version for the current drops"
                    .formatted(partition, version)));
  }

  /// An export that names no version promises every batch that was acknowledged before it. Two
  /// replicas cannot prove that without the catalog, so a client that is rescuing drops may waive
  /// it.
  private Coverage pinWhole(HttpCall call, int partition, AtomicBoolean unchecked)
      throws ArchiveUnavailableException {
    Optional<Coverage> confirmed =
        records.pinPartition(partition, Timing.CLIENT_READ).map(ExportRoutes::withChildrenOfSeals);
    Coverage pinned =
        confirmed
            .or(() -> rescues(call) ? unconfirmedCut(partition) : Optional.empty())
            .orElseThrow(() -> PartitionRoutes.unavailable(partition));
    Optional<String> reason = records.objectionTo(pinned, () -> unchecked.set(true));
    if (confirmed.isEmpty() && !unchecked.get()) {
      throw PartitionRoutes.unavailable(partition);
    }
    if (reason.isPresent()) {
      var refusal =
          new ProblemException(409, reason.get()).with("version", pinned.versionOf(partition));
      throw pinned.entries().size() == 1
          ? refusal
          : refusal.with("shards", pinned.entries().stream().map(ShardVersion::new).toList());
    }
    return pinned;
  }

  /// A shard that has split since the cut began is listed with its children, which it covers at
  /// version 0. So whoever reads the cut knows of every seal in it.
  private static Coverage withChildrenOfSeals(CoveredResult<ShardStates> cut) {
    List<Coverage.Entry> unlisted =
        cut.coverage().shards().stream()
            .filter(shard -> cut.result().get(shard).isSealed())
            .flatMap(shard -> shard.children().stream())
            .filter(child -> cut.coverage().entryOf(child).isEmpty())
            .map(child -> new Coverage.Entry(child, 0, 0, 0))
            .toList();
    return cut.coverage().disjointUnion(new Coverage(unlisted));
  }

  /// A backup in files must have an erasure in all its shards or in none: a restored receipt in
  /// shard 0 passes no repeat on to the children. A rescue may find one that cannot be finished.
  /// The reply then names that receipt, for the backup to leave out.
  private HttpReply shardCut(HttpCall call) throws InterruptedException {
    call.requireOnlyParameters();
    int partition = partitions.partition(call);
    var unchecked = new AtomicBoolean();
    var pinned = new AtomicReference<>(Coverage.NONE);
    long rootVersion = 0;
    try {
      for (int attempt = 1; attempt <= MAX_CUTS; attempt++) {
        // Before the pins, since the erasure may end after some of them.
        Optional<DropExporter.ErasureState> erasure =
            rescues(call) ? exporter.erasureState(partition, rootVersion) : Optional.empty();
        Overlap overlap =
            leaders
                .walks()
                .betweenRemovals(
                    partition,
                    Timing.CLIENT_READ,
                    () -> pinned.set(pinWhole(call, partition, unchecked)));
        Coverage cut = Objects.requireNonNull(pinned.get());
        rootVersion = cut.versionOf(ShardId.root(partition));
        boolean whole = cut.entries().size() == 1 || overlap == Overlap.NONE;
        boolean known = erasure.isEmpty() || erasure.get().version() >= rootVersion;
        if (whole || (overlap == Overlap.UNKNOWN && unchecked.get() && known)) {
          var body = new TreeMap<String, Object>();
          body.put("partition", partition);
          body.put("shards", cut.entries().stream().map(ShardVersion::new).toList());
          erasure
              .filter(_ -> !whole)
              .flatMap(DropExporter.ErasureState::unfinished)
              .ifPresent(id -> body.put("unfinishedErasure", id.toString()));
          HttpReply reply = HttpReply.json(200, body);
          return unchecked.get()
              ? reply.withHeader(PartitionClient.UNCHECKED_HEADER, "true")
              : reply;
        }
      }
    } catch (ArchiveUnavailableException e) {
      throw new ProblemException(503, String.valueOf(e.getMessage()));
    }
    throw new ProblemException(
        503,
        "partition %s is splitting, or an erasure is under way there; it is safe to ask again"
            .formatted(partition));
  }

  private Optional<Coverage> unconfirmedCut(int partition) {
    List<Optional<Coverage>> shards =
        topology.map().shards(partition).stream().map(exporter::unconfirmedCut).toList();
    return shards.stream().allMatch(Optional::isPresent)
        ? shards.stream().flatMap(Optional::stream).reduce(Coverage::disjointUnion)
        : Optional.empty();
  }

  private long currentVersion(ShardId shard) {
    return leaders
        .pin(shard, Timing.CLIENT_READ)
        .orElseThrow(() -> PartitionRoutes.unavailable(shard.partition()))
        .versionOf(shard);
  }

  /// Shard 0, unless the query names another.
  private ShardId shard(HttpCall call) {
    int partition = partitions.partition(call);
    int number = call.query("shard").map(ExportRoutes::shardNumber).orElse(0);
    if (!topology.map().tree(partition).has(number) && !topology.confirmPartitions()) {
      throw new ProblemException(
          503,
          "this node knows of no shard %s in partition %s, and the catalog does not answer"
              .formatted(number, partition));
    } else if (!topology.map().tree(partition).has(number)) {
      throw new ProblemException(404, "partition %s has no shard %s".formatted(partition, number));
    }
    return new ShardId(partition, number);
  }

  private static int shardNumber(String text) {
    if (!text.matches("\\d{1,9}")) {
      throw new ProblemException(400, "'%s' is not the number of a shard".formatted(text));
    }
    return Integer.parseInt(text);
  }

  private static long planId(String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new ProblemException(400, "'%s' is not the id of a plan".formatted(text));
    }
    return Long.parseLong(text);
  }

  private static boolean rescues(HttpCall call) {
    return call.header("Prefer").filter(it -> it.contains(PartitionClient.RESCUE)).isPresent();
  }

  /// For a partition whose log does not answer. Empty unless the client is rescuing drops.
  Optional<PartitionReply> rescueLoads(HttpCall call, int partition, LoadQuery query) {
    return rescues(call)
        ? exporter.unconfirmedLoads(ShardId.root(partition), query)
        : Optional.empty();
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
