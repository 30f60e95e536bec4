package depot.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.Timeouts;
import depot.geometry.Days;
import depot.geometry.Polygon;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.raft.Replica;
import depot.runtime.Timing;
import depot.search.Deadline;
import depot.shard.ShardState;
import depot.store.Digest;
import depot.store.LoadBatch;
import depot.store.LoadQuery;
import depot.store.UnfinishedWalks;
import java.time.Duration;
import java.time.YearMonth;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/// Has the shards' leaders carry out commands, from any node. What a client asks names a partition,
/// and gets its shard here. What concerns one log, such as a pin or a purge, names the shard.
public final class PartitionLeaders {
  private static final int PURGE_PADDING_BYTES = 1 << 20;

  /// No load has this hash.
  static final LoadQuery NO_LOAD = new LoadQuery("", "", "none", "");

  private final Topology topology;
  private final Function<ShardId, Optional<HostedPartition>> local;
  private final BatchRouter batches;
  private final ShardLookups lookups;
  private final LeaderForwarder forwarder;
  private final QuorumPins quorumPins;

  /// @param local this node's own replica of a shard
  PartitionLeaders(
      Topology topology, Peers peers, Function<ShardId, Optional<HostedPartition>> local) {
    this.topology = topology;
    this.local = local;
    this.forwarder = new LeaderForwarder(topology, peers, local);
    this.lookups = new ShardLookups(topology, peers, local);
    this.batches = new BatchRouter(topology, forwarder, lookups);
    OpenLoadCounts.serve(peers, local);
    this.quorumPins = new QuorumPins(topology, peers, local);
  }

  /// The refusal that a batch would get now, if any, so that it need not be parsed first.
  public Optional<PartitionReply> earlyRefusal(int partition, Digest batchId) {
    return batches.earlyRefusal(partition, batchId);
  }

  /// Waits for the leader of a batch's shard, if that is known to lack one. A batch does so before
  /// it takes memory or is admitted, which would keep out those of other partitions.
  ///
  /// @return the refusal, if there is still no leader
  public Optional<PartitionReply> awaitLeader(int partition, Digest batchId, Duration timeout)
      throws InterruptedException {
    var probe = new LoadCommand.ListLoads(batches.leafOf(partition, batchId), NO_LOAD);
    return forwarder.awaitLeader(probe, Timeouts.after(timeout))
        ? Optional.empty()
        : Optional.of(PartitionReply.of(Kind.UNKNOWN, "it has no leader"));
  }

  /// Has the partition's leader save a batch, from any node. Never answers [Kind#NOT_LEADER].
  ///
  /// @param timeout for each part of the batch
  public PartitionReply save(int partition, Batch batch, Duration timeout)
      throws InterruptedException {
    return batches.save(partition, batch, Optional.empty(), timeout);
  }

  /// Saves a batch of a load, under the id that follows from its position in the load.
  public PartitionReply save(int partition, Batch batch, LoadBatch position, Duration timeout)
      throws InterruptedException {
    return batches.save(partition, batch.in(position), Optional.of(position), timeout);
  }

  /// Has the partition's leader take a batch back, from any node. The answer holds the drops that
  /// went, or would go; its version is 0 if the batch was never saved.
  ///
  /// @param timeout for each part of the batch
  public PartitionReply retract(
      int partition, Batch batch, Optional<LoadBatch> inLoad, boolean dryRun, Duration timeout)
      throws InterruptedException {
    return retract(partition, batch, inLoad, dryRun, ExpectedRevision.NONE, timeout);
  }

  /// @throws ExpectedRevision.StaleException if it would resume a closed retraction of another
  ///   revision
  public PartitionReply retract(
      int partition,
      Batch batch,
      Optional<LoadBatch> inLoad,
      boolean dryRun,
      ExpectedRevision expected,
      Duration timeout)
      throws InterruptedException {
    if (inLoad.isEmpty() && topology.map().formatLevel() >= FormatLevels.RELEASE_0_5) {
      return new PlainRetraction(batches, topology.map().space(), partition, timeout)
          .submit(batch, dryRun);
    }
    Batch placed = inLoad.map(batch::in).orElse(batch);
    return batches.retract(partition, placed, inLoad, dryRun, expected, timeout).unlessStale();
  }

