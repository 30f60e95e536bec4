package depot.raft.transport;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusException;
import org.apache.ratis.thirdparty.io.grpc.stub.BlockingClientCall;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.jspecify.annotations.Nullable;

/// One thread's repeated calls to one peer, over a stream that stays open. Setting up a call costs
/// more than a heartbeat does. Any failure ends the stream, so a late reply is never mistaken.
public final class PeerStream<Q, R> implements AutoCloseable {
  private record Open<Q, R>(PeerClient.Line line, BlockingClientCall<Q, R> stream) {}

  private final PeerClient dialer;
  private final String id;
  private final PeerMethod<Q, R> call;
  private @Nullable Open<Q, R> open;

  public PeerStream(PeerClient dialer, String id, PeerMethod<Q, R> call) {
    this.dialer = dialer;
    this.id = id;
    this.call = call;
  }

  /// @throws Refusal if the peer answered "not now"
  public R ask(Q request, Duration timeout) throws IOException, InterruptedException {
    if (open == null) {
      PeerClient.Line line = dialer.line(id);
      open =
          new Open<>(
              line,
              ClientCalls.blockingBidiStreamingCall(
                  line.channel, call.method(), CallOptions.DEFAULT));
    }
    Open<Q, R> current = open;
    Status failure;
    try {
      long deadline = System.nanoTime() + timeout.toNanos();
      // If the stream has ended, the write does nothing and the read says why.
      current.stream.write(request, timeout.toNanos(), TimeUnit.NANOSECONDS);
      R reply = current.stream.read(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (reply != null) {
        current.line.prove();
        return reply;
      }
      failure = Status.UNAVAILABLE.withDescription("the stream ended");
    } catch (StatusException e) {
      failure = e.getStatus();
    } catch (IllegalStateException e) {
      failure = Status.UNAVAILABLE.withCause(e);
    } catch (TimeoutException e) {
      failure = Status.DEADLINE_EXCEEDED;
    }
    close();
    throw dialer.failure(id, current.line, failure);
  }

  @Override
  public void close() {
    if (open != null) {
      BlockingClientCall<Q, R> stream = open.stream;
      open = null;
      stream.cancel("ended by the caller", null);
      Thread.startVirtualThread(() -> drain(stream));
    }
  }

  /// A reply that had already arrived holds a pooled buffer until it is read.
  private static void drain(BlockingClientCall<?, ?> stream) {
    try {
      while (stream.hasNext()) {
        stream.read();
      }
    } catch (StatusException | InterruptedException expected) {
      // The cancellation itself comes last.
    }
  }
}
