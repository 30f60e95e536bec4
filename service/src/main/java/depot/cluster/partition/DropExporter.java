package depot.cluster.partition;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import depot.client.PartitionClient;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.HeaderAndPayload;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.geometry.Space;
import depot.index.Segment;
import depot.index.SkippedDrops;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.search.Deadline;
import depot.shard.ShardTree;
import depot.store.BackupReceipt;
import depot.store.Digest;
import depot.store.ErasureScope;
import depot.store.LoadQuery;
import depot.store.OffsetSpan;
import depot.store.PartitionStore;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/// Reads a shard's drops at a version, a page at a time, from any node. A page is identified by the
/// last place of the page before, so any replica can serve any page, and none keeps a cursor.
public final class DropExporter {
  /// A page with fewer rows is the last.
  public static final int PAGE_PLACES = PartitionClient.PAGE_PLACES;

  private static final RpcMethod<PageRequest, HeaderAndPayload<ReadStatus>> READ_PAGE =
      new RpcMethod<>(
          "partition.page",
          MessageCodec.json(PageRequest.class),
          MessageCodec.packed(ReadStatus.class));
  private static final RpcMethod<ReceiptsRequest, HeaderAndPayload<ReadStatus>> READ_RECEIPTS =
      new RpcMethod<>(
          "partition.receipts",
          MessageCodec.json(ReceiptsRequest.class),
          MessageCodec.packed(ReadStatus.class));
  private static final RpcMethod<ReceiptsRequest, HeaderAndPayload<ReadStatus>> READ_ERASURES =
      new RpcMethod<>(
          "partition.erasures",
          MessageCodec.json(ReceiptsRequest.class),
          MessageCodec.packed(ReadStatus.class));
  private static final RpcMethod<ReceiptsRequest, HeaderAndPayload<ReadStatus>> READ_SEALED =
      new RpcMethod<>(
          "partition.sealed-receipts",
          MessageCodec.json(ReceiptsRequest.class),
          MessageCodec.packed(ReadStatus.class));
  private static final RpcMethod<DigestRequest, DigestReply> READ_DIGEST =
      RpcMethod.of("partition.digest", DigestRequest.class, DigestReply.class);
  private static final RpcMethod<byte[], PartitionReply> READ_UNCONFIRMED =
      new RpcMethod<>(
          "partition.read-unconfirmed",
          LeaderForwarder.SUBMIT.request(),
          LeaderForwarder.SUBMIT.reply());
  private static final RpcMethod<Integer, ErasureState> READ_ERASURE_STATE =
      RpcMethod.of("partition.erasure-state", Integer.class, ErasureState.class);
  private static final RpcMethod<SkipRequest, SkipReply> SKIP =
      RpcMethod.of("partition.skip", SkipRequest.class, SkipReply.class);

  /// A page, or why there is none.
  public sealed interface Outcome {
    record Page(Segment places) implements Outcome {}

    /// Every replica has passed the version and compacted it away, has disowned it, or has another
    /// digest for it.
    record Gone() implements Outcome {}

    record Unavailable() implements Outcome {}

    /// No replica has answered at all, or one has not in all the time that a read may wait.
    record Silent() implements Outcome {}
  }

  /// What one replica of shard 0 has applied.
  ///
  /// @param version -1 if it does not run
  /// @param unfinished the receipt's id of an erasure that may not have reached every leaf
  public record ErasureState(long version, Optional<Digest> unfinished) {}

  record PageRequest(
      @JsonProperty("partition") ShardId shard,
      long version,
      double[] after,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> digest) {}

  record ReceiptsRequest(
      @JsonProperty("partition") ShardId shard, long version, Optional<Digest> after) {}

  record SkipRequest(@JsonProperty("partition") ShardId shard, long version, long maxDrops) {}

  /// @param skipped empty if the replica cannot serve the version
  record SkipReply(Optional<SkippedDrops> skipped) {}

  record DigestRequest(@JsonProperty("partition") ShardId shard, long pinned, long version) {}

  /// @param digest empty if the replica cannot serve the pinned version
  record DigestReply(Optional<Long> digest) {}

  /// The header of a replica's reply with a page of drops or of receipts.
  enum ReadStatus {
    /// The page is the payload.
    @JsonProperty("found")
    FOUND,
    @JsonProperty("compacted")
    COMPACTED,
    /// The replica is behind, damaged or not running.
    @JsonProperty("unavailable")
    UNAVAILABLE
  }

