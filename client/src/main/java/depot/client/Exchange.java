package depot.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeoutException;

/// One request to one node, and its reply.
final class Exchange {
  static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /// A running node answers a batch sooner, if only to refuse it.
  private static final Duration LATE_REPLY_TIMEOUT = Duration.ofSeconds(20);

  private final Optional<ConnectionPool.Lease> lease;
  private final CompletableFuture<HttpResponse<byte[]>> call;
  private final CompletableFuture<HttpResponse<byte[]>> reply = new CompletableFuture<>();

  /// When it got its connection, or else will have failed to. Only a body shows that moment, so a
  /// request without one counts from its start.
  private volatile long sentNanos;

  /// @param lease ends with the exchange
  Exchange(
      HttpClient http,
      HttpRequest.Builder builder,
      ApiRequest request,
      Optional<ConnectionPool.Lease> lease,
      BodyHandler<byte[]> handler) {
    this.lease = lease;
    sentNanos = System.nanoTime() + (request.body().length > 0 ? CONNECT_TIMEOUT.toNanos() : 0);
    call =
        http.sendAsync(builder.method(request.method(), watched(request.body())).build(), handler);
    var _ =
        call.whenComplete((response, failure) -> {
          if (failure == null) {
            lease.ifPresent(ConnectionPool.Lease::release);
            reply.complete(response);
          } else {
            lease.ifPresent(ConnectionPool.Lease::discard);
            reply.completeExceptionally(failure);
          }
        });
  }

  CompletableFuture<HttpResponse<byte[]>> reply() {
    return reply;
  }

  /// Negative while it is connecting.
  long nanosSinceSent() {
    return System.nanoTime() - sentNanos;
  }

  /// Closes its connection, unless the reply has come.
  void cancel() {
    if (!call.isDone()) {
      call.cancel(true);
    }
  }

  /// Nobody waits for it any more. One that has a lease goes on for a while: its connection is
  /// worth a handshake, and a slow node gets no new requests in the place of those that it has.
  void abandon() {
    if (lease.isEmpty()) {
      cancel();
    } else if (!call.isDone()) {
      Thread.startVirtualThread(() -> {
        try {
          var _ = reply.get(LATE_REPLY_TIMEOUT.toNanos(), NANOSECONDS);
        } catch (ExecutionException | InterruptedException | TimeoutException _) {
          cancel();
        }
      });
    }
  }

  /// The JDK subscribes to a body once it has sent the headers.
  private BodyPublisher watched(byte[] body) {
    BodyPublisher bytes = BodyPublishers.ofByteArray(body);
    return new BodyPublisher() {
      @Override
      public long contentLength() {
        return body.length;
      }

      @Override
      public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
        sentNanos = System.nanoTime();
        lease.ifPresent(ConnectionPool.Lease::connected);
        bytes.subscribe(subscriber);
      }
    };
  }
}
