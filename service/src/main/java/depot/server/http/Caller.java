package depot.server.http;

import java.util.List;
import java.util.stream.Collectors;

/// Who made a request, as far as its bearer token says.
///
/// @param name for the log and for error messages; never the token itself
/// @param unrestricted it gave the cluster secret, or the cluster has none
/// @param duties those of its token, in order
record Caller(String name, boolean unrestricted, List<Permission> duties) {
  static final Caller UNKNOWN = new Caller("no valid token", false, List.of());
  static final Caller WITH_SECRET = new Caller("the cluster secret", true, List.of());
  static final Caller OF_OPEN_CLUSTER = new Caller("no token", true, List.of());

  static Caller holding(List<Permission> duties) {
    String names = duties.stream().map(Permission::toString).collect(Collectors.joining("+"));
    return duties.isEmpty() ? UNKNOWN : new Caller("the " + names + " token", false, duties);
  }

  boolean isAuthenticated() {
    return unrestricted || !duties.isEmpty();
  }

  boolean has(Permission duty) {
    return unrestricted || duties.contains(duty);
  }
}
