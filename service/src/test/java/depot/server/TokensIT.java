package depot.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.client.ClusterConnection;
import depot.client.PlanClient;
import depot.cluster.TestCluster;
import depot.plan.Question;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// Every token at every route of a real node.
@Execution(ExecutionMode.CONCURRENT)
class TokensIT {
  private static final List<String> HOLDERS = List.of("ingest", "read", "plan", "export", "admin");

  /// A method, a path and who may use it.
  private static final String ROUTES =
      """
      PUT /v1/partitions/0/batches/b ingest
      PUT /v1/partitions/0/%62atches/b ingest
      PUT /v1/partitions/0/loads/l ingest
      PUT /v1/partitions/0/loads/l/batches/0 ingest
      POST /v1/partitions/0/loads/l/close ingest
      PUT /v1/admin/partitions/0/restores/r admin
      PUT /v1/admin/partitions/0/restores/r/shards admin
      PUT /v1/admin/partitions/0/restores/r/files/manifest admin
      POST /v1/admin/partitions/0/restores/r/install admin
      GET /v1/partitions/0/receipts export
      GET /v1/partitions/0/shards export
      GET /v1/loads ingest,read,plan,export,admin
      GET /v1/partitions/0/drops export
      POST /v1/plans plan,admin
      GET /v1/plans read,plan,export,admin
      GET /v1/plans/latest read,plan,export,admin
      GET /v1/plans/1 read,plan,export,admin
      GET /v1/plans/1/certificate.csv read,plan,export,admin
      GET /v1/plans/1/discs.csv read,plan,export,admin
      GET /v1/plans/1/candidate-sites.csv read,plan,export,admin
      GET /v1/plans/1/sites.csv read,plan,export,admin
      GET /v1/plans/1/sites.geojson read,plan,export,admin
      DELETE /v1/plans/1 admin
      GET /v1/partitions/0/versions/0 export
      GET /v1/requests read,plan,export,admin
      GET /v1/requests/r plan,export,admin
      GET /v1/requests/nightly-2000-01-01 read,plan,export,admin
      DELETE /v1/requests/r plan,admin
      GET /v1/density read,plan,export,admin
      GET /v1/basemap.pmtiles read,plan,export,admin
      POST /v1/partitions/0/batches/b/retract admin
      POST /v1/partitions/0/loads/l/batches/0/retract admin
      PUT /v1/partitions/0/erasures/e admin
      PUT /v1/partitions/0/expiries/2020-01 admin
      PUT /v1/roads/us admin
      DELETE /v1/roads/us admin
      PUT /v1/road-blocks/0 admin
      GET /v1/roads read,plan,export,admin
      POST /v1/admin/partitions/0/purge admin
      POST /v1/admin/partitions/0/split admin
      POST /v1/admin/nodes/n/purge admin
      POST /v1/admin/init admin
      POST /v1/admin/nodes/n/drain admin
      POST /v1/admin/nodes/n/activate admin
      POST /v1/admin/nodes/n/remove admin
      POST /v1/admin/nodes/n/lost admin
      POST /wire/n/plans.poll nobody
      GET /v1/partitions ingest,read,plan,export,admin
      GET /v1/status ingest,read,plan,export,admin
      GET /metrics ingest,read,plan,export,admin
      GET /openapi.json ingest,read,plan,export,admin
      """;

  @TempDir private Path directory;

