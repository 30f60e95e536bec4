package depot.client;

import static depot.client.ClusterIdentityTest.OWN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import depot.formats.RequestIntegrity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/// Without TLS, a bit can change on the way and pass TCP's checksum.
class DamagedReplyTest {
  @Test
  void aReplyThatDoesNotMatchItsDigestIsAskedForAgain() throws IOException {
    byte[] sound = "{\"radius\": 7}".getBytes(UTF_8);
    byte[] damaged = "{\"radius\": 3}".getBytes(UTF_8);
    var calls = new AtomicInteger();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestHeaders().containsKey("Want-Content-Digest")) {
            exchange.getResponseHeaders().add("Content-Digest", RequestIntegrity.digest(sound));
          }
          exchange.getResponseHeaders().add(RequestIntegrity.IDENTITY_HEADER, OWN);
          exchange.sendResponseHeaders(200, sound.length);
          exchange.getResponseBody().write(calls.getAndIncrement() == 0 ? damaged : sound);
          exchange.close();
        });
    node.start();
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    try (var connection = ClusterConnection.to(url).expecting(OWN)) {
      assertThat(connection.getJson("/v1/plans/1").path("radius").asInt()).isEqualTo(7);
    } finally {
      node.stop(0);
    }
  }
}
