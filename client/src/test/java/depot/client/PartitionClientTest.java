package depot.client;

import static depot.client.ClusterIdentityTest.OTHER;
import static depot.client.ClusterIdentityTest.OWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import depot.formats.RequestIntegrity;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionClientTest {
  private static final Points DROPS = Points.of(Space.GEO, 1, 2);
  private static final String SAVED = "{\"partition\": 0, \"version\": 7, \"drops\": 1}";
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> heard = new CopyOnWriteArrayList<>();
  private final AtomicLong nanos = new AtomicLong();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void sendsTheSameBatchAgainUntilItIsAcknowledged() throws IOException {
    var attempts = new AtomicInteger();
    URI node =
        serve(exchange -> {
          byte[] body = exchange.getRequestBody().readAllBytes();
          heard.add(exchange.getRequestURI().getRawPath() + Arrays.toString(body));
          switch (attempts.incrementAndGet()) {
            case 1 -> reply(exchange, 429, "{}");
            case 2 -> exchange.close();
            case 3 -> reply(exchange, 503, "not even JSON");
            default -> reply(exchange, 200, SAVED);
          }
        });
    try (var connection = ClusterConnection.to(node).expecting(OWN)) {
      assertThat(new PartitionClient(connection).save(0, "a b+c", DROPS))
          .isEqualTo(new BatchAcknowledgment(0, 7, 1));
    }
    assertThat(heard).hasSize(4).containsOnly(heard.getFirst());
    assertThat(heard.getFirst()).startsWith("/v1/partitions/0/batches/a%20b%2Bc[");
  }

  @Test
  void goesStraightToTheLeaderUntilItDies() throws IOException {
    URI leader = serve(acknowledge("leader", Optional.empty()));
    URI seed = serve(acknowledge("seed", Optional.of(leader)));
    try (var connection = connectByClock(seed)) {
      var client = new PartitionClient(connection);
      saveUntilHeard(client, "leader");
      heard.clear();
      client.save(0, "b", DROPS);
      client.save(1, "a", DROPS);
      servers.getFirst().stop(0);
      client.save(0, "c", DROPS);
    }
    assertThat(heard).containsExactly("leader", "seed", "seed");
  }

  /// As when the given URL is a forwarded port. What is no node states no identity.
  @ParameterizedTest
  @ValueSource(strings = {OTHER, ""})
  void neitherABatchNorTheTokenGoesToALeaderThatMayBeOfAnotherCluster(String other)
      throws IOException {
    var probes = new AtomicInteger();
    URI stranger =
        serve(exchange -> {
          probes.incrementAndGet();
          if (exchange.getRequestHeaders().containsKey("Authorization")) {
            heard.add("token");
          }
          acknowledge("stranger", () -> other, Optional.empty()).handle(exchange);
        });
    URI seed = serve(acknowledge("seed", Optional.of(stranger)));
    try (var connection =
        new ClusterConnection(List.of(seed), Optional.of("t"), PATIENCE).expecting(OWN)) {
      var client = new PartitionClient(connection);
      client.save(0, "a", DROPS);
      await().atMost(PATIENCE).until(() -> probes.get() > 0);
      for (int batch = 0; batch < 10; batch++) {
        client.save(0, "b" + batch, DROPS);
      }
    }
    assertThat(heard).containsOnly("seed");
  }

  @ParameterizedTest
  @ValueSource(strings = {OTHER, ""})
  void anAcknowledgmentFromAClusterThatTookTheLeadersAddressDoesNotCount(String other)
      throws IOException {
    var atLeader = new AtomicReference<>(OWN);
    URI leader = serve(acknowledge("leader", atLeader::get, Optional.empty()));
    URI seed = serve(acknowledge("seed", Optional.of(leader)));
    try (var connection = connectByClock(seed)) {
      var client = new PartitionClient(connection);
      saveUntilHeard(client, "leader");
      atLeader.set(other);
      heard.clear();
      client.save(0, "b", DROPS);
      assertThat(heard).contains("seed");
    }
  }

  @Test
  void aRequestGetsPastTwoDeadUrlsToTheThird() throws IOException {
    URI live = serve(exchange -> reply(exchange, 200, SAVED));
    try (var connection = connectByClock(serve(this::failSlowly), serve(this::failSlowly), live)) {
      ApiRequest request = ApiRequest.get("/").retryingOnly(_ -> heard.size() < 8);
      assertThat(connection.send(request).uri()).hasPort(live.getPort());
    }
  }

  @Test
  void aBatchGetsPastTwoDeadUrlsToTheLeader() throws IOException {
    URI leader = serve(acknowledge("leader", Optional.empty()));
    var seeds = new AtomicReference<>(acknowledge("seed", Optional.of(leader)));
    HttpHandler seed = exchange -> requireNonNull(seeds.get()).handle(exchange);
    try (var connection = connectByClock(serve(seed), serve(seed))) {
      saveUntilHeard(new PartitionClient(connection), "leader");
      seeds.set(this::failSlowly);
      nanos.addAndGet(Duration.ofSeconds(2).toNanos());
      heard.clear();
      ApiRequest request =
          ApiRequest.get("/").preferring(leader).retryingOnly(_ -> heard.size() < 8);
      assertThat(connection.send(request).uri()).hasPort(leader.getPort());
    }
  }

  /// By the clock, as long as the pause between two attempts once it has grown.
  private void failSlowly(HttpExchange exchange) throws IOException {
    heard.add("dead");
    nanos.addAndGet(Duration.ofMillis(4_500).toNanos());
    reply(exchange, 503, "{}");
  }

  /// As behind a proxy that ends TLS, but the other way round, which needs no certificate.
  @Test
  void aLeaderUnderAnotherSchemeIsNotFollowed() throws IOException {
    try (var connection =
        ClusterConnection.to(serve(acknowledge("seed", Optional.empty()))).expecting(OWN)) {
      HttpResponse<byte[]> reply = connection.send(ApiRequest.get("/"));
      assertThat(connection.learn("https://127.0.0.1:1", reply)).isEmpty();
      assertThat(connection.learn("no URL", reply)).isEmpty();
    }
  }

  private ClusterConnection connectByClock(URI... urls) {
    return new ClusterConnection(
            List.of(urls), Optional.empty(), Optional.empty(), PATIENCE, nanos::get)
        .expecting(OWN);
  }

  private void saveUntilHeard(PartitionClient client, String name) {
    await()
        .atMost(PATIENCE)
        .until(() -> client.save(0, "a", DROPS).drops() == 1 && heard.contains(name));
  }

  @Test
  void givesUpAtOnceOnAConflictAndInTheEndOnAnOutage() throws IOException {
    URI conflicting = serve(exchange -> reply(exchange, 409, "{\"detail\": \"other drops\"}"));
    URI unavailable = serve(exchange -> reply(exchange, 503, "{\"detail\": \"no leader\"}"));
    try (var patient = ClusterConnection.to(conflicting).expecting(OWN);
        var hasty =
            new ClusterConnection(List.of(unavailable), Optional.empty(), Duration.ofMillis(100))
                .expecting(OWN)) {
      assertThatThrownBy(() -> new PartitionClient(patient).save(0, "a", DROPS))
          .hasMessage("other drops (HTTP 409)");
      assertThatThrownBy(() -> new PartitionClient(hasty).save(0, "a", DROPS))
          .hasMessage("no leader (HTTP 503)");
    }
  }

  /// As while its partition has no leader. It is not a mistyped address.
  @Test
  void aFirstRequestThatANodeHoldsForLongIsSentAgain() throws IOException {
    var attempts = new AtomicInteger();
    URI node =
        serve(exchange -> {
          if (attempts.incrementAndGet() > 1) {
            reply(exchange, 200, SAVED);
          }
        });
    try (var connection = ClusterConnection.to(node).expecting(OWN)) {
      ApiRequest request = ApiRequest.get("/").withTimeout(Duration.ofMillis(5_100));
      assertThat(connection.send(request).statusCode()).isEqualTo(200);
    }
  }

  /// As on a busy machine. The first two take six seconds.
  @Test
  void firstHandshakesThatTimeOutAreTriedAgain() throws IOException {
    try (var silent = new ServerSocket(0, 10, InetAddress.ofLiteral("127.0.0.1"));
        var connection =
            ClusterConnection.to(URI.create("https://127.0.0.1:" + silent.getLocalPort()))
                .expecting(OWN)) {
      var call = new FutureTask<>(() -> new PartitionClient(connection).save(0, "a", DROPS));
      Thread.startVirtualThread(call);
      silent.setSoTimeout(30_000);
      try (var _ = silent.accept();
          var _ = silent.accept();
          var third = silent.accept()) {
        assertThat(third.getInputStream().read()).as("the type of a TLS handshake").isEqualTo(22);
      } finally {
        call.cancel(true);
      }
    }
  }

  @Test
  void aBackfillWithOneRefusedBatchDoesNotFinish() throws IOException {
    URI node =
        serve(exchange ->
            reply(exchange, exchange.getRequestURI().getPath().endsWith("/9") ? 400 : 200, SAVED));
    var saved = new AtomicInteger();
    try (var connection = ClusterConnection.to(node).expecting(OWN);
        var backfill = new BatchUploader(4, _ -> saved.incrementAndGet())) {
      var client = new PartitionClient(connection);
      for (int batch = 0; batch < 10; batch++) {
        String id = "" + batch;
        backfill.add(() -> client.save(0, id, DROPS));
      }
      assertThatThrownBy(backfill::finish).isInstanceOf(ClusterException.class);
    }
    assertThat(saved).hasValue(9);
  }

  @Test
  void everyBatchThatWaitsForAPausedNodeMovesToAnother() throws IOException {
    URI paused = serve(_ -> {});
    URI other = serve(acknowledge("other", Optional.empty()));
    try (var connection = ClusterConnection.to(paused, other).expecting(OWN)) {
      sendTogether(connection, 100);
    }
    assertThat(heard).hasSize(100);
  }

  @Test
  void hedgesThatDoNotHelpStayWithinTheirBudget() throws Exception {
    var hedges = new AtomicInteger();
    var waiting = new CopyOnWriteArrayList<HttpExchange>();
    URI slow = serve(waiting::add);
    URI asSlow = serve(_ -> hedges.incrementAndGet());
    int maxHedges = 32 + 100 / 20;
    try (var connection = ClusterConnection.to(slow, asSlow).expecting(OWN)) {
      var sending =
          new FutureTask<>(() -> {
            sendTogether(connection, 100);
            return true;
          });
      Thread.startVirtualThread(sending);
      ConditionFactory patiently = await().atMost(Duration.ofMinutes(1));
      patiently.until(() -> waiting.size() >= 100 && hedges.get() > 0);
      long before = connection.hedgesRefused();
      patiently
          .alias("a dozen more tries of every request that has no hedge")
          .until(() -> connection.hedgesRefused() >= before + 12 * 100 || hedges.get() > maxHedges);
      for (HttpExchange exchange : waiting) {
        reply(exchange, 200, SAVED);
      }
      sending.get();
    }
    assertThat(hedges.get()).isBetween(1, maxHedges);
  }

  /// Each request outlasts the test, so only a hedge can take it to a second node.
  private static void sendTogether(ClusterConnection connection, int count) throws IOException {
    ApiRequest request =
        ApiRequest.get("/").withTimeout(Duration.ofHours(1)).hedgedAfter(Duration.ofMillis(50));
    try (var uploader = new BatchUploader(count, _ -> {})) {
      for (int i = 0; i < count; i++) {
        uploader.add(() -> new BatchAcknowledgment(0, connection.send(request).statusCode(), 0));
      }
      uploader.finish();
    }
  }

  private HttpHandler acknowledge(String name, Optional<URI> leader) {
    return acknowledge(name, () -> OWN, leader);
  }

  private HttpHandler acknowledge(String name, Supplier<String> identity, Optional<URI> leader) {
    return exchange -> {
      if (!exchange.getRequestURI().getPath().equals("/healthz")) {
        heard.add(name);
      }
      exchange.getResponseHeaders().set(RequestIntegrity.IDENTITY_HEADER, identity.get());
      leader.ifPresent(
          url -> exchange.getResponseHeaders().add(PartitionClient.LEADER_HEADER, url.toString()));
      reply(exchange, 200, SAVED);
    };
  }

  private URI serve(HttpHandler handler) throws IOException {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    var server = HttpServer.create(address, 200, "/", handler);
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.getResponseHeaders().putIfAbsent(RequestIntegrity.IDENTITY_HEADER, List.of(OWN));
      // A node names the partition that it was asked about.
      boolean second = exchange.getRequestURI().getPath().startsWith("/v1/partitions/1/");
      String own = second ? body.replace("\"partition\": 0", "\"partition\": 1") : body;
      exchange.sendResponseHeaders(status, own.length());
      exchange.getResponseBody().write(own.getBytes(UTF_8));
    }
  }
}
