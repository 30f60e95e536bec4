package depot.client;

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
public record ApiRequest(
    String method,
    String path,
    SortedMap<String, String> headers,
    byte[] body,
    Duration timeout,
    Optional<URI> preferredNode,
    Predicate<ClusterException> retryable) {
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
        ClusterException::isTransient);
  }

  public ApiRequest withHeader(String name, String value) {
    var more = new TreeMap<>(headers);
    more.put(name, value);
    return new ApiRequest(method, path, more, body, timeout, preferredNode, retryable);
  }

  public ApiRequest withTimeout(Duration timeout) {
    return new ApiRequest(method, path, headers, body, timeout, preferredNode, retryable);
  }

  public ApiRequest preferring(URI node) {
    return new ApiRequest(method, path, headers, body, timeout, Optional.of(node), retryable);
  }

  public ApiRequest retryingOnly(Predicate<ClusterException> retryable) {
    return new ApiRequest(method, path, headers, body, timeout, preferredNode, retryable);
  }
}
