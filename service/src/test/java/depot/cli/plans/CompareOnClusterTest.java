package depot.cli.plans;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import depot.cli.CommandRun;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Compares on a stand-in for a node whose own map lacks a partition that was added.
class CompareOnClusterTest {
  /// LE1.
  @Test
  void anAddedPartitionIsRead(@TempDir Path directory) throws IOException {
    Path plan = directory.resolve("plan");
    Path drops = Files.createDirectory(directory.resolve("drops"));
    Files.writeString(drops.resolve("0.csv"), "lat,lon\n40,1\n");
    Files.writeString(drops.resolve("1.csv"), "lat,lon\n41,1\n");
    CommandRun.depot("plan", drops, "-k", "1", "--seconds=0", "--only=1", "--out", plan).exits(0);
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", CompareOnClusterTest::answer);
    node.start();
    try {
      String url = "--url=http://127.0.0.1:" + node.getAddress().getPort();
      assertThat(CommandRun.depot("compare", plan, plan, url).err())
          .contains("asked for /v1/partitions/1");
    } finally {
      node.stop(0);
    }
  }

  private static void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    boolean isCount = path.equals("/v1/partitions");
    int partitions = "confirmed=true".equals(exchange.getRequestURI().getQuery()) ? 2 : 1;
    String body =
        isCount
            ? "{\"space\": \"geo\", \"partitions\": %d}".formatted(partitions)
            : "{\"detail\": \"asked for %s\"}".formatted(path);
    try (exchange) {
      exchange.getResponseHeaders().set("Depot-Identity", new UUID(1, 1).toString());
      exchange.sendResponseHeaders(isCount ? 200 : 400, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
