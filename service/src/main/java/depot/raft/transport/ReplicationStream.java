package depot.raft.transport;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/// One thread's repeated calls to one peer, over a stream that stays open. Setting up a call costs
/// more than a heartbeat does. The peer answers in order. Any failure ends the stream, so a late
/// reply is never taken for the reply to a later request.
public final class ReplicationStream<Q, R> implements AutoCloseable {
  private final ReplicationClient peerClient;
  private final String id;
  private final ReplicationMethod<Q, R> method;
  private final Runnable onArrival;
  private @Nullable Open open;

  private final class Open extends ClientCall.Listener<R> {
    final ReplicationClient.Connection connection = peerClient.connection(id);
    final String challenge = connection.proofs.challenge();
    final ClientCall<Q, R> call =
        connection.channel.newCall(
            method.method(), CallOptions.DEFAULT.withExecutor(Runnable::run));
    final Queue<Q> unanswered = new ArrayDeque<>();

    /// An empty element is the end of the stream.
    final BlockingQueue<Optional<R>> arrived = new LinkedBlockingQueue<>();

    volatile Status ending = Status.UNAVAILABLE.withDescription("the stream ended");

    Open() throws IOException {}

    @Override
    public void onMessage(R reply) {
      connection.noteReply();
      arrived.add(Optional.of(reply));
      onArrival.run();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (!status.isOk()) {
        ending = status;
      }
      arrived.add(Optional.empty());
      onArrival.run();
    }
  }

  /// @param onArrival is run on the network's thread once [#hasArrival] holds, and must not block
  public ReplicationStream(
      ReplicationClient peerClient, String id, ReplicationMethod<Q, R> method, Runnable onArrival) {
    this.peerClient = peerClient;
    this.id = id;
    this.method = method;
    this.onArrival = onArrival;
  }

  /// Never blocks, so the caller must limit the requests that are unanswered.
  public void send(Q request) throws IOException {
    if (open == null) {
      open = new Open();
      open.call.start(open, new Metadata());
      open.call.request(Integer.MAX_VALUE);
    }
    open.unanswered.add(request);
    open.call.sendMessage(request);
  }

  /// Whether [#receive] would end at once.
  public boolean hasArrival() {
    return open != null && !open.arrived.isEmpty();
  }

  /// The reply to the oldest request that is unanswered.
  ///
  /// @throws PeerRefusedException if the peer answered "not now"
  public R receive(Duration timeout) throws IOException, InterruptedException {
    return receive(System.nanoTime() + timeout.toNanos(), true);
  }

  private R receive(long deadline, boolean mayRepeat) throws IOException, InterruptedException {
    Open current = Objects.requireNonNull(open);
    Optional<R> reply = current.arrived.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
    if (reply != null && reply.isPresent()) {
      current.unanswered.remove();
      return reply.get();
    }
    Status failure = reply == null ? Status.DEADLINE_EXCEEDED : current.ending;
    close();
    if (mayRepeat && current.connection.proofs.shouldRepeat(failure, current.challenge)) {
      for (Q request : current.unanswered) {
        send(request);
      }
      return receive(deadline, false);
    }
    throw peerClient.failure(id, current.connection, failure);
  }

  @Override
  public void close() {
    if (open != null) {
      open.call.cancel("ended by the caller", null);
      open = null;
    }
  }
}