  private final Topology topology;
  private final Peers peers;
  private final PartitionHost host;

  public DropExporter(Topology topology, Peers peers, PartitionHost host) {
    this.topology = topology;
    this.peers = peers;
    this.host = host;
    peers.serve(READ_PAGE, (request, _) -> servePage(request));
    peers.serve(
        READ_RECEIPTS, (it, _) -> served(host.receipts(it.shard(), it.version(), it.after())));
    peers.serve(
        READ_ERASURES, (it, _) -> served(host.erasures(it.shard(), it.version(), it.after())));
    peers.serve(READ_SEALED, (it, _) -> serveSealed(it));
    peers.serve(READ_DIGEST, (request, _) -> serveDigest(request));
    peers.serve(READ_UNCONFIRMED, (command, _) -> serveUnconfirmed(command));
    peers.serve(READ_ERASURE_STATE, (partition, _) -> serveErasureState(partition));
    peers.serve(SKIP, (request, _) -> serveSkip(request));
  }

  /// @param digest that the version must have, since its number may have been used again after a
  ///   loss
  /// @param after the coordinates of the last place of the page before; none for the first page
  public Outcome page(ShardId shard, long version, Optional<Long> digest, double[] after) {
    var request = new PageRequest(shard, version, after, digest);
    List<String> replicas = replicasOf(shard);
    Deadline deadline = Timeouts.after(Timing.CLIENT_READ);
    List<HeaderAndPayload<ReadStatus>> replies =
        ask(replicas, READ_PAGE, request, DropExporter::isFound);
    if (replies.isEmpty()) {
      return new Outcome.Silent();
    }
    if (isFound(replies.getLast())) {
      return new Outcome.Page(Segment.open(MemorySegment.ofBuffer(replies.getLast().payload())));
    }
    if (replies.size() < replicas.size() && deadline.passed()) {
      return new Outcome.Silent();
    }
    boolean gone =
        replies.size() == replicas.size()
            && replies.stream().allMatch(reply -> reply.header() == ReadStatus.COMPACTED);
    return gone ? new Outcome.Gone() : new Outcome.Unavailable();
  }

  /// Up to so many of a shard's first drops: none, unless a replica can count them. Every replica
  /// is told that the version is in use, so that any can serve the pages that follow.
  public SkippedDrops skip(ShardId shard, long version, long maxDrops) {
    List<String> replicas = replicasOf(shard);
    var use = new SkipRequest(shard, version, 0);
    for (String node : replicas) {
      Threads.virtual("renewal")
          .start(() -> {
            var _ = peers.tryCall(node, SKIP, use, Timing.CLIENT_READ);
          });
    }
    var request = new SkipRequest(shard, version, maxDrops);
    return ask(replicas, SKIP, request, reply -> reply.skipped().isPresent()).stream()
        .flatMap(reply -> reply.skipped().stream())
        .findFirst()
        .orElse(SkippedDrops.NONE);
  }

  /// The digest of a shard's history up to a version, even if that version has been compacted away.
  /// Empty if no replica answers.
  ///
  /// @param pinned a version that was just pinned, and is not below `version`
  public Optional<Long> digest(ShardId shard, long pinned, long version) {
    var request = new DigestRequest(shard, pinned, version);
    return ask(replicasOf(shard), READ_DIGEST, request, reply -> reply.digest().isPresent())
        .stream()
        .flatMap(reply -> reply.digest().stream())
        .findFirst();
  }

  /// The latest version that any replica has applied, if most of them answer. Unlike a pin, it may
  /// lack acknowledged batches.
  public Optional<Coverage> unconfirmedCut(ShardId shard) {
    return unconfirmedLoads(shard, PartitionLeaders.NO_LOAD)
        .map(it -> Coverage.of(new Coverage.Entry(shard, it.version(), it.drops(), it.digest())));
  }

  /// The same, with a page of that replica's loads.
  public Optional<PartitionReply> unconfirmedLoads(ShardId shard, LoadQuery query) {
    List<String> replicas = replicasOf(shard);
    byte[] command = new LoadCommand.ListLoads(shard, query).encode();
    List<PartitionReply> replies =
        ask(replicas, READ_UNCONFIRMED, command, _ -> false).stream()
            .filter(it ->
                it.kind() == PartitionReply.Kind.DONE || it.kind() == PartitionReply.Kind.BUSY)
            .toList();
    return replies.stream()
        .filter(it -> it.kind() == PartitionReply.Kind.DONE)
        .max(Comparator.comparingLong(PartitionReply::version))
        .filter(_ -> 2 * replies.size() > replicas.size());
  }

