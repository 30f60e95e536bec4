package depot.cluster.replication;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import javax.net.ssl.SSLContext;

/// One harmless call at a replication port, made as a peer makes it.
public final class Knock {
  private Knock() {}

  /// @throws IOException unless it is answered
  public static void at(Peer node, UUID cluster, Optional<String> secret, Optional<SSLContext> tls)
      throws IOException {
    var caller = new Peer("caller", "127.0.0.1:1");
    var settings =
        new Replication.Settings(
            cluster, caller, new InetSocketAddress(0), Path.of(""), secret, tls);
    try (Network network = Network.create();
        var dialer = new Dialer(settings, network)) {
      dialer.locate(node);
      dialer.call(node.id(), Call.STANDINGS, new Call.Groups(List.of()), Trial.PATIENCE);
    }
  }
}
