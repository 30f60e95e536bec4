package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
        new ClusterConnection(List.of(paused, other), Optional.empty(), Duration.ZERO)) {
      var _ = new PlanClient(connection).ask(Question.of(2, 1));
    }

    assertThat(secondKey.join()).isNotBlank().isEqualTo(firstKey.join());
  }

  private URI serve(HttpHandler handler) throws IOException {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    var server = HttpServer.create(address, 0, "/", handler);
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
