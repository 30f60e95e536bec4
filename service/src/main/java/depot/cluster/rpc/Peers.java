package depot.cluster.rpc;

import depot.runtime.Starvation;
import depot.search.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Calls to the cluster's members by name. A node has one, and with it one [FailureDetector], which
/// learns from every call. So a dead node that a write has met is also avoided by the next plan.
public final class Peers {
  private static final Logger log = LoggerFactory.getLogger(Peers.class);
  private static final RpcMethod<RpcMethod.Empty, RpcMethod.Empty> PING =
      new RpcMethod<>("node.ping", MessageCodec.EMPTY, MessageCodec.EMPTY);

  /// Between a slow call's searches for a better node, while its own node answers pings.
  private static final int PAUSES_WHILE_UNSUSPECTED = 3;

  private final RpcTransport transport;
  private final Function<String, Optional<RpcEndpoint>> addresses;
  private final Runnable refreshMap;
  private final LongSupplier nanoClock;
  private final FailureDetector detector;
  private final LeaderSearches leaderSearches;

  /// @param self the name of this node
  /// @param addresses looks a member up in the cached map
  /// @param refreshMap is run when that map looks out of date, and must not block
  public Peers(
      String self,
      RpcTransport transport,
      Function<String, Optional<RpcEndpoint>> addresses,
      Runnable refreshMap,
      LongSupplier nanoClock) {
    this.transport = transport;
    this.addresses = addresses;
    this.refreshMap = refreshMap;
    this.nanoClock = nanoClock;
    this.detector = new FailureDetector(self, this::ping, nanoClock);
    this.leaderSearches =
        new LeaderSearches(
            detector::backoff,
            Starvation.OF_PROCESS::isStarved,
            transport::crowd,
            refreshMap,
            nanoClock);
    transport.serve(PING, (request, _) -> request);
  }

  public FailureDetector detector() {
    return detector;
  }

  public LeaderSearches leaderSearches() {
    return leaderSearches;
  }

  /// See [RpcTransport#serve].
  public <Q, R> void serve(RpcMethod<Q, R> method, RpcTransport.Handler<Q, R> handler) {
    transport.serve(method, handler);
  }

  /// See [RpcTransport#call]. A suspected node is called like any other.
  public <Q, R> R call(String node, RpcMethod<Q, R> method, Q request, Duration timeout)
      throws RpcException {
    long startNanos = nanoClock.getAsLong();
    try {
      R reply = transport.call(addressOf(node), method, request, timeout);
      detector.noteReply(node);
      return reply;
    } catch (RpcException e) {
      if (nanoClock.getAsLong() - startNanos > timeout.plus(Timeouts.SUSPECT_AFTER).toNanos()) {
        // It outlasted its timeout, so this node was itself paused, and the reply may have come.
        detector.probe(node);
      } else if (!Thread.currentThread().isInterrupted()) {
        // A call that was cancelled says nothing of the node.
        detector.noteFailure(node, e.kind(), timeout);
      }
      throw e;
    }
  }

  /// The same as [#call], but given up once there is a better node to ask. A slow node and a paused
  /// one look alike, and a short timeout would discard a slow one's work, and add to it.
  ///
  /// @param abandon is asked repeatedly once the call is slow, and may block briefly
  public <Q, R> R callUnless(
      String node, RpcMethod<Q, R> method, Q request, Duration timeout, BooleanSupplier abandon)
      throws RpcException {
    var call = new FutureTask<>(() -> call(node, method, request, timeout));
    Thread.startVirtualThread(call);
    try {
      Backoff backoff = detector.backoff();
      Deadline leftAlone = Timeouts.after(backoff.pause().multipliedBy(PAUSES_WHILE_UNSUSPECTED));
      // A look for a better node is less work than another attempt, so it comes twice as often.
      Duration first = isSurrounded(node) ? Timeouts.PING_HUB_AFTER : backoff.pause();
      for (Duration wait = first; ; wait = backoff.pause().dividedBy(2)) {
        try {
          return call.get(wait.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException slow) {
          detector.probeIfQuiet(node);
          // To look for a better node costs calls, which a starved cluster cannot spare.
          if (!leftAlone.passed() && !detector.isSuspected(node)) {
            continue;
          }
          leftAlone = Timeouts.after(backoff.pause().multipliedBy(PAUSES_WHILE_UNSUSPECTED));
          if (abandon.getAsBoolean() && !call.isDone()) {
            throw new RpcException(
                RpcException.Kind.NO_REPLY, node + " is silent, and another node has taken over");
          }
        }
      }
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof RpcException known) {
        throw known;
      }
      throw new IllegalStateException(failure.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new RpcException(
          RpcException.Kind.NO_REPLY, "the call to %s was cancelled".formatted(node));
    } finally {
      call.cancel(true);
    }
  }

  /// The same as [#call]; empty if it fails.
  public <Q, R> Optional<R> tryCall(
      String node, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return replyOf(() -> call(node, method, request, timeout));
  }

  /// The same as [#callUnless]; empty if it fails or is abandoned.
  public <Q, R> Optional<R> tryCallUnless(
      String node, RpcMethod<Q, R> method, Q request, Duration timeout, BooleanSupplier abandon) {
    return replyOf(() -> callUnless(node, method, request, timeout, abandon));
  }

  private interface Call<R> {
    R run() throws RpcException;
  }

  private static <R> Optional<R> replyOf(Call<R> call) {
    try {
      return Optional.of(call.run());
    } catch (RpcException e) {
      if (e.kind() == RpcException.Kind.FAILED) {
        log.warn("A call failed: {}", e.getMessage());
      }
      return Optional.empty();
    }
  }

  /// @param candidates the nodes that may be able to answer, the best first; read for each round
  public ReplicaSelector select(Supplier<List<String>> candidates) {
    return new ReplicaSelector(candidates, detector, refreshMap);
  }

  private boolean isSurrounded(String node) {
    Crowd crowd = transport.crowd();
    return crowd.isOneOfMany() && addresses.apply(node).filter(crowd::surrounds).isPresent();
  }

  private void ping(String node, Duration timeout) throws RpcException {
    transport.call(addressOf(node), PING, new RpcMethod.Empty(), timeout);
  }

  private RpcEndpoint addressOf(String node) throws RpcException {
    Optional<RpcEndpoint> address = addresses.apply(node);
    if (address.isEmpty()) {
      refreshMap.run();
      throw new RpcException(RpcException.Kind.UNREACHABLE, "no node is named " + node);
    }
    return address.get();
  }
}
