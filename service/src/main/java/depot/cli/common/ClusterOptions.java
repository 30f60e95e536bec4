package depot.cli.common;

import depot.client.ClusterConnection;
import depot.client.tls.TlsContexts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// How a command reaches a cluster.
public final class ClusterOptions {
  @Option(
      names = "--url",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The URL of any node, or of several for failover.")
  private List<URI> urls;

  @Option(
      names = "--identity",
      paramLabel = "UUID",
      description =
          "The cluster that is meant, as 'depot status' shows it (default: $$DEPOT_IDENTITY, or else the one at most of the URLs).")
  private @Nullable String identity;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A token, or the cluster secret (default: $$DEPOT_TOKEN).")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "For https: the CA to trust (default: $$DEPOT_CA_FILE, or else the JDK's own).")
  private @Nullable Path caFile;

  public ClusterConnection connect() throws IOException {
    return connect(ClusterConnection.DEFAULT_RETRY_TIMEOUT);
  }

  public ClusterConnection connect(Duration timeout) throws IOException {
    Optional<String> token = secret(tokenFile, "DEPOT_TOKEN");
    var connection = new ClusterConnection(urls, token, trust(), timeout);
    Optional.ofNullable(identity)
        .or(() -> Optional.ofNullable(System.getenv("DEPOT_IDENTITY")).filter(it -> !it.isEmpty()))
        .ifPresent(connection::expecting);
    connection.onForeignUrl(
        url -> System.err.printf("Warning: %s leads to another cluster, and is not used%n", url));
    connection.onLastingRefusal(refusal ->
        System.err.printf(
            "Trying again, for %s s in all: %s%n", timeout.toSeconds(), refusal.getMessage()));
    if (token.isPresent()) {
      urls.stream()
          .filter(url -> url.getScheme().equals("http") && !isLoopback(url.getHost()))
          .findFirst()
          .ifPresent(url ->
              System.err.printf("Warning: the token goes to %s unencrypted; use https://%n", url));
    }
    return connection;
  }

  /// Whether every address of a host is a loopback address. False for a name that does not resolve.
  public static boolean isLoopback(String host) {
    try {
      return Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
    } catch (UnknownHostException _) {
      return false;
    }
  }

  private Optional<SSLContext> trust() throws IOException {
    if (caFile != null) {
      // Refuse before the token is sent unencrypted.
      if (!urls.stream().allMatch(url -> "https".equals(url.getScheme()))) {
        throw new IllegalArgumentException("--ca-file needs https:// in each of " + urls);
      }
      return Optional.of(TlsContexts.trusting(caFile));
    }
    String file = System.getenv().getOrDefault("DEPOT_CA_FILE", "");
    return file.isEmpty() ? Optional.empty() : Optional.of(TlsContexts.trusting(Path.of(file)));
  }

  /// Reads a secret from a file or an environment variable: never from the command line, which
  /// every user of the machine can read.
  public static Optional<String> secret(@Nullable Path file, String variable) throws IOException {
    if (file != null && Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a directory, not a file with a token");
    }
    return file != null
        ? Optional.of(Files.readString(file).strip())
        : Optional.ofNullable(System.getenv(variable)).filter(value -> !value.isEmpty());
  }
}
