package depot.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cli.CommandRun;
import depot.cli.local.FreePorts;
import depot.client.ClusterConnection;
import depot.client.FoundingClient;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// One real node of 12 partitions, which has every token but the export token.
final class NodeWithTokens implements AutoCloseable {
  private final Path directory;
  private final Process node;
  final String url;

  NodeWithTokens(Path directory) throws IOException {
    this.directory = directory;
    int port = FreePorts.freeRun(0, 2, Set.of(), new Random());
    String options =
        "node --dir state --partitions 8 --single-copy --readable-name weekly --port %1$s --seeds 127.0.0.1:%1$s"
            .formatted(port);
    var command = new ProcessBuilder().directory(directory.toFile()).redirectErrorStream(true);
    url = "http://127.0.0.1:" + port;
    command.command(TestCluster.command(options.split(" ", -1)));
    command.environment().put("DEPOT_SECRET", token("secret"));
    for (String holder : List.of("ingest", "read", "plan", "admin")) {
      command
          .environment()
          .put("DEPOT_" + holder.toUpperCase(Locale.ROOT) + "_TOKEN", token(holder));
    }
    Files.writeString(directory.resolve("token"), token("ingest"));
    node = command.redirectOutput(directory.resolve("log").toFile()).start();
    found(URI.create(url), token("admin"));
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(() -> !node.isAlive() || get("read", "/readyz").statusCode() == 200);
    assertThat(node.isAlive()).as(Files.readString(directory.resolve("log"))).isTrue();
  }

  static void found(URI node, String token) throws IOException {
    try (var connection = new ClusterConnection(List.of(node), Optional.of(token), Duration.ZERO)) {
      new FoundingClient(connection).found(TestCluster.TIMEOUT, _ -> {});
    }
  }

  @Override
  public void close() {
    node.destroyForcibly().onExit().join();
  }

  CommandRun ingest(int partition, String table, String... options) throws IOException {
    Path file = Files.writeString(Files.createTempFile(directory, "day", ".csv"), table + "\n");
    return withIngestToken(
        Stream.concat(Stream.of("ingest", file, "--partition", partition), Stream.of(options))
            .toArray());
  }

  CommandRun withIngestToken(Object... arguments) {
    Stream<Object> access = Stream.of("--url", url, "--token-file", directory.resolve("token"));
    return CommandRun.depot(Stream.concat(Stream.of(arguments), access).toArray());
  }

  static JsonNode json(HttpResponse<String> reply) {
    return JsonMapper.shared().readTree(reply.body());
  }

  static String token(String holder) {
    return "a-token-for-tests-" + holder;
  }

  HttpResponse<String> get(String holder, String path) {
    return send(holder, "GET", path, "");
  }

  /// Repeats a request for as long as the node says to, as every client must.
  HttpResponse<String> send(String holder, String method, String path, String body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Content-Type", "application/json")
            .header("Authorization", "Bearer " + token(holder));
    HttpResponse<String> reply = untilAnswered(request.build());
    if (reply.statusCode() != 428) {
      return reply;
    }
    String revision = JsonMapper.shared().readTree(reply.body()).get("revision").asString();
    return untilAnswered(request.header("Depot-If-Revision", revision).build());
  }

  private static HttpResponse<String> untilAnswered(HttpRequest request) {
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
              reply -> reply.statusCode() != 503 && reply.statusCode() != 429);
    }
  }
}
