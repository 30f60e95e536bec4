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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class S3StoreTest {
  private static final String OBJECT = "<Contents><Key>p/data/a</Key><Size>3</Size></Contents>";

  private final List<HttpServer> servers = new ArrayList<>();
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

  @ParameterizedTest
  @CsvSource({"3sL4kq, true", "null, false"})
  void aBucketThatNumbersItsVersionsKeepsThem(String version, boolean keeps) throws IOException {
    ObjectStore store = storeThatAnswers("", version);
    store.put("data/a", new byte[1]);
    assertThat(store.keepsOldVersions()).isEqualTo(keeps);
  }

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  private Map<String, Long> list(String body) throws IOException {
    return storeThatAnswers(body, "null").list("data");
  }

  private ObjectStore storeThatAnswers(String body, String version) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().set("x-amz-version-id", version);
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
          }
        });
    server.start();
    servers.add(server);
    URI url = URI.create("http://127.0.0.1:%s/bucket/p".formatted(server.getAddress().getPort()));
    return new S3Store(url, "us-east-1", Files.writeString(directory.resolve("key"), "a:b"));
  }
}
