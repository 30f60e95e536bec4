package depot.lab.simulation;

import depot.runtime.Timing;
import depot.server.http.HttpReply;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.Authenticator;
import java.net.ConnectException;
import java.net.CookieHandler;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Flow;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;

/// The JDK's HTTP client, over the [SimulatedNetwork]. A request goes straight to the server of the
/// machine that its URL names. Nodes and clients both use it, so their own code runs unchanged.
final class SimulatedHttpClient extends HttpClient {
  private static final long IDLE_LIFETIME_NANOS =
      Timing.Http.PEER_IDLE_TIMEOUT.minusSeconds(20).toNanos();

  private record Response<T>(HttpRequest request, int statusCode, HttpHeaders headers, T body)
      implements HttpResponse<T>, HttpResponse.ResponseInfo {
    @Override
    public Optional<HttpResponse<T>> previousResponse() {
      return Optional.empty();
    }

    @Override
    public Optional<SSLSession> sslSession() {
      return Optional.empty();
    }

    @Override
    public URI uri() {
      return request.uri();
    }

    @Override
    public Version version() {
      return Version.HTTP_1_1;
    }
  }

  private final SimulatedProcess caller;
  private final SimulatedNetwork network;

  /// By server, since when each connection has been idle. Kept only where they cost something.
  private final Map<SimulatedProcess, Deque<Long>> idleSinceNanos = new HashMap<>();

  private SimulatedHttpClient(SimulatedProcess caller) {
    this.caller = caller;
    this.network = caller.machine().network();
  }

  /// A builder that ignores every setting.
  static Builder builder(SimulatedProcess caller) {
    return (Builder)
        Proxy.newProxyInstance(
            Builder.class.getClassLoader(),
            new Class<?>[] {Builder.class},
            (builder, method, _) ->
                method.getName().equals("build") ? new SimulatedHttpClient(caller) : builder);
  }

