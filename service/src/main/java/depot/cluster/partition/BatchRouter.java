package depot.cluster.partition;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.partition.ShardWalk.StoppedException;
import depot.cluster.rpc.Timeouts;
import depot.load.Load;
import depot.plan.ShardId;
import depot.shard.Lookup;
import depot.shard.ShardTree;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.LoadBatch;
import depot.store.RefusedException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/// Takes a batch, or its retraction, down its path to the shard that has its id or else takes it,
/// from any node. A batch passes a shard only on "sealed, and not here".
final class BatchRouter {
  private static final PartitionReply NO_ROOM =
      PartitionReply.of(Kind.BUSY, "this node has too many batches in flight");

  /// Sends the entries of a batch to one shard.
  private interface Submission {
    PartitionReply send(List<PartitionCommand> parts) throws InterruptedException;
  }

  private final Topology topology;
  private final LeaderForwarder forwarder;
  private final ShardLookups lookups;
  private final LoadGrants grants = new LoadGrants();
  private final BatchAdmission admission = new BatchAdmission();
  private final Map<ShardId, CompletableFuture<Void>> exchanges = new ConcurrentHashMap<>();

  BatchRouter(Topology topology, LeaderForwarder forwarder, ShardLookups lookups) {
    this.topology = topology;
    this.forwarder = forwarder;
    this.lookups = lookups;
  }

  /// The shard that takes a new batch with this id, once all in this node's map that have children
  /// are sealed.
  ShardId leafOf(int partition, Digest id) {
    return new ShardId(
        partition,
        topology.map().tree(partition).pathOf(BatchGate.lookupOf(id).idHash()).getLast());
  }

  Optional<PartitionReply> earlyRefusal(int partition, Digest id) {
    return admission.hasRoom(leafOf(partition, id).code())
        ? Optional.empty()
        : Optional.of(NO_ROOM);
  }

  PartitionReply save(int partition, Batch batch, Optional<LoadBatch> inLoad, Duration timeout)
      throws InterruptedException {
    int leaf = leafOf(partition, batch.key().id()).code();
    if (!admission.tryEnter(leaf)) {
      return NO_ROOM;
    }
    boolean leaderWasBusy = false;
    try {
      PartitionReply reply =
          ShardWalk.orRefusal(() -> saveAdmitted(loadsOf(partition, timeout), batch, inLoad));
      leaderWasBusy = reply.kind() == Kind.BUSY;
      return reply;
    } finally {
      admission.leave(leaf, leaderWasBusy);
    }
  }

  /// Only shard 0 knows why a load takes no batch, and whether it does again.
  private PartitionReply saveAdmitted(LoadWalks loads, Batch batch, Optional<LoadBatch> inLoad)
      throws StoppedException, InterruptedException {
    Submission submission = parts -> submitParts(parts, loads.walk().timeout());
    PartitionReply reply = route(loads, batch, inLoad, part -> part, submission);
    if (reply.kind() != Kind.REJECTED || reply.shard() == ShardTree.ROOT || inLoad.isEmpty()) {
      return reply;
    }
    String id = inLoad.get().loadId();
    grants.forget(loads.root().partition(), id);
    reply = route(loads, batch, inLoad, part -> part, submission);
    if (reply.kind() != Kind.REJECTED) {
      return reply;
    } else if (reply.text().endsWith(RefusedException.EXPIRED)) {
      loads.closeIfEmpty(id);
      return reply;
    }
    return loads
        .findCounted(id)
        .filter(load -> load.state() == Load.State.COMPLETE)
        .map(load -> PartitionReply.of(Kind.REJECTED, load.whyClosed()))
        .orElse(reply);
  }

  /// Once the partition has split, a load's first retraction checks and fences every shard. As in
  /// one shard, a batch that conflicts does not end its load, and a dry run checks at batch 0.
  PartitionReply retract(
      int partition,
      Batch batch,
      Optional<LoadBatch> inLoad,
      boolean dryRun,
      ExpectedRevision expected,
      Duration timeout)
      throws InterruptedException {
    LoadWalks loads = loadsOf(partition, timeout);
    return ShardWalk.orRefusal(() -> {
      PartitionReply reply = routeRetraction(loads, batch, inLoad, dryRun, expected);
      if (inLoad.isEmpty()) {
        return reply;
      }
      String id = inLoad.get().loadId();
      if (reply.text().equals(RefusedException.NOT_FENCED)) {
        ShardWalk.requireDone(routeRetraction(loads, batch, inLoad, true, expected));
        loads.beginRetraction(id, expected);
        grants.forget(partition, id);
        return routeRetraction(loads, batch, inLoad, false, expected);
      } else if (dryRun && inLoad.get().index() == 0 && isOfSplitPartition(reply)) {
        loads.requireRetractable(id);
      }
      return reply;
    });
  }

