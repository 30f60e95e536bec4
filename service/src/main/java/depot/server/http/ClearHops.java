package depot.server.http;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpFields;

/// Tells whether a request has crossed a network without TLS. Only TCP's checksum has then guarded
/// its body, and that misses damage.
///
/// @param tls whether this node has it
/// @param onLoopback whether this node listens only there
record ClearHops(boolean tls, boolean onLoopback) {
  private static final List<String> HEADERS_OF_PROXIES =
      List.of("Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Real-IP");
  private static final Pattern SCHEME_IN_FORWARDED = Pattern.compile("(?i)\\bproto=\"?(\\w+)");

  /// Loopback, or a name without a dot, which may be that of this machine.
  private static final Pattern LOCAL_HOST =
      Pattern.compile(
          "(?i)(127(\\.\\d+){3}|0\\.0\\.0\\.0|\\[[0:]*1?]|.*\\.localhost|[^.:]*)\\.?(:\\d*)?");

  /// A proxy that states the client's scheme is believed. A relay of bytes adds no header, but
  /// passes on the name under which the client called it.
  boolean mayHaveCarried(HttpFields headers) {
    List<String> schemes = schemesIn(headers);
    if (schemes.contains("http") || (!tls && !onLoopback)) {
      return true;
    } else if (tls || schemes.contains("https")) {
      return false;
    }
    return HEADERS_OF_PROXIES.stream().anyMatch(headers::contains)
        || !headers.getValuesList("Host").stream().allMatch(LOCAL_HOST.asMatchPredicate());
  }

  private static List<String> schemesIn(HttpFields headers) {
    return Stream.concat(
            headers.getCSV("X-Forwarded-Proto", false).stream(),
            headers.getValuesList("Forwarded").stream()
                .flatMap(hops -> SCHEME_IN_FORWARDED.matcher(hops).results())
                .map(hop -> hop.group(1)))
        .map(scheme -> scheme.toLowerCase(Locale.ROOT))
        .toList();
  }
}
