package depot.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jetty.io.RetainableByteBuffer;
import org.eclipse.jetty.util.BufferUtil;
import org.junit.jupiter.api.Test;

class SharedBuffersTest {
  private static final String SECRET = "the-secret-of-the-cluster";

  /// It makes the next request's first line into a header, and so takes over that request's token.
  private static final String STRANGERS_BYTES = "DELETE /v1/plans/1 HTTP/1.1\r\nIgnored: ";

  /// The test plays the thread of Jetty's that reads late, since no input makes it lose its race
  /// every time.
  @Test
  void bytesThatAreReadIntoAReleasedBufferReachNoOtherRequest() throws IOException {
    var deleted = new AtomicBoolean();
    Router router =
        new Router()
            .get("/v1/status", _ -> HttpReply.json(200, List.of()))
            .delete("/v1/plans/{id}", _ -> HttpReply.json(200, deleted.getAndSet(true)));
    try (var server =
        new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new Credentials(Optional.of(SECRET), Map.of()),
            Optional.empty(),
            router,
            new PrometheusRegistry())) {
      for (boolean direct : List.of(false, true)) {
        RetainableByteBuffer buffer =
            server.buffers().acquire(HttpServer.INPUT_BUFFER_BYTES, direct);
        ByteBuffer stillInUse = buffer.getByteBuffer();
        buffer.release();
        BufferUtil.append(stillInUse, ByteBuffer.wrap(STRANGERS_BYTES.getBytes(ISO_8859_1)));
      }

      assertThat(askForStatus(server.port())).startsWith("HTTP/1.1 200");
      assertThat(deleted).isFalse();
    }
  }

  private static String askForStatus(int port) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(60_000);
      String request =
          "GET /v1/status HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nConnection: close\r\n\r\n"
              .formatted(SECRET);
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}
