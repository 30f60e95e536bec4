package depot.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.rpc.Crowd;
import depot.server.DataPolicy;
import depot.server.Node;
import depot.server.NodeSettings;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The limits on strangers are in force on the port that a [Node] opens.
class NodePortTest {
  private static final String HOST = "127.0.0.1";
  private static final String PROBE = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n";
  private static final String REPLY = "\"alive\"";

  @TempDir Path directory;
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"PLANNER, 8", "DATA, 24"})
  void itsConnectionsFollowItsHeapAndRole(NodeRole role, int connections) throws IOException {
    try (HttpServer server = listen(role)) {
      while (sockets.size() <= connections) {
        assertThat(isAnswered(connect(server))).isTrue();
      }

      assertThat(sockets.stream().filter(socket -> !isAnswered(socket)))
          .containsExactly(sockets.getFirst());
    }
  }

  /// On a starved machine, two requests may be far enough apart to pass for probes.
  @Test
  void aStrangersRapidRequestsArePaced() throws IOException {
    try (HttpServer server = listen(NodeRole.DATA)) {
      Socket stranger = connect(server);

      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .until(() -> isAnswered(stranger) && server.strangersPaced() > 0);
    }
  }

  /// Sockets that say nothing must not keep their places for ever.
  @Test
  void aCallerBehindAWaveOfSilentConnectionsIsAnswered() throws IOException {
    try (HttpServer server = listen(NodeRole.PLANNER)) {
      while (sockets.size() < 20) {
        connect(server);
      }

      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .until(() -> isAnswered(connect(server)));
    }
  }

  /// Another process may take a free port first.
  private HttpServer listen(NodeRole role) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .ignoreException(IOException.class)
        .until(() -> listen(role, freePort()), _ -> true);
  }

  private static int freePort() throws IOException {
    try (var socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }

  private HttpServer listen(NodeRole role, int port) throws IOException {
    var self = new Member("n0", HOST, port, 1, "m0", List.of(role), List.of());
    var settings =
        new NodeSettings(
            "depot",
            self,
            directory,
            HOST,
            List.of(self.endpoint()),
            Optional.empty(),
            new Credentials(Optional.of("the-secret-of-the-cluster"), Map.of()),
            AllowedHosts.LOCAL,
            Optional.empty(),
            Duration.ofSeconds(30),
            Duration.ofMinutes(10),
            Optional.empty(),
            60,
            DataPolicy.NONE,
            Optional.empty());
    var smallHeap =
        new Node.Environment() {
          @Override
          public long heapBytes() {
            return 8 << 20;
          }
        };
    Router router = new Router().get("/healthz", _ -> HttpReply.json(200, "alive"));
    return (HttpServer)
        smallHeap.listen(
            settings,
            Optional.empty(),
            router,
            () -> Crowd.NONE,
            () -> false,
            new PrometheusRegistry());
  }

  private Socket connect(HttpServer server) throws IOException {
    sockets.add(new Socket(InetAddress.ofLiteral(HOST), server.port()));
    sockets.getLast().setSoTimeout(60_000);
    return sockets.getLast();
  }

  private static boolean isAnswered(Socket socket) {
    try {
      socket.getOutputStream().write(PROBE.getBytes(ISO_8859_1));
      var reply = new StringBuilder();
      for (int next; (next = socket.getInputStream().read()) >= 0; ) {
        if (reply.append((char) next).toString().endsWith(REPLY)) {
          return true;
        }
      }
      return false;
    } catch (IOException _) {
      return false;
    }
  }
}
