package depot.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/// What a request must present as its bearer token. Without a secret, nothing.
///
/// @param secret shared by the nodes; opens everything
/// @param tokens each opens the routes of its duty. One token may have several duties
public record Credentials(Optional<String> secret, Map<Permission, String> tokens) {
  private static final String SCHEME = "Bearer ";
  private static final Pattern STRONG = Pattern.compile("[!-~]{16,512}");

  /// The probes, and the map's page, which holds no data and asks its reader for a token.
  static final Set<String> OPEN = Set.of("/healthz", "/readyz", "/");

  public Credentials {
    tokens = Map.copyOf(tokens);
    if (!tokens.isEmpty() && secret.isEmpty()) {
      throw new IllegalArgumentException("a token guards nothing without a cluster secret");
    }
    if (!secret.stream().allMatch(STRONG.asMatchPredicate())
        || !tokens.values().stream().allMatch(STRONG.asMatchPredicate())) {
      throw new IllegalArgumentException(
          "a secret or token must be 16 to 512 printable ASCII characters, without spaces;"
              + " try 'openssl rand -hex 32'");
    }
    if (secret.filter(tokens::containsValue).isPresent()) {
      throw new IllegalArgumentException(
          "a token must differ from the cluster secret, which opens everything");
    }
  }

  Caller identify(Optional<String> authorization) {
    String given = authorization.orElse("");
    if (secret.isEmpty()) {
      return Caller.OF_OPEN_CLUSTER;
    }
    if (presents(given, secret.get())) {
      return Caller.WITH_SECRET;
    }
    return Caller.holding(
        Arrays.stream(Permission.values())
            .filter(duty -> tokens.containsKey(duty) && presents(given, tokens.get(duty)))
            .toList());
  }

  /// @param pattern the route's, since a raw path has many spellings
  /// @throws ProblemException 401 or 403
  void authorize(Caller caller, String method, String pattern) {
    if (caller.unrestricted() || OPEN.contains(pattern)) {
      return;
    }
    if (!caller.isAuthenticated()) {
      throw new ProblemException(401, "this cluster needs 'Authorization: Bearer TOKEN'");
    }
    List<Permission> needed =
        Permission.opening(method, pattern).stream().map(this::assignedTo).toList();
    if (needed.stream().noneMatch(caller::has)) {
      String wanted = needed.isEmpty() ? "cluster secret" : needed.getFirst() + " token";
      throw new ProblemException(403, "this needs the %s, not %s".formatted(wanted, caller.name()));
    }
  }

  /// The plan token stands in for a read or export token that the cluster does not have.
  private Permission assignedTo(Permission duty) {
    boolean optional = duty == Permission.READ || duty == Permission.EXPORT;
    return optional && !tokens.containsKey(duty) ? Permission.PLAN : duty;
  }

  private static boolean presents(String given, String expected) {
    return given.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        && MessageDigest.isEqual(
            given.substring(SCHEME.length()).getBytes(UTF_8), expected.getBytes(UTF_8));
  }

  @Override
  public String toString() {
    return secret.isPresent() ? "a secret" : "no secret";
  }
}
