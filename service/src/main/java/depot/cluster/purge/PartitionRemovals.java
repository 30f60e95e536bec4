package depot.cluster.purge;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PartitionLeaders;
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
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/// The partitions' records of their [RemovedPlaces], from any node.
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

  /// For a million vertices.
  private static final Duration READ_TIMEOUT = Timeouts.slowTransfer(16 << 20);

  record Request(int partition, long version) {
    ShardId shard() {
      return ShardId.only(partition);
    }
  }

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
  public List<Long> seal(ClusterRemovals found) throws IOException {
    if (!topology.confirmPartitions()) {
      throw new IOException("the catalog does not answer; see 'depot status'");
    }
    sealedBelowLevel7 = topology.map().formatLevel() < FormatLevels.RELEASE_0_4;
    List<Long> seals =
        ofEachPartition(
            topology.map().partitions(),
            partition ->
                partitions
                    .leaders()
                    .sealRemovedPlaces(ShardId.only(partition), Timing.CLIENT_COMMIT));
    // One at a time, since each may be megabytes.
    for (int partition = 0; partition < seals.size(); partition++) {
      var request = new Request(partition, seals.get(partition));
      found.add(
          partition,
          fromAnyReplica(
              request.shard(),
              node -> peers.tryCall(node, READ, request, READ_TIMEOUT).flatMap(it -> it)));
      found.addUnrecordedExpiry(
          partition,
          fromAnyReplica(
              request.shard(),
              node ->
                  peers
                      .tryCall(node, UNRECORDED_EXPIRY, request, Timeouts.SLOW_CALL)
                      .filter(it -> it >= 0)));
    }
    return seals;
  }

  @Override
  public void forget(List<Long> seals) throws IOException {
    PartitionLeaders leaders = partitions.leaders();
    var _ =
        ofEachPartition(
            seals.size(),
            partition ->
                sealedBelowLevel7
                    ? leaders.forgetRemovedPlaces(
                        ShardId.only(partition), seals.get(partition), Timing.CLIENT_COMMIT)
                    : leaders.endPurge(
                        ShardId.only(partition), seals.get(partition), Timing.CLIENT_COMMIT));
  }

  private <R> R fromAnyReplica(ShardId shard, Function<String, Optional<R>> call)
      throws IOException {
    return peers
        .select(() -> topology.map().replicasOf(shard).stream().map(Member::id).toList())
        .firstAnswer(call)
        .orElseThrow(() -> unavailable(shard.partition()));
  }

  private static List<Long> ofEachPartition(int count, IntFunction<Optional<Long>> step)
      throws IOException {
    List<Optional<Long>> replies =
        BoundedFanOut.map(IntStream.range(0, count).boxed().toList(), step::apply);
    if (replies.contains(Optional.<Long>empty())) {
      throw unavailable(replies.indexOf(Optional.<Long>empty()));
    }
    return replies.stream().map(Optional::orElseThrow).toList();
  }

  private static IOException unavailable(int partition) {
    return new IOException("partition %s does not answer; see 'depot status'".formatted(partition));
  }
}