  /// By the replica that is furthest on, and with no leader. Empty if none answers.
  ///
  /// @param version the first replica that has reached it, and has no unfinished erasure, will do
  public Optional<ErasureState> erasureState(int partition, long version) {
    return ask(
            replicasOf(ShardId.root(partition)),
            READ_ERASURE_STATE,
            partition,
            it -> it.version() >= version && it.unfinished().isEmpty())
        .stream()
        .filter(it -> it.version() >= 0)
        .max(
            Comparator.comparingLong(ErasureState::version)
                .thenComparing(it -> it.unfinished().isEmpty()));
  }

  /// A page of the encoded [BackupReceipt]s of the batches up to a version; empty if no replica can
  /// serve it now.
  ///
  /// @param after the last id of the page before
  public Optional<byte[]> receipts(ShardId shard, long version, Optional<Digest> after) {
    return readPage(READ_RECEIPTS, new ReceiptsRequest(shard, version, after));
  }

  /// Whether any shard on a batch's path has its id, or one that [collides][OffsetSpan#collide]
  /// with it. Empty if one does not answer.
  public Optional<Boolean> hasCollision(int partition, Digest id) {
    return hasReceipt(partition, id, saved -> OffsetSpan.collide(saved, id));
  }

  /// The same for the batches that were sent under an id with their offsets.
  public Optional<Boolean> hasSpans(int partition, Digest id) {
    return hasReceipt(partition, id, saved -> !saved.equals(id) && OffsetSpan.collide(saved, id));
  }

  private Optional<Boolean> hasReceipt(int partition, Digest id, Predicate<Digest> sought) {
    for (ShardId shard = ShardId.root(partition); ; ) {
      CoveredResult<ShardStates> pinned =
          host.leaders().pinWithState(shard, Timing.CLIENT_READ).orElse(null);
      if (pinned == null) {
        return Optional.empty();
      }
      Optional<Boolean> here =
          receipts(
                  shard,
                  pinned.coverage().versionOf(shard),
                  Optional.of(OffsetSpan.groupOf(id).previous()))
              .map(page ->
                  BackupReceipt.decode(ByteBuffer.wrap(page)).stream()
                      .anyMatch(it -> sought.test(it.batch().id())));
      if (here.orElse(true) || !pinned.result().get(shard).isSealed()) {
        return here;
      }
      shard = new ShardId(partition, ShardTree.childOnPath(shard.number(), id.high()));
    }
  }

  /// The same as [#receipts] for the records of an [ErasureHistory].
  public Optional<byte[]> erasures(ShardId shard, long version, Optional<Digest> after) {
    return readPage(READ_ERASURES, new ReceiptsRequest(shard, version, after));
  }

  /// The same for the receipts from before a shard's seal.
  public Optional<byte[]> sealedReceipts(ShardId shard, long version, Optional<Digest> after) {
    return readPage(READ_SEALED, new ReceiptsRequest(shard, version, after));
  }

  private Optional<byte[]> readPage(
      RpcMethod<ReceiptsRequest, HeaderAndPayload<ReadStatus>> method, ReceiptsRequest request) {
    return ask(replicasOf(request.shard()), method, request, DropExporter::isFound).stream()
        .filter(DropExporter::isFound)
        .findFirst()
        .map(HeaderAndPayload::copyOfPayload);
  }

  private static boolean isFound(HeaderAndPayload<ReadStatus> reply) {
    return reply.header() == ReadStatus.FOUND;
  }