  /// Has the partition's leader remove the drops in some polygons, from any node, unless the
  /// partition was added after this erasure.
  ///
  /// @throws ExpectedRevision.StaleException see [ErasureFence]
  public PartitionReply erase(
      int partition,
      String id,
      List<Polygon> polygons,
      boolean dryRun,
      ExpectedRevision expected,
      Duration timeout)
      throws InterruptedException {
    return erase(partition, id, polygons, dryRun, expected, UnfinishedWalks.NO_LIMIT, timeout);
  }

  /// @param limit the most drops that it may take; see [RemovalWalks]
  public PartitionReply erase(
      int partition,
      String id,
      List<Polygon> polygons,
      boolean dryRun,
      ExpectedRevision expected,
      long limit,
      Duration timeout)
      throws InterruptedException {
    Digest digest = Digest.of(List.of(id.getBytes(UTF_8)));
    var erase = new RemovalCommand.Erase(ShardId.root(partition), dryRun, digest, polygons);
    Deadline deadline = Timeouts.after(timeout);
    return new ScopedErasures(
            topology, forwarder, new RemovalWalks(walk(timeout)), id, expected, limit)
        .submit(erase, deadline);
  }

  /// Has the partition's leader remove the dated drops before a month, from any node.
  public PartitionReply expire(int partition, YearMonth before, boolean dryRun, Duration timeout)
      throws InterruptedException {
    return expire(partition, before, dryRun, UnfinishedWalks.NO_LIMIT, timeout);
  }

  /// @param limit the most drops that it may take, with those that it has taken before
  public PartitionReply expire(
      int partition, YearMonth before, boolean dryRun, long limit, Duration timeout)
      throws InterruptedException {
    var expire = new RemovalCommand.Expire(ShardId.root(partition), dryRun, Days.monthOf(before));
    return new RemovalWalks(walk(timeout)).expire(expire, limit);
  }

  /// The answer's `drops` is the month of the partition's latest expiry, or [Days#NONE].
  public PartitionReply latestExpiry(int partition, Duration timeout) throws InterruptedException {
    return forwarder.submit(
        new LoadCommand.ListLoads(ShardId.root(partition), NO_LOAD), Timeouts.after(timeout));
  }

  /// Begins to purge a shard, from any node. Empty if it has no leader that takes the entries.
  public Optional<PurgePoint> beginPurge(ShardId shard, Duration timeout)
      throws InterruptedException {
    PartitionReply begun =
        submitDespiteBusy(
            new PartitionCommand.Recorded(new RemovalCommand.Purge(shard, 0)),
            Timeouts.after(timeout));
    PartitionReply last = begun;
    for (long padded = 0;
        last.kind() == Kind.DONE && padded <= Replica.MAX_LOG_FILE_BYTES;
        padded += PURGE_PADDING_BYTES) {
      last =
          submitDespiteBusy(
              new PartitionCommand.Recorded(new RemovalCommand.Purge(shard, PURGE_PADDING_BYTES)),
              Timeouts.after(timeout));
    }
    return last.kind() == Kind.DONE
        ? Optional.of(new PurgePoint(shard.code(), begun.version(), begun.drops()))
        : Optional.empty();
  }

  /// See [StorePurges#sealRemovedPlaces]. From any node; empty if the shard does not answer.
  public Optional<Long> sealRemovedPlaces(ShardId shard, Duration timeout) {
    return versionAfter(new RemovalCommand.SealPlaces(shard), timeout);
  }

  /// The same for [StorePurges#endPurge]. Returns the seal.
  public Optional<Long> endPurge(ShardId shard, long seal, Duration timeout) {
    return versionAfter(new RemovalCommand.EndPurge(shard, seal), timeout);
  }

