package depot.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import depot.KnownBug;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.formats.RequestIntegrity;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// What is open in journal/bugs/leader-of-another-cluster.md: the Java client has come to use a
/// leader's address, and then that address or the user's URL changes hands.
class StrayBatchesTest {
  private static final Points DROP = Points.of(Space.GEO, 1, 2);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> saved = new CopyOnWriteArrayList<>();
  private final AtomicReference<HttpHandler> atUrl = new AtomicReference<>();
  private final AtomicReference<HttpHandler> atLeader = new AtomicReference<>();
  private ClusterConnection connection;
  private PartitionClient client;

  @BeforeEach
  void learnTheLeader() throws IOException {
    URI leader = serve(atLeader);
    atLeader.set(node("leader", "aaaa", leader));
    atUrl.set(node("follower", "aaaa", leader));
    connection = ClusterConnection.to(serve(atUrl));
    client = new PartitionClient(connection);
    await()
        .atMost(PATIENCE)
        .until(() -> client.save(0, "a", DROP).drops() == 1 && saved.contains("leader a"));
  }

  @AfterEach
  void stop() {
    connection.close();
    servers.forEach(server -> server.stop(0));
  }

  /// A proxy says the same when the node behind it has died, and then the leader is the right one.
  @Test
  void noBatchGoesToTheOldClusterWhileTheUrlsNewOneIsStarting() throws IOException {
    atUrl.set(exchange -> reply(exchange, 502, "{}"));
    client.save(0, "b", DROP);
    KnownBug.expectFailure(
        "TC1",
        "the old cluster's batches",
        () -> assertThat(saved).as("the old cluster's batches").doesNotContain("leader b"));
  }

  @Test
  void aClusterOfAnEarlierReleaseThatTakesTheLeadersAddressSavesNothing() throws IOException {
    atLeader.set(node("stranger", "", URI.create("http://127.0.0.1:1")));
    for (int again = 0; again < 100; again++) {
      client.save(0, "b", DROP);
    }
    assertThat(saved).contains("follower b");
    KnownBug.expectFailure(
        "TC1",
        "the stranger's batches",
        () -> assertThat(saved).as("the stranger's batches").doesNotContain("stranger b"));
  }

  /// @param identity empty for a node of an earlier release
  private HttpHandler node(String name, String identity, URI leader) {
    return exchange -> {
      if (exchange.getRequestMethod().equals("PUT")) {
        saved.add(name + " " + exchange.getRequestURI().getPath().replaceAll(".*/", ""));
      }
      if (!identity.isEmpty()) {
        exchange.getResponseHeaders().add(RequestIntegrity.IDENTITY_HEADER, identity);
      }
      exchange.getResponseHeaders().add(PartitionClient.LEADER_HEADER, leader.toString());
      reply(exchange, 200, "{\"partition\": 0, \"version\": 1, \"drops\": 1}");
    };
  }

  private URI serve(AtomicReference<HttpHandler> handler) throws IOException {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    var server =
        HttpServer.create(
            address, 200, "/", exchange -> requireNonNull(handler.get()).handle(exchange));
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
