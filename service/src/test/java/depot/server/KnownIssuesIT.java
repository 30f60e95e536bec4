package depot.server;

import static depot.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cli.CommandRun;
import depot.cli.local.FreePorts;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Open bugs that one real node shows. It has every token but the export token. Each test that
/// writes has a partition of its own.
class KnownIssuesIT {
  private static final List<String> DROPS =
      IntStream.range(0, 50).mapToObj(it -> "%s.25,%s.75".formatted(it, it * 7 % 50)).toList();

  private static Path directory;
  private static Process node;
  private static String url;

  @BeforeAll
  static void start(@TempDir Path temporary) throws IOException {
    directory = temporary;
    String options =
        "node --dir state --partitions 7 --single-copy --readable-name weekly --port %1$s --seeds 127.0.0.1:%1$s";
    var command = new ProcessBuilder().directory(directory.toFile()).redirectErrorStream(true);
    int port = FreePorts.freeRun(0, 2, Set.of(), new Random());
    url = "http://127.0.0.1:" + port;
    command.command(TestCluster.command(options.formatted(port).split(" ", -1)));
    command.environment().put("DEPOT_SECRET", token("secret"));
    for (String holder : List.of("ingest", "read", "plan", "admin")) {
      command
          .environment()
          .put("DEPOT_" + holder.toUpperCase(Locale.ROOT) + "_TOKEN", token(holder));
    }
    Files.writeString(directory.resolve("token"), token("ingest"));
    node = command.redirectOutput(directory.resolve("log").toFile()).start();
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(() -> !node.isAlive() || get("read", "/readyz").statusCode() == 200);
    assertThat(node.isAlive()).as(Files.readString(directory.resolve("log"))).isTrue();
    ingest(0, "lat,lon\n" + String.join("\n", DROPS)).exits(0);
  }

  @AfterAll
  static void stop() {
    node.destroyForcibly().onExit().join();
  }

  /// The same two files could as well be two deliveries to one place.
  @Test
  void aRowOfTwoOverlappingExportsCountsOnce() throws IOException {
    ingest(1, "lat,lon\n1,1\n2,2").exits(0);

    String said = ingest(1, "lat,lon\n2,2\n3,3").exits(0).out();

    expectFailure("KL5a", "Saved 2 new rows", () -> assertThat(said).contains("Saved 1 new row"));
  }

  /// The same two files could as well be one that is sent again.
  @Test
  void aSecondDayWithTheSameRowsCounts() throws IOException {
    ingest(2, "lat,lon\n1,1\n2,2").exits(0);

    CommandRun second = ingest(2, "lat,lon\n1,1\n2,2").exits(0);

    expectFailure(
        "K7",
        "No row was new",
        () -> assertThat(second.out() + second.err()).contains("Saved 2 new rows"));
  }

  /// The first load has the id that 0.2.0 gave it and, like all of that release's, no fingerprints.
  @Test
  void aFileThatAnEarlierReleaseSavedWithCountsIsKnownWithoutThem() throws Exception {
    String table = "lat,lon,n\n1,2,2";
    ingest(6, table, "--count-column=n", "--load=" + hashOf(1, 2, 1, 2).substring(0, 32)).exits(0);

    String said = ingest(6, table).out();

    expectFailure("OR1", "Saved 1 new row", () -> assertThat(said).doesNotContain("Saved 1"));
  }

  /// A body with no digest is taken only on loopback.
  @Test
  void aDamagedBodyWithoutADigestIsRefused() {
    String damaged = "[[1,2]]".replace('2', '3');

    int status = send("ingest", "PUT", "/v1/partitions/5/batches/bare", damaged).statusCode();

    expectFailure("KL6", "but was: 200", () -> assertThat(status).isEqualTo(408));
  }

