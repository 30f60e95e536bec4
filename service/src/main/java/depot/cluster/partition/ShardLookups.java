package depot.cluster.partition;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import depot.shard.Lookup;
import depot.shard.ShardState;
import depot.store.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;

/// Asks the ancestors on a batch's path whether it passes them. Any running replica can say so, and
/// nothing is written, so all of them together cost one round trip.
final class ShardLookups {
  /// @param shard its [code][ShardId#code]
  record Request(int shard, Digest batch) {}

  /// Empty from a node with no running replica.
  static final RpcMethod<Request, Optional<PartitionReply>> LOOK_UP =
      new RpcMethod<>(
          "partition.look-up",
          MessageCodec.json(Request.class),
          new MessageCodec<>(PartitionReply::encode, PartitionReply::decode).optional());

  private final Topology topology;
  private final Peers peers;
  private final Function<ShardId, Optional<HostedPartition>> local;

  ShardLookups(Topology topology, Peers peers, Function<ShardId, Optional<HostedPartition>> local) {
    this.topology = topology;
    this.peers = peers;
    this.local = local;
    peers.serve(LOOK_UP, (request, _) -> answerHere(request));
  }

  /// As far down as replicas let the batch pass, in the tree that this node knows.
  Lookup descend(int partition, Digest batch) throws InterruptedException {
    Lookup lookup = BatchGate.lookupOf(batch);
    List<Integer> path = topology.map().tree(partition).pathOf(lookup.idHash());
    var answers = new ArrayList<FutureTask<Optional<PartitionReply>>>();
    for (int ancestor : path.subList(0, path.size() - 1)) {
      var request = new Request(new ShardId(partition, ancestor).code(), batch);
      answers.add(new FutureTask<>(() -> ask(request)));
      Thread.startVirtualThread(answers.getLast());
    }
    try {
      for (FutureTask<Optional<PartitionReply>> answer : answers) {
        Optional<PartitionReply> passed = answer.get().filter(it -> it.kind() == Kind.PASSED);
        if (passed.isEmpty()) {
          break;
        }
        lookup = lookup.past(passed.get().state());
      }
      return lookup;
    } catch (ExecutionException bug) {
      throw new IllegalStateException(bug.getCause());
    }
  }

  Optional<ShardState> stateOf(ShardId shard) {
    return ask(new Request(shard.code(), new Digest(0, 0))).map(PartitionReply::state);
  }

  private Optional<PartitionReply> ask(Request request) {
    return peers.select(() -> replicasFor(request)).firstAnswer(node -> ask(node, request));
  }

  /// Every batch of a partition asks its root, so the batch's id spreads them over the replicas.
  private List<String> replicasFor(Request request) {
    var nodes =
        new ArrayList<>(
            topology.map().replicasOf(ShardId.ofCode(request.shard())).stream()
                .map(Member::id)
                .toList());
    Collections.rotate(nodes, (int) request.batch().low());
    return topology.nearestFirst(nodes);
  }

  private Optional<PartitionReply> ask(String node, Request request) {
    return node.equals(topology.self().id())
        ? answerHere(request)
        : peers
            .tryCallUnless(
                node,
                LOOK_UP,
                request,
                peers.detector().stretch(Timeouts.CALL),
                () -> peers.detector().isSuspected(node))
            .flatMap(Function.identity());
  }

  private Optional<PartitionReply> answerHere(Request request) {
    return local
        .apply(ShardId.ofCode(request.shard()))
        .flatMap(here -> here.lookUp(request.batch()));
  }
}
