package depot.cluster.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3StoreTest {
  private static final String OBJECT = "<Contents><Key>p/data/a</Key><Size>3</Size></Contents>";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><body>Back soon</body></html>",
        "<ListBucketResult>" + OBJECT + "</ListBucketResult>",
        "<ListBucketResult><IsTruncated>true</IsTruncated>" + OBJECT + "</ListBucketResult>"
      })
  void aReplyThatIsNoWholeListingIsAFailure(String body) {
    assertThatThrownBy(() -> list(body))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("not a listing");
  }

  @Test
  void aWholeListingIsRead() throws IOException {
    assertThat(
            list(
                "<ListBucketResult><IsTruncated>false</IsTruncated>"
                    + OBJECT
                    + "</ListBucketResult>"))
        .isEqualTo(Map.of("data/a", 3L));
  }

  private Map<String, Long> list(String body) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
          }
        });
    server.start();
    try {
      URI url = URI.create("http://127.0.0.1:%s/bucket/p".formatted(server.getAddress().getPort()));
      return new S3Store(url, "us-east-1", Files.writeString(directory.resolve("key"), "a:b"))
          .list("data");
    } finally {
      server.stop(0);
    }
  }
}
