package depot.server.http;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/// What a token is for.
public enum Duty {
  /// To save batches.
  INGEST,
  /// To ask for plans, and to read them and the drops.
  PLAN,
  /// To drain, remove, activate and give up nodes.
  ADMIN;

  /// These describe the cluster, and show neither a drop nor a site.
  private static final Set<String> COMMON =
      Set.of("/v1/partitions", "/v1/status", "/metrics", "/openapi.json", Router.NO_PATTERN);

  /// The duties whose tokens open a route. Only the secret opens the calls between nodes.
  static Set<Duty> opening(String pattern) {
    if (pattern.startsWith("/wire/")) {
      return EnumSet.noneOf(Duty.class);
    }
    if (pattern.startsWith("/v1/admin/")) {
      return EnumSet.of(ADMIN);
    }
    if (pattern.startsWith("/v1/partitions/{p}/batches")) {
      return EnumSet.of(INGEST);
    }
    return COMMON.contains(pattern) ? EnumSet.allOf(Duty.class) : EnumSet.of(PLAN);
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
