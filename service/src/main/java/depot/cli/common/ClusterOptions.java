package depot.cli.common;

import depot.client.Connection;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// How a command reaches a cluster.
public final class ClusterOptions {
  @Option(
      names = "--url",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "Any node; or several, to fall back on.")
  private List<URI> urls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A token, or the cluster secret (default: $$DEPOT_TOKEN).")
  private @Nullable Path tokenFile;

  public Connection connect() throws IOException {
    return connect(Connection.USUAL_PATIENCE);
  }

  public Connection connect(Duration patience) throws IOException {
    return new Connection(urls, secret(tokenFile, "DEPOT_TOKEN"), patience);
  }

  /// Never from the command line, which every user of the machine can read.
  public static Optional<String> secret(@Nullable Path file, String variable) throws IOException {
    if (file != null && Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a directory, not a file with a token");
    }
    return file != null
        ? Optional.of(Files.readString(file).strip())
        : Optional.ofNullable(System.getenv(variable)).filter(value -> !value.isEmpty());
  }
}
