package depot.cluster.workers;

import depot.cluster.rpc.HeaderAndPayload;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.RpcMethod;
import java.util.function.Function;

/// The calls from a plan's [ClusterWorkers] to a [WorkerHost].
final class WorkerCalls {
  /// Who asks for a node's threads.
  ///
  /// @param search unique to one planner's turn at one question
  /// @param scheduled whether it is the nightly question, which takes them from any other
  record Holder(String search, boolean scheduled) {}

  /// @param threads zero if the node is busy, or its code is not compiled yet
  record Offer(int threads) {}

  record Address(Holder holder, int thread) {}

  static final RpcMethod<Holder, Offer> LEASE =
      RpcMethod.of("worker.lease", Holder.class, Offer.class);

  /// The reply is empty if the node has refused the message, or abandoned it.
  static final RpcMethod<HeaderAndPayload<Address>, byte[]> STEP =
      new RpcMethod<>(
          "worker.step",
          MessageCodec.packed(Address.class),
          new MessageCodec<>(Function.identity(), Function.identity()));

  static final RpcMethod<Holder, RpcMethod.Empty> RELEASE =
      new RpcMethod<>("worker.release", MessageCodec.json(Holder.class), MessageCodec.EMPTY);

  private WorkerCalls() {}
}
