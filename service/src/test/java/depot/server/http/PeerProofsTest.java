package depot.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import depot.cluster.rpc.HttpRpcTransport;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.server.api.RpcRoute;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// Calls between nodes that have a secret and no TLS, while a stranger has one node's port.
class PeerProofsTest {
  private static final String HOST = "127.0.0.1";
  private static final String SECRET = "the-secret-of-the-cluster";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final byte[] BODY = {1, 2, 3};

  private final HttpRpcTransport caller = transport("a");
  private final List<AutoCloseable> opened = new ArrayList<>(List.of(caller));
  private final List<Headers> overheard = new CopyOnWriteArrayList<>();
  private final AtomicInteger served = new AtomicInteger();

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable part : opened) {
      part.close();
    }
  }

  @Test
  void withoutTlsAStrangerOnANodesPortIsNotSentTheSecret() throws IOException {
    try (var stranger = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        var node = new HttpRpcTransport("c", "a", Optional.of(SECRET), Optional.empty())) {
      var peer = new RpcEndpoint("b", "127.0.0.1", stranger.getLocalPort());
      Thread.startVirtualThread(
          new FutureTask<>(() -> node.send(peer, "node.ping", new byte[0], Duration.ofMinutes(1))));
      stranger.setSoTimeout(60_000);
      try (Socket call = stranger.accept()) {
        List<String> headers =
            new BufferedReader(new InputStreamReader(call.getInputStream(), ISO_8859_1))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();

        assertThat(String.join("\n", headers)).doesNotContain(SECRET);
      }
    }
  }

  @Test
  void aStrangerThatAsksForTheSecretItselfIsNotSentIt() throws IOException {
    int port = stranger(401, Map.of());

    assertThatThrownBy(() -> call("b", port)).hasMessageContaining("401");
    assertThatThrownBy(() -> call("b", port)).isInstanceOf(RpcException.NoProofs.class);
    assertThat(overheard).hasSize(2).noneMatch(PeerProofsTest::showsSecret);
  }

  /// It could otherwise send a map of a lower format level.
  @Test
  void aStrangersReplyIsNotBelieved() throws IOException {
    int port = stranger(200, Map.of());

    assertThatThrownBy(() -> call("b", port)).hasMessageContaining("knows the secret");
  }

  @Test
  void aProofServesOnlyTheCallAndTheProcessThatItWasMadeFor() throws Exception {
    int live = serve(transport("c"));
    int another = serve(transport("c"));
    String challenge =
        replay(live, "/wire/c/echo", new Headers(), BODY)
            .headers()
            .firstValue(HttpRpcTransport.CHALLENGE_HEADER)
            .orElseThrow();
    int port = stranger(401, Map.of(HttpRpcTransport.CHALLENGE_HEADER, challenge));
    assertThatThrownBy(() -> call(RpcEndpoint.ANY_NODE, port)).hasMessageContaining("401");
    Headers stolen = overheard.getLast();

    assertThat(replay(another, "/wire/*/echo", stolen, BODY).statusCode()).isEqualTo(401);
    assertThat(replay(live, "/wire/c/echo", stolen, BODY).statusCode()).isEqualTo(401);
    assertThat(replay(live, "/wire/*/other", stolen, BODY).statusCode()).isEqualTo(401);
    assertThat(replay(live, "/v1/admin/echo", stolen, BODY).statusCode()).isEqualTo(401);
    assertThat(replay(live, "/wire/*/echo", stolen, new byte[1]).statusCode()).isEqualTo(403);
    assertThat(served).hasValue(0);
    assertThat(replay(live, "/wire/*/echo", stolen, BODY).statusCode())
        .as("the control")
        .isEqualTo(200);
  }

  private static boolean showsSecret(Map<String, List<String>> headers) {
    return headers.entrySet().toString().contains(SECRET);
  }

  private static HttpRpcTransport transport(String node) {
    return new HttpRpcTransport("c", node, Optional.of(SECRET), Optional.empty());
  }

  private void call(String node, int port) throws RpcException {
    assertThat(caller.send(new RpcEndpoint(node, HOST, port), "echo", BODY, TIMEOUT))
        .isEqualTo(BODY);
  }

  /// Returns its port.
  private int serve(HttpRpcTransport node) throws IOException {
    var router = new Router();
    RpcRoute.addTo(router, node);
    node.handle(
        "echo",
        (request, _) -> {
          served.incrementAndGet();
          return request;
        });
    var server =
        new HttpServer(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
            new Credentials(Optional.of(SECRET), Map.of()),
            Optional.empty(),
            router,
            new PrometheusRegistry());
    opened.addAll(List.of(node, server));
    return server.port();
  }

  /// Returns its port.
  private int stranger(int status, Map<String, String> headers) throws IOException {
    var server =
        com.sun.net.httpserver.HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            overheard.add(exchange.getRequestHeaders());
            byte[] body = exchange.getRequestBody().readAllBytes();
            headers.forEach(exchange.getResponseHeaders()::set);
            exchange
                .getResponseHeaders()
                .set(HttpRpcTransport.CHECKSUM_HEADER, HttpRpcTransport.checksum(body));
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    opened.add(() -> server.stop(0));
    return server.getAddress().getPort();
  }

  private static HttpResponse<String> replay(int port, String path, Headers stolen, byte[] body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("http://%s:%s%s".formatted(HOST, port, path)))
            .header(HttpRpcTransport.CHECKSUM_HEADER, HttpRpcTransport.checksum(body))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    for (String name :
        List.of("Authorization", HttpRpcTransport.CLUSTER_HEADER, HttpRpcTransport.DIGEST_HEADER)) {
      stolen.getOrDefault(name, List.of()).forEach(value -> request.header(name, value));
    }
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
