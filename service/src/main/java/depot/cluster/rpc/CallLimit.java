package depot.cluster.rpc;

import depot.raft.AdaptiveTimeout;
import depot.runtime.Starvation;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// Limits the calls in flight to one address. Each needs a connection of its own, and a slow peer
/// would otherwise get ever more calls and handshakes, which slow it further.
///
/// - Connections are opened by slow start: one, and one more for each call that has its own.
/// - A call waits while two are *overdue*: given up by their callers, and not yet answered.
///
/// Each method counts by itself, so a flood of batches or a stuck handler holds up no ping. Since
/// calls can be lost, one that waits goes all the same after each pause of a [Backoff].
///
/// A hub is spared further, since every node of the [Crowd] may be calling it: all methods together
/// open one connection at a time, and none for a while after one was refused.
final class CallLimit {
  /// Less than the server's.
  static final Duration IDLE_CONNECTION_LIFETIME = Timing.Http.PEER_IDLE_TIMEOUT.minusSeconds(20);

  /// Of all methods together, under TLS. The second lets a ping pass a call.
  private static final int MAX_HANDSHAKES = 2;

  private static final int MAX_OVERDUE = 2;

  /// At most. It doubles with each refusal, up to the node's share.
  private static final Duration FIRST_REFUSAL_PAUSE = Duration.ofMillis(500);

  /// Outside a crowd.
  private static final Duration MAX_PAUSE_IF_BUSY = Duration.ofSeconds(4);

  /// The calls of one method.
  private static final class Lane {
    private final Set<Call> connecting = new HashSet<>();
    private final Set<Call> awaited = new HashSet<>();
    private final Set<Call> overdue = new HashSet<>();
    private Optional<Backoff> backoff = Optional.empty();
    private long nextTrialNanos;
  }

  /// A call in flight.
  final class Call {
    private final Lane lane;
    private long dueNanos = nanoClock.getAsLong();

    private volatile boolean turnedAway;

    private Call(Lane lane) {
      this.lane = lane;
    }

    boolean isConnecting() {
      synchronized (CallLimit.this) {
        return lane.connecting.contains(this);
      }
    }

    void noteConnected() {
      update(() -> {
        if (lane.connecting.remove(this)) {
          adaptiveTimeout.noteArrival(dueNanos);
          if (!lane.overdue.contains(this)) {
            lane.awaited.add(this);
          }
        }
      });
    }

    /// The peer closed the connection in its handshake, as a live one does if it is too busy.
    void noteTurnedAway() {
      turnedAway = true;
    }

    boolean wasTurnedAway() {
      return turnedAway;
    }

    void noteGivenUp() {
      update(() -> {
        if (lane.awaited.remove(this)) {
          dueNanos = nanoClock.getAsLong();
          lane.overdue.add(this);
        } else if (lane.connecting.contains(this)) {
          lane.overdue.add(this);
        }
      });
    }

    /// @param answered if so, its connection is free for another call
    void end(boolean answered) {
      update(() -> {
        boolean late = lane.overdue.remove(this);
        lane.awaited.remove(this);
        if (lane.connecting.remove(this) || turnedAway) {
          idleSinceNanos.clear();
          noteRefusal(turnedAway);
        } else if (answered) {
          refusals = 0;
          idleSinceNanos.addLast(nanoClock.getAsLong());
          if (late) {
            adaptiveTimeout.noteArrival(dueNanos);
          } else {
            // The peer keeps up, so whatever is still overdue was lost.
            lane.overdue.clear();
            lane.backoff = Optional.empty();
          }
        }
      });
    }
  }

  private final AdaptiveTimeout adaptiveTimeout;
  private final LongSupplier nanoClock;
  private final Map<String, Lane> lanes = new HashMap<>();

  /// An estimate of the HTTP client's pool, which it does not show.
  private final Deque<Long> idleSinceNanos = new ArrayDeque<>();

  private final boolean hasTls;
  private final Supplier<Crowd> crowd;

  /// The connections in a row that could not be opened.
  private int refusals;

