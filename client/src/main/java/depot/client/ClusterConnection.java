package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.client.BatchDispatcher.Target;
import depot.client.tls.TlsErrorMessages;
import depot.formats.BadInputException;
import depot.formats.RequestIntegrity;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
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
/// Safe for any number of threads. Batches wait in their callers' threads while the cluster, or
/// this machine, has no room for them; so share one connection among all the threads of a process.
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

  /// An attempt's timeout doubles up to this multiple of the first.
  private static final int MAX_TIMEOUT_GROWTH = 8;

  /// First attempts at batches. Beyond these, this machine or the whole cluster is the bottleneck.
  private static final int MIN_BATCHES_IN_FLIGHT = 64;

  private static final int FIRST_BATCHES_IN_FLIGHT = 128;
  private static final int MAX_BATCHES_IN_FLIGHT = 2_048;

  /// A cluster that has never been reached is more likely a mistyped address than an outage.
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(5);

  /// But a connection that times out may be one whose TLS handshake lacks the processor, as in a
  /// new JVM on a busy machine.
  private static final Duration SLOW_FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(20);

  /// Attempts at one request, which take three seconds or more. An election passes in fewer.
  private static final int ATTEMPTS_BEFORE_NOTICE = 8;

  private final List<URI> urls;
  private final NodeRotation nodes;
  private final NodeCalls calls;
  private final Duration retryTimeout;
  private final ShardRoutes routes = new ShardRoutes();
  private final BatchWindow firstAttempts =
      new BatchWindow(
          new DelayLimit(MIN_BATCHES_IN_FLIGHT, FIRST_BATCHES_IN_FLIGHT, MAX_BATCHES_IN_FLIGHT));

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
    this.retryTimeout = retryTimeout;
    this.calls = new NodeCalls(token, tls, nodes, pinned, this::noteStated);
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
                (failed, _) ->
                    new Target(nodes.choose(next.preferredNode(), failed), Optional.empty()),
                () -> {
                  counter.run();
                  beforeEachAttempt.run();
                }));
  }

  /// Sends a batch in its turn, to its shard's leader if that is known. The retry timeout does not
  /// run while it waits behind others that are being saved.
  HttpResponse<byte[]> sendBatch(ApiRequest request, int partition, long idHash)
      throws IOException {
    long calledNanos = System.nanoTime();
    BatchWindow shard = routes.windowOf(partition, idHash);
    try (var _ = shard.enter(calledNanos, retryTimeout, request.timeout());
        var first =
            firstAttempts.enter(shard.stalledSince(calledNanos), retryTimeout, request.timeout())) {
      var attempts = new AtomicInteger();
      HttpResponse<byte[]> reply =
          sendToAnyNode(
              request,
              firstAttempts.stalledSince(calledNanos),
              (failed, timeout) -> {
                if (attempts.incrementAndGet() > 1) {
                  first.close();
                }
                return calls
                    .dispatcher()
                    .acquire(() -> routes.leaderOf(partition, idHash), failed, timeout);
              },
              () -> {});
      shard.noteSaved();
      firstAttempts.noteSaved();
      return reply;
    }
  }

  ShardRoutes routes() {
    return routes;
  }

  /// The reply of the first URL that gives one, for nodes that have no cluster to name yet.
  HttpResponse<byte[]> sendWithoutIdentity(ApiRequest request) throws IOException {
    ApiRequest unpinned =
        request.withHeader(RequestIntegrity.IDENTITY_HEADER, RequestIntegrity.ANY_IDENTITY);
    for (URI url : urls.subList(0, urls.size() - 1)) {
      try {
        return calls.once(url, unpinned);
      } catch (IOException failure) {
        if (failure instanceof InterruptedIOException) {
          throw failure;
        }
      }
    }
    return calls.once(urls.getLast(), unpinned);
  }

  private interface NodeChoice {
    /// @param failed the nodes that have failed this request
    Target next(Set<URI> failed, Duration timeout) throws IOException;
  }

  private HttpResponse<byte[]> sendToAnyNode(
      ApiRequest request, long startNanos, NodeChoice choice, Runnable beforeEachAttempt)
      throws IOException {
    NodeCalls.Attempts sent = calls.attemptsAt(request);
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
        Target target = choice.next(failed, timeout);
        URI node = target.node();
        chosen = Optional.of(node);
        beforeEachAttempt.run();
        HttpResponse<byte[]> response = sent.attempt(target, timeout);
        if (calls.isFromStranger(response)) {
          foreign.add(node);
          nodes.markForeign(node);
          throw stranger(node, response);
        }
        Optional<String> damage = NodeCalls.damageIn(response);
        if (damage.isPresent()) {
          throw noReply(node, new IOException(damage.get()));
        }
        if (NodeCalls.isSuccess(response)) {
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
        if (timeout.compareTo(Exchange.CONNECT_TIMEOUT) > 0
            && !(failure.getCause() instanceof HttpConnectTimeoutException)) {
          calls.noteReached();
        }
        // If the whole cluster is slow, retrying with the same timeout would only add to its
        // traffic.
        timeout = longer(timeout, request.timeout());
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
        chosen
            .filter(node -> !sent.isBatch() || !nodes.isSaving(node))
            .ifPresent(node -> nodes.markFailed(node, timedOut));
        chosen.ifPresent(failed::add);
        if (++attempts >= ATTEMPTS_BEFORE_NOTICE && failure instanceof ClusterException refusal) {
          Optional.ofNullable(lastingRefusal.getAndSet(null)).ifPresent(it -> it.accept(refusal));
        }
      }
      Optional<HttpResponse<byte[]>> late =
          sent.awaitLateSuccess(withJitter(Math.max(retryAfterMillis, backoffMillis)));
      if (late.isPresent()) {
        return late.get();
      }
    }
  }

  static Duration longer(Duration timeout, Duration first) {
    return Collections.min(
        List.of(timeout.multipliedBy(2), first.multipliedBy(MAX_TIMEOUT_GROWTH)));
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
    var ballots = new ArrayList<Exchange>();
    var vote =
        new IdentityVote((url, path) -> {
          ballots.add(calls.start(new Target(url, Optional.empty()), ApiRequest.get(path)));
          return ballots.getLast().reply();
        });
    try {
      pinned.complete(vote.decide(urls, timeout));
    } catch (IOException undecided) {
      failedVote = undecided;
      throw undecided;
    } finally {
      ballots.forEach(Exchange::cancel);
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
    if (nodes.tell(node)) {
      calls.confirm(node);
    }
    return Optional.of(node);
  }

  private ClusterException stranger(URI node, HttpResponse<byte[]> reply) {
    String stated = identityIn(reply.headers());
    String finding =
        isIdentity(stated)
            ? "it is of cluster %s, so nothing was done there".formatted(stated)
            : (NodeCalls.isSuccess(reply) ? withoutIdentity(reply) : ClusterException.of(reply))
                .getMessage();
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

  @Override
  public void close() {
    calls.close();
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
        && (calls.everReached()
            || !triedEveryUrl
            || spent.compareTo(slowHandshake ? SLOW_FIRST_CONTACT_TIMEOUT : FIRST_CONTACT_TIMEOUT)
                < 0);
  }

  /// How often a request that was due for a hedge has had to go on waiting.
  long hedgesRefused() {
    return calls.hedgesRefused();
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
  private static Duration withJitter(long millis) {
    return Duration.ofMillis(millis + ThreadLocalRandom.current().nextLong(millis / 2));
  }

  static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for the cluster");
  }
}
