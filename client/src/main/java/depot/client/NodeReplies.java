package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.client.tls.TlsErrorMessages;
import depot.formats.BadInputException;
import depot.formats.RequestIntegrity;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;

/// Tells a node's reply from a proxy's or another cluster's, and words the failures.
final class NodeReplies {
  private NodeReplies() {}

  /// A node's only redirect leads from a request to its plan.
  static boolean isSuccess(HttpResponse<?> reply) {
    return reply.statusCode() / 100 == 2
        || (reply.statusCode() == 303
            && reply.request().method().equals("GET")
            && reply.uri().getRawPath().contains("/v1/requests/"));
  }

  /// A transient refusal says nothing: a node that is starting does not know its cluster yet.
  static boolean isFromStranger(String own, HttpResponse<?> reply) {
    return !identityIn(reply.headers()).equals(own)
        && !ClusterException.isTransient(reply.statusCode());
  }

  static ClusterException stranger(String own, URI node, HttpResponse<byte[]> reply) {
    String stated = identityIn(reply.headers());
    String finding =
        isIdentity(stated)
            ? "it is of cluster %s, so nothing was done there".formatted(stated)
            : (isSuccess(reply) ? withoutIdentity(reply) : ClusterException.of(reply)).getMessage();
    return ClusterException.of(
        421, "%s did not answer as cluster %s: %s".formatted(node, own, finding));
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

  static IOException notFromNode(HttpResponse<byte[]> reply) {
    String start = new String(reply.body(), 0, Math.min(reply.body().length, 200), UTF_8);
    return new IOException(
        "%s answered %s, which is not a node's answer to that request, so nothing is confirmed. Check the URL and any proxy, and try again"
            .formatted(reply.uri(), BadInputException.quote(start)));
  }

  static IOException noReply(URI node, Throwable cause) {
    return new IOException(
        TlsErrorMessages.explain(cause)
            .map(reason -> "cannot use %s: %s".formatted(node, reason))
            .orElseGet(() -> "no reply from %s: %s".formatted(node, cause)),
        cause);
  }

  static long retryAfterMillis(HttpResponse<?> response) {
    return response
        .headers()
        .firstValue("Retry-After")
        .filter(seconds -> seconds.matches("\\d{1,3}"))
        .map(seconds -> 1000 * Long.parseLong(seconds))
        .orElse(0L);
  }
}
