package depot.cli.drops;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import depot.cli.CommandRun;
import depot.client.PartitionClient;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.store.BackupReceipt;
import depot.store.BatchKey;
import depot.store.Digest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Backs up a stand-in for a node, which has one partition and refuses the second page of it.
class BackupCommandTest {
  private static final BackupReceipt BATCH =
      new BackupReceipt(new BatchKey(new Digest(1, 1), new Digest(1, 1)), 1);
  private static final BackupReceipt ERASURE =
      new BackupReceipt(new BatchKey(new Digest(2, 2), new Digest(2, 2)), 1);

  @TempDir private Path directory;

  @Test
  void aBackupThatFailsLeavesNoDropsToBeTakenForAll() throws IOException {
    Path backup = directory.resolve("backup");
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", BackupCommandTest::answer);
    node.start();
    try {
      String url = "http://127.0.0.1:" + node.getAddress().getPort();
      assertThat(CommandRun.depot("backup", "--url", url, "--out", backup).err())
          .contains("no longer kept");
    } finally {
      node.stop(0);
    }

    CommandRun.depot("plan", backup, "-k=1", "--seconds=0", "--out", directory.resolve("plan"))
        .complains("there is no CSV");
    assertThat(backup).isEmptyDirectory();
  }

  @Test
  void aSecondBackupIsRefusedBeforeTheFirstHasWrittenAnything() throws IOException {
    Path backup = directory.resolve("backup");
    var second = new AtomicReference<CommandRun>();
    var begun = new AtomicBoolean();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String url = "http://127.0.0.1:" + node.getAddress().getPort();
    try (var threads = Executors.newCachedThreadPool()) {
      node.setExecutor(threads);
      node.createContext(
          "/",
          exchange -> {
            if (!begun.getAndSet(true)) {
              second.set(CommandRun.depot("backup", "--url", url, "--out", backup));
            }
            answer(exchange);
          });
      node.start();
      try {
        var _ = CommandRun.depot("backup", "--url", url, "--out", backup);
      } finally {
        node.stop(0);
      }
    }

    Objects.requireNonNull(second.get()).complains("is not empty");
  }

  @Test
  void aRescueLeavesOutTheReceiptOfAnUnfinishedErasure() throws IOException {
    Path backup = directory.resolve("backup");
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", BackupCommandTest::answerWithHalfAnErasure);
    node.start();
    try {
      String url = "http://127.0.0.1:" + node.getAddress().getPort();
      assertThat(CommandRun.depot("backup", "--url", url, "--out", backup).exits(1).err())
          .contains("The backup can be restored");
    } finally {
      node.stop(0);
    }

    assertThat(backup.resolve("0.receipts")).hasBinaryContent(BackupReceipt.encode(List.of(BATCH)));
    assertThat(backup.resolve("0.1.receipts"))
        .hasBinaryContent(BackupReceipt.encode(List.of(BATCH, ERASURE)));
  }

  private static void answerWithHalfAnErasure(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set("Depot-Identity", new UUID(1, 1).toString());
    exchange.getResponseHeaders().set(PartitionClient.UNCHECKED_HEADER, "true");
    exchange.getResponseHeaders().set(PartitionClient.SHARD_HEADER, "0");
    String path = exchange.getRequestURI().getPath();
    if (path.endsWith("/shards")) {
      String shards =
          IntStream.range(0, 3)
              .mapToObj(it ->
                  "{\"shard\": %s, \"version\": 2, \"drops\": 0, \"digest\": \"1\"}".formatted(it))
              .collect(Collectors.joining(", "));
      try (exchange) {
        reply(
            exchange,
            200,
            "{\"unfinishedErasure\": \"%s\", \"shards\": [%s]}"
                .formatted(ERASURE.batch().id(), shards));
      }
    } else if (path.endsWith("/receipts")) {
      boolean first = !exchange.getRequestURI().getQuery().matches(".*after=\\w.*");
      try (exchange) {
        exchange.getResponseHeaders().set("Content-Type", "application/octet-stream");
        exchange.sendResponseHeaders(200, 0);
        exchange
            .getResponseBody()
            .write(BackupReceipt.encode(first ? List.of(BATCH, ERASURE) : List.of()));
      }
    } else {
      answer(exchange);
    }
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Depot-Identity", new UUID(1, 1).toString());
      switch (exchange.getRequestURI().getPath()) {
        case "/v1/partitions" ->
            reply(exchange, 200, "{\"space\": \"euclidean:2\", \"partitions\": 1}");
        case "/v1/loads" -> reply(exchange, 200, "{\"loads\": []}");
        case "/v1/partitions/0/drops" -> {
          Segment page = Segment.of(Points.of(Space.EUCLIDEAN_2, 1, 1, 2, 2));
          exchange.getResponseHeaders().set("Link", "</v1/second-page>; rel=\"next\"");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(page.bytes().toArray(JAVA_BYTE));
        }
        default -> reply(exchange, 410, "{\"detail\": \"the version is no longer kept\"}");
      }
    }
  }

  private static void reply(HttpExchange exchange, int status, String json) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(json.getBytes(UTF_8));
  }
}
