package depot.client;

import depot.formats.RequestIntegrity;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/// A request that any node can answer, and that is safe to send more than once.
///
/// @param path from the root, with any query
/// @param timeout for one attempt
/// @param preferredNode is tried first, unless it has failed recently
/// @param retryable which problems are retried; a missing reply always is
/// @param hedgeDelay see [#hedgedAfter]
public record ApiRequest(
    String method,
    String path,
    SortedMap<String, String> headers,
    byte[] body,
    Duration timeout,
    Optional<URI> preferredNode,
    Predicate<ClusterException> retryable,
    Optional<Duration> hedgeDelay) {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(15);

  public static ApiRequest get(String path) {
    return of("GET", path, new byte[0]);
  }

  public static ApiRequest of(String method, String path, String contentType, byte[] body) {
    return of(method, path, body).withHeader("Content-Type", contentType);
  }

  private static ApiRequest of(String method, String path, byte[] body) {
    return new ApiRequest(
        method,
        path,
        new TreeMap<>(),
        body,
        DEFAULT_TIMEOUT,
        Optional.empty(),
        ClusterException::isTransient,
        Optional.empty());
  }

  public ApiRequest withHeader(String name, String value) {
    var more = new TreeMap<>(headers);
    more.put(name, value);
    return new ApiRequest(method, path, more, body, timeout, preferredNode, retryable, hedgeDelay);
  }

  /// For a change that a later one may undo. It takes effect only with its subject's current
  /// revision, which the connection learns from a node's refusal. Nobody does that for a copy that
  /// was left in a paused node.
  public ApiRequest conditional() {
    return withHeader(RequestIntegrity.REVISION_HEADER, "0");
  }

  public ApiRequest withTimeout(Duration timeout) {
    return new ApiRequest(
        method, path, headers, body, timeout, preferredNode, retryable, hedgeDelay);
  }

  public ApiRequest preferring(URI node) {
    return new ApiRequest(
        method, path, headers, body, timeout, Optional.of(node), retryable, hedgeDelay);
  }

  /// Also sends the request to a second node, once the first has answered nothing at all, to any
  /// request of the connection, for this long. The first success counts. A node that is only busy
  /// goes on answering, and a budget limits the hedges that do not help.
  public ApiRequest hedgedAfter(Duration delay) {
    return new ApiRequest(
        method, path, headers, body, timeout, preferredNode, retryable, Optional.of(delay));
  }

  public ApiRequest retryingOnly(Predicate<ClusterException> retryable) {
    return new ApiRequest(
        method, path, headers, body, timeout, preferredNode, retryable, hedgeDelay);
  }
}
