package depot.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import depot.cli.Shell;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.cluster.TestCluster;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.Question;
import depot.runtime.Release;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// A real Prometheus scrapes a cluster, loads the example alerts and answers the dashboard's
/// queries.
class MonitoringIT {
  private static final Path DEPLOY =
      Path.of(System.getProperty("depot.root"), "deploy").toAbsolutePath();

  @TempDir Path directory;

  @Test
  void everyPanelHasDataAndThePlansFiguresAreTrue() throws IOException, InterruptedException {
    boolean installed =
        !new Shell(directory, Map.of()).run("command -v prometheus || true").isBlank();
    assumeTrue(installed || System.getenv("CI") != null, "no prometheus is on the PATH");
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 2, "--space", "geo");
        ClusterConnection connection = cluster.connect()) {
      cluster.split(0, 2);
      new PartitionClient(connection).save(1, "a", Points.of(Space.GEO, 1, 2, 3, 4, 5, 7));
      Plan plan = new PlanClient(connection).plan(Question.of(1, 0));
      assertThat(plan.steps().getFirst().slowestNode().orElseThrow().node()).isIn(cluster.nodes());
      assertThat(cluster.status().nodes())
          .allSatisfy(node -> assertThat(node.version()).contains(Release.VERSION));

      int port = freePort();
      Process prometheus = startPrometheus(cluster, port);
      String api = "http://127.0.0.1:" + port;
      try {
        List<String> queries =
            JsonMapper.shared()
                .readTree(DEPLOY.resolve("dashboard.json"))
                .findValuesAsString("expr");
        await()
            .atMost(TestCluster.TIMEOUT)
            .ignoreExceptions()
            .untilAsserted(() -> {
              assertThat(queries)
                  .isNotEmpty()
                  .allSatisfy(query -> assertThat(ask(api, query)).as(query).isNotEmpty());
              assertThat(value(api, "sum(depot_drops)")).isEqualTo(3);
              assertThat(value(api, "max(depot_groups)")).isEqualTo(5);
              assertThat(value(api, "sum(depot_replicas{phase='leading'})")).isEqualTo(5);
              assertThat(value(api, "depot_plan_radius")).isEqualTo(plan.radius());
              assertThat(value(api, "depot_plan_factor")).isEqualTo(plan.factor());
              assertThat(value(api, "sum(depot_status_state{state='healthy'})")).isEqualTo(1);
              assertThat(value(api, "sum(depot_status_missing_copies)")).isZero();
            });

        cluster.kill(cluster.nodes().getLast());
        await()
            .atMost(TestCluster.TIMEOUT)
            .untilAsserted(() -> {
              assertThat(value(api, "sum(depot_status_state{state='degraded'})")).isEqualTo(1);
              assertThat(value(api, "sum(depot_status_missing_copies)")).isGreaterThanOrEqualTo(3);
            });
      } finally {
        prometheus.destroyForcibly().waitFor();
      }
    }
  }

  private Process startPrometheus(TestCluster cluster, int port) throws IOException {
    List<String> targets =
        cluster.nodes().stream().map(node -> "'" + cluster.url(node).getAuthority() + "'").toList();
    Files.writeString(
        directory.resolve("prometheus.yml"),
        """
        rule_files: ['%s']
        scrape_configs: [{job_name: depot, scrape_interval: 1s, static_configs: [{targets: %s}]}]
        """
            .formatted(DEPLOY.resolve("alerts.yml"), targets));
    return new ProcessBuilder(
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            "--web.listen-address=127.0.0.1:" + port)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("prometheus.log").toFile())
        .start();
  }

  private static JsonNode ask(String api, String query) throws IOException {
    URI url = URI.create(api + "/api/v1/query?query=" + URLEncoder.encode(query, UTF_8));
    try (var reply = url.toURL().openStream()) {
      return JsonMapper.shared().readTree(reply).at("/data/result");
    }
  }

  private static double value(String api, String query) throws IOException {
    return Double.parseDouble(ask(api, query).at("/0/value/1").asString("NaN"));
  }

  private static int freePort() throws IOException {
    try (var socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }
}
