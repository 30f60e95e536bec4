package depot.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/// What a request must present as its bearer token. Without a secret, nothing.
///
/// @param secret shared by the nodes and their operators; opens everything
/// @param clientToken opens the API for batches and plans, but neither the wire nor administration
public record Credentials(Optional<String> secret, Optional<String> clientToken) {
  private static final String SCHEME = "Bearer ";
  private static final Pattern STRONG = Pattern.compile("[!-~]{16,512}");

  /// The probes, and the map's page, which holds no data and asks its reader for a token.
  private static final Set<String> OPEN = Set.of("/healthz", "/readyz", "/");

  public Credentials {
    if (clientToken.isPresent() && secret.isEmpty()) {
      throw new IllegalArgumentException("a client token guards nothing without a cluster secret");
    }
    if (!secret.stream().allMatch(STRONG.asMatchPredicate())
        || !clientToken.stream().allMatch(STRONG.asMatchPredicate())) {
      throw new IllegalArgumentException(
          "a secret or token must be 16 to 512 printable ASCII characters, without spaces;"
              + " try 'openssl rand -hex 32'");
    }
  }

  /// @param pattern the route's, since a raw path has many spellings
  /// @throws ProblemException 401 or 403
  void check(String pattern, Optional<String> authorization) {
    if (secret.isEmpty() || OPEN.contains(pattern) || presents(authorization, secret)) {
      return;
    }
    if (!presents(authorization, clientToken)) {
      throw new ProblemException(401, "this cluster needs 'Authorization: Bearer TOKEN'");
    }
    if (pattern.startsWith("/wire/") || pattern.startsWith("/v1/admin/")) {
      throw new ProblemException(403, "this needs the cluster secret, not a client token");
    }
  }

  private static boolean presents(Optional<String> authorization, Optional<String> expected) {
    String given = authorization.orElse("");
    return expected.isPresent()
        && given.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        && MessageDigest.isEqual(
            given.substring(SCHEME.length()).getBytes(UTF_8), expected.get().getBytes(UTF_8));
  }

  @Override
  public String toString() {
    return secret.isPresent() ? "a secret" : "no secret";
  }
}
