package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import depot.formats.RequestIntegrity;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FailoverTest {
  private static final String IDENTITY = "aaaaaaaa-0000-0000-0000-000000000000";
  private static final Points DROP = Points.of(Space.GEO, 1, 2);

  private final AtomicInteger calls = new AtomicInteger();
  private HttpServer node;
  private URI url;

  /// Its n-th reply acknowledges batch n, as version n.
  @BeforeEach
  void start() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          int call = calls.incrementAndGet();
          byte[] body =
              "{\"partition\": 0, \"version\": %s, \"drops\": 1}".formatted(call).getBytes(UTF_8);
          exchange.getResponseHeaders().add(RequestIntegrity.IDENTITY_HEADER, IDENTITY);
          exchange
              .getResponseHeaders()
              .add(RequestIntegrity.PATH_HEADER, "/v1/partitions/0/batches/" + call);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    node.start();
    url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void theAcknowledgmentOfAnotherBatchIsNotBelieved() throws IOException {
    try (var connection = ClusterConnection.to(url).expecting(IDENTITY)) {
      assertThat(new PartitionClient(connection).save(0, "2", DROP).version()).isEqualTo(2);
    }
  }

  /// The pauses between nine attempts outlast the time for a first contact.
  @Test
  void everyUrlIsTriedBeforeTheClusterCountsAsUnreachable() throws IOException {
    try (var notListening = new Socket()) {
      notListening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Stream<URI> dead =
          IntStream.range(0, 9)
              .mapToObj(n ->
                  URI.create("http://127.0.0.1:%s/%s".formatted(notListening.getLocalPort(), n)));
      URI[] urls = Stream.concat(dead, Stream.of(url)).toArray(URI[]::new);
      try (var connection = ClusterConnection.to(urls).expecting(IDENTITY)) {
        assertThat(new PartitionClient(connection).save(0, "1", DROP).version()).isOne();
      }
    }
  }
}
