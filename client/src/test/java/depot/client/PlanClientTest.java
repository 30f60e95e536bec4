package depot.client;

import static depot.client.ClusterIdentityTest.OWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import depot.formats.RequestIntegrity;
import depot.plan.Question;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanClientTest {
  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  /// With no time for retries, only a hedge can reach the second node.
  @Test
  void aQuestionThatWaitsForAPausedNodeGoesToAnotherUnderTheSameKey() throws IOException {
    var firstKey = new CompletableFuture<String>();
    var secondKey = new CompletableFuture<String>();
    URI paused =
        serve(exchange ->
            firstKey.complete(exchange.getRequestHeaders().getFirst("Idempotency-Key")));
    URI other =
        serve(exchange -> {
          secondKey.complete(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          byte[] body = "{\"request\": \"r\"}".getBytes(UTF_8);
          exchange.sendResponseHeaders(202, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });

    try (var connection =
        new ClusterConnection(List.of(paused, other), Optional.empty(), Duration.ZERO)
            .expecting(OWN)) {
      var _ = new PlanClient(connection).ask(Question.of(2, 1));
    }

    assertThat(secondKey.join()).isNotBlank().isEqualTo(firstKey.join());
  }

  /// The node has no plan to serve, so a client that goes on to fetch it gets a 404.
  @ParameterizedTest
  @CsvSource({
    // Seconds in asking, away and in polling; the cut's age; and the outcome.
    "0, 0, 30, 26, 503",
    "30, 0, 0, 26, 503",
    "0, 0, 30, unknown, 503",
    "0, 0, 600, 9.9, 404",
    "0, 0, 9, unknown, 404",
    "0, 3600, 5, 3000, 404",
    "0, 11, 0, 10.1, 404",
    "0, 0, 600, , 404",
  })
  void aPlanWhoseCutWentStaleDuringTheWaitIsNotFetched(
      long asking, long away, long polling, @Nullable String age, int status) throws IOException {
    var seconds = new AtomicLong();
    URI node =
        serve(exchange -> {
          switch (exchange.getRequestURI().getPath()) {
            case "/v1/plans" -> {
              seconds.set(asking);
              reply(exchange, 202, "{\"request\": \"r\"}");
            }
            case "/v1/requests/r" -> {
              seconds.set(asking + away + polling);
              if (age != null) {
                exchange.getResponseHeaders().add("Depot-Cut-Age", age);
              }
              reply(exchange, 303, "{\"state\": \"published\", \"plan\": 7}");
            }
            default -> reply(exchange, 404, "{}");
          }
        });

    try (var connection =
        new ClusterConnection(List.of(node), Optional.empty(), Duration.ofMinutes(1))
            .expecting(OWN)) {
      PlanClient.Pending pending =
          new PlanClient(connection, () -> seconds.get() * 1_000_000_000).ask(Question.of(2, 1));
      seconds.set(asking + away);

      assertThatThrownBy(() -> pending.await(_ -> {}))
          .isInstanceOfSatisfying(
              ClusterException.class, problem -> assertThat(problem.status()).isEqualTo(status));
    }
  }

  private static void reply(HttpExchange exchange, int status, String json) throws IOException {
    byte[] body = json.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private URI serve(HttpHandler handler) throws IOException {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    var server =
        HttpServer.create(
            address,
            0,
            "/",
            exchange -> {
              exchange.getResponseHeaders().add(RequestIntegrity.IDENTITY_HEADER, OWN);
              handler.handle(exchange);
            });
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
