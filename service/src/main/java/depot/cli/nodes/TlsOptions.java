package depot.cli.nodes;

import depot.cluster.tls.TlsFiles;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// Where a node finds its certificate, and whom it trusts.
final class TlsOptions {
  @Option(
      names = "--tls-cert-file",
      paramLabel = "FILE",
      description = "Turns TLS on: this node's certificate, from 'depot certs' or your own CA.")
  private @Nullable Path certificate;

  @Option(names = "--tls-key-file", paramLabel = "FILE", description = "The certificate's key.")
  private @Nullable Path key;

  @Option(
      names = "--tls-ca-file",
      paramLabel = "FILE",
      description = "The CAs that sign the certificates of this cluster's nodes.")
  private @Nullable Path authorities;

  Optional<TlsFiles> read() {
    if (certificate == null && key == null && authorities == null) {
      return Optional.empty();
    }
    if (certificate == null || key == null || authorities == null) {
      throw new IllegalArgumentException(
          "TLS needs all three of --tls-cert-file, --tls-key-file and --tls-ca-file");
    }
    return Optional.of(new TlsFiles(certificate, key, authorities));
  }
}
