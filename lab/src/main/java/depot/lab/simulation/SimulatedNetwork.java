package depot.lab.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/// Carries messages between machines, and cuts, delays, loses and doubles them.
final class SimulatedNetwork {
  private static final long MIN_LATENCY_NANOS = 100_000;
  private static final long MAX_LATENCY_NANOS = 600_000;
  private static final long FIRST_RETRANSMISSION_NANOS = 200_000_000;
  private static final int MAX_RETRANSMISSIONS = 7;

  /// What befalls the messages from some machines to others.
  ///
  /// @param loss the share that is lost; 1 for a cut
  /// @param doubling the share that arrives twice
  /// @param maxDelay each takes up to this much longer, so they overtake each other
  record Impairment(
      Collection<SimulatedMachine> from,
      Collection<SimulatedMachine> to,
      double loss,
      double doubling,
      Duration maxDelay) {
    static Impairment cut(Collection<SimulatedMachine> from, Collection<SimulatedMachine> to) {
      return new Impairment(from, to, 1, 0, Duration.ZERO);
    }

    Impairment reversed() {
      return new Impairment(to, from, loss, doubling, maxDelay);
    }

    private boolean affects(SimulatedMachine sender, SimulatedMachine receiver) {
      return sender != receiver && from.contains(sender) && to.contains(receiver);
    }
  }

  private final EventLoop loop;
  private final long zoneLatencyNanos;
  private final Map<String, SimulatedMachine> machines = new HashMap<>();
  private final List<Impairment> impairments = new ArrayList<>();

  /// @param zoneLatency one way, between two zones
  SimulatedNetwork(EventLoop loop, Duration zoneLatency) {
    this.loop = loop;
    this.zoneLatencyNanos = zoneLatency.toNanos();
  }

  SimulatedMachine add(String name, int zone) {
    var machine = new SimulatedMachine(loop, this, name, zone);
    machines.put(name, machine);
    return machine;
  }

  SimulatedMachine machine(String name) {
    return Objects.requireNonNull(machines.get(name), name);
  }

  /// Returns the action that ends them.
  Runnable impair(Impairment... added) {
    impairments.addAll(List.of(added));
    return () -> List.of(added).forEach(impairments::remove);
  }

  /// Whether a request and its reply would both get through now.
  boolean exchanges(SimulatedMachine one, SimulatedMachine other) {
    return !isLost(one, other) && !isLost(other, one);
  }

  /// Sends a message once. Its arrival runs on the carrier. Returns false if it is lost.
  boolean send(SimulatedMachine from, SimulatedMachine to, Runnable arrival) {
    if (isLost(from, to)) {
      return false;
    }
    loop.after(latencyNanos(from, to), arrival);
    for (Impairment impairment : impairments) {
      if (impairment.affects(from, to) && loop.random().nextDouble() < impairment.doubling) {
        loop.after(latencyNanos(from, to), arrival);
      }
    }
    return true;
  }

  /// Sends a message as TCP would: again and again with growing pauses, until the connection is
  /// given up. So it may arrive long after its sender has stopped waiting.
  void stream(SimulatedMachine from, SimulatedMachine to, Runnable arrival) {
    retransmit(from, to, arrival, 0, loop.random().nextInt(MAX_RETRANSMISSIONS + 1));
  }

  private void retransmit(
      SimulatedMachine from, SimulatedMachine to, Runnable arrival, int attempt, int lastAttempt) {
    if (!send(from, to, arrival) && attempt < lastAttempt) {
      loop.after(
          FIRST_RETRANSMISSION_NANOS << attempt,
          () -> retransmit(from, to, arrival, attempt + 1, lastAttempt));
    }
  }

  private boolean isLost(SimulatedMachine from, SimulatedMachine to) {
    boolean lost = !from.isPowered() || !to.isPowered();
    for (Impairment impairment : impairments) {
      lost |= impairment.affects(from, to) && loop.random().nextDouble() < impairment.loss;
    }
    return lost;
  }

  private long latencyNanos(SimulatedMachine from, SimulatedMachine to) {
    long nanos = loop.random().nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS);
    for (Impairment impairment : impairments) {
      if (impairment.affects(from, to)) {
        nanos += loop.random().nextLong(impairment.maxDelay.toNanos() + 1);
      }
    }
    return from.zone() == to.zone() ? nanos : nanos + zoneLatencyNanos;
  }
}
