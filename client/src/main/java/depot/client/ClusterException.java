package depot.client;

import depot.formats.BadInputException;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// A node answered, and the answer was a problem (RFC 9457).
public final class ClusterException extends IOException {
  private final int status;
  private final transient JsonNode problem;

  private ClusterException(int status, JsonNode problem) {
    super(
        "%s (HTTP %s)"
            .formatted(
                problem.path("detail").asString(problem.path("title").asString("no reason given")),
                status));
    this.status = status;
    this.problem = problem;
  }

  static ClusterException of(HttpResponse<byte[]> response) {
    if (response.statusCode() < 400) {
      String detail =
          "%s redirects to %s, so nothing was done; give the URL of a node"
              .formatted(
                  response.uri(),
                  BadInputException.quote(response.headers().firstValue("Location").orElse("")));
      return of(response.statusCode(), detail);
    }
    byte[] body = response.body();
    JsonNode problem;
    try {
      problem = JsonMapper.shared().readTree(body);
    } catch (JacksonException notJson) {
      String text = new String(body, 0, Math.min(body.length, 200), StandardCharsets.UTF_8);
      problem = JsonMapper.shared().createObjectNode().put("detail", text.strip());
    }
    return new ClusterException(response.statusCode(), problem);
  }

  /// A refusal that the client itself concludes from a node's answer.
  static ClusterException of(int status, JsonNode problem) {
    return new ClusterException(status, problem);
  }

  static ClusterException of(int status, String detail) {
    return of(status, JsonMapper.shared().createObjectNode().put("detail", detail));
  }

  public int status() {
    return status;
  }

  /// The whole problem, with any members of its own, such as `missing`.
  public JsonNode problem() {
    return problem;
  }

  /// Whether the same request may succeed later, or on another node.
  public boolean isTransient() {
    return isTransient(status);
  }

  static boolean isTransient(int status) {
    return status == 408 || status == 429 || status >= 500;
  }
}
