package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import depot.formats.RequestIntegrity;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// All that a connection saves or reads is of one cluster, and stale URLs do not choose it.
class ClusterIdentityTest {
  static final String OWN = "aaaaaaaa-0000-0000-0000-000000000000";
  static final String OTHER = "bbbbbbbb-0000-0000-0000-000000000000";

  private static final Points DROP = Points.of(Space.GEO, 1, 2);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  enum State {
    SERVING,
    SLOW,
    PAUSED,
    STARTING,
    DEAD
  }

  private final List<Node> nodes = new ArrayList<>();

  /// The cluster of each batch that was saved.
  private final List<String> saved = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.server.stop(0));
  }

  /// `own` and `stale` serve. The others are of the own cluster, unless they are `unlisted`.
  @ParameterizedTest
  @ValueSource(
      strings = {
        "own",
        "stale own own",
        "own own own stale",
        "dead own",
        "paused own",
        "starting own",
        "dead dead own",
        "paused paused own",
        "dead paused starting own",
        "unlisted-dead own",
        "stale dead own own",
      })
  void aBatchGoesToTheClusterOfMostUrls(String kinds) throws IOException {
    try (var connection = connect(PATIENCE, urls(kinds))) {
      new PartitionClient(connection).save(0, "a", DROP);
    }
    assertThat(saved).containsOnly(OWN);
  }

  @ParameterizedTest
  @CsvSource({
    "stale own, 421",
    "stale stale own own, 421",
    "stale paused, 503",
    "stale starting, 503",
    "stale dead dead, 503",
    "stale dead own, 503",
    "stale paused paused paused, 503",
  })
  void inDoubtNothingIsSaved(String kinds, int status) throws IOException {
    try (var connection = connect(Duration.ZERO, urls(kinds))) {
      assertRefused(status, () -> new PartitionClient(connection).save(0, "a", DROP));
    }
    assertThat(saved).isEmpty();
  }

  @Test
  void aNodeWhoseTlsHandshakeTimesOutIsNotDead() throws IOException {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var connection =
            connect(
                Duration.ZERO,
                List.of(
                    URI.create("https://127.0.0.1:" + paused.getLocalPort()),
                    urls("stale").getFirst()))) {
      // A batch's vote would end before the handshake times out.
      assertRefused(503, () -> connection.getJson("/v1/partitions"));
    }
  }

  /// With no identity given, nothing tells these from the right URLs.
  @ParameterizedTest
  @ValueSource(strings = {"stale", "stale dead"})
  void aStaleUrlAloneSavesInTheClusterThatItLeadsTo(String kinds) throws IOException {
    try (var connection = connect(PATIENCE, urls(kinds))) {
      new PartitionClient(connection).save(0, "a", DROP);
    }
    assertThat(saved).containsOnly(OTHER);
  }

  @Test
  void theFirstToAnswerDoesNotDecide() throws Exception {
    try (var connection = connect(PATIENCE, urls("stale starting starting"))) {
      var saving = new FutureTask<>(() -> new PartitionClient(connection).save(0, "a", DROP));
      Thread.startVirtualThread(saving);
      await().atMost(PATIENCE).until(() -> nodes.getFirst().requests.get() >= 4);
      nodes.forEach(node -> node.state = State.SERVING);
      saving.get();
    }
    assertThat(saved).containsOnly(OWN);
  }

  /// The old cluster still serves at one URL, and lists the other two as its nodes.
  @ParameterizedTest
  @EnumSource(names = {"STARTING", "SLOW"})
  void anOldClusterGetsNoVoteFromAddressesThatANewOneTookOver(State state) throws Exception {
    List<URI> urls = urls("stale own own");
    Node old = nodes.getFirst();
    old.formerPeers = nodes.subList(1, 3);
    old.formerPeers.forEach(node -> node.state = state);
    try (var connection = connect(PATIENCE, urls)) {
      var saving = new FutureTask<>(() -> new PartitionClient(connection).save(0, "a", DROP));
      Thread.startVirtualThread(saving);
      await().atMost(PATIENCE).until(() -> old.requests.get() >= 3 || saving.isDone());
      nodes.forEach(node -> node.state = State.SERVING);
      saving.get();
    }
    assertThat(saved).containsOnly(OWN);
  }

  @Test
  void aStaleUrlThatTurnsUpLateGetsNothingThoughItAloneAnswers() throws Exception {
    List<URI> urls = urls("own own own stale");
    Node stale = nodes.getLast();
    stale.state = State.DEAD;
    var reported = new CopyOnWriteArrayList<URI>();
    try (var connection = connect(PATIENCE, urls)) {
      connection.onForeignUrl(reported::add);
      var client = new PartitionClient(connection);
      client.save(0, "a", DROP);
      nodes.forEach(node -> node.state = node.equals(stale) ? State.SERVING : State.DEAD);
      var saving = new FutureTask<>(() -> client.save(0, "b", DROP));
      Thread.startVirtualThread(saving);
      await().atMost(PATIENCE).until(() -> !reported.isEmpty() || saving.isDone());
      nodes.forEach(node -> node.state = State.SERVING);
      saving.get();
    }
    assertThat(saved).containsOnly(OWN);
    assertThat(reported).containsExactly(stale.url);
  }

  @Test
  void aGivenIdentityOutranksTheUrls() throws IOException {
    List<URI> urls = urls("stale stale own");
    try (var connection = connect(PATIENCE, urls).expecting(OWN);
        var astray = connect(PATIENCE, urls.subList(0, 2)).expecting(OWN)) {
      new PartitionClient(connection).save(0, "a", DROP);
      assertRefused(421, () -> new PartitionClient(astray).save(0, "b", DROP));
      assertThatIllegalArgumentException().isThrownBy(() -> connection.expecting("*"));
    }
    assertThat(saved).containsOnly(OWN);
  }

  /// As after a restore. The new cluster has no plan, which must not pass for the old one's answer.
  @Test
  void aNewClusterAtTheSameUrlIsRefused() throws IOException {
    try (var connection = connect(PATIENCE, urls("own"))) {
      var client = new PartitionClient(connection);
      client.save(0, "a", DROP);
      nodes.getFirst().identity = OTHER;
      assertRefused(421, () -> client.save(0, "b", DROP));
      assertRefused(421, () -> client.version(0, 1));
      assertRefused(421, () -> new PlanClient(connection).latest());
    }
    assertThat(saved).containsOnly(OWN);
  }

  @Test
  void whatNamesNoClusterIsNotBelieved() throws IOException {
    List<URI> urls = urls("own");
    try (var before = connect(PATIENCE, urls);
        var after = connect(PATIENCE, urls)) {
      assertThat(new PlanClient(before).latest()).isEmpty();
      nodes.getFirst().identity = "";
      assertRefused(421, () -> new PlanClient(before).latest());
      assertRefused(421, () -> new PartitionClient(before).save(0, "a", DROP));
      saved.clear();
      assertRefused(421, () -> new PartitionClient(after).save(0, "a", DROP));
    }
    assertThat(saved).isEmpty();
  }

  private static void assertRefused(int status, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            ClusterException.class, problem -> assertThat(problem.status()).isEqualTo(status));
  }

  private static ClusterConnection connect(Duration retryTimeout, List<URI> urls) {
    return new ClusterConnection(urls, Optional.empty(), retryTimeout);
  }

  private List<URI> urls(String kinds) throws IOException {
    for (String kind : kinds.split(" ", -1)) {
      var node = new Node(kind.equals("stale") ? OTHER : OWN, !kind.startsWith("unlisted"));
      node.state =
          switch (kind) {
            case "paused" -> State.PAUSED;
            case "starting" -> State.STARTING;
            case "dead", "unlisted-dead" -> State.DEAD;
            default -> State.SERVING;
          };
      nodes.add(node);
    }
    return nodes.stream().map(node -> node.url).toList();
  }

  /// Treats the identity in a request as a real node does.
  private final class Node {
    final HttpServer server;
    final URI url;
    final boolean listed;
    final AtomicInteger requests = new AtomicInteger();
    volatile List<Node> formerPeers = List.of();
    volatile String identity;
    volatile State state = State.SERVING;

    Node(String identity, boolean listed) throws IOException {
      this.identity = identity;
      this.listed = listed;
      var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
      server = HttpServer.create(address, 200, "/", this::answer);
      url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      server.start();
    }

    private void answer(HttpExchange exchange) throws IOException {
      requests.incrementAndGet();
      switch (state) {
        case SLOW -> {
          LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
          serve(exchange);
        }
        case PAUSED -> {}
        case DEAD -> exchange.close();
        case STARTING -> reply(exchange, 503, "{}");
        case SERVING -> serve(exchange);
      }
    }

    private void serve(HttpExchange exchange) throws IOException {
      String meant = exchange.getRequestHeaders().getFirst(RequestIntegrity.IDENTITY_HEADER);
      String path = exchange.getRequestURI().getPath();
      if (!identity.isEmpty()) {
        exchange.getResponseHeaders().add(RequestIntegrity.IDENTITY_HEADER, identity);
      }
      if (!identity.isEmpty() && meant != null && !meant.equals(identity) && !meant.equals("*")) {
        reply(exchange, 421, "{}");
      } else if (path.contains("/batches/")) {
        saved.add(identity);
        reply(exchange, 200, "{\"partition\": 0, \"version\": 1, \"drops\": 1}");
      } else {
        String members =
            nodes.stream()
                .filter(node ->
                    (node.listed && node.identity.equals(identity)) || formerPeers.contains(node))
                .map(node -> "{\"url\": \"%s\"}".formatted(node.url))
                .collect(joining(",", "{\"nodes\": [", "]}"));
        reply(exchange, path.startsWith("/v1/plans") ? 404 : 200, members);
      }
    }
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
