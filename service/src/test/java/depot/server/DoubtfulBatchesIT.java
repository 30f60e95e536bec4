package depot.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cli.CommandRun;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.RemovalClient;
import depot.cluster.TestCluster;
import depot.formats.RequestIntegrity;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.LoadManifest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Batches that parse, but may not hold what their sender meant.
class DoubtfulBatchesIT {
  private static final String SWALLOWED = "lat,lon,note\n1,1,\"Big\n2,2,x\n3,3,pipe 5\"\n";

  @TempDir static Path root;
  private static TestCluster cluster;

  @BeforeAll
  static void up() throws IOException {
    cluster = TestCluster.up(root.resolve("cluster"), 3, 2, "--space", "geo");
  }

  @AfterAll
  static void down() throws IOException {
    cluster.close();
  }

  @Test
  void ambiguousCsvIsRefusedUnlessItsBatchIsSaved() {
    assertThat(put("batches/new", SWALLOWED).body()).contains("400", "stray quote", "line 2");
    assertThat(put("batches/new", "lat;lon\n1,5;2.5\n").body()).contains("400", "decimal mark");
    assertThat(put("batches/new", "lat,lon,note\n5,5,\"two\nlines\"\n").statusCode())
        .isEqualTo(200);

    String manifest = "{\"rows\": 1, \"sha256\": \"%s\"}".formatted("0".repeat(64));
    assertThat(put("loads/old", manifest).statusCode()).isEqualTo(200);
    for (String batch : new String[] {"batches/old", "loads/old/batches/0"}) {
      assertThat(put(batch, SWALLOWED).statusCode()).isEqualTo(400);
      // An earlier release took it for this one drop.
      HttpResponse<String> saved = put(batch, "[[1,1]]");
      assertThat(saved.statusCode()).isEqualTo(200);
      assertThat(put(batch, SWALLOWED).body()).isEqualTo(saved.body());
    }
    assertThat(send("POST", "/v1/partitions/0/batches/old/retract", SWALLOWED).body())
        .containsPattern("\"removed\": ?1");
  }

  @Test
  void aRequestThatWasDamagedOnItsWaySavesNothing() {
    String[] headers = {
      RequestIntegrity.DIGEST_HEADER,
      RequestIntegrity.digest("[[1,2]]".getBytes(UTF_8)),
      RequestIntegrity.PATH_HEADER,
      "/v1/partitions/0/batches/a%2Bb"
    };

    assertThat(put("batches/a+b", "[[1,3]]", headers).statusCode()).isEqualTo(408);
    assertThat(put("batches/a+c", "[[1,2]]", headers).statusCode()).isEqualTo(408);
    assertThat(put("batches/a+b", "[[1,2]]", headers).statusCode()).isEqualTo(200);
    assertThat(put("batches/a+c", "[[4,4]]").statusCode()).isEqualTo(200);
  }

  @Test
  void aBatchThatIsMeantForAnotherClusterSavesNothing() throws IOException {
    String header = RequestIntegrity.IDENTITY_HEADER;
    String own = cluster.status().identity();
    assertThat(put("batches/astray", "[[6,6]]", header, "0-0").statusCode()).isEqualTo(421);
    HttpResponse<String> saved = put("batches/astray", "[[7,7]]", header, own);
    assertThat(saved.statusCode()).isEqualTo(200);
    assertThat(saved.headers().firstValue(header)).contains(own);
  }

  /// A client of an earlier release would follow it blindly.
  @Test
  void aClientIsToldTheLeadersOnlyIfItChecks() {
    String url = "http://localhost:%s/v1/partitions/0/batches/x".formatted(cluster.url().getPort());
    var blind =
        HttpRequest.newBuilder(URI.create(url)).PUT(HttpRequest.BodyPublishers.ofString("[[9,9]]"));
    var checking = blind.copy().header(RequestIntegrity.IDENTITY_HEADER, "*");
    assertThat(leaderToldTo(blind.build())).isEmpty();
    assertThat(leaderToldTo(checking.build())).isPresent();
    // As through a proxy that rewrites `Host` to the node's own address.
    HttpResponse<String> rewritten = put("batches/x", "[[9,9]]");
    assertThat(rewritten.statusCode()).isEqualTo(200);
    assertThat(rewritten.headers().firstValue(PartitionClient.LEADER_HEADER)).isEmpty();
  }

