package depot.lab.faults.history;

/// One request and its answer, exactly as a client sent and received them. Times are microseconds
/// on the one monotonic clock of the [History].
///
/// @param target the path and query
/// @param status [#NO_ANSWER] after a timeout or a broken connection; `response` then says which
public record HttpExchangeRecord(
    String node,
    String method,
    String target,
    String request,
    long sentMicros,
    long endedMicros,
    int status,
    String response) {
  public static final int NO_ANSWER = 0;

  public boolean succeeded() {
    return status / 100 == 2;
  }

  /// A delay or refusal, which failures may always cause. It says nothing of what was done.
  public boolean inconclusive() {
    return status == NO_ANSWER || status == 408 || status == 429 || status >= 500;
  }

  HttpExchangeRecord withBodies(String newRequest, String newResponse) {
    return new HttpExchangeRecord(
        node, method, target, newRequest, sentMicros, endedMicros, status, newResponse);
  }

  @Override
  public String toString() {
    return "%s %s%s (%.3f to %.3f s, status %d)"
        .formatted(method, node, target, sentMicros / 1e6, endedMicros / 1e6, status);
  }
}