  /// The same for [StorePurges#forgetRemovedPlaces]. Returns the seal.
  public Optional<Long> forgetRemovedPlaces(ShardId shard, long seal, Duration timeout) {
    return versionAfter(new RemovalCommand.ForgetPlaces(shard, seal), timeout);
  }

  private Optional<Long> versionAfter(PartitionCommand command, Duration timeout) {
    try {
      return Optional.of(submitDespiteBusy(command, Timeouts.after(timeout)))
          .filter(reply -> reply.kind() == Kind.DONE)
          .map(PartitionReply::version);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  /// Has the partition's leader begin a load, from any node. The answer holds the load.
  public PartitionReply openLoad(int partition, LoadManifest manifest, Duration timeout)
      throws InterruptedException {
    return openLoad(partition, manifest, ExpectedRevision.NONE, timeout);
  }

  /// @throws ExpectedRevision.StaleException if it would resume a closed load of another revision
  public PartitionReply openLoad(
      int partition, LoadManifest manifest, ExpectedRevision expected, Duration timeout)
      throws InterruptedException {
    LoadWalks loads = loadsOf(partition, timeout);
    return ShardWalk.orRefusal(() -> {
      new LoadReconciliation(loads).beforeOpening(manifest);
      return loads.open(manifest, expected);
    });
  }

  /// Ends a load as it stands. The answer holds the load.
  ///
  /// @throws ExpectedRevision.StaleException if it is unfinished, and of another revision
  public PartitionReply closeLoad(
      int partition, String id, ExpectedRevision expected, Duration timeout)
      throws InterruptedException {
    return ShardWalk.orRefusal(() -> loadsOf(partition, timeout).close(id, expected));
  }

  /// The answer holds a page of loads, read through the log and so never stale.
  public PartitionReply listLoads(int partition, LoadQuery query, Duration timeout)
      throws InterruptedException {
    return ShardWalk.orRefusal(
        () -> new LoadReconciliation(loadsOf(partition, timeout)).list(query));
  }

  /// The answer's `drops` are those of all the partition's shards.
  public PartitionReply countDrops(int partition, Duration timeout) throws InterruptedException {
    ShardWalk walk = walk(timeout);
    var pin = new PartitionCommand.Pin(ShardId.root(partition));
    return ShardWalk.orRefusal(() -> {
      PartitionReply root =
          ShardWalk.requireDone(pinEitherWay(pin.shard(), Timeouts.after(timeout)));
      List<PartitionReply> below =
          walk.goesOn(pin, root) ? walk.below(partition, PartitionCommand.Pin::new) : List.of();
      long drops = root.drops() + below.stream().mapToLong(PartitionReply::drops).sum();
      return new PartitionReply(Kind.DONE, root.version(), drops, 0, "");
    });
  }

  /// As far as this node knows.
  public int partitions() {
    return topology.map().partitions();
  }

  public PartitionWalks walks() {
    return new PartitionWalks(topology, forwarder);
  }

  private LoadWalks loadsOf(int partition, Duration timeout) {
    return new LoadWalks(walk(timeout), ShardId.root(partition));
  }

  private ShardWalk walk(Duration timeout) {
    return new ShardWalk(topology, forwarder, timeout);
  }

  /// Seals a shard whose children are open. The answer's state has the seal.
  public PartitionReply seal(ShardId shard, long split, Duration timeout)
      throws InterruptedException {
    return submitDespiteBusy(new PartitionCommand.Seal(shard, split), Timeouts.after(timeout));
  }

  OverdueSeals overdueSeals() {
    return forwarder.overdueSeals;
  }

  /// A shard's state in any running replica, which may be behind. Empty if none answers.
  public Optional<ShardState> stateOf(ShardId shard) {
    return lookups.stateOf(shard);
  }

  /// Raises a shard to a version without changing a drop. Returns whether it is there or above.
  ///
  /// @param timeout for each step
  public boolean skipTo(ShardId shard, long version, Duration timeout) throws InterruptedException {
    PartitionReply reached;
    do {
      reached =
          submitDespiteBusy(new PartitionCommand.Skip(shard, version), Timeouts.after(timeout));
    } while (reached.kind() == Kind.DONE && reached.version() < version);
    return reached.kind() == Kind.DONE;
  }

  /// Returns whether the shard was still at that version, and is known to have the lineage now.
  public boolean adoptLineage(ShardId shard, long version, long lineage, Duration timeout)
      throws InterruptedException {
    var command = new PartitionCommand.AdoptLineage(shard, version, lineage);
    PartitionReply reply = submitDespiteBusy(command, Timeouts.after(timeout));
    return reply.kind() == Kind.DONE && reply.state().lineage().equals(OptionalLong.of(lineage));
  }

  /// Ends the exports of a version. Returns whether that is known to be done.
  public boolean disown(ShardId shard, long version, Duration timeout) throws InterruptedException {
    var command = new PartitionCommand.Disown(shard, version);
    return submitDespiteBusy(command, Timeouts.after(timeout)).kind() == Kind.DONE;
  }

  /// See [PartitionAccess#pin].
  public Optional<Coverage> pin(ShardId shard, Duration timeout) {
    return pinWithState(shard, timeout).map(CoveredResult::coverage);
  }

  /// See [PartitionAccess#pinWithState].
  Optional<CoveredResult<ShardStates>> pinWithState(ShardId shard, Duration timeout) {
    Deadline deadline = Timeouts.after(timeout);
    try {
      PartitionReply answer = pinEitherWay(shard, deadline);
      return answer.kind() == Kind.DONE
          ? Optional.of(
              new CoveredResult<>(
                  Coverage.of(
                          new Coverage.Entry(
                              shard, answer.version(), answer.drops(), answer.digest()))
                      .withOpenLoads(
                          answer.loads().stream()
                              .flatMap(load -> load.asPinnedShare().stream())
                              .map(it -> it.heldBy(shard))
                              .toList()),
                  ShardStates.of(shard, answer.state())))
          : Optional.empty();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  /// See [PartitionAccess#isLed].
  boolean isLed(ShardId shard) {
    return !isRecovering(shard) && forwarder.hasAnsweringLeader(shard);
  }

  /// After a power cut all replicas are, and their calls to each other would only slow that.
  private boolean isRecovering(ShardId shard) {
    return local
        .apply(shard)
        .filter(here -> !here.replica().status().phase().running())
        .isPresent();
  }

  /// The log is tried first, because a pin there reaches every replica. If the leader may be gone,
  /// the replicas are asked as well, and the first answer counts. A leader that is only slow is
  /// awaited: more calls would slow it further.
  private PartitionReply pinEitherWay(ShardId shard, Deadline deadline)
      throws InterruptedException {
    var pinned = new CompletableFuture<PartitionReply>();
    Thread.startVirtualThread(() -> {
      try {
        pinned.complete(
            submitDespiteBusy(new PartitionCommand.Pin(shard), deadline.orWhen(pinned::isDone)));
      } catch (InterruptedException | RuntimeException | Error failure) {
        pinned.completeExceptionally(failure);
      }
    });
    try {
      for (Duration wait = Timeouts.PING_AFTER; ; wait = Timeouts.ABANDON_CHECK) {
        try {
          return pinned.get(wait.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException slow) {
          if (forwarder.mayLackLeader(shard) && !isRecovering(shard)) {
            break;
          }
        }
      }
      quorumPins.start(
          shard,
          pinned::isDone,
          reply -> {
            if (pinned.complete(reply)) {
              retain(shard, reply.version());
            }
          });
      return pinned.get();
    } catch (ExecutionException bug) {
      throw new IllegalStateException(bug.getCause());
    } finally {
      pinned.cancel(false);
    }
  }

  /// Logs a pin that only two replicas know of, as soon as there is a leader.
  private void retain(ShardId shard, long version) {
    try {
      var _ =
          submitDespiteBusy(
              new PartitionCommand.Retain(shard, version), Timeouts.after(Timing.CLIENT_COMMIT));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  PartitionReply submitDespiteBusy(PartitionCommand command, Deadline deadline)
      throws InterruptedException {
    return forwarder.submitDespiteBusy(command, deadline);
  }
}
