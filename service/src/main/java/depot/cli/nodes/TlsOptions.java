package depot.cli.nodes;

import depot.cli.common.ClusterOptions;
import depot.cluster.tls.TlsFiles;
import java.nio.file.Path;
import java.util.List;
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

  // Gains the cost of TLS: 6 to 17% of the nodes' work in a backfill, and up to half its time on
  // one shared core. Off, because tokens and drops then travel in the clear. Turn it on only on a
  // network that you trust. See journal/decisions/tls.md.
  @Option(
      names = "--no-tls",
      // Or else picocli would make the flag the opposite of what a configuration file says.
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description =
          "Allows running without TLS beyond loopback: the secret, tokens and drops go unencrypted.")
  private boolean disabled;

  /// @param secretHosts the hosts to which, or at which, the cluster secret will be sent
  Optional<TlsFiles> read(List<String> secretHosts) {
    if (certificate == null && key == null && authorities == null) {
      for (String host : secretHosts) {
        if (!disabled && !ClusterOptions.isLoopback(host)) {
          throw new IllegalArgumentException(
              ("%s is beyond loopback, where the cluster secret needs TLS: make certificates with"
                      + " 'depot certs' and give --tls-cert-file, --tls-key-file and --tls-ca-file,"
                      + " or give --no-tls if you trust the network")
                  .formatted(host));
        }
      }
      return Optional.empty();
    }
    if (disabled) {
      throw new IllegalArgumentException("give either --no-tls or the TLS files, not both");
    }
    if (certificate == null || key == null || authorities == null) {
      throw new IllegalArgumentException(
          "TLS needs all three of --tls-cert-file, --tls-key-file and --tls-ca-file");
    }
    return Optional.of(new TlsFiles(certificate, key, authorities));
  }
}
