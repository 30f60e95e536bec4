package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import depot.client.tls.TlsErrorMessages;
import depot.formats.BadInputException;
import depot.formats.RequestIntegrity;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// HTTP to a cluster: chooses a node, tries another when one fails, and backs off when told to.
/// Safe for any number of threads.
///
/// A connection belongs to one cluster for life: the one that it is [given][#expecting], or else
/// the one that most of its URLs lead to. Every request names that cluster, a node of another
/// refuses it, and no reply counts that does not name it too. So all the versions and plan ids that
/// a connection returns are of one history. After a restore into a new cluster, make a new one.
public final class ClusterConnection implements AutoCloseable {
  /// Outlasts an election, a restart and most repairs.
  public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofMinutes(2);

  private static final long FIRST_BACKOFF_MILLIS = 25;
  private static final long MAX_BACKOFF_MILLIS = 2_000;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /// A cluster that has never been reached is more likely a mistyped address than an outage.
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(5);

  /// But a connection that times out may be one whose TLS handshake lacks the processor, as in a
  /// new JVM on a busy machine.
  private static final Duration SLOW_FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(20);

  /// How often a slow request checks whether it should be hedged.
  private static final Duration HEDGE_CHECK_INTERVAL = Duration.ofMillis(25);

  /// Attempts at one request, which take three seconds or more. An election passes in fewer.
  private static final int ATTEMPTS_BEFORE_NOTICE = 8;

  private final HttpClient http;
  private final List<URI> urls;
  private final NodeRotation nodes;
  private final HedgeBudget hedges = new HedgeBudget();
  private final Optional<String> token;
  private final Duration retryTimeout;
  private volatile boolean everReached;

  /// Completed once, with the cluster's identity.
  private final CompletableFuture<String> pinned = new CompletableFuture<>();

  private final ReentrantLock voting = new ReentrantLock();

  /// Why the last vote failed. The requests that waited for that vote share its outcome.
  private volatile @Nullable IOException failedVote;

  private final Set<URI> foreignUrls = ConcurrentHashMap.newKeySet();
  private volatile Consumer<URI> foreignUrlListener = _ -> {};

  private final AtomicReference<@Nullable Consumer<ClusterException>> lastingRefusal =
      new AtomicReference<>();

  /// For `http`, or for `https` with a certificate that the JDK trusts.
  public ClusterConnection(List<URI> urls, Optional<String> token, Duration retryTimeout) {
    this(urls, token, Optional.empty(), retryTimeout);
  }

  /// Connects lazily.
  ///
  /// @param urls any nodes of the cluster, such as `http://127.0.0.1:7400`
  /// @param tls the certificate authorities to trust over `https`, as from [TlsContexts#trusting]
  /// @param retryTimeout how long to keep retrying one request
  public ClusterConnection(
      List<URI> urls, Optional<String> token, Optional<SSLContext> tls, Duration retryTimeout) {
    this(urls, token, tls, retryTimeout, System::nanoTime);
  }

