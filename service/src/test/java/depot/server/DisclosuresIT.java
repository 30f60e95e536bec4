package depot.server;

import static depot.server.NodeWithTokens.json;
import static depot.server.NodeWithTokens.token;
import static org.assertj.core.api.Assertions.assertThat;

import depot.client.ClusterConnection;
import depot.client.PlanClient;
import depot.cluster.TestCluster;
import depot.plan.Plan;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/// No token learns a drop that it may not see, and its clients work all the same. Each test that
/// writes has a partition of its own.
class DisclosuresIT {
  private static final List<String> DROPS =
      IntStream.range(0, 50).mapToObj(it -> "%s.25,%s.75".formatted(it, it * 7 % 50)).toList();

  private static NodeWithTokens node;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    node = new NodeWithTokens(directory);
    node.ingest(0, "lat,lon\n" + String.join("\n", DROPS)).exits(0);
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  @Test
  void thePlanTokenExportsNothing() {
    for (String path : List.of("drops", "receipts?version=1", "versions/1")) {
      assertThat(node.get("plan", "/v1/partitions/0/" + path).body())
          .contains("needs the export token");
      assertThat(node.get("secret", "/v1/partitions/0/" + path).statusCode()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"capacity\": \"2x\"", "\"cover\": \"95%\"", "\"leaveOut\": 1"})
  void theReadTokenGetsAPlanButNotItsBoxes(String rule) throws IOException {
    JsonNode plan = plan("\"name\": \"weekly\", " + rule);
    String path = "/v1/plans/" + plan.path("id");
    for (String file : List.of("/certificate.csv", "/discs.csv?k=3", "/assignment.csv")) {
      assertThat(node.get("read", path + file).statusCode()).as(file).isEqualTo(403);
      assertThat(node.get("plan", path + file).statusCode()).as(file).isIn(200, 404);
    }
    try (var reader =
        new ClusterConnection(
            List.of(URI.create(node.url)), Optional.of(token("read")), TestCluster.TIMEOUT)) {
      Plan read = new PlanClient(reader).get(plan.path("id").asLong());
      assertThat(read.radius()).isEqualTo(plan.path("radius").asDouble());
      assertThat(read.lowerBound()).isEqualTo(plan.path("lowerBound").asDouble());
      assertThat(read.certificate().weights()).isEmpty();
    }
  }

  @Test
  void theMetricsShowAPlanOnlyToThoseWhoMayReadIt() {
    assertThat(whoSeesTheRadiusOf("private")).containsExactly("plan", "admin");
    assertThat(whoSeesTheRadiusOf("weekly")).containsExactly("read", "plan", "admin");
  }

  private static List<String> whoSeesTheRadiusOf(String name) {
    plan("\"name\": \"%s\"".formatted(name));
    return Stream.of("ingest", "read", "plan", "admin")
        .filter(holder ->
            node.get(holder, "/metrics")
                .body()
                .lines()
                .anyMatch(line -> line.matches("depot_plan_(radius|lower_bound|factor).*")))
        .toList();
  }

  @Test
  void noReplyHasTheHashOfASmallLoad() throws Exception {
    String open = hashOf(42.5, -74.25);
    assertThat(open(1, open.substring(0, 32), 1, open).statusCode()).isEqualTo(200);
    node.ingest(
            1,
            "lat,lon\n40.5,-74.25",
            "--period=2026-01-01..2026-01-31",
            "--load=" + "c".repeat(32))
        .exits(0);
    node.ingest(1, "lat,lon\n41.5,-74.25", "--load=monday").exits(0);
    List<String> hashes = List.of(hashOf(40.5, -74.25), hashOf(41.5, -74.25), open);
    List<String> ids =
        Stream.concat(hashes.stream().map(hash -> hash.substring(0, 32)), Stream.of("c".repeat(32)))
            .toList();
    assertThat(node.get("secret", "/v1/loads").body()).contains(ids);

    var replies = new ArrayList<HttpResponse<String>>();
    for (String holder : List.of("ingest", "read", "plan")) {
      replies.add(node.get(holder, "/v1/status"));
      replies.add(node.get(holder, "/v1/loads?partition=1"));
      List<String> listed = json(replies.getLast()).findValuesAsString("id");
      assertThat(listed).hasSize(3).isSorted();
      for (String id : listed) {
        replies.add(node.get(holder, "/v1/loads?partition=1&id=" + id));
        assertThat(replies.getLast().body()).contains(id);
        replies.add(open(1, id, 1, "ab".repeat(32)));
        replies.add(node.send("ingest", "POST", "/v1/partitions/0/loads/" + id + "/close", ""));
      }
      for (String cursor : List.of("0", "8", "cd", "g")) {
        assertThat(
                json(node.get(holder, "/v1/loads?partition=1&after=1:" + cursor))
                    .findValuesAsString("id"))
            .as("after a cursor that could bisect the ids")
            .isEqualTo(listed);
      }
      // RM4.
      replies.add(open(0, listed.getLast(), 1, "ab".repeat(32)));
      assertThat(replies.getLast().statusCode()).isEqualTo(409);
      assertThat(open(1, "monday", 1, "ab".repeat(32)).body())
          .contains("other rows")
          .doesNotContain("~");
    }
    String overlapping =
        "{\"rows\": 1, \"sha256\": \"%s\", \"period\": \"2026-01-01..2026-01-02\"}"
            .formatted("ab".repeat(32));
    replies.add(node.send("ingest", "PUT", "/v1/partitions/1/loads/probe", overlapping));
    assertThat(replies.getLast().body()).contains("overlaps");
    String alias =
        json(node.get("ingest", "/v1/loads?partition=1&state=open")).at("/loads/0/id").asString();
    assertThat(node.withIngestToken("loads", "--close", alias).exits(0).out())
        .contains("closed as it stood");
    for (String id : List.of(alias, "monday")) {
      replies.add(node.send("ingest", "POST", "/v1/partitions/1/loads/" + id + "/close", ""));
    }
    assertThat(replies).allSatisfy(reply -> assertThat(reply.body()).doesNotContain(ids));

    for (String guess :
        List.of("id=" + ids.getLast(), "id=" + ids.get(2), "sha256=" + hashes.get(1))) {
      assertThat(json(node.get("read", "/v1/loads?" + guess)).path("loads")).as(guess).isEmpty();
    }
  }

  /// UF2. The id of a file's large share is no secret, and is also that of its small one.
  @Test
  void norIsItGivenThroughALargeLoad(@TempDir Path directory) throws Exception {
    String many =
        IntStream.range(0, 101).mapToObj("1,%s,5\n"::formatted).collect(Collectors.joining());
    Path large = Files.writeString(directory.resolve("a.csv"), "lat,lon,p\n" + many + "7,7,6\n");
    Path small = Files.writeString(directory.resolve("b.csv"), "lat,lon,p\n8,8,5\n");
    node.withIngestToken(
            "ingest", large, small, "--partition-column=p", "--period=2026-01-01..2026-01-31")
        .exits(0);
    JsonNode load = json(node.get("ingest", "/v1/loads?partition=5")).at("/loads/0");
    String id = load.path("id").asString();
    assertThat(
            List.of(
                node.get("ingest", "/v1/loads?id=" + id),
                node.get("read", "/v1/loads?partition=5"),
                open(5, id, 102, load.path("sha256").asString())))
        .allSatisfy(reply ->
            assertThat(reply.body())
                .contains(id)
                .doesNotContain(hashOf(7, 7).substring(0, 32), hashOf(8, 8).substring(0, 32)));
  }

  @Test
  void theIngestTokenKeepsItsGuards(@TempDir Path directory) throws Exception {
    String rows = "lat,lon,kg\n1,1,5\n2,2,5";
    open(2, "monday", 2, hashOf(1, 1, 2, 2));
    node.send("ingest", "PUT", "/v1/partitions/2/loads/monday/batches/0", "[[1,1]]");
    assertThat(node.ingest(2, rows + "\n3,3,5").exits(1).err()).contains("'monday' already");
    assertThat(node.ingest(2, rows, "--load=monday").exits(0).out()).contains("Saved 1 new row");
    assertThat(node.ingest(2, rows, "--load=monday").exits(0).out()).contains("No row was new");
    assertThat(node.ingest(2, rows, "--load=monday", "--weight-column=kg").exits(1).err())
        .contains("other weights");
    assertThat(node.ingest(2, "lat,lon\n7,7", "--load=monday").exits(1).err())
        .contains("other rows");

    node.ingest(3, rows).exits(0);
    assertThat(node.ingest(3, rows).exits(1).err()).contains("saved already");
    Path second = Files.writeString(directory.resolve("second.csv"), "lat,lon,kg\n5,6,1\n");
    assertThat(
            node.ingest(3, rows, second.toString(), "--period=2026-12-01..2026-12-31")
                .exits(1)
                .err())
        .contains("has other rows");

    String grown = hashOf(8, 8, 9, 9);
    open(4, grown.substring(0, 32), 2, grown);
    assertThat(node.ingest(4, "lat,lon\n8,8\n9,9\n3,3").exits(1).err())
        .contains("only its first load")
        .doesNotContain(grown.substring(0, 32));
    assertThat(node.ingest(4, "lat,lon\n8,8\n9,9").exits(0).out()).contains("Saved 2 new rows");
  }

  private static HttpResponse<String> open(int partition, String id, int rows, String hash) {
    String manifest = "{\"rows\": %s, \"batchRows\": 1, \"sha256\": \"%s\"}".formatted(rows, hash);
    return node.send(
        "ingest", "PUT", "/v1/partitions/%s/loads/%s".formatted(partition, id), manifest);
  }

  private static JsonNode plan(String members) {
    String question = "{\"k\": 3, \"seconds\": 0, \"only\": [0], %s}".formatted(members);
    HttpResponse<String> reply = node.send("plan", "POST", "/v1/plans", question);
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(201);
    return json(reply);
  }

  private static String hashOf(double... coordinates) throws NoSuchAlgorithmException {
    ByteBuffer bytes = ByteBuffer.allocate(Double.BYTES * coordinates.length);
    bytes.asDoubleBuffer().put(coordinates);
    return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes.array()));
  }
}