  @Test
  void eachTokenOpensItsOwnRoutesAndShowsNowhere() throws IOException {
    int port;
    Path log = directory.resolve("log");
    ProcessBuilder command;
    try (var http = new ServerSocket(0);
        var raft = new ServerSocket(0)) {
      port = http.getLocalPort();
      command = node(port, raft.getLocalPort());
    }
    Process node = command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      NodeWithTokens.found(URI.create("http://127.0.0.1:" + port), token("admin"));
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> status(port, "stranger", "GET", "/readyz") == 200);
      for (String route : ROUTES.lines().toList()) {
        String[] words = route.split(" ", -1);
        assertThat(status(port, "stranger", words[0], words[1])).as(route).isEqualTo(401);
        for (String holder : HOLDERS) {
          int status = status(port, holder, words[0], words[1]);
          assertThat(status).as("%s at %s", holder, route).isNotEqualTo(401);
          assertThat(status != 403)
              .as("%s at %s", holder, route)
              .isEqualTo(words[2].contains(holder));
        }
      }
      assertThat(status(port, "stranger", "GET", "/")).isEqualTo(200);
      String restore =
          "{\"rows\": 0, \"sha256\": \"%s\", \"restore\": true}".formatted("0".repeat(64));
      assertThat(status(port, "ingest", "PUT", "/v1/partitions/0/loads/r", restore)).isEqualTo(400);
      assertOnlyTheAdministratorAsksUnderTheSchedulesName(port);
      assertTheReadTokenSeesNoWhatIf(port);
      assertTheReadTokenSeesNoOpenWhatIf(port);
      assertThat(node.info().commandLine().orElseThrow()).doesNotContain(token(""));
      assertThat(Files.readString(log)).contains("serves").doesNotContain(token(""));
      assertThat(Files.readString(log))
          .contains(
              "127.0.0.1 with the export token: GET /v1/partitions/0/drops",
              "127.0.0.1 with the plan token: POST /v1/plans",
              "127.0.0.1 with the admin token: DELETE /v1/requests/r",
              "127.0.0.1 with the admin token: PUT /v1/partitions/0/erasures/e",
              "127.0.0.1 with the admin token: POST /v1/admin/nodes/n/drain",
              "127.0.0.1 with no valid token: refused with 401");
    } finally {
      node.destroyForcibly().onExit().join();
    }
  }

  private static void assertOnlyTheAdministratorAsksUnderTheSchedulesName(int port)
      throws IOException {
    String question = "{\"k\": 1, \"seconds\": 0, \"name\": \"%s\"}";
    String nightly = question.formatted("nightly");
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> status(port, "plan", "POST", "/v1/plans", nightly) == 403);
    assertThat(status(port, "admin", "POST", "/v1/plans", nightly)).isEqualTo(201);
    assertThat(status(port, "plan", "POST", "/v1/plans", question.formatted("mine")))
        .isEqualTo(201);
  }

  /// Plan 1 is named as the schedule's, and plan 2 is a what-if.
  private static void assertTheReadTokenSeesNoWhatIf(int port) throws IOException {
    List<URI> node = List.of(URI.create("http://127.0.0.1:" + port));
    try (var reader =
        new ClusterConnection(node, Optional.of(token("read")), TestCluster.TIMEOUT)) {
      assertThat(reader.getJson("/v1/plans/latest").path("id").asInt()).isOne();
      for (String name : List.of(", \"name\": \"weekly\"", "")) {
        String question = "{\"k\": 1, \"seconds\": 0%s}".formatted(name);
        assertThat(status(port, "plan", "POST", "/v1/plans", question)).isEqualTo(201);
      }
      assertThat(reader.getJson("/v1/plans/latest").path("id").asInt()).isEqualTo(3);
      assertThat(reader.getJson("/v1/plans").findValuesAsString("id")).containsExactly("3", "1");
      String next = reader.getJson("/v1/plans?limit=1").path("next").asString();
      assertThat(reader.getJson(next).findValuesAsString("id")).containsExactly("1");
    }
    for (String file : List.of("", "/certificate.csv", "/sites.csv", "/sites.geojson")) {
      for (String holder : List.of("read", "plan", "export", "admin")) {
        int whatIf = holder.equals("read") ? 403 : 200;
        assertThat(status(port, holder, "GET", "/v1/plans/1" + file)).isEqualTo(200);
        assertThat(status(port, holder, "GET", "/v1/plans/2" + file)).isEqualTo(whatIf);
        assertThat(status(port, holder, "GET", "/v1/plans/4" + file)).isEqualTo(whatIf);
        assertThat(status(port, holder, "GET", "/v1/plans/latest" + file + "?name=mine"))
            .isEqualTo(whatIf);
      }
    }
  }

  private static void assertTheReadTokenSeesNoOpenWhatIf(int port) throws IOException {
    List<URI> node = List.of(URI.create("http://127.0.0.1:" + port));
    try (var reader = new ClusterConnection(node, Optional.of(token("read")), TestCluster.TIMEOUT);
        var asker = new ClusterConnection(node, Optional.of(token("plan")), TestCluster.TIMEOUT)) {
      var _ = new PlanClient(asker).ask(Question.of(3, 600).withThreads(1));
      assertThat(asker.getJson("/v1/requests").path("requests")).hasSize(1);
      assertThat(reader.getJson("/v1/requests").path("requests")).isEmpty();
      assertThat(asker.getJson("/v1/requests").path("requests")).hasSize(1);
    }
  }

  private ProcessBuilder node(int port, int raftPort) throws IOException {
    Files.writeString(directory.resolve("secret"), token("secret"));
    Files.writeString(directory.resolve("ingest"), token("ingest"));
    Files.writeString(directory.resolve("plan"), token("plan"));
    Files.writeString(
        directory.resolve("depot.conf"),
        """
        dir = state
        seeds = 127.0.0.1:%1$s
        port = %1$s
        raft-port = %2$s
        partitions = 1
        single-copy = true
        nightly-at = %3$tR UTC
        nightly-question = {"k": 1, "name": "nightly"}
        readable-name = weekly
        secret-file = secret
        ingest-token-file = ingest
        plan-token-file = ${env:PLAN_FILE}
        """
            .formatted(port, raftPort, LocalTime.now(ZoneOffset.UTC).plusHours(12)));
    var builder = new ProcessBuilder(TestCluster.command("node", "--config", "depot.conf"));
    builder.environment().put("PLAN_FILE", "plan");
    builder.environment().put("DEPOT_ADMIN_TOKEN", token("admin"));
    builder.environment().put("DEPOT_READ_TOKEN", token("read"));
    builder.environment().put("DEPOT_EXPORT_TOKEN", token("export"));
    builder.environment().put("DEPOT_LOG", "debug");
    builder.environment().put("DEPOT_LIBRARY_LOG", "info");
    return builder.directory(directory.toFile());
  }

  private static String token(String holder) {
    return "not-to-be-shown-" + holder;
  }

  private static int status(int port, String holder, String method, String path)
      throws IOException {
    return status(port, holder, method, path, method.equals("PUT") ? "lat,lon\n1,2\n" : "");
  }

  private static int status(int port, String holder, String method, String path, String text)
      throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.ofString(text))
            .header("Content-Type", "text/csv")
            .header("Authorization", "Bearer " + token(holder))
            .timeout(TestCluster.TIMEOUT)
            .build();
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
