package depot.cli.drops;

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
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Against a stand-in for a node of release 0.3.0, which names no level and asks for no count.
class RemovalsInMidUpgradeTest {
  private final List<String> made = new CopyOnWriteArrayList<>();

  @Test
  void onlyASmallErasureIsSent(@TempDir Path directory) throws IOException {
    Path area =
        Files.writeString(
            directory.resolve("area.geojson"),
            "{\"type\": \"Polygon\", \"coordinates\": [[[4, 11], [6, 11], [6, 12], [4, 11]]]}");

    assertThat(run(1_001, "erase", "--within", area).exits(1).err()).contains("Finish the upgrade");
    assertThat(made).isEmpty();

    run(1_000, "erase", "--within", area);
    assertThat(made).hasSize(1);
  }

  @Test
  void noExpiryIsSent() throws IOException {
    assertThat(run(1, "expire", "--before=2020-01").exits(1).err()).contains("existing backups");
    assertThat(made).isEmpty();
  }

  private CommandRun run(long drops, Object... arguments) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", exchange -> answer(exchange, drops));
    node.start();
    try {
      String url = "--url=http://127.0.0.1:" + node.getAddress().getPort();
      return CommandRun.depot(Stream.concat(Stream.of(arguments), Stream.of(url)).toArray());
    } finally {
      node.stop(0);
    }
  }

  private void answer(HttpExchange exchange, long drops) throws IOException {
    try (exchange) {
      String target = exchange.getRequestURI().toString();
      if (target.startsWith("/v1/partitions/0/") && !target.endsWith("dryRun=true")) {
        made.add(target);
      }
      boolean known = target.startsWith("/v1/partitions");
      exchange.getRequestBody().readAllBytes();
      exchange.getResponseHeaders().set("Depot-Identity", new UUID(1, 1).toString());
      exchange
          .getResponseHeaders()
          .set("Content-Type", known ? "application/json" : "application/problem+json");
      exchange.sendResponseHeaders(known ? 200 : 404, 0);
      String json =
          "{\"space\": \"geo\", \"partitions\": 1, \"partition\": 0, \"version\": 1, \"removed\": %s}"
              .formatted(drops);
      exchange.getResponseBody().write(json.getBytes(UTF_8));
    }
  }
}
