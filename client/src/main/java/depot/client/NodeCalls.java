package depot.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import depot.client.BatchDispatcher.Target;
import depot.formats.RequestIntegrity;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLContext;

/// Single attempts at requests, each with its hedge. [ClusterConnection] repeats them.
final class NodeCalls implements AutoCloseable {
  /// How often a slow request checks whether it should be hedged, at first. Thousands may be slow
  /// at once, so the interval grows with the wait.
  private static final long MIN_HEDGE_CHECK_NANOS = Duration.ofMillis(25).toNanos();

  private static final long MAX_HEDGE_CHECK_NANOS = Duration.ofMillis(500).toNanos();

  private final HttpClient http;
  private final Optional<String> token;
  private final NodeRotation nodes;
  private final CompletableFuture<String> identity;
  private final BiConsumer<URI, Boolean> onStatedIdentity;
  private final HedgeBudget hedges = new HedgeBudget();
  private final ConnectionPool pool = new ConnectionPool(Exchange.CONNECT_TIMEOUT);
  private final BatchDispatcher dispatcher;
  private final Set<URI> beingConfirmed = ConcurrentHashMap.newKeySet();

  /// So that a busy leader's next connection waits behind few of the first ones of thousands.
  private final Semaphore probes = new Semaphore(ConnectionPool.MAX_HANDSHAKES / 2, true);

  private volatile boolean everReached;

  /// @param onStatedIdentity is told whether a node that did not name the expected cluster at once
  ///   is of it
  NodeCalls(
      Optional<String> token,
      Optional<SSLContext> tls,
      NodeRotation nodes,
      CompletableFuture<String> identity,
      BiConsumer<URI, Boolean> onStatedIdentity) {
    this.token = token;
    this.nodes = nodes;
    this.identity = identity;
    this.onStatedIdentity = onStatedIdentity;
    this.dispatcher = new BatchDispatcher(nodes, pool);
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            // Nothing that it runs blocks, and handing each step to a pool costs more than the
            // step.
            .executor(Runnable::run)
            .connectTimeout(Exchange.CONNECT_TIMEOUT);
    tls.ifPresent(builder::sslContext);
    this.http = builder.build();
  }

  BatchDispatcher dispatcher() {
    return dispatcher;
  }

  boolean everReached() {
    return everReached;
  }

  void noteReached() {
    everReached = true;
  }

  long hedgesRefused() {
    return hedges.refusals();
  }

  Attempts attemptsAt(ApiRequest request) {
    return new Attempts(request);
  }

  HttpResponse<byte[]> once(URI node, ApiRequest request) throws IOException {
    return attemptsAt(request).attempt(new Target(node, Optional.empty()), request.timeout());
  }

  /// Those at one request, from one thread. A batch's success counts whichever of them it answers,
  /// and however late.
  final class Attempts {
    private final ApiRequest request;
    private final CompletableFuture<HttpResponse<byte[]>> success = new CompletableFuture<>();
    private boolean batch;

    private Attempts(ApiRequest request) {
      this.request = request;
    }

    boolean isBatch() {
      return batch;
    }

