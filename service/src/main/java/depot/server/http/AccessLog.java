package depot.server.http;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/// Records who asked for a plan, exported drops, removed or administered anything, or was refused.
/// A caller is identified by its address and its token's permissions. No token, query or body is
/// ever written.
///
/// Every change gets a line when it begins, and one when it ends. Exports and refusals come in
/// thousands, so a repeated line is counted, and the count is written at the next [#flush].
final class AccessLog {

  /// Between flushes, refusals beyond so many different lines are only counted.
  static final int MAX_REFUSAL_LINES = 20;

  private static final int MAX_QUOTED_CHARS = 300;

  private final Consumer<String> lines;
  private final Map<String, Long> exportRepeats = new LinkedHashMap<>();
  private final Map<String, Long> refusalRepeats = new LinkedHashMap<>();
  private long otherRefusals;

  AccessLog(Consumer<String> lines) {
    this.lines = lines;
  }

  /// Logs the start of an authorized request. Returns a callback that logs its reply.
  Consumer<HttpReply> began(Request request, Caller caller, String pattern) {
    String method = request.getMethod();
    boolean exports = pattern.equals(Permission.DROPS_PATTERN);
    boolean ingests =
        method.equals("PUT")
            && pattern.startsWith("/v1/partitions/")
            && !Permission.removesDrops(pattern);
    boolean changes = pattern.startsWith("/v1/") && !Permission.reads(method) && !ingests;
    if (!exports && !changes) {
      return _ -> {};
    }
    // The query tells a dry run from a removal.
    String target =
        Permission.removesDrops(pattern)
            ? request.getHttpURI().getPathQuery()
            : request.getHttpURI().getPath();
    String line = "%s: %s %s".formatted(describe(request, caller), method, quote(target));
    if (!changes) {
      exported(line);
      return _ -> {};
    }
    lines.accept(line);
    return reply ->
        lines.accept(
            "%s answered %s %s"
                .formatted(line, reply.status(), reply.headers().getOrDefault("Location", ""))
                .strip());
  }

  /// Logs the route's pattern, since the path of an unauthorized request could contain anything.
  void refused(Request request, Caller caller, String pattern, int status) {
    refused("%s: refused with %s at %s".formatted(describe(request, caller), status, pattern));
  }

  synchronized void refused(String line) {
    if (refusalRepeats.size() < MAX_REFUSAL_LINES || refusalRepeats.containsKey(line)) {
      writeOrCount(refusalRepeats, line);
    } else {
      otherRefusals++;
    }
  }

  private synchronized void exported(String line) {
    writeOrCount(exportRepeats, line);
  }

  private void writeOrCount(Map<String, Long> repeats, String line) {
    if (repeats.merge(line, 0L, (count, _) -> count + 1) == 0) {
      lines.accept(line);
    }
  }

  synchronized void flush() {
    writeCounts(exportRepeats);
    writeCounts(refusalRepeats);
    if (otherRefusals > 0) {
      lines.accept(otherRefusals + " other requests were refused");
      otherRefusals = 0;
    }
  }

  private void writeCounts(Map<String, Long> repeats) {
    repeats.forEach((line, count) -> {
      if (count > 0) {
        lines.accept("%s (%s more times)".formatted(line, count));
      }
    });
    repeats.clear();
  }

  static String addressOf(@Nullable SocketAddress remote) {
    return remote instanceof InetSocketAddress socket ? socket.getHostString() : "unknown";
  }

  /// Anybody can write X-Forwarded-For, so it is shown beside the true address, not in its place.
  private static String describe(Request request, Caller caller) {
    String forwarded = request.getHeaders().get("X-Forwarded-For");
    return "%s%s with %s"
        .formatted(
            addressOf(request.getConnectionMetaData().getRemoteSocketAddress()),
            forwarded == null ? "" : " (forwarded for " + quote(forwarded.replace(" ", "")) + ")",
            caller.name());
  }

  private static String quote(String text) {
    return text.substring(0, Math.min(text.length(), MAX_QUOTED_CHARS)).replaceAll("[^!-~]", "?");
  }
}
