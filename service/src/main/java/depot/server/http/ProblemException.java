package depot.server.http;

import java.util.LinkedHashMap;
import java.util.Map;
import org.eclipse.jetty.http.HttpStatus;

/// Thrown by a route to answer with `application/problem+json` (RFC 9457). A 429 or a 503 carries
/// `Retry-After`.
public final class ProblemException extends RuntimeException {
  /// A detail may quote a request, and a reply is charged to no budget while it is being sent.
  private static final int MAX_DETAIL_CHARS = 10_000;

  private final int status;
  private final Map<String, Object> members = new LinkedHashMap<>();

  /// @param detail a sentence for a person, naming the offending values
  public ProblemException(int status, String detail) {
    super(detail, null, false, false);
    this.status = status;
    members.put("title", HttpStatus.getMessage(status));
    members.put("status", status);
    members.put(
        "detail",
        detail.length() > MAX_DETAIL_CHARS
            ? detail.substring(0, MAX_DETAIL_CHARS) + "..."
            : detail);
  }

  /// Adds a member for programs to read, such as `missing` or `row`.
  public ProblemException with(String name, Object value) {
    members.put(name, value);
    return this;
  }

  public HttpReply reply() {
    HttpReply reply =
        HttpReply.json(status, members)
            .withHeader("Content-Type", "application/problem+json")
            // A browser would keep a 410 for ever, though `latest` has a plan again.
            .withHeader("Cache-Control", "no-store");
    return status == 429 || status == 503 ? reply.withHeader("Retry-After", "1") : reply;
  }
}
