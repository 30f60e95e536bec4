package depot.cluster.partition;

import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/// Asks other replicas who leads a shard. Hundreds of commands may be waiting for one election, and
/// a call for each would delay it; so they share one call, and its reply for a short time.
final class LeaderHints {
  static final RpcMethod<Request, Hint> WHO_LEADS =
      RpcMethod.of("partition.leader", Request.class, Hint.class);

  private static final long CACHE_MILLIS = 50;

  /// @param partition the shard's [code][ShardId#code]
  record Request(int partition) {
    ShardId shard() {
      return ShardId.ofCode(partition);
    }
  }

  /// @param leader the node that a replica follows, or its own; empty if it knows of none
  record Hint(Optional<String> leader) {
    boolean names(String node) {
      return leader.equals(Optional.of(node));
    }
  }

  private record Key(String node, ShardId shard) {}

  private final Peers peers;
  private final Map<Key, CompletableFuture<Optional<Hint>>> recent = new ConcurrentHashMap<>();

  /// @param believedLeader by this node's own replica of a shard
  LeaderHints(Peers peers, Function<ShardId, Optional<String>> believedLeader) {
    this.peers = peers;
    peers.serve(WHO_LEADS, (request, _) -> new Hint(believedLeader.apply(request.shard())));
  }

  /// A node that is down names no leader. Empty if the node is slow to answer: it may well be a
  /// busy leader.
  Optional<Hint> from(String node, ShardId shard) {
    return recent
        .computeIfAbsent(
            new Key(node, shard),
            key -> CompletableFuture.supplyAsync(() -> ask(key), Thread::startVirtualThread))
        .join();
  }

  private Optional<Hint> ask(Key key) {
    try {
      return Optional.of(
          peers.call(
              key.node(),
              WHO_LEADS,
              new Request(key.shard().code()),
              peers.detector().stretch(Timeouts.LEADER_HINT)));
    } catch (RpcException failure) {
      return failure.kind() == RpcException.Kind.UNREACHABLE
          ? Optional.of(new Hint(Optional.empty()))
          : Optional.empty();
    } finally {
      CompletableFuture.delayedExecutor(CACHE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> recent.remove(key));
    }
  }
}
