package depot.cluster.membership;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/// Finds out which silent nodes are [only slow to start][SlowStarts]. A node tells the catalog's
/// leader whom it misses, and the leader alone asks those, and waits as long as a starved one
/// needs. See journal/bugs/live-nodes-replaced-after-a-power-cut.md.
///
/// Only a node's own word spares it, and for one repair delay. So one that is dead, frozen or cut
/// off is replaced as soon as ever.
final class SlowStartInquiry {
  private static final RpcMethod<Missed, Spared> ASK_LEADER =
      RpcMethod.of("catalog.slow-starts", Missed.class, Spared.class);

  private static final RpcMethod<RpcMethod.Empty, Boolean> STARTS_SLOWLY =
      RpcMethod.of("node.starts-slowly", Boolean.class);

  private static final int CALLS_PER_REPAIR_DELAY = 6;

  record Missed(List<String> nodes) {}

  /// See [SlowStarts#timesLeft].
  record Spared(Map<String, Duration> timesLeft) {}

  private final RpcTransport transport;
  private final MapCache cache;
  private final SlowStarts starts;
  private final Supplier<Optional<Member>> catalogLeader;
  private final Duration repairDelay;
  private final Executor background;

  /// By node, when it may be asked again.
  private final Map<String, Long> nextCallNanos = new ConcurrentHashMap<>();

  /// @param isSlow see [OwnStart#isSlow]
  SlowStartInquiry(
      RpcTransport transport,
      MapCache cache,
      SlowStarts starts,
      Supplier<Optional<Member>> catalogLeader,
      BooleanSupplier isSlow,
      Duration repairDelay,
      Executor background) {
    this.transport = transport;
    this.cache = cache;
    this.starts = starts;
    this.catalogLeader = catalogLeader;
    this.repairDelay = repairDelay;
    this.background = background;
    transport.serve(STARTS_SLOWLY, (_, _) -> isSlow.getAsBoolean());
    transport.serve(
        ASK_LEADER,
        (missed, _) -> {
          askEach(missed.nodes());
          return new Spared(starts.timesLeft(missed.nodes()));
        });
  }

  /// Makes no call unless some node is missed. Call it from one thread.
  void round() {
    List<String> missed = starts.takeDoubted();
    if (missed.isEmpty() || cache.map().formatLevel() < FormatLevels.RELEASE_0_5) {
      return;
    }
    Optional<Member> leader = catalogLeader.get();
    if (leader.filter(it -> it.id().equals(cache.self().id())).isPresent()) {
      askEach(missed);
      return;
    }
    // A starved node needs this long for a call that it would otherwise repeat in vain.
    Duration timeout = repairDelay.dividedBy(2);
    leader
        .flatMap(it -> transport.tryCall(it.endpoint(), ASK_LEADER, new Missed(missed), timeout))
        .ifPresent(spared -> spared.timesLeft().forEach(starts::spareFor));
  }

  private void askEach(List<String> nodes) {
    nodes.forEach(node -> cache.map().member(node).ifPresent(this::askIfDue));
  }

  private void askIfDue(Member node) {
    long now = System.nanoTime();
    Long due = nextCallNanos.get(node.id());
    long inFlight = now + repairDelay.toNanos();
    if (due == null
        ? nextCallNanos.putIfAbsent(node.id(), inFlight) == null
        : now - due >= 0 && nextCallNanos.replace(node.id(), due, inFlight)) {
      background.execute(() -> ask(node));
    }
  }

  /// A node that gives no answer, but holds its port, keeps the time that it has left.
  private void ask(Member node) {
    long askedNanos = System.nanoTime();
    Optional<Boolean> slow =
        transport.tryCall(node.endpoint(), STARTS_SLOWLY, new RpcMethod.Empty(), repairDelay);
    if (slow.isPresent() || !transport.listens(node.endpoint(), Timeouts.SLOW_CALL)) {
      starts.spareFor(node.id(), slow.orElse(false) ? repairDelay : Duration.ZERO);
    }
    nextCallNanos.put(node.id(), askedNanos + repairDelay.toNanos() / CALLS_PER_REPAIR_DELAY);
  }
}
