package depot.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.client.tls.TlsContexts;
import depot.cluster.tls.CertificateAuthority;
import depot.cluster.tls.HostNames;
import depot.cluster.tls.NodeTls;
import depot.cluster.tls.TlsFiles;
import depot.runtime.LargeHellos;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Callers with no token send faster than a node can parse, on more connections than it has
/// threads.
@Isolated
class EndlessInputTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int BLOCK_BYTES = 1 << 20;
  private static final String PROBE = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n";
  private static final String CHUNKED = PROBE + "Transfer-Encoding: chunked\r\n\r\n";

  enum Input {
    CHUNKS_OF_ONE_BYTE(CHUNKED, "1\r\nx\r\n"),
    TLS_WARNINGS("", "\25\3\3\0\2\1\132");

    final String start;
    final String repeated;

    Input(String start, String repeated) {
      this.start = start;
      this.repeated = repeated;
    }
  }

  @ParameterizedTest
  @EnumSource
  void anotherCallerIsAnsweredMeanwhile(Input input, @TempDir Path directory) throws Exception {
    TlsFiles files =
        CertificateAuthority.in(directory, InstantSource.system()).issue(HostNames.parse(HOST), 30);
    try (var tls = new NodeTls(files, HOST, InstantSource.system());
        var server = serve(tls)) {
      SSLContext client = TlsContexts.trusting(files.authorities());

      // A node closes a connection whose handshake is slow, so a starved machine may need two
      // tries.
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .until(() -> isAnsweredInAFlood(client, server.port(), input));
    }
  }

  /// Each costs the node several key derivations, and an honest caller sends one in gigabytes.
  @Test
  void aStrangerWhoKeepsUpdatingItsKeysIsCutOff(@TempDir Path directory) throws Exception {
    TlsFiles files =
        CertificateAuthority.in(directory, InstantSource.system()).issue(HostNames.parse(HOST), 30);
    try (var tls = new NodeTls(files, HOST, InstantSource.system());
        var server = serve(tls);
        var socket =
            (SSLSocket)
                TlsContexts.trusting(files.authorities())
                    .getSocketFactory()
                    .createSocket(HOST, server.port())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      // The first request ends the handshake's deadline.
      socket.getOutputStream().write((PROBE + "\r\n").getBytes(ISO_8859_1));
      assertThat(socket.getInputStream().read()).isPositive();
      assertThat(socket.getSession().getProtocol()).isEqualTo("TLSv1.3");

      assertThat(isAnsweredAfterKeyUpdates(socket, 500)).isFalse();
    }
  }

  @Test
  void aCallerMayUpdateItsKeysAFewTimes(@TempDir Path directory) throws Exception {
    TlsFiles files =
        CertificateAuthority.in(directory, InstantSource.system()).issue(HostNames.parse(HOST), 30);
    try (var tls = new NodeTls(files, HOST, InstantSource.system());
        var server = serve(tls);
        var socket =
            (SSLSocket) tls.context().getSocketFactory().createSocket(HOST, server.port())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());

      assertThat(isAnsweredAfterKeyUpdates(socket, 10)).isTrue();
    }
  }

  @Test
  void unfinishedHandshakesAndCachedSessionsAreBounded(@TempDir Path directory) throws Exception {
    TlsFiles files =
        CertificateAuthority.in(directory, InstantSource.system()).issue(HostNames.parse(HOST), 30);
    try (var tls = new NodeTls(files, HOST, InstantSource.system());
        var server = serve(tls)) {
      LargeHellos.assertBoundedAt(server.port());
      assertThat(tls.context().getServerSessionContext().getSessionCacheSize()).isBetween(1, 256);
    }
  }

  private static boolean isAnsweredAfterKeyUpdates(SSLSocket socket, int count) {
    try {
      for (int updates = 0; updates < count; updates++) {
        socket.startHandshake(); // In TLS 1.3, a further one is a key update.
      }
      socket.getOutputStream().write((PROBE + "Connection: close\r\n\r\n").getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1)
          .contains("HTTP/1.1 200");
    } catch (IOException _) {
      return false;
    }
  }

  private static HttpServer serve(NodeTls tls) throws IOException {
    return new HttpServer(
        new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
        new Credentials(Optional.of("the-secret-of-the-cluster"), Map.of()),
        Optional.of(tls.context()),
        new Router().get("/healthz", _ -> HttpReply.json(200, List.of())),
        new PrometheusRegistry());
  }

  private static boolean isAnsweredInAFlood(SSLContext client, int port, Input input)
      throws IOException {
    var strangers = new ArrayList<Socket>();
    var cutOff = new AtomicBoolean();
    byte[] block =
        input.repeated.repeat(BLOCK_BYTES / input.repeated.length()).getBytes(ISO_8859_1);
    try {
      while (strangers.size() < 2 * Runtime.getRuntime().availableProcessors()) {
        var socket = new Socket(InetAddress.ofLiteral(HOST), port);
        strangers.add(socket);
        socket.getOutputStream().write(input.start.getBytes(ISO_8859_1));
        Thread.ofPlatform().start(() -> sendUntilClosed(socket, block, cutOff));
      }
      for (int probes = 0; probes < 5; probes++) {
        assertThat(probe(client, port)).startsWith("HTTP/1.1 200");
      }
      return !cutOff.get();
    } catch (IOException _) {
      return false;
    } finally {
      for (Socket socket : strangers) {
        socket.close();
      }
    }
  }

  private static void sendUntilClosed(Socket socket, byte[] block, AtomicBoolean cutOff) {
    try {
      while (!socket.isClosed()) {
        socket.getOutputStream().write(block);
      }
    } catch (IOException _) {
      cutOff.set(true);
    }
  }

  private static String probe(SSLContext client, int port) throws IOException {
    try (Socket socket = client.getSocketFactory().createSocket(HOST, port)) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write((PROBE + "Connection: close\r\n\r\n").getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}