  private static boolean isOfSplitPartition(PartitionReply reply) {
    return reply.kind() == Kind.DONE
        && (reply.shard() != ShardTree.ROOT || reply.state().isSealed());
  }

  private PartitionReply routeRetraction(
      LoadWalks loads,
      Batch batch,
      Optional<LoadBatch> inLoad,
      boolean dryRun,
      ExpectedRevision expected)
      throws StoppedException, InterruptedException {
    Duration timeout = loads.walk().timeout();
    return route(
        loads,
        batch,
        inLoad,
        part -> {
          var entry = new PartitionCommand.Ordered(new RemovalCommand.Retract(dryRun, part));
          return dryRun || inLoad.isEmpty()
              ? entry
              : RetractionResumption.conditional(topology, expected, entry);
        },
        parts -> {
          if (dryRun) {
            return sumOf(parts, timeout);
          }
          return awaitsFence(parts.getFirst())
              ? PartitionReply.of(Kind.REFUSED, RefusedException.NOT_FENCED)
              : submitParts(parts, timeout);
        });
  }

  private static boolean awaitsFence(PartitionCommand retraction) {
    return retraction instanceof PartitionCommand.Routed routed
        && routed.grant().stream()
            .anyMatch(load -> !load.isRetracted() || load.stage() == Load.Stage.FENCING);
  }

  private LoadWalks loadsOf(int partition, Duration timeout) {
    return new LoadWalks(new ShardWalk(topology, forwarder, timeout), ShardId.root(partition));
  }

  /// A seal deletes the parts that have come, so a batch that meets one starts again in the child.
  private PartitionReply route(
      LoadWalks loads,
      Batch batch,
      Optional<LoadBatch> inLoad,
      Function<PartitionCommand.Save, PartitionCommand> entryOf,
      Submission submission)
      throws StoppedException, InterruptedException {
    int partition = loads.root().partition();
    long request = ThreadLocalRandom.current().nextLong();
    Lookup next = lookups.descend(partition, batch.key().id());
    while (true) {
      Lookup lookup = next;
      var shard = new ShardId(partition, lookup.shard());
      List<Load> grant =
          inLoad.isEmpty() || shard.isRoot()
              ? List.of()
              : List.of(grants.forBatch(shard, inLoad.get().loadId(), loads));
      PartitionReply reply =
          submission.send(
              parts(shard, batch, request, inLoad).stream()
                  .map(part -> PartitionCommand.Routed.of(lookup, grant, entryOf.apply(part)))
                  .toList());
      if (reply.kind() != Kind.PASSED) {
        return reply.from(shard);
      }
      next = lookup.past(reply.state());
      reply.leader().ifPresent(node -> learnChildren(shard, node));
    }
  }

  /// From the replica that has shown the seal, so that no write waits for gossip or the catalog.
  /// The batches that meet a new seal together share one call.
  private void learnChildren(ShardId sealed, String replica) {
    if (!topology.map().tree(sealed.partition()).isSplit(sealed.number())) {
      exchanges
          .computeIfAbsent(
              sealed,
              _ ->
                  CompletableFuture.runAsync(
                      () -> topology.exchangeWith(replica), Thread::startVirtualThread))
          .whenComplete((_, _) -> exchanges.remove(sealed))
          .join();
    }
  }

  private static List<PartitionCommand.Save> parts(
      ShardId shard, Batch batch, long request, Optional<LoadBatch> inLoad) {
    int count = batch.blocks().size();
    return IntStream.range(0, count)
        .mapToObj(index ->
            new PartitionCommand.Save(
                shard,
                new BatchPart(batch.key(), index, count),
                request,
                inLoad,
                ByteBuffer.wrap(batch.blocks().get(index))))
        .toList();
  }

  private PartitionReply submitParts(List<PartitionCommand> parts, Duration timeout)
      throws InterruptedException {
    PartitionReply answer = PartitionReply.of(Kind.INCOMPLETE, "it has no drops");
    for (int index = 0; index < parts.size() && answer.kind() == Kind.INCOMPLETE; index++) {
      answer = forwarder.submit(parts.get(index), Timeouts.after(timeout));
    }
    // A repeat of an evicted part may still be on its way, and would complete the batch.
    return answer.kind() == Kind.INCOMPLETE
        ? PartitionReply.of(Kind.UNKNOWN, answer.text())
        : answer;
  }

  private PartitionReply sumOf(List<PartitionCommand> counts, Duration timeout)
      throws InterruptedException {
    PartitionReply sum = PartitionReply.of(List.of());
    for (PartitionCommand count : counts) {
      PartitionReply part = forwarder.submit(count, Timeouts.after(timeout));
      if (part.kind() != Kind.DONE) {
        return part;
      }
      sum =
          new PartitionReply(Kind.DONE, part.version(), sum.drops() + part.drops(), 0, part.text())
              .withState(part.state());
    }
    return sum;
  }
}