    /// The target's reply, or a success from elsewhere.
    HttpResponse<byte[]> attempt(Target target, Duration timeout) throws IOException {
      batch = target.lease().isPresent();
      URI node = target.node();
      long startNanos = System.nanoTime();
      var exchanges = new ArrayList<Exchange>();
      Exchange first = start(target, request);
      exchanges.add(first);
      var outcome = new CompletableFuture<HttpResponse<byte[]>>();
      var _ =
          first
              .reply()
              .whenComplete((reply, failure) -> {
                if (failure != null) {
                  outcome.completeExceptionally(failure);
                } else if (!accept(node, reply)) {
                  outcome.complete(reply);
                }
              });
      var _ = success.thenAccept(outcome::complete);
      try {
        // The request's own timeout would end with the headers, and a node may pause after them.
        long waitNanos = request.hedgeDelay().orElse(timeout).toNanos();
        while (true) {
          long leftNanos = timeout.toNanos() - Math.max(0, first.nanosSinceSent());
          try {
            return outcome.get(Math.min(waitNanos, leftNanos), NANOSECONDS);
          } catch (TimeoutException late) {
            if (first.nanosSinceSent() >= timeout.toNanos()) {
              throw ClusterConnection.noReply(
                  node, new HttpTimeoutException("waited " + timeout.toSeconds() + " s"));
            }
            if (exchanges.size() == 1) {
              hedge(node, outcome).ifPresent(exchanges::add);
            }
            waitNanos =
                exchanges.size() > 1
                    ? leftNanos
                    : Math.clamp(
                        (System.nanoTime() - startNanos) / 4,
                        MIN_HEDGE_CHECK_NANOS,
                        MAX_HEDGE_CHECK_NANOS);
          }
        }
      } catch (ExecutionException failure) {
        throw ClusterConnection.noReply(
            node, Objects.requireNonNullElse(failure.getCause(), failure));
      } catch (InterruptedException interruption) {
        exchanges.forEach(Exchange::cancel);
        throw ClusterConnection.interrupted();
      } finally {
        exchanges.forEach(Exchange::abandon);
      }
    }

    /// The pause before the next attempt.
    Optional<HttpResponse<byte[]>> awaitLateSuccess(Duration pause) throws IOException {
      try {
        return Optional.of(success.get(pause.toNanos(), NANOSECONDS));
      } catch (ExecutionException | TimeoutException none) {
        return Optional.empty();
      } catch (InterruptedException interruption) {
        throw ClusterConnection.interrupted();
      }
    }

    /// Returns whether the reply is a success that can be believed.
    private boolean accept(URI node, HttpResponse<byte[]> reply) {
      if (!isCredibleSuccess(reply)) {
        return false;
      }
      if (batch) {
        nodes.noteSaved(node);
      }
      if (success.complete(reply)) {
        hedges.noteSuccess();
      }
      return true;
    }

    /// Sends the request to a second node, if the first is silent and the budget allows. Only a
    /// success there ends the attempt.
    private Optional<Exchange> hedge(URI silent, CompletableFuture<?> outcome) {
      Optional<Duration> delay =
          request.hedgeDelay().filter(it -> !nodes.hasAnsweredWithin(silent, it));
      if (delay.isEmpty() || !hedges.tryTake()) {
        return Optional.empty();
      }
      Optional<Target> other =
          batch
              ? dispatcher.tryOtherThan(silent)
              : nodes.sample(1, Set.of(silent)).stream()
                  .findFirst()
                  .map(node -> new Target(node, Optional.empty()));
      if (other.isEmpty()) {
        hedges.refund();
        return Optional.empty();
      }
      URI node = other.get().node();
      Exchange exchange = start(other.get(), request);
      var _ =
          exchange
              .reply()
              .thenAccept(reply -> {
                if (isFromStranger(reply)) {
                  nodes.markForeign(node);
                } else if (isSuccess(reply)
                    && !outcome.isDone()
                    && !nodes.hasAnsweredWithin(silent, delay.get())) {
                  hedges.refund();
                  nodes.markFailed(silent, false);
                }
                var _ = accept(node, reply);
              });
      return Optional.of(exchange);
    }
  }

