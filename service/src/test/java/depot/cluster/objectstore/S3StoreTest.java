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
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3StoreTest {
  private static final String OBJECT = "<Contents><Key>p/data/a</Key><Size>3</Size></Contents>";

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> deleted = new CopyOnWriteArrayList<>();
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

  @Test
  void oldVersionsThatCannotBeListedAreAFailure() throws IOException {
    ObjectStore store = storeThatAnswers("");
    store.delete("data/a");

    assertThatThrownBy(() -> store.deleteOldVersions("data", _ -> true))
        .hasMessageContainingAll("keeps the deleted backups", "not a listing");
  }

  @Test
  void onlyTheVersionsOfOwnDeletedObjectsGoAndTheirMarkersLast() throws IOException {
    ObjectStore store =
        storeThatAnswers(
            """
            <ListVersionsResult><IsTruncated>false</IsTruncated>
            <DeleteMarker><Key>p/data/a</Key><VersionId>2</VersionId><IsLatest>true</IsLatest></DeleteMarker>
            <Version><Key>p/data/a</Key><VersionId>1</VersionId><IsLatest>false</IsLatest></Version>
            <Version><Key>p/data/live</Key><VersionId>4</VersionId><IsLatest>true</IsLatest></Version>
            <DeleteMarker><Key>p/data/live</Key><VersionId>3</VersionId><IsLatest>false</IsLatest></DeleteMarker>
            <DeleteMarker><Key>p/data/other</Key><VersionId>5</VersionId><IsLatest>true</IsLatest></DeleteMarker>
            </ListVersionsResult>
            """);
    store.delete("data/a");

    store.deleteOldVersions("data", key -> !key.equals("data/other"));

    assertThat(deleted)
        .containsExactly(
            "/bucket/p/data/a", "/bucket/p/data/a?versionId=1", "/bucket/p/data/a?versionId=2");
  }

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  private Map<String, Long> list(String body) throws IOException {
    return storeThatAnswers(body).list("data");
  }

  private ObjectStore storeThatAnswers(String body) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (exchange.getRequestMethod().equals("DELETE")) {
              deleted.add(exchange.getRequestURI().toString());
            }
            exchange.getResponseHeaders().set("x-amz-delete-marker", "true");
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