  @Test
  void aLoadThatCanNeverFinishDoesNotStayOpen() throws IOException {
    ingest(3, "lat,lon,kg\n1,1,399999999999", "--weight-column=kg").exits(0);
    String load = "/v1/partitions/3/loads/heavy";
    String manifest =
        "{\"rows\": 2, \"batchRows\": 1, \"sha256\": \"%s\"}".formatted("ab".repeat(32));
    assertThat(send("ingest", "PUT", load, manifest).statusCode()).isEqualTo(200);
    assertThat(send("ingest", "PUT", load + "/batches/0", "[[2,2]]").statusCode()).isEqualTo(200);
    assertThat(send("ingest", "PUT", load + "/batches/1", "[[3,3]]").body()).contains("weigh");

    String state =
        json(get("ingest", "/v1/loads?partition=3")).findValuesAsString("state").toString();

    expectFailure(
        "K43", "not to contain: \"open\"", () -> assertThat(state).doesNotContain("open"));
  }

  @Test
  void theReadTokenCannotConfirmAGuessAtALoad() throws Exception {
    ingest(4, "lat,lon\n40.5,-74.25").exits(0);
    String hash = hashOf(40.5, -74.25);

    String loads = get("read", "/v1/loads?partition=4").body();

    expectFailure("LI3", "not to contain: \"" + hash, () -> assertThat(loads).doesNotContain(hash));
  }

  @Test
  void thePlanTokenExportsNothing() {
    int status = get("plan", "/v1/partitions/0/drops").statusCode();

    expectFailure("K29", "but was: 200", () -> assertThat(status).isEqualTo(403));
  }

  @Test
  void theReadTokenDoesNotGetEveryDropFromAnAssignment() {
    long id = plan("\"name\": \"weekly\", \"capacity\": \"2x\"").path("id").asLong();

    String rows = get("read", "/v1/plans/" + id + "/assignment.csv").body();

    long shown = DROPS.stream().filter(drop -> rows.contains("\n" + drop)).count();
    expectFailure("SE7b", "actual: 50L to be less", () -> assertThat(shown).isLessThan(25));
  }

  @Test
  void theMetricsShowNoPrivatePlan() {
    JsonNode plan = plan("\"name\": \"private\"");
    assertThat(get("read", "/v1/plans/" + plan.path("id")).statusCode()).isEqualTo(403);

    String radius = " " + plan.path("radius").asDouble();
    List<String> shown =
        get("read", "/metrics").body().lines().filter(it -> it.endsWith(radius)).toList();

    expectFailure("K34", radius, () -> assertThat(shown).isEmpty());
  }

  private static JsonNode plan(String members) {
    String question = "{\"k\": 3, \"seconds\": 0, \"only\": [0], %s}".formatted(members);
    HttpResponse<String> reply = send("plan", "POST", "/v1/plans", question);
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(201);
    return json(reply);
  }

  private static CommandRun ingest(int partition, String table, String... options)
      throws IOException {
    Path file = Files.writeString(Files.createTempFile(directory, "day", ".csv"), table + "\n");
    Stream<Object> usual =
        Stream.of(
            "ingest",
            file,
            "--partition",
            partition,
            "--url",
            url,
            "--token-file",
            directory.resolve("token"));
    return CommandRun.depot(Stream.concat(usual, Stream.of(options)).toArray());
  }

  private static String hashOf(double... coordinates) throws NoSuchAlgorithmException {
    ByteBuffer bytes = ByteBuffer.allocate(Double.BYTES * coordinates.length);
    bytes.asDoubleBuffer().put(coordinates);
    return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes.array()));
  }

  private static JsonNode json(HttpResponse<String> reply) {
    return JsonMapper.shared().readTree(reply.body());
  }

  private static String token(String holder) {
    return "a-token-for-tests-" + holder;
  }

  private static HttpResponse<String> get(String holder, String path) {
    return send(holder, "GET", path, "");
  }

  /// Repeats a request for as long as the node says to, as every client must.
  private static HttpResponse<String> send(String holder, String method, String path, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Content-Type", "application/json")
            .header("Authorization", "Bearer " + token(holder))
            .build();
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
              reply -> reply.statusCode() != 503 && reply.statusCode() != 429);
    }
  }
}