  @Override
  public <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> handler)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<T>> reply = sendAsync(request, handler);
    try {
      return reply.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    } finally {
      reply.cancel(true);
    }
  }

  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest request, BodyHandler<T> handler) {
    var exchange = new Exchange<>(request, handler);
    exchange.begin();
    var _ = exchange.reply.whenComplete((_, _) -> exchange.hangUpIfCancelled());
    return exchange.reply;
  }

  private final class Exchange<T> {
    private final HttpRequest request;
    private final BodyHandler<T> handler;
    private final SimulatedMachine server;
    private final byte[] body;
    private final CompletableFuture<HttpResponse<T>> reply = new CompletableFuture<>();
    private boolean hungUp;
    private boolean accepted;

    Exchange(HttpRequest request, BodyHandler<T> handler) {
      this.request = request;
      this.handler = handler;
      server = network.machine(request.uri().getHost());
      body = request.bodyPublisher().map(SimulatedHttpClient::bytesOf).orElse(new byte[0]);
    }

    void begin() {
      SimulatedProcessor own = caller.machine().processor;
      SimulatedProcessor theirs = server.processor;
      if (own == null || theirs == null) {
        network.stream(caller.machine(), server, this::arrive);
      } else if (takeIdleConnection()) {
        sendRequest(theirs);
      } else {
        network.stream(caller.machine(), server, () -> connect(own, theirs));
      }
    }

    private String method() {
      String path = request.uri().getPath();
      return path.substring(path.lastIndexOf('/') + 1);
    }

    private boolean takeIdleConnection() {
      Deque<Long> idle = idleSinceNanos.computeIfAbsent(server.process(), _ -> new ArrayDeque<>());
      idle.removeIf(since -> EventLoop.current().nowNanos() - since > IDLE_LIFETIME_NANOS);
      return server.listener != null && idle.pollLast() != null;
    }

    private void connect(SimulatedProcessor own, SimulatedProcessor theirs) {
      if (server.listener == null) {
        fail(new ConnectException());
        return;
      }
      Runnable hello = () -> network.stream(caller.machine(), server, () -> shakeHands(theirs));
      network.stream(server, caller.machine(), () -> own.beginHandshake(method(), hello));
    }

    private void shakeHands(SimulatedProcessor theirs) {
      SimulatedHttpServer listener = server.listener;
      if (listener == null) {
        fail(new ConnectException());
        return;
      }
      theirs.acceptHandshake(
          method(),
          listener.isHub(caller.machine()),
          () -> !hungUp,
          () -> toCaller(() -> sendRequest(theirs)),
          () -> fail(new IOException("Connection reset")));
    }

    private void sendRequest(SimulatedProcessor theirs) {
      if (!reply.isDone()) {
        // As the JDK does. A node learns from it that it has a connection.
        var _ = request.bodyPublisher().map(HttpRequest.BodyPublisher::contentLength);
        network.stream(caller.machine(), server, () -> theirs.serveCall(method(), this::arrive));
      }
    }

    void arrive() {
      SimulatedHttpServer listener = server.listener;
      if (listener == null) {
        // A doubled request must not make the caller believe that the first never arrived.
        fail(accepted ? new IOException("Connection reset") : new ConnectException());
        return;
      }
      accepted = true;
      SimulatedProcess callee = server.process();
      Runnable reset = () -> fail(new IOException("Connection reset"));
      callee.killListeners().add(reset);
      callee.start(() -> {
        HttpReply answer = listener.answer(request, body, this::callerIsGone);
        callee.killListeners().remove(reset);
        toCaller(() -> complete(answer));
        answer.whenSent().run();
      });
    }

    private boolean callerIsGone() {
      return hungUp || (caller.isKilled() && network.exchanges(caller.machine(), server));
    }

    void hangUpIfCancelled() {
      if (reply.isCancelled()) {
        network.stream(caller.machine(), server, () -> hungUp = true);
      }
    }

    private void fail(IOException failure) {
      toCaller(() -> reply.completeExceptionally(failure));
    }

    private void toCaller(Runnable arrival) {
      network.stream(server, caller.machine(), () -> caller.start(arrival));
    }

    private void complete(HttpReply answer) {
      Deque<Long> idle = idleSinceNanos.get(server.process());
      if (idle != null && !reply.isDone()) {
        idle.addLast(EventLoop.current().nowNanos());
      }
      var fields = new TreeMap<String, List<String>>();
      answer.headers().forEach((name, value) -> fields.put(name, List.of(value)));
      HttpHeaders headers = HttpHeaders.of(fields, (_, _) -> true);
      HttpResponse.BodySubscriber<T> subscriber =
          handler.apply(new Response<>(request, answer.status(), headers, ""));
      subscriber.onSubscribe(
          new Flow.Subscription() {
            @Override
            public void request(long count) {}

            @Override
            public void cancel() {}
          });
      subscriber.onNext(List.of(ByteBuffer.wrap(answer.body())));
      subscriber.onComplete();
      T content = subscriber.getBody().toCompletableFuture().join();
      reply.complete(new Response<>(request, answer.status(), headers, content));
    }
  }

  private static byte[] bytesOf(HttpRequest.BodyPublisher publisher) {
    var collector = HttpResponse.BodySubscribers.ofByteArray();
    publisher.subscribe(
        new Flow.Subscriber<ByteBuffer>() {
          @Override
          public void onSubscribe(Flow.Subscription subscription) {
            collector.onSubscribe(subscription);
          }

          @Override
          public void onNext(ByteBuffer piece) {
            collector.onNext(List.of(piece));
          }

          @Override
          public void onError(Throwable failure) {
            collector.onError(failure);
          }

          @Override
          public void onComplete() {
            collector.onComplete();
          }
        });
    return collector.getBody().toCompletableFuture().join();
  }

  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest request, BodyHandler<T> handler, HttpResponse.PushPromiseHandler<T> pushes) {
    return sendAsync(request, handler);
  }

  @Override
  public Optional<CookieHandler> cookieHandler() {
    return Optional.empty();
  }

  @Override
  public Optional<Duration> connectTimeout() {
    return Optional.empty();
  }

  @Override
  public Redirect followRedirects() {
    return Redirect.NEVER;
  }

  @Override
  public Optional<ProxySelector> proxy() {
    return Optional.empty();
  }

  @Override
  public SSLContext sslContext() {
    throw new UnsupportedOperationException("the simulation has no TLS");
  }

  @Override
  public SSLParameters sslParameters() {
    return new SSLParameters();
  }

  @Override
  public Optional<Authenticator> authenticator() {
    return Optional.empty();
  }

  @Override
  public Version version() {
    return Version.HTTP_1_1;
  }

  @Override
  public Optional<Executor> executor() {
    return Optional.empty();
  }
}
