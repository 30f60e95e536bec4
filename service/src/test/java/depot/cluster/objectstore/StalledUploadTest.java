package depot.cluster.objectstore;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatIOException;

import depot.client.tls.Pem;
import depot.client.tls.TlsContexts;
import depot.cluster.tls.CertificateAuthority;
import depot.cluster.tls.HostNames;
import depot.cluster.tls.NodeTls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;

class StalledUploadTest {
  private static final String HOST = "127.0.0.1";

  /// More than the buffers of both sockets take.
  private static final int BYTES = 32 << 20;

  private final List<Socket> accepted = new CopyOnWriteArrayList<>();

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anUploadOverTlsFailsIfTheStoreStopsReadingIt(@TempDir Path directory) throws Exception {
    var files =
        CertificateAuthority.in(directory, InstantSource.system()).issue(HostNames.parse(HOST), 30);
    try (var tls = new NodeTls(files, HOST, InstantSource.system());
        ServerSocket server =
            tls.context()
                .getServerSocketFactory()
                .createServerSocket(0, 8, InetAddress.ofLiteral(HOST))) {
      Thread.startVirtualThread(() -> acceptAndStall(server));
      var store =
          new S3Store(
              URI.create("https://%s:%s/bucket".formatted(HOST, server.getLocalPort())),
              "us-east-1",
              Files.writeString(directory.resolve("key"), "a:b"),
              UrlConnectionHttpClient.builder()
                  .tlsTrustManagersProvider(trusting(files.authorities())::getTrustManagers),
              Duration.ofSeconds(4));

      assertThatIOException()
          .isThrownBy(() -> store.put("data/a", new byte[BYTES]))
          .withMessageMatching(".*(timeout|does not answer).*");
    } finally {
      for (Socket socket : accepted) {
        socket.close();
      }
    }
  }

  private void acceptAndStall(ServerSocket server) {
    try {
      Socket socket = server.accept();
      accepted.add(socket);
      var _ = socket.getInputStream().read();
      socket.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII));
    } catch (IOException _) {
      // The client has given up.
    }
  }

  private static TrustManagerFactory trusting(Path authority)
      throws IOException, GeneralSecurityException {
    KeyStore store = TlsContexts.emptyStore();
    store.setCertificateEntry("authority", Pem.read(authority).certificates().getFirst());
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    return trust;
  }
}
