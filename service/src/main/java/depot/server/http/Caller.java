package depot.server.http;

import java.util.List;
import java.util.stream.Collectors;

/// Who made a request, as far as its bearer token says.
///
/// @param name for the log and for error messages; never the token itself
/// @param unrestricted it gave the cluster secret, or the cluster has none
/// @param permissions the permissions of its token, in order
record Caller(String name, boolean unrestricted, List<Permission> permissions) {
  static final Caller UNKNOWN = new Caller("no valid token", false, List.of());
  static final Caller WITH_SECRET = new Caller("the cluster secret", true, List.of());
  static final Caller OF_OPEN_CLUSTER = new Caller("no token", true, List.of());

  static Caller holding(List<Permission> permissions) {
    String names = permissions.stream().map(Permission::toString).collect(Collectors.joining("+"));
    return permissions.isEmpty()
        ? UNKNOWN
        : new Caller("the " + names + " token", false, permissions);
  }

  boolean isAuthenticated() {
    return unrestricted || !permissions.isEmpty();
  }

  boolean has(Permission permission) {
    return unrestricted || permissions.contains(permission);
  }
}
