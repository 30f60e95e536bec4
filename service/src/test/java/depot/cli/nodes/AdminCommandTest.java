package depot.cli.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import depot.cli.CommandRun;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Drains a node of a stand-in for a cluster, which refuses a status once it has no more.
class AdminCommandTest {
  private final Queue<String> statuses = new ConcurrentLinkedQueue<>();
  private final Queue<String> commands = new ConcurrentLinkedQueue<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRemovalEndsIfTheNodeIsActivatedMeanwhile(int plansLeft) throws IOException {
    addStatus("draining", 1);
    for (int poll = 0; poll < 8; poll++) {
      addStatus("active", plansLeft);
    }

    CommandRun run = remove();

    run.exits(1);
    assertThat(run.err()).contains("n1 has been activated");
    assertThat(commands).containsExactly("/v1/admin/nodes/n1/drain");
  }

  @Test
  void aStatusFromAnOlderMapDoesNotEndIt() throws IOException {
    List.of("active", "draining").forEach(standing -> addStatus(standing, 0));

    remove().exits(0);

    assertThat(commands).containsExactly("/v1/admin/nodes/n1/drain", "/v1/admin/nodes/n1/remove");
  }

  private void addStatus(String standing, int plansLeft) {
    statuses.add(
        """
        {"state": "healthy", "problems": [], "identity": "", "formatLevel": 6, "epoch": 1, "space": "geo",
         "partitionCount": 0, "drops": 0, "openLoads": [], "removed": [], "partitions": [],
         "nodes": [{"id": "n1", "standing": "%s", "replicas": 0, "leads": 0, "storedBytes": 0}],
         "catalog": {"state": "healthy", "replicas": []},
         "plans": {"count": 1, "missingCopies": 0, "lacking": [], "lost": [], "listedByNode": {"n1": %d}}}
        """
            .formatted(standing, plansLeft));
  }

  private CommandRun remove() throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", this::answer);
    node.start();
    try {
      return CommandRun.depot(
          "admin", "remove", "n1", "--url=http://127.0.0.1:" + node.getAddress().getPort());
    } finally {
      node.stop(0);
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (path.startsWith("/v1/admin/")) {
      commands.add(path);
    }
    String body = path.equals("/v1/status") ? statuses.poll() : "{\"standing\": \"as asked\"}";
    try (exchange) {
      exchange.getResponseHeaders().set("Depot-Identity", new UUID(1, 1).toString());
      exchange.sendResponseHeaders(body == null ? 400 : 200, 0);
      exchange.getResponseBody().write((body == null ? "{}" : body).getBytes(UTF_8));
    }
  }
}
