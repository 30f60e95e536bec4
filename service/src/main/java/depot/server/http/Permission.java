package depot.server.http;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/// What a token is for.
public enum Permission {
  /// To save batches.
  INGEST,
  /// To read the schedule's plans and see the map.
  READ,
  /// To ask for plans and withdraw requests, and to read plans.
  PLAN,
  /// To read the drops themselves, and the plans that they verify.
  EXPORT,
  /// To drain, remove, activate and declare nodes lost, to take drops back, to restore a backup,
  /// and to ask for plans under any name.
  ADMIN;

  static final String DROPS_PATTERN = "/v1/partitions/{p}/drops";

  /// These describe the cluster, and show neither a drop nor a site.
  private static final Set<String> COMMON =
      Set.of(
          "/v1/partitions",
          "/v1/loads",
          "/v1/partitions/{p}/expiry",
          "/v1/status",
          "/metrics",
          "/openapi.json");

  /// The permissions that authorize a route, the usual one first. Only the secret authorizes calls
  /// between nodes, and a change that is not listed here needs an administrator.
  static List<Permission> authorizing(String method, String pattern) {
    boolean reads = reads(method);
    if (pattern.startsWith("/wire/")) {
      return List.of();
    }
    if (pattern.startsWith("/v1/admin/") || removesDrops(pattern)) {
      return List.of(ADMIN);
    }
    if (pattern.equals(Router.NO_PATTERN) || (reads && COMMON.contains(pattern))) {
      return List.of(values());
    }
    if (pattern.equals(DROPS_PATTERN)) {
      return List.of(reads ? EXPORT : ADMIN);
    }
    // A small batch can be guessed from its receipt, or from the digests before and after it.
    if (pattern.startsWith("/v1/partitions/{p}/")) {
      return List.of(reads ? EXPORT : INGEST);
    }
    if (reads) {
      return List.of(READ, PLAN, EXPORT, ADMIN);
    }
    boolean asks = pattern.equals("/v1/plans") || pattern.startsWith("/v1/requests/");
    return asks ? List.of(PLAN, ADMIN) : List.of(ADMIN);
  }

  static boolean removesDrops(String pattern) {
    return pattern.endsWith("/retract")
        || pattern.startsWith("/v1/partitions/{p}/erasures/")
        || pattern.startsWith("/v1/partitions/{p}/expiries/");
  }

  static boolean reads(String method) {
    return method.equals("GET") || method.equals("HEAD");
  }

  /// Where a node looks for this token if it is given no file.
  public String variable() {
    return "DEPOT_" + name() + "_TOKEN";
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
