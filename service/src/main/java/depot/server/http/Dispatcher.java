package depot.server.http;

import depot.formats.RequestIntegrity;
import depot.runtime.Threads;
import depot.runtime.Timing;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.NetworkChannel;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.URIUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Authorizes a request, passes it to its route, and counts and logs it.
final class Dispatcher extends Handler.Abstract {
  private static final Logger log = LoggerFactory.getLogger(Dispatcher.class);
  private static final int BODY_MEMORY_BYTES = 24 << 20;
  private static final int BODY_DISK_BYTES = 512 << 20;
  private static final int CLIENT_SEND_BUFFER_BYTES = 128 << 10;

  /// For each open route. So routes that block leave some of the [StrangerTurns] to new callers.
  static final int MAX_STRANGERS_IN_A_ROUTE =
      StrangerTurns.MAX_AT_ONCE / (Credentials.OPEN.size() + 1);

  /// A load balancer may ask these under any name.
  private static final Set<String> PROBES = Set.of("/healthz", "/readyz");

  private static final Set<String> SAVES =
      Set.of("/v1/partitions/{p}/batches/{id}", "/v1/partitions/{p}/loads/{id}/batches/{n}");

  private final Router router;
  private final Credentials credentials;
  private final PeerProofs proofs;
  private final AllowedHosts hosts;
  private final boolean tls;

  /// Without TLS, only TCP's checksum guards a body that crosses a network, and it misses damage.
  private final boolean needsDigests;

  private final ConnectionTable connections;
  private final AccessLog accessLog;
  private final RefusalPacer refusals;

  /// Without it, thousands of strangers could each have a request in line for a core, ahead of
  /// every step of every other request.
  private final RefusalPacer strangers;

  private final Map<String, Semaphore> placesInRoutes = new ConcurrentHashMap<>();
  private final BatchAllowance batches = new BatchAllowance();
  private final ListingLimit listings = new ListingLimit();
  private final UnsentReplies unsent = new UnsentReplies(Runtime.getRuntime().maxMemory());

  /// Separate limits, so that a flood of batches, of questions or of calls between nodes cannot
  /// starve the other two.
  private final BodyMemoryLimit batchBudget =
      new BodyMemoryLimit(BODY_MEMORY_BYTES, BODY_DISK_BYTES);

  private final BodyMemoryLimit questionBudget =
      new BodyMemoryLimit(BODY_MEMORY_BYTES, BODY_DISK_BYTES);
  private final BodyMemoryLimit rpcBudget = new BodyMemoryLimit(BODY_MEMORY_BYTES, BODY_DISK_BYTES);
  private final Counter requests;
  private final Histogram seconds;

  Dispatcher(
      Router router,
      Credentials credentials,
      AllowedHosts hosts,
      boolean tls,
      boolean onLoopback,
      ConnectionTable connections,
      RefusalPacer strangers,
      AccessLog accessLog,
      PrometheusRegistry metrics) {
    this.router = router;
    this.credentials = credentials;
    this.proofs = new PeerProofs(credentials.secret());
    this.hosts = hosts;
    this.tls = tls;
    this.needsDigests = !tls && !onLoopback;
    this.connections = connections;
    this.strangers = strangers;
    this.accessLog = accessLog;
    refusals = new RefusalPacer(connections.capacity() * 3 / 4);
    requests =
        Counter.builder()
            .name("depot_http_requests_total")
            .help("Requests answered")
            .labelNames("route", "status")
            .withoutExemplars()
            .register(metrics);
    seconds =
        Histogram.builder()
            .name("depot_http_request_seconds")
            .help("From a request's headers to its reply")
            .labelNames("route")
            .classicOnly()
            .withoutExemplars()
            .register(metrics);
  }