  private boolean wasBusy;
  private long mayConnectNanos;

  /// @param adaptiveTimeout learns of slow handshakes and late replies
  /// @param crowd the one that surrounds this peer, or [Crowd#NONE]
  CallLimit(
      AdaptiveTimeout adaptiveTimeout,
      boolean hasTls,
      Supplier<Crowd> crowd,
      LongSupplier nanoClock) {
    this.hasTls = hasTls;
    this.crowd = crowd;
    this.mayConnectNanos = nanoClock.getAsLong();
    this.adaptiveTimeout = adaptiveTimeout;
    this.nanoClock = nanoClock;
  }

  /// Whether the peer has lately refused a connection, and no call has one to wait for.
  private boolean isTurnedAway() {
    return mayConnectNanos - nanoClock.getAsLong() > 0
        && !hasIdleConnection()
        && lanes.values().stream().allMatch(it -> it.awaited.isEmpty() && it.overdue.isEmpty());
  }

  /// Whether the last refusal was that of a live peer.
  synchronized boolean wasBusy() {
    return wasBusy;
  }

  private void noteRefusal(boolean busy) {
    wasBusy = busy;
    Duration outage = FIRST_REFUSAL_PAUSE.multipliedBy(1L << Math.min(refusals++, 16));
    long longest = busy ? Math.min(outage.toNanos(), MAX_PAUSE_IF_BUSY.toNanos()) : 0;
    long pause = (long) (longest * ThreadLocalRandom.current().nextDouble());
    mayConnectNanos =
        nanoClock.getAsLong() + Math.max(pause, crowd.get().pauseAfter(outage).toNanos());
  }

  /// Waits until a call may be sent. Empty if the deadline passes first, or the caller [is turned
  /// away][#isTurnedAway].
  synchronized Optional<Call> begin(String method, Deadline deadline) throws InterruptedException {
    Lane lane = lanes.computeIfAbsent(method, _ -> new Lane());
    for (long nanos = nanosToWait(lane); nanos > 0; nanos = nanosToWait(lane)) {
      if (deadline.passed() || isTurnedAway()) {
        return Optional.empty();
      }
      TimeUnit.NANOSECONDS.timedWait(this, Math.min(nanos, deadline.timeLeft().toNanos()));
    }
    if (lane.backoff.isEmpty()) {
      lane.backoff = Optional.of(new Backoff(Starvation.OF_PROCESS::stretch, nanoClock));
    }
    lane.nextTrialNanos = nanoClock.getAsLong() + lane.backoff.orElseThrow().pause().toNanos();
    idleSinceNanos.pollLast();
    var call = new Call(lane);
    lane.connecting.add(call);
    return Optional.of(call);
  }

  /// Unless something changes first.
  private long nanosToWait(Lane lane) {
    long now = nanoClock.getAsLong();
    long nanos = isFull(lane) ? lane.nextTrialNanos - now : 0;
    if (hasIdleConnection()) {
      return nanos;
    }
    int allowed = crowd.get().isOneOfMany() ? 1 : hasTls ? MAX_HANDSHAKES : Integer.MAX_VALUE;
    int connecting = lanes.values().stream().mapToInt(it -> it.connecting.size()).sum();
    return connecting >= allowed ? Long.MAX_VALUE : Math.max(nanos, mayConnectNanos - now);
  }

  private boolean isFull(Lane lane) {
    return lane.overdue.size() >= MAX_OVERDUE
        || (!hasIdleConnection() && lane.connecting.size() > lane.awaited.size());
  }

  private boolean hasIdleConnection() {
    long oldestNanos = nanoClock.getAsLong() - IDLE_CONNECTION_LIFETIME.toNanos();
    while (!idleSinceNanos.isEmpty() && idleSinceNanos.getFirst() - oldestNanos < 0) {
      idleSinceNanos.removeFirst();
    }
    return !idleSinceNanos.isEmpty();
  }

  private synchronized void update(Runnable change) {
    change.run();
    notifyAll();
  }
}
