package depot.cluster.purge;

import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PartitionLeaders;
import depot.cluster.partition.PartitionReply;
import depot.cluster.partition.PurgePoint;
import depot.cluster.purge.PlanPurge.OtherShard;
import depot.cluster.purge.PlanPurge.Seals;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import depot.runtime.Timing;
import depot.store.RemovedPlaces;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Gatherers;

/// The shards' records of their [RemovedPlaces], from any node.
final class PartitionRemovals implements PlanPurge.Removals {
  private static final RpcMethod<Request, Optional<RemovedPlaces>> READ =
      new RpcMethod<>(
          "purge.removed-places",
          MessageCodec.json(Request.class),
          new MessageCodec<>(
                  RemovedPlaces::encode, bytes -> RemovedPlaces.read(ByteBuffer.wrap(bytes)))
              .optional());

  /// The reply is -1 if the replica has not reached the version.
  private static final RpcMethod<Request, Long> UNRECORDED_EXPIRY =
      RpcMethod.of("purge.unrecorded-expiry", Request.class, Long.class);

  /// Each pads its log with megabytes.
  private static final int BEGINNINGS_AT_ONCE = 8;

  /// For a million vertices.
  private static final Duration READ_TIMEOUT = Timeouts.slowTransfer(16 << 20);

  record Request(@JsonProperty("partition") ShardId shard, long version) {}

  private final Topology topology;
  private final Peers peers;
  private final PartitionHost partitions;

  /// Whether a seal was made below format level 7, when a replica of release 0.3.0 may have
  /// answered.
  private volatile boolean sealedBelowLevel7;

  PartitionRemovals(Topology topology, Peers peers, PartitionHost partitions) {
    this.topology = topology;
    this.peers = peers;
    this.partitions = partitions;
    peers.serve(READ, (asked, _) -> partitions.removedPlaces(asked.shard(), asked.version()));
    peers.serve(
        UNRECORDED_EXPIRY,
        (asked, _) ->
            partitions.images().lastUnrecordedExpiry(asked.shard(), asked.version()).orElse(-1L));
  }

  @Override
  public Seals seal(ClusterRemovals found) throws IOException {
    if (!topology.confirmPartitions()) {
      throw new IOException("the catalog does not answer; see 'depot status'");
    }
    sealedBelowLevel7 = topology.map().formatLevel() < FormatLevels.RELEASE_0_4;
    PartitionLeaders leaders = partitions.leaders();
    // A shard that opens later has had no removal that was acknowledged before the purge.
    List<ShardId> shards = topology.map().openShards();
    List<ShardId> others = shards.stream().filter(shard -> !shard.isRoot()).toList();
    var points = new HashMap<ShardId, PurgePoint>();
    for (List<ShardId> some :
        others.stream().gather(Gatherers.windowFixed(BEGINNINGS_AT_ONCE)).toList()) {
      points.putAll(ofEach(some, shard -> leaders.beginPurge(shard, Timing.CLIENT_COMMIT)));
    }
    Map<ShardId, Long> seals =
        ofEach(shards, shard -> leaders.sealRemovedPlaces(shard, Timing.CLIENT_COMMIT));
    var roots = new ArrayList<Long>();
    var below = new ArrayList<OtherShard>();
    // One at a time, since each may be megabytes.
    for (Map.Entry<ShardId, Long> seal : seals.entrySet()) {
      var request = new Request(seal.getKey(), seal.getValue());
      read(request, found);
      if (request.shard().isRoot()) {
        roots.add(request.version());
      } else {
        below.add(
            new OtherShard(Objects.requireNonNull(points.get(request.shard())), request.version()));
      }
    }
    return new Seals(roots, below);
  }

  private void read(Request request, ClusterRemovals found) throws IOException {
    ShardId shard = request.shard();
    found.add(
        shard,
        fromAnyReplica(
            shard, node -> peers.tryCall(node, READ, request, READ_TIMEOUT).flatMap(it -> it)));
    found.addUnrecordedExpiry(
        shard,
        fromAnyReplica(
            shard,
            node ->
                peers
                    .tryCall(node, UNRECORDED_EXPIRY, request, Timeouts.SLOW_CALL)
                    .filter(it -> it >= 0)));
  }

  /// The hashes of loads go first: a replica that has applied its purge's end has forgotten all.
  @Override
  public void forget(Seals seals) throws IOException {
    PartitionLeaders leaders = partitions.leaders();
    var versions = new TreeMap<ShardId, Long>();
    for (int partition = 0; partition < seals.roots().size(); partition++) {
      versions.put(ShardId.root(partition), seals.roots().get(partition));
    }
    seals.others().forEach(other -> versions.put(other.point().shard(), other.seal()));
    if (!sealedBelowLevel7) {
      var _ =
          ofEach(
              versions.keySet().stream().filter(ShardId::isRoot).toList(),
              root -> {
                var ofPartition = versions.subMap(root, ShardId.root(root.partition() + 1));
                return Optional.of(
                        leaders
                            .walks()
                            .forgetHashes(root.partition(), ofPartition, Timing.CLIENT_COMMIT))
                    .filter(reply -> reply.kind() == PartitionReply.Kind.DONE);
              });
    }
    var _ =
        ofEach(
            List.copyOf(versions.keySet()),
            shard -> {
              long seal = Objects.requireNonNull(versions.get(shard));
              return sealedBelowLevel7
                  ? leaders.forgetRemovedPlaces(shard, seal, Timing.CLIENT_COMMIT)
                  : leaders.endPurge(shard, seal, Timing.CLIENT_COMMIT);
            });
  }

  private <R> R fromAnyReplica(ShardId shard, Function<String, Optional<R>> call)
      throws IOException {
    return peers
        .select(() -> topology.map().replicasOf(shard).stream().map(Member::id).toList())
        .firstAnswer(call)
        .orElseThrow(() -> unavailable(shard));
  }

  private interface Step<R> {
    Optional<R> in(ShardId shard) throws InterruptedException;
  }

  /// In the order of the shards.
  private static <R> Map<ShardId, R> ofEach(List<ShardId> shards, Step<R> step) throws IOException {
    List<Optional<R>> replies = BoundedFanOut.map(shards, shard -> unlessInterrupted(step, shard));
    var byShard = new TreeMap<ShardId, R>();
    for (int i = 0; i < shards.size(); i++) {
      ShardId shard = shards.get(i);
      byShard.put(shard, replies.get(i).orElseThrow(() -> unavailable(shard)));
    }
    return byShard;
  }

  private static <R> Optional<R> unlessInterrupted(Step<R> step, ShardId shard) {
    try {
      return step.in(shard);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  private static IOException unavailable(ShardId shard) {
    return new IOException("partition %s does not answer; see 'depot status'".formatted(shard));
  }
}