  /// Jetty calls this on one of its few platform threads if the request's bytes were already
  /// buffered. Those also do the TLS handshakes, and so must never wait for a client or a route.
  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    if (Thread.currentThread().isVirtual()) {
      serve(request, response, callback);
    } else {
      Threads.virtual("http-request").start(() -> serveOrFail(request, response, callback));
    }
    return true;
  }

  private void serveOrFail(Request request, Response response, Callback callback) {
    try {
      serve(request, response, callback);
    } catch (RuntimeException | Error failure) {
      callback.failed(failure);
    }
  }

  private void serve(Request request, Response response, Callback callback) {
    long start = System.nanoTime();
    // A plan may take hours. Reads and writes that stall still time out.
    request.addIdleTimeoutListener(_ -> false);
    // Jetty would drop what follows a semicolon, and so give two different batches the same id.
    String encoded = request.getHttpURI().getPath().replace(";", "%3B");
    List<String> path = Router.segments(encoded).stream().map(URIUtil::decodePath).toList();
    Router.Match match = withPreconditions(router.find(request.getMethod(), path), request, path);
    BodyMemoryLimit budget =
        betweenNodes(match)
            ? rpcBudget
            : match.pattern().equals("/v1/plans") ? questionBudget : batchBudget;
    Optional<String> proof = betweenNodes(match) ? proofs.validIn(request) : Optional.empty();
    Caller caller =
        proof.isPresent()
            ? Caller.WITH_SECRET
            : credentials.identify(Optional.ofNullable(request.getHeaders().get("Authorization")));
    SlicedEndPoint socket = JettyHttpCall.socketOf(request);
    socket.setIdleTimeout(Timing.Http.IDLE_TIMEOUT.toMillis());
    socket.requestBegan(caller);
    if (!caller.isAuthenticated()) {
      socket.paceStranger(headChars(request), strangers::awaitTurn);
    }
    var call =
        new JettyHttpCall(
            request,
            match.values(),
            caller,
            credentials,
            budget.usedBy(caller),
            Optional.of(batches).filter(_ -> SAVES.contains(match.pattern())));
    HttpReply reply;
    try (call) {
      reply = answer(match, request, caller, call);
    }
    if (betweenNodes(match)) {
      reply = proofs.complete(reply, proof);
    } else {
      reply = withIdentity(reply, request, caller);
    }
    String statedPath = request.getHeaders().get(RequestIntegrity.PATH_HEADER);
    if (statedPath != null && reply.status() == 200 && SAVES.contains(match.pattern())) {
      reply = reply.withHeader(RequestIntegrity.PATH_HEADER, statedPath);
    }
    // Even a plan's files may change: a deletion or a purge withdraws them.
    if (match.pattern().startsWith("/v1/")) {
      reply = reply.withHeader("Cache-Control", "no-store");
    }
    if (request.getHeaders().contains(RequestIntegrity.WANT_DIGEST_HEADER)
        && !reply.headers().containsKey(RequestIntegrity.DIGEST_HEADER)) {
      reply =
          reply.withHeader(RequestIntegrity.DIGEST_HEADER, RequestIntegrity.digest(reply.body()));
    }
    requests.labelValues(match.pattern(), Integer.toString(reply.status())).inc();
    seconds.labelValues(match.pattern()).observe((System.nanoTime() - start) / 1e9);
    boolean reusable = call.discardRest();
    if (reply.status() == 429 && !betweenNodes(match)) {
      StrangerTurns.endCurrent();
      refusals.awaitTurn();
    }
    if (!betweenNodes(match) || !caller.unrestricted()) {
      limitSendBuffer(request);
    }
    Callback sent =
        betweenNodes(match) && caller.unrestricted()
            ? Callback.from(
                () -> socket.setIdleTimeout(Timing.Http.PEER_IDLE_TIMEOUT.toMillis()), callback)
            : callback;
    write(reusable ? reply : reply.withHeader("Connection", "close"), response, sent);
  }

  private Router.Match withPreconditions(Router.Match match, Request request, List<String> path) {
    List<String> ifMatch = request.getHeaders().getValuesList(Preconditions.IF_MATCH);
    if (ifMatch.isEmpty() || match.pattern().equals(Router.NO_PATTERN)) {
      return match;
    }
    Optional<Router.Route> current =
        Optional.of(router.find("GET", path))
            .filter(found -> !found.pattern().equals(Router.NO_PATTERN))
            .map(Router.Match::route);
    return new Router.Match(
        match.pattern(),
        Preconditions.guard(match.route(), request.getMethod(), ifMatch, current),
        match.values());
  }

  /// A caller without a token only gets its guess confirmed.
  private HttpReply withIdentity(HttpReply reply, Request request, Caller caller) {
    String expected = request.getHeaders().get(RequestIntegrity.IDENTITY_HEADER);
    return router
        .identity()
        .filter(own -> caller.isAuthenticated() || own.equals(expected))
        .map(own -> reply.withHeader(RequestIntegrity.IDENTITY_HEADER, own))
        .orElse(reply);
  }

  private static int headChars(Request request) {
    return request.getHttpURI().asString().length()
        + request.getHeaders().stream()
            .mapToInt(
                field -> field.getName().length() + Objects.toString(field.getValue(), "").length())
            .sum();
  }

  private static boolean betweenNodes(Router.Match match) {
    return match.pattern().startsWith("/wire/");
  }

  private HttpReply answer(Router.Match match, Request request, Caller caller, HttpCall call) {
    try {
      admit(match, request, caller);
    } catch (ProblemException e) {
      HttpReply refusal = e.reply();
      accessLog.refused(request, caller, match.pattern(), refusal.status());
      return refusal;
    }
    if (Credentials.OPEN.contains(match.pattern())) {
      return caller.isAuthenticated() ? route(match, call) : routeStranger(match, request, call);
    }
    EndPoint connection = JettyHttpCall.endPointOf(request);
    connections.requestBegan(connection, caller, betweenNodes(match));
    Consumer<HttpReply> logEnd = accessLog.began(request, caller, match.pattern());
    boolean reads = Permission.reads(request.getMethod());
    HttpReply reply = route(match, reads ? listings.limited(match, caller) : match.route(), call);
    if (!betweenNodes(match)) {
      reply = charged(reply, caller, request);
    }
    logEnd.accept(reply);
    connections.requestEnded(connection);
    return reply;
  }

  private HttpReply routeStranger(Router.Match match, Request request, HttpCall call) {
    Semaphore places =
        placesInRoutes.computeIfAbsent(
            match.pattern(), _ -> new Semaphore(MAX_STRANGERS_IN_A_ROUTE, true));
    if (!takePlace(places, JettyHttpCall.socketOf(request))) {
      return new ProblemException(503, "this node has closed the connection").reply();
    }
    try {
      return route(match, call);
    } finally {
      places.release();
    }
  }

  /// Gives up once the socket is closed, so that the number of connections bounds those who wait.
  private static boolean takePlace(Semaphore places, EndPoint socket) {
    try {
      for (long seconds = 0; !places.tryAcquire(seconds, TimeUnit.SECONDS); seconds = 1) {
        StrangerTurns.endCurrent();
        if (!socket.isOpen()) {
          return false;
        }
      }
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /// A request that has had its effect must not be told that it was refused. So if there is no room
  /// for its reply, it gets none, which its client treats as any other unknown outcome.
  private HttpReply charged(HttpReply reply, Caller caller, Request request) {
    boolean hadEffect = !Permission.reads(request.getMethod());
    Optional<HttpReply> charged = unsent.charge(caller, reply, hadEffect);
    if (charged.isEmpty() && hadEffect) {
      JettyHttpCall.endPointOf(request).close();
    }
    return charged.orElseGet(() ->
        new ProblemException(
                429, "too many replies to this token have not been read yet; ask again later")
            .reply());
  }

  /// The kernel would let a socket's buffer grow to megabytes, which no budget counts.
  private static void limitSendBuffer(Request request) {
    if (JettyHttpCall.socketOf(request).getTransport() instanceof NetworkChannel channel) {
      try {
        channel.setOption(StandardSocketOptions.SO_SNDBUF, CLIENT_SEND_BUFFER_BYTES);
      } catch (IOException e) {
        log.debug("a client has already gone", e);
      }
    }
  }

  /// @throws ProblemException 400, 401, 403 or 421
  private void admit(Router.Match match, Request request, Caller caller) {
    if (tls) {
      HttpsConnector.check(request, betweenNodes(match));
    }
    if (!PROBES.contains(match.pattern())) {
      hosts.check(request.getHeaders());
    }
    credentials.authorize(caller, request.getMethod(), match.pattern());
    String expected = request.getHeaders().get(RequestIntegrity.IDENTITY_HEADER);
    if (expected != null
        && !expected.equals(RequestIntegrity.ANY_IDENTITY)
        && !router.identity().stream().allMatch(expected::equals)) {
      throw new ProblemException(421, "this node is of another cluster, so nothing was done");
    }
    if (needsDigests && match.pattern().startsWith("/v1/partitions/")) {
      requireDigest(request);
    }
  }

  /// Only where a body changes drops. A question comes back in its plan, and a browser cannot
  /// compute a digest on a page without TLS.
  private static void requireDigest(Request request) {
    boolean hasBody = request.getLength() > 0 || request.getHeaders().contains("Transfer-Encoding");
    if (hasBody
        && request.getHeaders().getValuesList(RequestIntegrity.DIGEST_HEADER).stream()
            .noneMatch(RequestIntegrity::statesDigest)) {
      throw new ProblemException(
          400,
          "this node has no TLS, so damage to a body could go unnoticed. Send it with '%s: sha-256=:BASE64:', the SHA-256 of the body as it is sent. Nothing was done"
              .formatted(RequestIntegrity.DIGEST_HEADER));
    }
  }

  static HttpReply route(Router.Match match, HttpCall call) {
    return route(match, match.route(), call);
  }

  private static HttpReply route(Router.Match match, Router.Route route, HttpCall call) {
    try {
      return route.answer(call);
    } catch (ProblemException e) {
      return e.reply();
    } catch (Exception e) {
      log.error("{} failed", match.pattern(), e);
      return new ProblemException(500, "the node failed: " + e).reply();
    }
  }

  static void write(HttpReply reply, Response response, Callback callback) {
    response.setStatus(reply.status());
    reply.headers().forEach(response.getHeaders()::put);
    if (reply.status() == 401) {
      response.getHeaders().put("WWW-Authenticate", "Bearer");
    }
    response.write(true, ByteBuffer.wrap(reply.body()), Callback.from(callback, reply.whenSent()));
  }
}
