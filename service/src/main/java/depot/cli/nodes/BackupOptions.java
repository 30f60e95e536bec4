package depot.cli.nodes;

import depot.cluster.backup.BackupSettings;
import depot.cluster.objectstore.DirectoryStore;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.objectstore.S3Store;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The options of a node that make its [BackupSettings].
final class BackupOptions {
  private static final int MAX_HOURS = 24 * 366;
  private static final int MAX_KEPT = 100;

  @Option(
      names = "--backup-store",
      paramLabel = "URL|DIR",
      description =
          "Where the cluster keeps its backups: https://HOST/BUCKET/PREFIX of an S3-compatible store, or a directory that all nodes share. Give it to every node.")
  private @Nullable String store;

  @Option(
      names = "--backup-key-file",
      paramLabel = "FILE",
      description = "Has the S3 store's ACCESS_KEY:SECRET_KEY.")
  private @Nullable Path keyFile;

  @Option(
      names = "--backup-region",
      paramLabel = "REGION",
      description = "The bucket's region (default: ${DEFAULT-VALUE}).")
  private String region = "us-east-1";

  @Option(
      names = "--backup-every-hours",
      paramLabel = "HOURS",
      description = "The time between backups; 0 for only on demand (default: ${DEFAULT-VALUE}).")
  private double hours = 6;

  @Option(
      names = "--backups-kept",
      paramLabel = "N",
      description = "How many backups stay in the store (default: ${DEFAULT-VALUE}).")
  private int kept = 8;

  Optional<BackupSettings> read() {
    if (!(hours >= 0 && hours <= MAX_HOURS)) {
      throw new IllegalArgumentException(
          "--backup-every-hours must be from 0 to %s, not %s".formatted(MAX_HOURS, hours));
    } else if (kept < 1 || kept > MAX_KEPT) {
      throw new IllegalArgumentException(
          "--backups-kept must be from 1 to %s, not %s".formatted(MAX_KEPT, kept));
    } else if (store == null && keyFile != null) {
      throw new IllegalArgumentException("--backup-key-file needs --backup-store");
    }
    var interval = Duration.ofMillis((long) Math.ceil(hours * Duration.ofHours(1).toMillis()));
    return Optional.ofNullable(store).map(where -> new BackupSettings(open(where), interval, kept));
  }

  /// No message quotes the option, which may have a key in it.
  private ObjectStore open(String where) {
    if (where.startsWith("/")) {
      return new DirectoryStore(Path.of(where));
    }
    var malformed =
        new IllegalArgumentException(
            "--backup-store must be an absolute path, or a URL like https://HOST/BUCKET/PREFIX");
    if (!where.matches("https?://.+")) {
      throw malformed;
    } else if (keyFile == null) {
      throw new IllegalArgumentException("a --backup-store with a URL needs --backup-key-file");
    }
    try {
      return new S3Store(new URI(where), region, keyFile);
    } catch (URISyntaxException _) {
      throw malformed;
    }
  }
}
