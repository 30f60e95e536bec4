package depot.server.http;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpFields;

/// Keeps other sites' web pages from using a visitor's browser to reach a node. The `Origin` header
/// exposes a cross-site request, and the `Host` header exposes DNS rebinding.
///
/// @param names the node's own domain names, and those of its proxies
/// @param checksHost rebinding gains a page nothing on a node that asks for a token, so such a node
///   may answer to any name
public record AllowedHosts(Set<String> names, boolean checksHost) {
  public static final AllowedHosts LOCAL = new AllowedHosts(Set.of(), true);

  /// Addresses, names without a dot and `*.localhost`: nobody can register one of these.
  private static final Pattern UNREGISTRABLE = Pattern.compile("[0-9.]+|[^.]*|.*\\.localhost");

  private static final Pattern PORT = Pattern.compile(":\\d*$");

  public AllowedHosts {
    names = names.stream().map(AllowedHosts::normalized).collect(Collectors.toUnmodifiableSet());
  }

  /// @throws ProblemException 403 if the host or the origin is not allowed
  void check(HttpFields headers) {
    String host = headers.contains("Host") ? headers.get("Host") : "";
    String name = nameIn(host);
    if (checksHost && !names.contains(name) && !UNREGISTRABLE.matcher(name).matches()) {
      throw new ProblemException(
          403,
          "this node does not answer to the name '%s'; if it should, start it with --allow-host"
              .formatted(name));
    }
    String origin = headers.get("Origin");
    // Only a browser sets Sec-Fetch-Site, and it survives a proxy that rewrites the Host.
    if (origin == null || "same-origin".equals(headers.get("Sec-Fetch-Site"))) {
      return;
    }
    String authority = origin.replaceFirst("^https?://", "");
    if (!authority.equalsIgnoreCase(host) && !isOwnDomain(nameIn(authority))) {
      throw new ProblemException(
          403,
          "pages from %s may not call this node; if that is its proxy, name it with --allow-host"
              .formatted(origin));
    }
  }

  /// A page on another port of localhost belongs to another program, so it does not count.
  private boolean isOwnDomain(String name) {
    return names.contains(name) && !UNREGISTRABLE.matcher(name).matches();
  }

  private static String nameIn(String authority) {
    return normalized(PORT.matcher(authority).replaceFirst(""));
  }

  private static String normalized(String name) {
    return name.substring(0, name.length() - (name.endsWith(".") ? 1 : 0)).toLowerCase(Locale.ROOT);
  }
}
