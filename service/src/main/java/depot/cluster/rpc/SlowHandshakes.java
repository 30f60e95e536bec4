package depot.cluster.rpc;

import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/// The connections that were still being made when their calls timed out. Further calls to that
/// address wait for such a one, and begin no other. So a node that thousands call at once has one
/// handshake to make for each, and not one for each attempt. See journal/bugs/catalog-stampede.md.
final class SlowHandshakes {
  private final Map<String, CompletableFuture<Boolean>> byAddress = new ConcurrentHashMap<>();

  /// One request, from before it has a connection.
  final class Attempt {
    private final String address;
    private final CompletableFuture<Boolean> over = new CompletableFuture<>();
    private volatile boolean connected;

    private Attempt(String address) {
      this.address = address;
    }

    /// The client reports no connections, but asks for a body's length only as it sends the
    /// headers.
    BodyPublisher watching(BodyPublisher body) {
      return new BodyPublisher() {
        @Override
        public long contentLength() {
          noteConnected();
          return body.contentLength();
        }

        @Override
        public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
          body.subscribe(subscriber);
        }
      };
    }

    /// Those that wait get this connection if the reply is prompt, and else make their own.
    private synchronized void noteConnected() {
      connected = true;
      if (byAddress.containsKey(address)) {
        var _ =
            over.completeOnTimeout(true, Timeouts.SUSPECT_AFTER.toNanos(), TimeUnit.NANOSECONDS);
      }
    }

    /// Returns whether other calls now wait for this one.
    synchronized boolean holdOthersIfConnecting() {
      boolean holds = !connected && byAddress.putIfAbsent(address, over) == null;
      if (holds) {
        var _ = over.thenRun(() -> byAddress.remove(address, over));
      }
      return holds;
    }

    void end() {
      over.complete(true);
    }
  }

  Attempt attempt(String address) {
    return new Attempt(address);
  }

  /// Done once a call to the address may begin. The caller may cancel it.
  Future<Boolean> turn(String address) {
    CompletableFuture<Boolean> slow = byAddress.get(address);
    return slow == null ? CompletableFuture.completedFuture(true) : slow.copy();
  }
}
