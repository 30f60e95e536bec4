package depot.cluster.tls;

import static java.util.stream.Collectors.joining;

import java.net.InetAddress;
import java.util.List;
import java.util.regex.Pattern;

/// The DNS names and IP addresses of one certificate. The first names its directory.
public record HostNames(List<String> names) {
  private static final String LABEL = "[A-Za-z0-9]([A-Za-z0-9-]{0,61}[A-Za-z0-9])?";
  private static final Pattern DNS_NAME = Pattern.compile("(%1$s\\.){0,30}%1$s".formatted(LABEL));
  private static final Pattern ADDRESS =
      Pattern.compile("\\d+(\\.\\d+){3}|[0-9A-Fa-f.]*:[0-9A-Fa-f:.]*");
  private static final int MAX_COMMON_NAME_CHARS = 64;

  public HostNames {
    names = List.copyOf(names);
    for (String name : names) {
      if (!isAddress(name) && (name.matches("[\\d.]*") || !DNS_NAME.matcher(name).matches())) {
        throw new IllegalArgumentException(
            "'%s' is not a host's name or IP address".formatted(name));
      }
    }
  }

  /// Parses a list such as `a.example,10.0.0.1`.
  public static HostNames parse(String text) {
    return new HostNames(List.of(text.split(",", -1)));
  }

  public String first() {
    return names.getFirst();
  }

  /// Only for display. Peers look only at the alternative names.
  String commonName() {
    return first().substring(0, Math.min(first().length(), MAX_COMMON_NAME_CHARS));
  }

  String extension() {
    return names.stream()
        .map(name -> (isAddress(name) ? "ip:" : "dns:") + name)
        .collect(joining(",", "SubjectAlternativeName=", ""));
  }

  private static boolean isAddress(String name) {
    try {
      var _ = InetAddress.ofLiteral(name);
      return ADDRESS.matcher(name).matches();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
