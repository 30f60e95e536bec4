package depot.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Headers that show when a request or its reply was damaged on its way, or went astray.
public final class RequestIntegrity {
  /// As in RFC 9530: the SHA-256 of the body as it is sent, so after any compression.
  public static final String DIGEST_HEADER = "Content-Digest";

  /// Asks for a [#DIGEST_HEADER] in the reply.
  public static final String WANT_DIGEST_HEADER = "Want-Content-Digest";

  /// A second copy of the path, which names a batch and its partition. A batch's acknowledgment
  /// repeats it.
  public static final String PATH_HEADER = "Depot-Path";

  /// In a reply, the identity of the node's cluster. In a request, that of the cluster for which it
  /// is meant, or [#ANY_IDENTITY]: a node of another refuses it with 421.
  public static final String IDENTITY_HEADER = "Depot-Identity";

  public static final String ANY_IDENTITY = "*";

  /// The revision that the subject of a change must have. A node answers another with 412, and none
  /// with 428.
  public static final String REVISION_HEADER = "Depot-If-Revision";

  private static final Pattern SHA_256 = Pattern.compile("(?i)(?:^|[,\\s])sha-256=(:[^:]*:)?");

  private RequestIntegrity() {}

  public static String digest(byte[] body) {
    return "sha-256=:" + Base64.getEncoder().encodeToString(sha256(body)) + ":";
  }

  public static byte[] sha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  /// Whether the header has a digest that [#matchesDigest] checks.
  public static boolean statesDigest(String header) {
    return SHA_256.matcher(header).find();
  }

  /// Digests by other algorithms are ignored, as the RFC allows. Base64's padding is optional.
  public static boolean matchesDigest(String header, byte[] body) {
    Matcher stated = SHA_256.matcher(header);
    return !stated.find()
        || ("sha-256=" + stated.group(1))
            .replace("=:", ":")
            .equals(digest(body).replace("=:", ":"));
  }

  /// The value of [#PATH_HEADER]. A stream's offsets are part of its batch's name, so it has that
  /// query too. It has no other, which a node of release 0.4 would refuse.
  public static String guardedPart(String pathAndQuery) {
    return pathAndQuery.contains("?firstOffset=") ? pathAndQuery : pathAndQuery.split("\\?", 2)[0];
  }

  /// A proxy may escape a path otherwise than the client did.
  public static boolean matchesPath(String header, String rawPath) {
    try {
      return decoded(header).equals(decoded(rawPath));
    } catch (IllegalArgumentException malformed) {
      return false;
    }
  }

  private static String decoded(String path) {
    return URLDecoder.decode(path.replace("+", "%2B"), UTF_8);
  }
}