  private static Optional<String> leaderToldTo(HttpRequest request) {
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return Awaitility.await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () -> http.send(request, HttpResponse.BodyHandlers.discarding()),
              reply -> reply.statusCode() == 200)
          .headers()
          .firstValue(PartitionClient.LEADER_HEADER);
    }
  }

  @Test
  void pointsOfAnotherSpaceAreRefusedUnlessTheirBatchIsSaved() throws IOException {
    Points flat = Points.of(Space.EUCLIDEAN_2, -74, 40);
    try (ClusterConnection connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      var loads = new LoadClient(connection);
      loads.open(0, new LoadManifest("flat", 1, 1, "0".repeat(64), false));
      assertThatThrownBy(() -> client.save(0, "flat", flat))
          .hasMessageContainingAll("euclidean:2", "geo", "400");
      assertThatThrownBy(() -> loads.save(0, "flat", 0, flat)).hasMessageContaining("euclidean:2");
      // An earlier release took them as degrees.
      var saved = client.save(0, "flat", Points.of(Space.GEO, -74, 40));
      assertThat(client.save(0, "flat", flat)).isEqualTo(saved);
      assertThat(new RemovalClient(connection, false).retract(0, "flat", flat).removed()).isOne();
    }
  }

  @Test
  void aPartOfABatchIsNotSavedAsTheWhole() {
    String first = "lat,lon\n1,1\n";
    assertThat(put("batches/part", first, "Content-Range", "bytes 0-11/16").body())
        .contains("400", "Content-Range");
    assertThat(put("batches/part", first + "2,2\n").statusCode()).isEqualTo(200);
  }

  @Test
  void onLoopbackOnlyADigestShowsThatABodyWasDamaged() {
    String digest = RequestIntegrity.digest("[[1,2]]".getBytes(UTF_8));
    String damaged = "[[1,3]]";

    assertThat(put("batches/bare", damaged, RequestIntegrity.DIGEST_HEADER, digest).statusCode())
        .isEqualTo(408);
    assertThat(put("batches/bare", damaged).statusCode()).isEqualTo(200);
    assertThat(put("batches/bare", "[[1,2]]").statusCode()).isEqualTo(409);
  }

  @Test
  void aReplyCarriesItsDigestIfThatIsWanted() {
    HttpResponse<String> reply =
        put("batches/wanted", "[[8,8]]", "Want-Content-Digest", "sha-256=1");
    assertThat(reply.headers().firstValue(RequestIntegrity.DIGEST_HEADER))
        .contains(RequestIntegrity.digest(reply.body().getBytes(UTF_8)));
  }

  @Test
  void aCountIsRefusedUnlessItsBatchIsSaved() {
    String[] counted = {"lat,lon,Count\n1,2,40\n", "[{\"lat\": 1, \"lon\": 2, \"count\": 40}]"};
    for (String body : counted) {
      assertThat(put("batches/counted", body).body()).contains("400", "row 1", "'40'");
    }
    // Release 0.1.0 took either for this one drop.
    HttpResponse<String> saved = put("batches/counted", "[[1,2]]");
    assertThat(saved.statusCode()).isEqualTo(200);
    for (String body : counted) {
      assertThat(put("batches/counted", body).body()).isEqualTo(saved.body());
      assertThat(put("batches/counted", body.replace('2', '3')).statusCode()).isEqualTo(409);
    }
    assertThat(send("POST", "/v1/partitions/0/batches/counted/retract", counted[0]).body())
        .containsPattern("\"removed\": ?1");
  }

  @Test
  void aPlanIsDeletedOnlyIfTheConditionHolds() {
    put("batches/any", "[[7,7]]");
    String plan =
        send("POST", "/v1/plans", "{\"k\": 1, \"seconds\": 0}")
            .headers()
            .firstValue("Location")
            .orElseThrow();
    // The latest plan stays, for the other tests.
    send("POST", "/v1/plans", "{\"k\": 1, \"seconds\": 0}");

    assertThat(send("DELETE", plan, "", "If-Match", "\"other\"").statusCode()).isEqualTo(412);
    assertThat(send("GET", plan, "", "If-Match", "\"other\"").statusCode()).isEqualTo(412);
    assertThat(send("GET", plan, "", "If-Match", "*").statusCode()).isEqualTo(200);
    assertThat(send("DELETE", plan, "", "If-Match", "*").statusCode()).isEqualTo(204);
    assertThat(send("DELETE", plan, "", "If-Match", "\"other\"").statusCode()).isEqualTo(410);
    assertThat(put("batches/conditional", "[[1,1]]", "If-Match", "*").statusCode()).isEqualTo(412);
    assertThat(put("batches/conditional", "[[2,2]]").statusCode()).isEqualTo(200);
    assertThat(send("PUT", plan, "").headers().firstValue("Allow")).contains("DELETE, GET, HEAD");
  }

  @Test
  void aCommandKeepsToTheClusterThatItIsGiven() throws IOException {
    String url = "--url=" + cluster.url();
    TestCluster.succeed("loads", url, "--identity=" + cluster.status().identity());
    Path drops = Files.writeString(root.resolve("astray.csv"), "lat,lon\n8,9\n");
    CommandRun run =
        CommandRun.depot("ingest", drops, "--partition=1", url, "--identity=" + new UUID(1, 1));
    run.exits(1);
    assertThat(run.err()).contains("it is of cluster " + cluster.status().identity());
  }

  @Test
  void theSitesThatAreServedHaveNoFormula() {
    put("batches/any", "[[7,7]]");
    String question =
        "{\"k\": 1, \"seconds\": 0, \"fixed\": [{\"lat\": 1, \"lon\": 2, \"name\": \"=A1\"}]}";
    assertThat(send("POST", "/v1/plans", question).statusCode()).isEqualTo(201);
    assertThat(send("GET", "/v1/plans/latest/sites.csv", "").body()).contains(",'=A1");
  }

  /// The same two files could as well be two deliveries to one place.
  @Test
  void overlappingExportsAreRefusedIfTheirRowsAreStated() throws IOException {
    Path monday = Files.writeString(root.resolve("monday.csv"), "lat,lon\n1,1\n2,2\n");
    Path tuesday = Files.writeString(root.resolve("tuesday.csv"), "lat,lon\n2,2\n3,3\n");
    String url = "--url=" + cluster.url();
    CommandRun.depot("ingest", monday, tuesday, "--rows=3", "--partition=1", url)
        .complains("4 rows, but --rows says 3", "overlap");
    assertThat(CommandRun.depot("ingest", monday, "--rows=2", "--partition=1", url).exits(0).out())
        .contains("Saved 2 new rows");
  }

  private static HttpResponse<String> put(String path, String body, String... headers) {
    return send("PUT", "/v1/partitions/0/" + path, body, headers);
  }

  /// Repeats a request for as long as the node says to, as every client must.
  private static HttpResponse<String> send(
      String method, String path, String body, String... headers) {
    return Awaitility.await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> cluster.send(cluster.nodes().getFirst(), method, path, body, headers),
            reply -> reply.statusCode() != 429 && reply.statusCode() != 503);
  }
}
