package depot.cluster.partition;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/// Tells a leader whether every replica of its partition has heap for another load. A follower
/// cannot refuse a committed one, and may follow many leaders that each have room.
final class LoadRoom {
  private static final RpcMethod<Request, Room> ASK =
      RpcMethod.of("partition.room", Request.class, Room.class);

  /// Hundreds of loads are opened together, and share one call to each node.
  private static final long CACHE_MILLIS = 1000;

  /// A silent node holds no load up, unless it was full so recently that this may be why.
  private static final Duration FULL_ANSWER_LIFETIME = Duration.ofMinutes(1);

  record Request() {}

  record Room(boolean forLoads) {}

  private final Topology topology;
  private final Peers peers;
  private final BooleanSupplier here;
  private final Map<String, CompletableFuture<Void>> recent = new ConcurrentHashMap<>();

  private final LongSupplier nanoClock;

  /// When each node said that it was full, if that was its latest answer.
  private final Map<String, Long> fullAtNanos = new ConcurrentHashMap<>();

  /// @param here whether this node has room
  LoadRoom(Topology topology, Peers peers, BooleanSupplier here) {
    this(topology, peers, here, System::nanoTime);
  }

  LoadRoom(Topology topology, Peers peers, BooleanSupplier here, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.topology = topology;
    this.peers = peers;
    this.here = here;
    peers.serve(ASK, (_, _) -> new Room(here.getAsBoolean()));
  }

  boolean onEveryReplicaOf(ShardId shard) {
    List<String> others =
        topology.map().replicasOf(shard).stream()
            .map(Member::id)
            .filter(node -> !node.equals(topology.self().id()))
            .toList();

    others.stream()
        .filter(node -> !peers.detector().isSuspected(node))
        .map(node ->
            recent.computeIfAbsent(
                node, _ -> CompletableFuture.runAsync(() -> ask(node), Thread::startVirtualThread)))
        .toList()
        .forEach(CompletableFuture::join);
    return here.getAsBoolean() && others.stream().noneMatch(this::isFull);
  }

  private boolean isFull(String node) {
    Long saidAtNanos = fullAtNanos.get(node);
    return saidAtNanos != null
        && nanoClock.getAsLong() - saidAtNanos < FULL_ANSWER_LIFETIME.toNanos();
  }

  private void ask(String node) {
    try {
      peers
          .tryCall(node, ASK, new Request(), Timeouts.LEADER_HINT)
          .ifPresent(room -> {
            if (room.forLoads()) {
              fullAtNanos.remove(node);
            } else {
              fullAtNanos.put(node, nanoClock.getAsLong());
            }
          });
    } finally {
      CompletableFuture.delayedExecutor(CACHE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> recent.remove(node));
    }
  }
}