  /// The replies, up to the first that will do. The replicas share the time that a read may wait,
  /// and the next is asked once a share is over. The call before it goes on, since a replica that
  /// answers pings may be at work, or may be stuck.
  private <Q, R> List<R> ask(
      List<String> replicas, RpcMethod<Q, R> method, Q request, Predicate<R> willDo) {
    Deadline deadline = Timeouts.after(Timing.CLIENT_READ);
    Iterator<String> untried = peers.select(() -> replicas).iterator();
    ExecutorService threads = Threads.virtualPerTask("read");
    var calls = new ExecutorCompletionService<Optional<R>>(threads);
    var replies = new ArrayList<R>();
    try {
      for (int pending = 0; untried.hasNext() || pending > 0; ) {
        if (untried.hasNext()) {
          String node = untried.next();
          BooleanSupplier silent = () -> deadline.passed() && peers.detector().isSuspected(node);
          var _ =
              calls.submit(
                  () -> peers.tryCallUnless(node, method, request, Timeouts.SLOW_CALL, silent));
          pending++;
        }
        Future<Optional<R>> ended =
            untried.hasNext()
                ? calls.poll(Timing.CLIENT_READ.toNanos() / replicas.size(), TimeUnit.NANOSECONDS)
                : calls.take();
        if (ended != null) {
          pending--;
          Optional<R> reply = ended.get();
          reply.ifPresent(replies::add);
          if (reply.filter(willDo).isPresent()) {
            return replies;
          }
        }
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      threads.shutdownNow();
    }
    topology.doubt();
    return replies;
  }

  private List<String> replicasOf(ShardId shard) {
    return topology.map().replicasOf(shard).stream()
        .map(Member::id)
        .sorted(Comparator.comparing(node -> !topology.isNear(node)))
        .toList();
  }

  private HeaderAndPayload<ReadStatus> servePage(PageRequest request) {
    if (host.find(request.shard()).filter(it -> it.hasDisowned(request.version())).isPresent()) {
      return noPage(ReadStatus.COMPACTED);
    }
    Space space = topology.map().space();
    Optional<double[]> after = Optional.of(request.after()).filter(place -> place.length > 0);
    Optional<HeaderAndPayload<ReadStatus>> page =
        host.read(
            request.shard(),
            request.version(),
            snapshot ->
                request.digest().filter(it -> it != snapshot.entry().digest()).isPresent()
                    ? noPage(ReadStatus.COMPACTED)
                    : HeaderAndPayload.of(
                        ReadStatus.FOUND,
                        Segment.page(space, snapshot.segments(), after, PAGE_PLACES)
                            .bytes()
                            .asByteBuffer()));
    if (page.isPresent()) {
      return page.get();
    }
    boolean compacted = host.hasCompacted(request.shard(), request.version());
    return noPage(compacted ? ReadStatus.COMPACTED : ReadStatus.UNAVAILABLE);
  }

  private static HeaderAndPayload<ReadStatus> served(Optional<List<BackupReceipt>> receipts) {
    return receipts
        .map(page -> HeaderAndPayload.of(ReadStatus.FOUND, BackupReceipt.encode(page)))
        .orElseGet(() -> noPage(ReadStatus.UNAVAILABLE));
  }

  private HeaderAndPayload<ReadStatus> serveSealed(ReceiptsRequest request) {
    return served(
        host.find(request.shard())
            .flatMap(here -> here.machine().store())
            .filter(store -> store.version() >= request.version())
            .flatMap(PartitionStore::versionOfSeal)
            .flatMap(seal -> host.receipts(request.shard(), seal, request.after())));
  }

  private PartitionReply serveUnconfirmed(byte[] command) {
    Optional<PartitionReply> reply =
        PartitionCommand.decode(command)
                instanceof LoadCommand.ListLoads(ShardId shard, LoadQuery query)
            ? host.find(shard).flatMap(here -> here.readUnconfirmed(query))
            : Optional.empty();
    return reply.orElse(PartitionReply.of(PartitionReply.Kind.UNKNOWN, ""));
  }

  /// The version is read first, so an erasure up to it that is not named has ended.
  private ErasureState serveErasureState(int partition) {
    return host.find(ShardId.root(partition))
        .flatMap(here -> here.machine().store())
        .map(store ->
            new ErasureState(
                store.version(),
                store
                    .removals()
                    .unfinishedWalks()
                    .erasure()
                    .map(it -> ErasureScope.keyOf(it.id(), it.polygons()).id())))
        .orElse(new ErasureState(-1, Optional.empty()));
  }

  private SkipReply serveSkip(SkipRequest request) {
    return new SkipReply(
        host.read(
            request.shard(),
            request.version(),
            snapshot -> SkippedDrops.atMost(request.maxDrops(), snapshot.segments())));
  }

  private DigestReply serveDigest(DigestRequest request) {
    return new DigestReply(
        host.read(
            request.shard(),
            request.pinned(),
            snapshot -> snapshot.digests().applyAsLong(request.version())));
  }

  private static HeaderAndPayload<ReadStatus> noPage(ReadStatus status) {
    return HeaderAndPayload.of(status, new byte[0]);
  }
}
