package depot.cluster.partition;

import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.Backoff;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import depot.raft.LogReport;
import depot.runtime.Starvation;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/// Pins a shard with no leader, by asking its replicas. Each pins the version that it has, and
/// reports how far its log reaches. [LogReport#isConfirmedBy] says when two reports prove that such
/// a version includes every acknowledged batch.
final class QuorumPins {
  static final RpcMethod<Request, Answer> PIN_LOCALLY =
      RpcMethod.of("partition.pin-locally", Request.class, Answer.class);

  record Request(@JsonProperty("partition") ShardId shard) {}

  /// @param pin empty if the replica is not running
  record Answer(Optional<LocalPin> pin) {}

  /// @param reply the encoded [PartitionReply] that a pin through the log would give
  record LocalPin(LogReport report, byte[] reply) {}

  private final Topology topology;
  private final Peers peers;

  QuorumPins(Topology topology, Peers peers, Function<ShardId, Optional<HostedPartition>> local) {
    this.topology = topology;
    this.peers = peers;
    peers.serve(
        PIN_LOCALLY,
        (request, _) ->
            new Answer(local.apply(request.shard()).flatMap(HostedPartition::pinLocally)));
  }

  /// Asks every replica in the background, at growing intervals, until `done`. An answer stays
  /// valid however old it grows, because it was given after this call began.
  void start(ShardId shard, BooleanSupplier done, Consumer<PartitionReply> onPinned) {
    Map<String, LocalPin> latest = new ConcurrentHashMap<>();
    for (Member replica : topology.map().replicasOf(shard)) {
      Thread.startVirtualThread(() -> {
        try {
          // On a starved machine the leader is probably only slow, and gets longer.
          Thread.sleep(
              Starvation.OF_PROCESS.stretch(Timeouts.PING_AFTER).minus(Timeouts.PING_AFTER));
          Backoff backoff = peers.detector().backoff();
          while (!done.getAsBoolean()) {
            peers
                .tryCall(replica.id(), PIN_LOCALLY, new Request(shard), Timeouts.CALL)
                .flatMap(Answer::pin)
                .ifPresent(pin -> latest.put(replica.id(), pin));
            confirmed(latest.values()).ifPresent(onPinned);
            Thread.sleep(backoff.pause());
          }
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
        }
      });
    }
  }

  /// Both replicas must also have pinned the same version. Otherwise only one would keep it
  /// readable, and a plan would not survive the loss of that one.
  static Optional<PartitionReply> confirmed(Collection<LocalPin> pins) {
    for (LocalPin pin : pins) {
      PartitionReply reply = PartitionReply.decode(pin.reply());
      for (LocalPin other : pins) {
        if (pin.report().isConfirmedBy(other.report())
            && PartitionReply.decode(other.reply()).version() == reply.version()) {
          return Optional.of(reply);
        }
      }
    }
    return Optional.empty();
  }
}
