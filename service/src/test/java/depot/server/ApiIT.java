package depot.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.atlassian.oai.validator.OpenApiInteractionValidator;
import com.atlassian.oai.validator.model.Request;
import com.atlassian.oai.validator.model.SimpleResponse;
import depot.cluster.TestCluster;
import depot.formats.RoadMapBlocks;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Calls every operation of `/openapi.json` on a real node, and checks each reply against it: the
/// status, the media type, and a body with no field missing and none undescribed.
class ApiIT {
  private static final String NODE = "node-00";
  private static final String DROPS = "lat,lon\n40.7,-74.0\n34.0,-118.2\n41.8,-87.6\n29.7,-95.3\n";

  private final Set<String> uncalled = new TreeSet<>();
  private TestCluster cluster;
  private OpenApiInteractionValidator validator;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    cluster = TestCluster.up(directory, 1, 2, "--space", "geo", "--single-copy");
    HttpResponse<String> description = cluster.send(NODE, "GET", "/openapi.json", "");
    validator =
        OpenApiInteractionValidator.createForInlineApiSpecification(description.body()).build();
    for (var path : json(description).get("paths").properties()) {
      for (String method : path.getValue().propertyNames()) {
        uncalled.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey());
      }
    }
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void repliesMatchTheDescription() throws IOException {
    callWhileEmpty();
    callDrops();
    callPlans();
    callArchive();
    callRequests();
    callOtherQuestions();
    callLoads();
    callRoads();
    callRemovals();
    callOperations();
    assertThat(uncalled).isEmpty();
  }

  private void callWhileEmpty() throws IOException {
    get(404, "/v1/plans/latest");
    get(409, "/v1/plans/latest?atLeast=1");
    assertThat(json(get(200, "/v1/plans")).get("plans")).isEmpty();
    ask(422, "{\"k\": 2}");
  }

  private void callDrops() throws IOException {
    get(200, "/v1/partitions");
    var first = call(200, "PUT", "/v1/partitions/0/batches/a", DROPS, "Content-Type", "text/csv");
    var replay = call(200, "PUT", "/v1/partitions/0/batches/a", DROPS);
    assertThat(first.headers().firstValue("Idempotent-Replayed")).isEmpty();
    assertThat(replay.headers().firstValue("Idempotent-Replayed")).hasValue("true");
    assertThat(replay.body()).isEqualTo(first.body());
    call(409, "PUT", "/v1/partitions/0/batches/a", "[[1, 2]]");
    call(400, "PUT", "/v1/partitions/0/batches/b", DROPS + "91,0\n");
    call(404, "PUT", "/v1/partitions/2/batches/a", DROPS);
    get(200, "/v1/partitions/0/drops");
    get(200, "/v1/partitions/0/versions/1");
    get(404, "/v1/partitions/0/versions/99");
  }

  private void callLoads() throws IOException {
    String load = "/v1/partitions/1/loads/monday";
    String manifest = "{\"rows\": 8, \"batchRows\": 4, \"sha256\": \"%s\"}";
    call(200, "PUT", load, manifest.formatted("a".repeat(64)));
    call(200, "PUT", load.replace("/v1/", "/v1/admin/"), manifest.formatted("a".repeat(64)));
    call(409, "PUT", load, manifest.formatted("b".repeat(64)));
    for (String absurd : Set.of("", "[", "{}", "null", "{\"rows\": {}}", manifest)) {
      call(400, "PUT", load, absurd);
    }
    call(200, "PUT", load + "/batches/0?sender=me", DROPS);
    call(409, "PUT", load + "/batches/1", "[[1, 2]]");
    call(400, "PUT", load + "/batches/x", DROPS);
    assertThat(get(200, "/v1/loads?state=open").body()).contains("monday");
    get(400, "/v1/loads?state=ajar");
    assertThat(json(get(200, "/v1/status")).get("openLoads")).hasSize(1);
    assertThat(json(ask(201, "{\"k\": 1, \"seconds\": 0}")).get("openLoads")).hasSize(1);
    String restore = "/v1/admin/partitions/1/restores/restore-" + "0".repeat(32);
    String opening =
        "{\"rows\": 1, \"sha256\": \"%s\", \"restore\": true}".formatted("0".repeat(64));
    call(409, "PUT", restore, opening);
    call(400, "PUT", restore, "{}");
    call(409, "PUT", restore + "/files/manifest?bytes=1&offset=0", "x");
    call(400, "PUT", restore + "/files/manifest?bytes=1&offset=1", "x");
    call(400, "PUT", restore + "/files/other?bytes=1&offset=0", "x");
    call(409, "PUT", restore + "/files/manifest?bytes=1&offset=0&shard=9", "x");
    String split = "{\"splits\": [{\"shard\": %s, \"id\": \"0123456789abcdef\"}]}";
    call(409, "PUT", restore + "/shards", split.formatted(0));
    call(400, "PUT", restore + "/shards", split.formatted(1));
    call(400, "PUT", restore + "/shards", "{}");
    call(409, "POST", restore + "/install", "");
    call(400, "PUT", "/v1/partitions/1/loads/tuesday", opening);
    call(200, "POST", load + "/close", "");
    call(404, "POST", "/v1/partitions/0/loads/monday/close", "");
    assertThat(json(get(200, "/v1/loads")).findValuesAsString("state")).containsExactly("complete");
    get(200, "/v1/partitions/1/receipts?version=1");
    assertThat(json(get(200, "/v1/partitions/1/shards")).get("shards")).hasSize(1);
  }

  private void callRemovals() throws IOException {
    String batch = "/v1/partitions/0/batches/a/retract";
    call(400, "POST", batch + "?dryRun=1", DROPS);
    assertThat(json(call(200, "POST", batch + "?dryRun=true", DROPS)).get("removed").asInt())
        .isEqualTo(4);
    call(409, "POST", batch, "[[1, 2]]");
    call(404, "POST", "/v1/partitions/0/batches/unknown/retract", DROPS);
    call(200, "POST", "/v1/partitions/1/loads/monday/batches/0/retract", DROPS);
    call(409, "POST", "/v1/partitions/1/loads/unknown/batches/0/retract", DROPS);
    assertThat(get(200, "/v1/loads?state=retracted").body()).contains("monday");
    String erasure = "/v1/partitions/0/erasures/e";
    String triangle = "{\"type\": \"Polygon\", \"coordinates\": [[[0,0],[1,0],[0,%s],[0,0]]]}";
    for (String absurd : Set.of("", "{}", "null", triangle.formatted(0), triangle.formatted(91))) {
      call(400, "PUT", erasure, absurd);
    }
    call(200, "PUT", erasure, triangle.formatted(1));
    call(409, "PUT", erasure, triangle.formatted(2));
    call(400, "PUT", "/v1/partitions/0/expiries/2020", "");
    call(200, "PUT", "/v1/partitions/0/expiries/2020-01", "");
    assertThat(get(200, "/v1/partitions/0/expiry").body()).contains("2020-01");
    String point = call(200, "POST", "/v1/admin/partitions/1/purge", "").body();
    String purge =
        "{\"round\": \"r\", \"points\": [%s], \"deleteForeign\": false}".formatted(point);
    call(200, "POST", "/v1/admin/nodes/%s/purge".formatted(NODE), purge);
    call(400, "POST", "/v1/admin/nodes/%s/purge".formatted(NODE), "{}");
  }

  private void callPlans() throws IOException {
    for (String absurd :
        Set.of("{}", "[", "{\"k\": 0}", "{\"k\": 1e12}", "{\"k\": 2, \"seconds\": 1e9}")) {
      ask(400, absurd);
    }
    String nightly = "{\"k\": 2, \"seconds\": 0, \"name\": \"nightly\"}";
    assertThat(ask(201, nightly).headers().firstValue("Location")).hasValue("/v1/plans/1");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(id(ask(201, nightly, "Idempotency-Key", "once"))).isEqualTo(2);
    }
    assertThat(id(ask(201, "{\"k\": 9, \"oneRound\": true}", "Idempotency-Key", "once")))
        .isEqualTo(3);
  }

  private void callArchive() throws IOException {
    assertThat(id(get(200, "/v1/plans/latest?atLeast=3"))).isEqualTo(3);
    assertThat(id(get(200, "/v1/plans/latest?name=nightly"))).isEqualTo(2);
    get(409, "/v1/plans/latest?name=nightly&atLeast=3");
    get(400, "/v1/plans/latest?atLeast=soon");
    assertThat(json(get(200, "/v1/plans/1")).get("superseded").asBoolean()).isTrue();
    assertThat(json(get(200, "/v1/plans/2")).get("superseded").asBoolean()).isFalse();
    get(404, "/v1/plans/4");
    JsonNode lastPage = json(get(200, json(get(200, "/v1/plans?limit=2")).get("next").asString()));
    assertThat(lastPage.get("plans").findValuesAsString("id")).containsExactly("1");
    assertThat(get(200, "/v1/plans/1/discs.csv").body()).isEqualTo("lat,lon,size,hole,weight\n");
    assertThat(get(200, "/v1/plans/1/certificate.csv").body()).startsWith("lat,lon,weight\n");
    get(404, "/v1/plans/1/assignment.csv");
    assertThat(get(200, "/v1/plans/1/sites.csv").body().lines()).hasSize(3);
    assertThat(get(200, "/v1/plans/1/curve.csv").body().lines()).hasSize(2);
    assertThat(json(get(200, "/v1/plans/1/sites.geojson")).get("features")).hasSize(2);
  }

  private void callRequests() throws IOException {
    String request = leaveToRun("{\"k\": 1, \"seconds\": 0}");
    HttpResponse<String> reply;
    do {
      reply = cluster.send(NODE, "GET", request, "");
    } while (reply.statusCode() == 200);
    assertThat(get(303, request).headers().firstValue("Location")).hasValue("/v1/plans/4");

    String endless = leaveToRun("{\"k\": 1, \"seconds\": 3600, \"threads\": 1, \"fresh\": true}");
    get(200, endless);
    assertThat(json(get(200, "/v1/requests")).get("requests")).hasSize(1);
    call(204, "DELETE", endless, "");
    do {
      reply = cluster.send(NODE, "GET", endless, "");
    } while (reply.statusCode() == 200);
    get(410, endless);
    get(404, "/v1/requests/unknown");
  }

  private void callOtherQuestions() throws IOException {
    String east =
        "{\"type\": \"Polygon\", \"coordinates\": [[[-100,0],[0,0],[0,80],[-100,80],[-100,0]]]}";
    long plan =
        id(
            ask(
                201,
                "{\"k\": 1, \"seconds\": 0, \"sites\": [[30, -95], [1, 2]], \"fixed\": [[41, -80]], \"within\": %s}"
                    .formatted(east)));
    assertThat(get(200, "/v1/plans/%s/candidate-sites.csv".formatted(plan)).body())
        .isEqualTo("lat,lon\n30.0,-95.0\n1.0,2.0\n");
    get(404, "/v1/plans/1/candidate-sites.csv");
    JsonNode fewest = json(ask(201, "{\"radius\": \"1km\", \"seconds\": 0, \"only\": [0]}"));
    assertThat(fewest.get("leastSites").asInt()).isEqualTo(4);
    assertThat(json(ask(201, "{\"score\": [[40, -90]]}")).has("factor")).isFalse();
    assertThat(json(get(200, "/v1/plans?limit=3")).findValuesAsString("kind"))
        .containsExactly("score", "fewest", "plan");
    assertThat(json(get(200, "/v1/plans/" + plan)).get("leftOut").asInt()).isOne();
    assertThat(id(get(200, "/v1/plans/latest"))).isEqualTo(4);
    call(204, "DELETE", "/v1/plans/4", "");
    for (String gone : Set.of("4", "latest", "latest/sites.csv")) {
      get(410, "/v1/plans/" + gone);
    }
    ask(422, "{\"radius\": 5, \"sites\": [[0, 0]]}");
    for (String absurd :
        Set.of(
            "\"radius\": 5",
            "\"only\": []",
            "\"only\": [2]",
            "\"fixed\": []",
            "\"fixed\": [[91, 0]]",
            "\"sites\": []",
            "\"sites\": \"candidates\"",
            "\"sites\": [[1, 2], [3]]",
            "\"sites\": [[1, 2, 3, 4]]",
            "\"sites\": [[1, 2], [",
            "\"sites\": {\"base64\": \"AAAAAAAAAAA=\"}",
            "\"space\": \"euclidean:2\"",
            "\"within\": {}")) {
      ask(400, "{\"k\": 1, %s}".formatted(absurd));
    }
  }

  private void callRoads() throws IOException {
    String start = "DEPOTMAP";
    String block = RoadMapBlocks.idOf(start.getBytes(StandardCharsets.UTF_8));
    String[] binary = {"Content-Type", "application/octet-stream"};
    call(400, "PUT", "/v1/road-blocks/" + block, "other", binary);
    call(200, "PUT", "/v1/road-blocks/" + block, start, binary);
    assertThat(get(200, "/v1/road-blocks/" + block).body()).isEqualTo(start);
    call(400, "PUT", "/v1/roads/us", "{\"blocks\": []}");
    assertThat(call(422, "PUT", "/v1/roads/us", "{\"blocks\": [\"%s\"]}".formatted(block)).body())
        .contains("cut short");
    get(404, "/v1/roads/us");
    get(200, "/v1/roads");
    call(204, "DELETE", "/v1/roads/us", "");
    call(422, "POST", "/v1/plans", "{\"k\": 1, \"roads\": \"us\"}");
  }

  private void callOperations() throws IOException {
    for (String path :
        Set.of(
            "/", "/v1/density", "/v1/status", "/healthz", "/readyz", "/metrics", "/openapi.json")) {
      get(200, path);
    }
    get(200, "/v1/density?box=-1e100,-1e100,1e100,1e100");
    for (String absurd : Set.of("", "1,2", "1,1,0,0", "0,0,1,NaN", "0,0,1,1e999")) {
      get(400, "/v1/density?box=" + absurd);
    }
    assertThat(json(get(200, "/v1/density?box=0,0,1e-9,1e-9")).get("side").asDouble())
        .as("a reader cannot locate a drop")
        .isEqualTo(1.0 / 1024);
    get(404, "/v1/basemap.pmtiles");
    String node = "/v1/admin/nodes/" + NODE;
    call(409, "POST", "/v1/admin/init", "");
    call(200, "POST", node + "/activate", "");
    call(409, "POST", node + "/drain", "");
    call(400, "POST", node + "/lost", "");
    call(404, "POST", "/v1/admin/nodes/nobody/remove", "");
    call(400, "POST", "/v1/admin/partitions", "");
    call(409, "POST", "/v1/admin/partitions?total=1", "");
    call(202, "POST", "/v1/admin/partitions?total=2", "");
    call(400, "POST", "/v1/admin/partitions/0/split?leaves=0", "");
    call(202, "POST", "/v1/admin/partitions/0/split?leaves=1", "");
    call(400, "POST", "/v1/admin/losses/accept", "{\"partitions\": [0]}");
    call(400, "POST", "/v1/admin/losses/accept?acceptRisk=true", "{\"partitions\": [99999]}");
    call(200, "POST", "/v1/admin/losses/accept?acceptRisk=true", "{\"partitions\": [0]}");
    call(404, "GET", "/v1/admin/backups", "");
    call(404, "PUT", "/v1/admin/backup-jobs/1", "{\"kind\": \"purge\"}");
    call(400, "PUT", "/v1/admin/backup-jobs/1", "{\"kind\": \"removals\"}");
    call(400, "POST", "/v1/admin/restore/begin", "[");
    call(200, "POST", "/v1/admin/restore/begin", "{\"partitions\": []}");
    call(400, "POST", "/v1/admin/restore/abandon", "");
    call(200, "POST", "/v1/admin/restore/abandon?acceptRisk=true", "");
  }

  private String leaveToRun(String question) throws IOException {
    return ask(202, question, "Prefer", "respond-async")
        .headers()
        .firstValue("Location")
        .orElseThrow();
  }

  private HttpResponse<String> ask(int status, String question, String... headers)
      throws IOException {
    return call(status, "POST", "/v1/plans", question, headers);
  }

  private HttpResponse<String> get(int status, String path) throws IOException {
    return call(status, "GET", path, "");
  }

  private HttpResponse<String> call(
      int status, String method, String target, String body, String... headers) throws IOException {
    HttpResponse<String> reply = cluster.ask(NODE, method, target, body, headers);
    assertThat(reply.statusCode()).as("%s %s: %s", method, target, reply.body()).isEqualTo(status);
    var seen = SimpleResponse.Builder.status(status).withBody(reply.body());
    reply.headers().map().forEach(seen::withHeader);
    String path = target.replaceAll("\\?.*", "");
    assertThat(
            validator
                .validateResponse(path, Request.Method.valueOf(method), seen.build())
                .getMessages())
        .as("%s %s", method, target)
        .isEmpty();
    uncalled.removeIf(
        operation -> (method + " " + path).matches(operation.replaceAll("\\{\\w+}", "[^/]+")));
    return reply;
  }

  private static long id(HttpResponse<String> plan) {
    return json(plan).get("id").asLong();
  }

  private static JsonNode json(HttpResponse<String> response) {
    return JsonMapper.shared().readTree(response.body());
  }
}