  Exchange start(Target target, ApiRequest request) {
    URI node = target.node();
    try {
      HttpRequest.Builder builder = builder(node, request.path());
      request.headers().forEach(builder::header);
      builder.header(RequestIntegrity.WANT_DIGEST_HEADER, "sha-256=1");
      builder.header("Cache-Control", "no-cache");
      if (request.body().length > 0) {
        builder.header(RequestIntegrity.DIGEST_HEADER, RequestIntegrity.digest(request.body()));
        builder.header(RequestIntegrity.PATH_HEADER, RequestIntegrity.guardedPart(request.path()));
      }
      if (identity.isDone() && !request.headers().containsKey(RequestIntegrity.IDENTITY_HEADER)) {
        builder.header(RequestIntegrity.IDENTITY_HEADER, identity.join());
      }
      token.ifPresent(secret -> builder.header("Authorization", "Bearer " + secret));
      return new Exchange(
          http,
          builder,
          request,
          target.lease(),
          headers -> {
            everReached = true;
            String stated = ClusterConnection.identityIn(headers.headers());
            if (!stated.isEmpty() && !stated.equals(identity.getNow(""))) {
              var _ = identity.thenAccept(own -> onStatedIdentity.accept(node, stated.equals(own)));
            }
            nodes.noteAnswer(node);
            return BodyHandlers.ofByteArray().apply(headers);
          });
    } catch (RuntimeException unsent) {
      target.lease().ifPresent(ConnectionPool.Lease::withdraw);
      throw unsent;
    }
  }

  /// Asks an address, in the background and without the token, whether it is of this cluster. If so
  /// it becomes one of the nodes, and its first batch finds a connection open.
  void confirm(URI node) {
    if (beingConfirmed.add(node)) {
      Thread.startVirtualThread(() -> {
        probes.acquireUninterruptibly();
        try {
          probe(node);
        } finally {
          probes.release();
          beingConfirmed.remove(node);
        }
      });
    }
  }

  private void probe(URI node) {
    ConnectionPool.Lease lease = pool.request(node);
    try {
      if (lease.await(Exchange.CONNECT_TIMEOUT)) {
        HttpRequest probe =
            builder(node, "/healthz")
                .header(RequestIntegrity.IDENTITY_HEADER, identity.join())
                .timeout(Exchange.CONNECT_TIMEOUT)
                .build();
        HttpResponse<Void> answer = http.send(probe, BodyHandlers.discarding());
        lease.release();
        if (ClusterConnection.identityIn(answer.headers()).equals(identity.join())) {
          nodes.noteAnswer(node);
          nodes.add(node);
        }
      }
    } catch (IOException | InterruptedException _) {
      // The next reply that names the address has it probed again.
    } finally {
      lease.discard();
    }
  }

  private static HttpRequest.Builder builder(URI node, String path) {
    return HttpRequest.newBuilder(URI.create(ClusterConnection.withoutFinalSlash(node) + path));
  }

  private boolean isCredibleSuccess(HttpResponse<byte[]> reply) {
    return isSuccess(reply)
        && identity.isDone()
        && !isFromStranger(reply)
        && damageIn(reply).isEmpty();
  }

  /// A transient refusal says nothing: a node that is starting does not know its cluster yet.
  boolean isFromStranger(HttpResponse<?> reply) {
    return !ClusterConnection.identityIn(reply.headers()).equals(identity.join())
        && !ClusterException.isTransient(reply.statusCode());
  }

  /// Why a reply cannot be believed, if so.
  static Optional<String> damageIn(HttpResponse<byte[]> reply) {
    if (!RequestIntegrity.matchesDigest(
        reply.headers().firstValue(RequestIntegrity.DIGEST_HEADER).orElse(""), reply.body())) {
      return Optional.of("its reply was damaged on the way");
    }
    Optional<String> answered = reply.headers().firstValue(RequestIntegrity.PATH_HEADER);
    return answered.isEmpty()
            || answered.equals(reply.request().headers().firstValue(RequestIntegrity.PATH_HEADER))
        ? Optional.empty()
        : Optional.of("the reply to another request came in its place");
  }

  /// A node's only redirect leads from a request to its plan.
  static boolean isSuccess(HttpResponse<?> reply) {
    return reply.statusCode() / 100 == 2
        || (reply.statusCode() == 303
            && reply.request().method().equals("GET")
            && reply.uri().getRawPath().contains("/v1/requests/"));
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
