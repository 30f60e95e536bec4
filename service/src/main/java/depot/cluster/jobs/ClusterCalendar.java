package depot.cluster.jobs;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The median time of day of up to five machines, for the schedule. One clock that is ahead would
/// otherwise use up the request of a night to come, and one that is behind would let a night pass.
/// Of two middle clocks the earlier counts, since a late plan is made up and an early one is not.
///
/// Between readings it runs on this node's monotonic clock. Its users call [#refreshIfDue].
public final class ClusterCalendar implements InstantSource {
  private static final RpcMethod<RpcMethod.Empty, Reply> READ =
      RpcMethod.of("plans.time-of-day", Reply.class);

  private static final int MAX_OTHER_MACHINES = 4;
  private static final Duration READING_LIFETIME = Duration.ofSeconds(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  record Reply(long epochMillis) {}

  /// A time of day, and this node's monotonic clock when it arrived.
  private record Reading(Instant time, long nanos) {
    Instant at(long nowNanos) {
      return time.plusNanos(nowNanos - nanos);
    }
  }

  private final Topology topology;
  private final Peers peers;
  private final InstantSource own;
  private final Supplier<Optional<Instant>> leadersTime;
  private final LongSupplier nanoClock;
  private volatile @Nullable Reading median;

  /// @param leadersTime that of the catalog's leader, for when no other machine answers
  public ClusterCalendar(
      Topology topology,
      Peers peers,
      InstantSource own,
      Supplier<Optional<Instant>> leadersTime,
      LongSupplier nanoClock) {
    this.topology = topology;
    this.peers = peers;
    this.own = own;
    this.leadersTime = leadersTime;
    this.nanoClock = nanoClock;
  }

  /// Lets other nodes read this one's clock.
  public void serve() {
    peers.serve(READ, (_, _) -> new Reply(own.millis()));
  }

  /// Never waits. Before the first reading it is this machine's time.
  @Override
  public Instant instant() {
    Reading last = median;
    return last == null ? own.instant() : last.at(nanoClock.getAsLong());
  }

  /// A node that is cut off from all others keeps its last reading.
  public void refreshIfDue() {
    Reading last = median;
    if (last != null && nanoClock.getAsLong() - last.nanos() < READING_LIFETIME.toNanos()) {
      return;
    }
    List<CompletableFuture<Optional<Reading>>> calls =
        otherMachines().stream()
            .map(
                node -> CompletableFuture.supplyAsync(() -> read(node), Thread::startVirtualThread))
            .toList();
    var readings = new ArrayList<Reading>();
    calls.forEach(call -> call.join().ifPresent(readings::add));
    if (readings.isEmpty()) {
      leadersTime.get().map(this::arrivedNow).ifPresent(readings::add);
    }
    if (!readings.isEmpty()) {
      readings.add(arrivedNow(own.instant()));
      long now = nanoClock.getAsLong();
      List<Instant> times = readings.stream().map(it -> it.at(now)).sorted().toList();
      median = new Reading(times.get((times.size() - 1) / 2), now);
    }
  }

  /// One node on each.
  private List<String> otherMachines() {
    var machines = new HashSet<>(List.of(topology.self().machine()));
    var nodes = new ArrayList<String>();
    for (Member member : topology.map().members()) {
      if (nodes.size() < MAX_OTHER_MACHINES
          && !peers.detector().isSuspected(member.id())
          && machines.add(member.machine())) {
        nodes.add(member.id());
      }
    }
    return nodes;
  }

  private Optional<Reading> read(String node) {
    return peers
        .tryCall(node, READ, new RpcMethod.Empty(), CALL_TIMEOUT)
        .map(reply -> arrivedNow(Instant.ofEpochMilli(reply.epochMillis())));
  }

  private Reading arrivedNow(Instant time) {
    return new Reading(time, nanoClock.getAsLong());
  }
}
