package depot.client;

import static depot.client.ClusterIdentityTest.OWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import depot.formats.RequestIntegrity;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.shard.ShardTree;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OverloadedSenderTest {
  private static final Points DROP = Points.of(Space.GEO, 1, 2);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final List<HttpServer> servers = new ArrayList<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();

  @AfterEach
  void stop() {
    threads.shutdownNow();
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void thousandsOfCallersShareFewConnections() throws Exception {
    var working = new AtomicInteger();
    var mostWorking = new AtomicInteger();
    URI node =
        serve(exchange -> {
          mostWorking.accumulateAndGet(working.incrementAndGet(), Math::max);
          LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
          working.decrementAndGet();
          acknowledge(exchange, 0);
        });
    try (var connection = ClusterConnection.to(node).expecting(OWN)) {
      var client = new PartitionClient(connection);
      List<Future<BatchAcknowledgment>> batches =
          IntStream.range(0, 3_000)
              .mapToObj(n -> threads.submit(() -> client.save(n % 50, "b" + n, DROP)))
              .toList();
      for (Future<BatchAcknowledgment> batch : batches) {
        assertThat(batch.get().drops()).isOne();
      }
    }
    assertThat(mostWorking.get()).isBetween(2, ConnectionPool.MAX_CONNECTIONS_PER_NODE);
  }

  /// The node answers the first attempt once the second has come, and never answers that one.
  @Test
  void aReplyAfterItsTimeoutCountsAndItsConnectionIsUsedAgain() throws Exception {
    var held = new CopyOnWriteArrayList<HttpExchange>();
    URI node =
        serve(exchange -> {
          held.add(exchange);
          if (held.size() == 2) {
            acknowledge(held.getFirst(), 0);
          } else if (exchange.getRequestURI().getPath().endsWith("/next")) {
            acknowledge(exchange, 0);
          }
        });
    try (var connection =
        new ClusterConnection(List.of(node), Optional.empty(), Duration.ofSeconds(20))
            .expecting(OWN)) {
      var client = new PartitionClient(connection);
      assertThat(client.save(0, "slow", DROP).drops()).isOne();
      client.save(0, "next", DROP);
    }
    assertThat(held).hasSize(3);
    assertThat(connections).hasSize(2);
  }

  @Test
  void aPartitionWithoutALeaderGetsFewBatchesAndHoldsUpNoOther() throws Exception {
    Set<String> refused = ConcurrentHashMap.newKeySet();
    var down = new AtomicBoolean(true);
    URI node =
        serve(exchange -> {
          String path = exchange.getRequestURI().getPath();
          if (down.get() && path.startsWith("/v1/partitions/0/")) {
            refused.add(path);
            reply(exchange, 503, "{}");
          } else {
            acknowledge(exchange, 0);
          }
        });
    try (var connection = ClusterConnection.to(node).expecting(OWN)) {
      var client = new PartitionClient(connection);
      List<Future<BatchAcknowledgment>> stuck =
          IntStream.range(0, 3_000)
              .mapToObj(n -> threads.submit(() -> client.save(0, "b" + n, DROP)))
              .toList();
      await().atMost(PATIENCE).until(() -> refused.size() >= 32);
      for (int n = 0; n < 20; n++) {
        client.save(1, "b" + n, DROP);
      }
      assertThat(refused).hasSize(32);
      down.set(false);
      for (Future<BatchAcknowledgment> batch : stuck) {
        assertThat(batch.get().drops()).isOne();
      }
    }
  }

  /// Four leaves, each with a leader of its own, which any node names.
  @Test
  void eachBatchGoesStraightToItsLeafsLeader() throws Exception {
    var leaders = new CopyOnWriteArrayList<URI>();
    var directInARow = new AtomicInteger();
    for (int n = 0; n < 5; n++) {
      int own = n;
      leaders.add(
          serve(exchange -> {
            String[] path = exchange.getRequestURI().getPath().split("/", -1);
            if (path.length < 6) {
              reply(exchange, 200, "{}");
              return;
            }
            long hash = ByteBuffer.wrap(RequestIntegrity.sha256(path[5].getBytes(UTF_8))).getLong();
            int leaf = ShardTree.childOnPath(ShardTree.childOnPath(0, hash), hash);
            directInARow.updateAndGet(count -> leaf - 3 == own ? count + 1 : 0);
            exchange
                .getResponseHeaders()
                .add(PartitionClient.LEADER_HEADER, leaders.get(leaf - 3).toString());
            acknowledge(exchange, leaf);
          }));
    }
    try (var connection = ClusterConnection.to(leaders.getLast()).expecting(OWN)) {
      var client = new PartitionClient(connection);
      for (int n = 0; n < 1_000 && directInARow.get() < 40; n++) {
        client.save(0, "b" + n, DROP);
      }
    }
    assertThat(directInARow).hasValue(40);
  }

  @Test
  void aThousandNodesGetOnlyAFewHandshakesAtOnceAndEachInItsTurn() throws Exception {
    var pool = new ConnectionPool(Exchange.CONNECT_TIMEOUT);
    long startNanos = System.nanoTime();
    List<ConnectionPool.Lease> leases =
        IntStream.range(0, 1_000)
            .mapToObj(n -> pool.request(URI.create("https://127.0.0.1:" + (1 + n))))
            .toList();
    int granted = 0;
    for (ConnectionPool.Lease lease : leases) {
      granted += lease.await(Duration.ZERO) ? 1 : 0;
    }
    long rounds = 1 + Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 500;
    assertThat((long) granted).isBetween(1L, rounds * ConnectionPool.MIN_HANDSHAKES);
    for (ConnectionPool.Lease lease : leases) {
      assertThat(lease.await(Duration.ZERO)).isTrue();
      lease.release();
    }
  }

  @Test
  void handshakesWithDeadMachinesLetOthersPass() {
    var pool = new ConnectionPool(Exchange.CONNECT_TIMEOUT);
    IntStream.rangeClosed(1, ConnectionPool.MIN_HANDSHAKES)
        .forEach(n -> pool.request(URI.create("https://127.0.0.1:" + n)));
    ConnectionPool.Lease live = pool.request(URI.create("https://127.0.0.1:100"));
    await().atMost(PATIENCE).until(() -> live.await(Duration.ZERO));
  }

  @Test
  void theLimitFollowsTheDelay() {
    var limit = new DelayLimit(2, 4, 6);
    Duration timeout = Duration.ofNanos(100);
    IntStream.range(0, 9).forEach(_ -> limit.note(24, timeout));
    assertThat(limit.value()).isEqualTo(6);
    limit.note(40, timeout);
    assertThat(limit.value()).isEqualTo(6);
    IntStream.range(0, 9).forEach(_ -> limit.note(51, timeout));
    assertThat(limit.value()).isEqualTo(2);
  }

  @Test
  void aBatchBehindOthersThatAreNeverSavedGivesUpAndLeavesNoGap() throws IOException {
    var window = new BatchWindow(new DelayLimit(1, 1, 1));
    Duration brief = Duration.ofMillis(10);
    try (var _ = window.enter(System.nanoTime(), brief, PATIENCE)) {
      assertThatThrownBy(() -> window.enter(System.nanoTime(), brief, PATIENCE))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("was not sent");
    }
    window.enter(System.nanoTime(), brief, PATIENCE).close();
  }

  @Test
  void timeoutsHaveACeiling() {
    Duration first = Duration.ofSeconds(2);
    Duration timeout = first;
    for (int attempt = 0; attempt < 100; attempt++) {
      timeout = ClusterConnection.longer(timeout, first);
    }
    assertThat(timeout).hasSeconds(16);
  }

  private URI serve(HttpHandler handler) throws IOException {
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            4_000,
            "/",
            exchange -> {
              connections.add(exchange.getRemoteAddress());
              exchange.getRequestBody().readAllBytes();
              handler.handle(exchange);
            });
    server.setExecutor(threads);
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static void acknowledge(HttpExchange exchange, int shard) throws IOException {
    reply(
        exchange,
        200,
        "{\"partition\": %s, \"version\": 1, \"drops\": 1, \"shard\": %s}"
            .formatted(exchange.getRequestURI().getPath().split("/", -1)[3], shard));
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set(RequestIntegrity.IDENTITY_HEADER, OWN);
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
