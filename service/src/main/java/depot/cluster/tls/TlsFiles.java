package depot.cluster.tls;

import java.nio.file.Path;

/// A node's PEM files.
///
/// @param certificate the node's own, and then any intermediates
/// @param authorities those whose certificates make a node of this cluster
public record TlsFiles(Path certificate, Path key, Path authorities) {
  /// The files that a [CertificateAuthority] writes into a host's directory.
  public static TlsFiles in(Path directory) {
    return new TlsFiles(
        directory.resolve("node.crt"), directory.resolve("node.key"), directory.resolve("ca.crt"));
  }
}
