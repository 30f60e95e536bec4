package depot.server.http;

import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.json.JsonMapper;

/// One HTTP response.
///
/// @param whenSent runs once the body has left, or never will
public record Reply(int status, Map<String, String> headers, byte[] body, Runnable whenSent) {
  public static Reply of(int status, String contentType, byte[] body) {
    return new Reply(status, Map.of("Content-Type", contentType), body, () -> {});
  }

  /// Anything that Jackson can write, such as a record or a map.
  public static Reply json(int status, Object value) {
    return of(status, "application/json", JsonMapper.shared().writeValueAsBytes(value));
  }

  public Reply withHeader(String name, String value) {
    var more = new TreeMap<>(headers);
    more.put(name, value);
    return new Reply(status, more, body, whenSent);
  }

  /// @param replayed an earlier request under the same key or id had the effect that this reports
  public Reply markedAsReplay(boolean replayed) {
    return replayed ? withHeader("Idempotent-Replayed", "true") : this;
  }

  public Reply whenSent(Runnable action) {
    return new Reply(status, headers, body, action);
  }
}
