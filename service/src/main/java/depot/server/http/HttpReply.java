package depot.server.http;

import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.json.JsonMapper;

/// One HTTP response.
///
/// @param whenSent runs once the body has been sent, or sending has failed
public record HttpReply(int status, Map<String, String> headers, byte[] body, Runnable whenSent) {
  public static HttpReply of(int status, String contentType, byte[] body) {
    return new HttpReply(status, Map.of("Content-Type", contentType), body, () -> {});
  }

  /// Anything that Jackson can write, such as a record or a map.
  public static HttpReply json(int status, Object value) {
    return of(status, "application/json", JsonMapper.shared().writeValueAsBytes(value));
  }

  public HttpReply withHeader(String name, String value) {
    var more = new TreeMap<>(headers);
    more.put(name, value);
    return new HttpReply(status, more, body, whenSent);
  }

  /// @param replayed an earlier request under the same key or id had the effect that this reports
  public HttpReply markedAsReplay(boolean replayed) {
    return replayed ? withHeader("Idempotent-Replayed", "true") : this;
  }

  public HttpReply whenSent(Runnable action) {
    return new HttpReply(status, headers, body, action);
  }
}
