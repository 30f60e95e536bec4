package depot.server;

import static depot.cli.CommandRun.depot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Requests and the plans that they publish, as an HTTP client sees them on three real nodes. The
/// schedule reserves the name `nightly`, and is not due during the test.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RequestsIT {
  private static final String NODE = "node-00";
  private static final String KEY = "Idempotency-Key";
  private static final String REPLAYED = "Idempotent-Replayed";

  /// Runs until it is ended.
  private static final String LONG = "{\"k\": 300, \"seconds\": 3600, \"threads\": 1}";

  private TestCluster cluster;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    Path config =
        Files.writeString(
            directory.resolve("depot.conf"),
            """
            nightly-at = %tR UTC
            nightly-question = {"k": 20, "name": "nightly"}
            """
                .formatted(LocalTime.now(ZoneOffset.UTC).plusHours(12)));
    cluster = TestCluster.up(directory.resolve("cluster"), 3, 2, "--", "--config", "" + config);
    URI url = cluster.url();
    depot("generate", "courier", "--points", 50_000, "--partitions", 2, "--seed", 1, "--url", url)
        .exits(0);
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aPlanShowsThatItWasPublishedWithinFiveSecondsOfItsCut() throws IOException {
    for (double seconds : new double[] {0, 0.3}) {
      JsonNode plan = json(ask("{\"k\": 5, \"seconds\": %s}".formatted(seconds)));
      Duration delay =
          Duration.between(
              Instant.parse(plan.path("issuedAt").asString()),
              Instant.parse(plan.path("publishedAt").asString()));

      assertThat(delay).isPositive().isLessThanOrEqualTo(Duration.ofSeconds(5));
      assertThat(json(get("/v1/plans/" + plan.get("id")))).isEqualTo(plan);
    }
  }

  @Test
  void aWhatIfThatLeavesDropsOutIsNotTheLatest() throws IOException {
    long whole = id(ask("{\"k\": 5, \"seconds\": 0}"));
    long east = id(ask(within(-80, "\"name\": \"east\"")));
    assertThat(id(get("/v1/plans/latest"))).isEqualTo(whole);
    assertThat(id(get("/v1/plans/latest?name=east"))).isEqualTo(east);

    long leavesNoneOut = id(ask(within(-180, "\"fresh\": true")));
    assertThat(id(get("/v1/plans/latest"))).isEqualTo(leavesNoneOut);
  }

  @Test
  void theLatestPlanHasItsFilesToo() throws IOException {
    long named = id(ask("{\"k\": 3, \"seconds\": 0, \"name\": \"files\"}"));
    long latest = id(ask("{\"k\": 4, \"seconds\": 0}"));
    for (String file : List.of("sites.csv", "sites.geojson", "certificate.csv")) {
      HttpResponse<String> reply = get("/v1/plans/latest/" + file);
      String own = "/v1/plans/%s/%s".formatted(latest, file);

      assertThat(reply.body()).isEqualTo(get(own).body());
      assertThat(reply.headers().firstValue("Content-Location")).hasValue(own);
      assertThat(reply.headers().firstValue("Cache-Control")).hasValue("no-store");
    }
    assertThat(get("/v1/plans/latest/sites.csv?name=files").body())
        .isEqualTo(get("/v1/plans/%s/sites.csv".formatted(named)).body());
    assertThat(get("/v1/plans/latest/sites.csv?name=files&atLeast=" + latest).statusCode())
        .isEqualTo(409);
  }

  @Test
  void aReplaySaysSoAndThatItsPlanIsSuperseded() throws IOException {
    String question = "{\"k\": 6, \"seconds\": 0}";
    HttpResponse<String> first = ask(question, KEY, "once");
    ask(question);
    HttpResponse<String> again = ask(question, KEY, "once");

    assertThat(first.headers().firstValue(REPLAYED)).isEmpty();
    assertThat(id(again)).isEqualTo(id(first));
    assertThat(json(again).get("superseded").asBoolean()).isTrue();
    assertThat(again.headers().firstValue(REPLAYED)).hasValue("true");
    assertThat(ask(question, KEY, "once", "Prefer", "respond-async").headers().firstValue(REPLAYED))
        .hasValue("true");

    cluster.ask(NODE, "DELETE", "/v1/plans/" + id(first), "");
    assertThat(ask(question, KEY, "once").body())
        .doesNotContain(json(first).get("issuedAt").asString());
  }

  @Test
  void aPlainRequestIsListedAndEndsWhenItsClientLeaves() throws IOException {
    try (var _ = askAndWait(LONG)) {
      awaitStates("running");
    }
    awaitStates();
  }

  @Test
  void aPlainRequestCanBeCancelledAtAnyNode() throws IOException {
    try (Socket client = askAndWait(LONG)) {
      awaitStates("running");
      String path = "/v1/requests/" + requests().get(0).get("id").asString();
      assertThat(get(path).statusCode()).isEqualTo(200);
      assertThat(cluster.ask("node-02", "DELETE", path, "").statusCode()).isEqualTo(204);

      assertThat(client.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 410");
    }
    awaitStates();
  }

  /// A planner of this size runs at most four long plans at once.
  @Test
  void theNightlyPlanIsMadeThoughWhatIfsOccupyEveryPlanner() throws IOException {
    for (int whatIf = 0; whatIf < 20; whatIf++) {
      assertThat(ask(LONG, "Prefer", "respond-async").statusCode()).isEqualTo(202);
    }
    // Asked once: a refusal because of the what-ifs is the fault that this test looks for.
    String question = "{\"k\": 2, \"seconds\": 6, \"factor\": 2, \"name\": \"nightly\"}";
    HttpResponse<String> nightly = cluster.send(NODE, "POST", "/v1/plans", question);
    assertThat(nightly.statusCode()).as(nightly.body()).isEqualTo(201);

    JsonNode whatIfs = requests();
    assertThat(whatIfs.findValuesAsString("state")).hasSize(20).contains("queued");
    for (String id : whatIfs.findValuesAsString("id")) {
      cluster.ask(NODE, "DELETE", "/v1/requests/" + id, "");
    }
    awaitStates();
  }

  @Test
  void secondsAreLimitedToAnHour() throws IOException {
    HttpResponse<String> reply = ask("{\"k\": 2, \"seconds\": 3601, \"factor\": 3}");

    assertThat(reply.statusCode()).isEqualTo(400);
    assertThat(reply.body()).contains("3600", "--max-seconds");
  }

  private static String within(int west, String more) {
    return """
    {"k": 1, "seconds": 0, %2$s, "within":
      {"type": "Polygon", "coordinates": [[[%1$s,-90],[180,-90],[180,90],[%1$s,90],[%1$s,-90]]]}}
    """
        .formatted(west, more);
  }

  /// Closing the socket is how this client leaves.
  private Socket askAndWait(String question) throws IOException {
    URI url = cluster.url(NODE);
    var socket = new Socket(url.getHost(), url.getPort());
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    String request =
        "POST /v1/plans HTTP/1.1\r\nHost: %s\r\nContent-Length: %s\r\n\r\n%s"
            .formatted(url.getAuthority(), question.length(), question);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private void awaitStates(String... states) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> assertThat(requests().findValuesAsString("state")).containsExactly(states));
  }

  private JsonNode requests() throws IOException {
    return json(get("/v1/requests")).required("requests");
  }

  private HttpResponse<String> ask(String question, String... headers) throws IOException {
    return cluster.ask(NODE, "POST", "/v1/plans", question, headers);
  }

  private HttpResponse<String> get(String path) throws IOException {
    return cluster.ask(NODE, "GET", path, "");
  }

  private static long id(HttpResponse<String> plan) {
    assertThat(plan.statusCode()).as(plan.body()).isIn(200, 201);
    return json(plan).get("id").asLong();
  }

  private static JsonNode json(HttpResponse<String> response) {
    return JsonMapper.shared().readTree(response.body());
  }
}
