package depot.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// HTTP to a cluster: chooses a node, turns to another when one fails, and backs off when told to.
/// Safe for any number of threads.
public final class Connection implements AutoCloseable {
  /// Outlasts an election, a restart and most repairs.
  public static final Duration USUAL_PATIENCE = Duration.ofMinutes(2);

  private static final long FIRST_PAUSE_MILLIS = 25;
  private static final long LONGEST_PAUSE_MILLIS = 2_000;
  private static final int LARGEST_PROBLEM_BYTES = 1 << 20;

  /// A cluster that has never answered is more likely a mistyped address than an outage.
  private static final Duration FIRST_CONTACT_PATIENCE = Duration.ofSeconds(5);

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(3))
          .build();
  private final Nodes nodes;
  private final Optional<String> token;
  private final Duration patience;
  private volatile boolean everAnswered;

  /// Connects lazily.
  ///
  /// @param urls any nodes of the cluster, such as `http://127.0.0.1:7400`
  /// @param patience how long to keep retrying one request
  public Connection(List<URI> urls, Optional<String> token, Duration patience) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("the URL of at least one node is needed");
    }
    for (URI url : urls) {
      if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
        throw new IllegalArgumentException(
            "'%s' is not a URL like http://127.0.0.1:7400".formatted(url));
      }
    }
    this.nodes = new Nodes(urls, System::nanoTime);
    this.token = token;
    this.patience = patience;
  }

  public static Connection to(URI... urls) {
    return new Connection(List.of(urls), Optional.empty(), USUAL_PATIENCE);
  }

  /// Sends a request until it succeeds.
  ///
  /// @throws ClusterException for a problem that is not worth retrying, or that outlasted patience
  /// @throws IOException if no node answered; the request may or may not have taken effect
  public HttpResponse<byte[]> send(Request request) throws IOException {
    return retry(request, BodyHandlers.ofByteArray(), body -> body);
  }

  /// Like [#send], for a reply too long to hold. Only its start is retried and timed.
  public InputStream stream(Request request) throws IOException {
    return retry(request, BodyHandlers.ofInputStream(), Connection::readProblem).body();
  }

  public JsonNode getJson(String path) throws IOException {
    return JsonMapper.shared().readTree(send(Request.get(path)).body());
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private interface ProblemReader<B> {
    byte[] read(B body) throws IOException;
  }

  private <B> HttpResponse<B> retry(
      Request request, BodyHandler<B> handler, ProblemReader<B> problems) throws IOException {
    long startNanos = System.nanoTime();
    long pauseMillis = FIRST_PAUSE_MILLIS;
    while (true) {
      URI node = nodes.choose(request.preferredNode());
      long askedMillis = 0;
      IOException failure;
      try {
        HttpResponse<B> response = attempt(node, request, handler);
        everAnswered = true;
        if (response.statusCode() < 400) {
          return response;
        }
        askedMillis = retryAfterMillis(response);
        failure = ClusterException.of(response, problems.read(response.body()));
      } catch (InterruptedIOException interrupted) {
        throw interrupted;
      } catch (IOException noReply) {
        failure = new IOException("no reply from %s: %s".formatted(node, noReply), noReply);
      }
      if (!mayRetry(request, failure, Duration.ofNanos(System.nanoTime() - startNanos))) {
        throw failure;
      }
      // A busy node is still the right one; any other trouble may be this node's alone.
      if (!(failure instanceof ClusterException problem && problem.status() == 429)) {
        nodes.shun(node);
      }
      pause(Math.max(askedMillis, pauseMillis));
      pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    }
  }

  private boolean mayRetry(Request request, IOException failure, Duration spent) {
    return spent.compareTo(patience) < 0
        && (everAnswered || spent.compareTo(FIRST_CONTACT_PATIENCE) < 0)
        && !(failure instanceof ClusterException problem && !request.worthRetrying().test(problem));
  }

  private <B> HttpResponse<B> attempt(URI node, Request request, BodyHandler<B> handler)
      throws IOException {
    var builder =
        HttpRequest.newBuilder(URI.create(node.toString().replaceAll("/+$", "") + request.path()))
            .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()));
    request.headers().forEach(builder::header);
    token.ifPresent(secret -> builder.header("Authorization", "Bearer " + secret));
    // The request's own timeout would end with the headers, and a node may pause after them.
    var reply = http.sendAsync(builder.build(), handler);
    try {
      return reply.get(request.timeout().toNanos(), NANOSECONDS);
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause());
    } catch (TimeoutException late) {
      throw new HttpTimeoutException("waited " + request.timeout().toSeconds() + " s");
    } catch (InterruptedException interruption) {
      throw interrupted();
    } finally {
      if (!reply.isDone()) {
        reply.cancel(true);
      }
    }
  }

  private static long retryAfterMillis(HttpResponse<?> response) {
    return response
        .headers()
        .firstValue("Retry-After")
        .filter(seconds -> seconds.matches("\\d{1,3}"))
        .map(seconds -> 1000 * Long.parseLong(seconds))
        .orElse(0L);
  }

  private static byte[] readProblem(InputStream body) throws IOException {
    try (body) {
      return body.readNBytes(LARGEST_PROBLEM_BYTES);
    }
  }

  /// Waits up to half as long again, so that clients refused together do not return together.
  private static void pause(long millis) throws InterruptedIOException {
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