  /// @param nanoClock for the choice among nodes
  ClusterConnection(
      List<URI> urls,
      Optional<String> token,
      Optional<SSLContext> tls,
      Duration retryTimeout,
      LongSupplier nanoClock) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("the URL of at least one node is needed");
    }
    for (URI url : urls) {
      if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
        throw new IllegalArgumentException(
            "'%s' is not a URL like http://127.0.0.1:7400".formatted(url));
      }
    }
    // The JDK's own error message for such a header would reveal the token.
    if (!token.stream().allMatch(text -> text.matches("[!-~]+"))) {
      throw new IllegalArgumentException("a token is one word of printable ASCII characters");
    }
    this.urls = urls.stream().distinct().toList();
    this.nodes = new NodeRotation(urls, nanoClock, new SplittableRandom());
    this.token = token;
    this.retryTimeout = retryTimeout;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            // Nothing that it runs blocks, and handing each step to a pool costs more than the
            // step.
            .executor(Runnable::run)
            .connectTimeout(CONNECT_TIMEOUT);
    tls.ifPresent(builder::sslContext);
    this.http = builder.build();
  }

  public static ClusterConnection to(URI... urls) {
    return new ClusterConnection(List.of(urls), Optional.empty(), DEFAULT_RETRY_TIMEOUT);
  }

  /// Names the cluster, so that it is not taken from the URLs. Call it before any request.
  ///
  /// @param identity as `depot status` shows it
  public ClusterConnection expecting(String identity) {
    String wanted = identity.strip().toLowerCase(Locale.ROOT);
    if (!isIdentity(wanted)) {
      throw new IllegalArgumentException(
          "%s is not a cluster's identity, the UUID that 'depot status' shows"
              .formatted(BadInputException.quote(identity)));
    }
    if (!pinned.complete(wanted) && !pinned.join().equals(wanted)) {
      throw new IllegalStateException("this connection already belongs to " + pinned.join());
    }
    return this;
  }

  /// Calls the listener once for each of the URLs that turns out to lead to another cluster.
  public void onForeignUrl(Consumer<URI> listener) {
    foreignUrlListener = listener;
  }

  /// Calls the listener once, when a request keeps being refused for another reason than overload,
  /// and will be tried again.
  public void onLastingRefusal(Consumer<ClusterException> listener) {
    lastingRefusal.set(listener);
  }

  /// Sends a request until it succeeds.
  ///
  /// @throws ClusterException for a problem that is not worth retrying, or that outlasted the retry
  ///   timeout; with status 421 if the URLs do not lead to this connection's cluster
  /// @throws IOException if no node answered; the request may or may not have taken effect
  public HttpResponse<byte[]> send(ApiRequest request) throws IOException {
    return send(request, () -> {});
  }

  HttpResponse<byte[]> send(ApiRequest request, Runnable beforeEachAttempt) throws IOException {
    long startNanos = System.nanoTime();
    return RevisionFollower.send(
        request,
        (next, counter) ->
            sendToAnyNode(
                next,
                startNanos,
                () -> {
                  counter.run();
                  beforeEachAttempt.run();
                }));
  }

  /// The reply of the first URL that gives one, for nodes that have no cluster to name yet.
  HttpResponse<byte[]> sendWithoutIdentity(ApiRequest request) throws IOException {
    ApiRequest unpinned =
        request.withHeader(RequestIntegrity.IDENTITY_HEADER, RequestIntegrity.ANY_IDENTITY);
    for (URI url : urls.subList(0, urls.size() - 1)) {
      try {
        return attempt(url, unpinned, request.timeout());
      } catch (IOException failure) {
        if (failure instanceof InterruptedIOException) {
          throw failure;
        }
      }
    }
    return attempt(urls.getLast(), unpinned, request.timeout());
  }

  private HttpResponse<byte[]> sendToAnyNode(
      ApiRequest request, long startNanos, Runnable beforeEachAttempt) throws IOException {
    Duration timeout = request.timeout();
    int attempts = 0;
    var tried = new HashSet<URI>();
    var failed = new HashSet<URI>();
    var foreign = new HashSet<URI>();
    for (long backoffMillis = FIRST_BACKOFF_MILLIS;
        ;
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
      Optional<URI> chosen = Optional.empty();
      long retryAfterMillis = 0;
      IOException failure;
      try {
        pin(timeout);
        URI node = nodes.choose(request.preferredNode(), failed);
        chosen = Optional.of(node);
        beforeEachAttempt.run();
        HttpResponse<byte[]> response = attempt(node, request, timeout);
        if (isFromStranger(response)) {
          foreign.add(node);
          nodes.markForeign(node);
          throw stranger(node, response);
        }
        if (!RequestIntegrity.matchesDigest(
            response.headers().firstValue(RequestIntegrity.DIGEST_HEADER).orElse(""),
            response.body())) {
          throw noReply(node, new IOException("its reply was damaged on the way"));
        }
        if (!answersItsRequest(response)) {
          throw noReply(node, new IOException("the reply to another request came in its place"));
        }
        if (isSuccess(response)) {
          hedges.noteSuccess();
          return response;
        }
        retryAfterMillis = retryAfterMillis(response);
        throw ClusterException.of(response);
      } catch (InterruptedIOException interrupted) {
        throw interrupted;
      } catch (IOException e) {
        failure = e;
      }
      boolean timedOut = failure.getCause() instanceof HttpTimeoutException;
      if (timedOut) {
        // A node that took the connection may be holding the request until its group has a leader.
        if (timeout.compareTo(CONNECT_TIMEOUT) > 0
            && !(failure.getCause() instanceof HttpConnectTimeoutException)) {
          everReached = true;
        }
        // If the whole cluster is slow, retrying with the same timeout would only add to its
        // traffic.
        timeout = timeout.multipliedBy(2);
      }
      boolean retryable =
          switch (failure) {
            case ClusterException problem when problem.status() == 421 && !foreign.isEmpty() ->
                !foreign.containsAll(urls);
            case ClusterException problem -> request.retryable().test(problem);
            default -> true;
          };
      // A vote, which chooses no node, asks every URL.
      tried.addAll(chosen.map(List::of).orElse(urls));
      Duration spent = Duration.ofNanos(System.nanoTime() - startNanos);
      if (!retryable || !hasTimeLeft(spent, timedOut, tried.containsAll(urls))) {
        throw failure;
      }
      // Keep using a node that is only busy. Any other failure may be particular to this node.
      if (!(failure instanceof ClusterException problem && problem.status() == 429)) {
        chosen.ifPresent(node -> nodes.markFailed(node, timedOut));
        chosen.ifPresent(failed::add);
        if (++attempts >= ATTEMPTS_BEFORE_NOTICE && failure instanceof ClusterException refusal) {
          Optional.ofNullable(lastingRefusal.getAndSet(null)).ifPresent(it -> it.accept(refusal));
        }
      }
      backOff(Math.max(retryAfterMillis, backoffMillis));
    }
  }

  private void pin(Duration timeout) throws IOException {
    IOException failedBefore = failedVote;
    if (pinned.isDone()) {
      return;
    }
    try {
      voting.lockInterruptibly();
      try {
        IOException failed = failedVote;
        if (!pinned.isDone() && failed != null && !failed.equals(failedBefore)) {
          throw failed;
        } else if (!pinned.isDone()) {
          vote(timeout);
        }
      } finally {
        voting.unlock();
      }
    } catch (InterruptedException interruption) {
      throw interrupted();
    }
  }

  private void vote(Duration timeout) throws IOException, InterruptedException {
    var calls = new ArrayList<CompletableFuture<HttpResponse<byte[]>>>();
    var vote =
        new IdentityVote((url, path) -> {
          calls.add(start(url, ApiRequest.get(path)));
          return calls.getLast();
        });
    try {
      pinned.complete(vote.decide(urls, timeout));
    } catch (IOException undecided) {
      failedVote = undecided;
      throw undecided;
    } finally {
      calls.forEach(call -> call.cancel(true));
    }
  }

  /// Takes note of an address that a reply names. It is as that node sees it, and may lead anywhere
  /// from here. So that no other program gets the token or the drops, requests go there only once
  /// it has confirmed the cluster's identity, in the background.
  ///
  /// @return empty if it must not be used, as when it would leave TLS behind
  Optional<URI> learn(String address, HttpResponse<?> reply) {
    URI node;
    try {
      node = new URI(address);
    } catch (URISyntaxException malformed) {
      return Optional.empty();
    }
    if (node.getHost() == null || !reply.uri().getScheme().equals(node.getScheme())) {
      return Optional.empty();
    }
    String expected = pinned.join();
    if (nodes.tell(node)) {
      HttpRequest probe =
          HttpRequest.newBuilder(URI.create(withoutFinalSlash(node) + "/healthz"))
              .header(RequestIntegrity.IDENTITY_HEADER, expected)
              .timeout(CONNECT_TIMEOUT)
              .build();
      var _ =
          http.sendAsync(probe, BodyHandlers.discarding())
              .thenAccept(answer -> {
                if (identityIn(answer.headers()).equals(expected)) {
                  nodes.add(node);
                }
              });
    }
    return Optional.of(node);
  }

  private static boolean answersItsRequest(HttpResponse<?> reply) {
    Optional<String> answered = reply.headers().firstValue(RequestIntegrity.PATH_HEADER);
    return answered.isEmpty()
        || answered.equals(reply.request().headers().firstValue(RequestIntegrity.PATH_HEADER));
  }

  /// A transient refusal says nothing: a node that is starting does not know its cluster yet.
  private boolean isFromStranger(HttpResponse<?> reply) {
    return !identityIn(reply.headers()).equals(pinned.join())
        && !ClusterException.isTransient(reply.statusCode());
  }

  private ClusterException stranger(URI node, HttpResponse<byte[]> reply) {
    String stated = identityIn(reply.headers());
    String finding =
        isIdentity(stated)
            ? "it is of cluster %s, so nothing was done there".formatted(stated)
            : (isSuccess(reply) ? withoutIdentity(reply) : ClusterException.of(reply)).getMessage();
    return ClusterException.of(
        421, "%s did not answer as cluster %s: %s".formatted(node, pinned.join(), finding));
  }

  static ClusterException withoutIdentity(HttpResponse<byte[]> reply) {
    return ClusterException.of(
        421,
        "%s. A proxy must pass on %s"
            .formatted(notFromNode(reply).getMessage(), RequestIntegrity.IDENTITY_HEADER));
  }

  static boolean isIdentity(String text) {
    return text.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  }

  static String identityIn(HttpHeaders headers) {
    return headers.firstValue(RequestIntegrity.IDENTITY_HEADER).orElse("");
  }

  public JsonNode getJson(String path) throws IOException {
    return json(send(ApiRequest.get(path)));
  }

  /// The JSON of a node's reply. A proxy may answer 200 too, with a page of its own.
  ///
  /// @throws IOException unless it is an object or an array, and has all these members
  public static JsonNode json(HttpResponse<byte[]> reply, String... members) throws IOException {
    JsonNode json;
    try {
      json = JsonMapper.shared().readTree(reply.body());
    } catch (JacksonException notJson) {
      throw notFromNode(reply);
    }
    if (!json.isContainer() || !Arrays.stream(members).allMatch(json::hasNonNull)) {
      throw notFromNode(reply);
    }
    return json;
  }

  static IOException notFromNode(HttpResponse<byte[]> reply) {
    String start = new String(reply.body(), 0, Math.min(reply.body().length, 200), UTF_8);
    return new IOException(
        "%s answered %s, which is not a node's answer to that request, so nothing is confirmed. Check the URL and any proxy, and try again"
            .formatted(reply.uri(), BadInputException.quote(start)));
  }

  /// A node's only redirect leads from a request to its plan.
  private static boolean isSuccess(HttpResponse<?> reply) {
    return reply.statusCode() / 100 == 2
        || (reply.statusCode() == 303
            && reply.request().method().equals("GET")
            && reply.uri().getRawPath().contains("/v1/requests/"));
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  static IOException noReply(URI node, Throwable cause) {
    return new IOException(
        TlsErrorMessages.explain(cause)
            .map(reason -> "cannot use %s: %s".formatted(node, reason))
            .orElseGet(() -> "no reply from %s: %s".formatted(node, cause)),
        cause);
  }

  private boolean hasTimeLeft(Duration spent, boolean timedOut, boolean triedEveryUrl) {
    boolean slowHandshake =
        timedOut && urls.stream().anyMatch(url -> url.getScheme().equals("https"));
    return spent.compareTo(retryTimeout) < 0
        && (everReached
            || !triedEveryUrl
            || spent.compareTo(slowHandshake ? SLOW_FIRST_CONTACT_TIMEOUT : FIRST_CONTACT_TIMEOUT)
                < 0);
  }

  private HttpResponse<byte[]> attempt(URI node, ApiRequest request, Duration timeout)
      throws IOException {
    long endNanos = System.nanoTime() + timeout.toNanos();
    var outcome = new CompletableFuture<HttpResponse<byte[]>>();
    var replies = new ArrayList<CompletableFuture<HttpResponse<byte[]>>>();
    replies.add(start(node, request));
    var _ =
        replies
            .getFirst()
            .whenComplete((reply, failure) -> {
              var _ =
                  failure == null
                      ? outcome.complete(reply)
                      : outcome.completeExceptionally(failure);
            });
    try {
      // The request's own timeout would end with the headers, and a node may pause after them.
      for (Duration wait = request.hedgeDelay().orElse(timeout);
          ;
          wait = replies.size() > 1 ? timeout : HEDGE_CHECK_INTERVAL) {
        try {
          return outcome.get(Math.min(wait.toNanos(), endNanos - System.nanoTime()), NANOSECONDS);
        } catch (TimeoutException late) {
          if (System.nanoTime() - endNanos >= 0) {
            throw noReply(node, new HttpTimeoutException("waited " + timeout.toSeconds() + " s"));
          }
          hedge(node, request, outcome).ifPresent(replies::add);
        }
      }
    } catch (ExecutionException failure) {
      throw noReply(node, Objects.requireNonNullElse(failure.getCause(), failure));
    } catch (InterruptedException interruption) {
      throw interrupted();
    } finally {
      replies.stream().filter(reply -> !reply.isDone()).forEach(reply -> reply.cancel(true));
    }
  }

  /// How often a request that was due for a hedge has had to go on waiting.
  long hedgesRefused() {
    return hedges.refusals();
  }

  /// Sends the request to a second node, if the first is silent and the budget allows. Only a
  /// success there ends the attempt.
  private Optional<CompletableFuture<HttpResponse<byte[]>>> hedge(
      URI silent, ApiRequest request, CompletableFuture<HttpResponse<byte[]>> outcome) {
    Optional<Duration> delay =
        request.hedgeDelay().filter(it -> !nodes.hasAnsweredWithin(silent, it));
    Optional<URI> other = delay.flatMap(_ -> nodes.chooseOtherThan(silent));
    if (other.isEmpty() || !hedges.tryTake()) {
      return Optional.empty();
    }
    CompletableFuture<HttpResponse<byte[]>> reply = start(other.get(), request);
    var _ =
        reply.thenAccept(response -> {
          if (isFromStranger(response)) {
            nodes.markForeign(other.get());
          } else if (isSuccess(response) && !outcome.isDone()) {
            if (!nodes.hasAnsweredWithin(silent, delay.orElseThrow())) {
              hedges.noteHedgeWon();
              nodes.markFailed(silent, false);
            }
            outcome.complete(response);
          }
        });
    return Optional.of(reply);
  }

  private CompletableFuture<HttpResponse<byte[]>> start(URI node, ApiRequest request) {
    var builder =
        HttpRequest.newBuilder(URI.create(withoutFinalSlash(node) + request.path()))
            .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()));
    request.headers().forEach(builder::header);
    builder.header(RequestIntegrity.WANT_DIGEST_HEADER, "sha-256=1");
    builder.header("Cache-Control", "no-cache");
    if (request.body().length > 0) {
      builder.header(RequestIntegrity.DIGEST_HEADER, RequestIntegrity.digest(request.body()));
      builder.header(RequestIntegrity.PATH_HEADER, request.path().split("\\?", 2)[0]);
    }
    if (pinned.isDone() && !request.headers().containsKey(RequestIntegrity.IDENTITY_HEADER)) {
      builder.header(RequestIntegrity.IDENTITY_HEADER, pinned.join());
    }
    token.ifPresent(secret -> builder.header("Authorization", "Bearer " + secret));
    return http.sendAsync(
        builder.build(),
        headers -> {
          everReached = true;
          String stated = identityIn(headers.headers());
          if (!stated.isEmpty() && !stated.equals(pinned.getNow(""))) {
            var _ = pinned.thenAccept(own -> noteStated(node, stated.equals(own)));
          }
          nodes.noteAnswer(node);
          return BodyHandlers.ofByteArray().apply(headers);
        });
  }

  private void noteStated(URI node, boolean ownCluster) {
    if (!ownCluster) {
      nodes.markForeign(node);
      if (urls.contains(node) && foreignUrls.add(node)) {
        foreignUrlListener.accept(node);
      }
    }
  }

  static String withoutFinalSlash(URI node) {
    String url = node.toString();
    return url.endsWith("/") ? url.substring(0, url.length() - 1) : url;
  }

  private static long retryAfterMillis(HttpResponse<?> response) {
    return response
        .headers()
        .firstValue("Retry-After")
        .filter(seconds -> seconds.matches("\\d{1,3}"))
        .map(seconds -> 1000 * Long.parseLong(seconds))
        .orElse(0L);
  }

  /// Adds up to 50% of jitter, so that clients refused together do not return together.
  private static void backOff(long millis) throws InterruptedIOException {
    try {
      Thread.sleep(millis + ThreadLocalRandom.current().nextLong(millis / 2));
    } catch (InterruptedException interruption) {
      throw interrupted();
    }
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for the cluster");
  }
}
