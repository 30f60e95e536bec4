package depot.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cli.local.ClusterFile;
import depot.cluster.TestCluster;
import depot.cluster.jobs.PlanJobServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Three real planners that help each other. Every plan is verified against the cluster's drops.
class HelpingPlannersIT {
  private static final String ASKED = "node-02";

  @TempDir Path directory;

  @Test
  void aPlanHasTheHelpersResultsThoughItsPlannerIsKilled() throws Exception {
    try (TestCluster cluster = TestCluster.up(directory.resolve("cluster"), 3, 2)) {
      Path file = ClusterFile.file(directory.resolve("cluster"));
      cluster.killAll();
      Files.writeString(
          file,
          Files.readString(file)
              .replace(
                  "\"-jar\"",
                  "\"-D%s=true\", \"-jar\"".formatted(PlanJobServer.OWN_CORES_PROPERTY)));
      cluster.upAgain();
      String url = cluster.url(ASKED).toString();
      TestCluster.succeed(
          "generate", "courier", "--points", "50000", "--partitions", "2", "--url", url);

      planAndVerify(url, "whole");
      await()
          .untilAsserted(() ->
              assertThat(log(cluster, "node-00"))
                  .containsPattern("Timeline of request .*node-01 radius .*published")
                  .containsPattern("Timeline of request .*node-02 radius .*published"));

      var second = new FutureTask<>(() -> planAndVerify(url, "taken-over"));
      Thread.startVirtualThread(second);
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.send(ASKED, "GET", "/v1/requests", "").body().contains("running"));
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> log(cluster, "node-01").split("Helping with request", -1).length > 2);
      cluster.kill("node-00");
      second.get();

      await()
          .untilAsserted(() ->
              assertThat(log(cluster, "node-01"))
                  .containsPattern("Timeline of request .*take over.*published")
                  .containsPattern("Timeline of request .*node-02 radius .*published"));
    }
  }

  private String planAndVerify(String url, String name) throws IOException {
    String out = directory.resolve(name).toString();
    TestCluster.succeed(
        "plan",
        "--url",
        url,
        "-k",
        "100",
        "--seconds",
        "15",
        "--threads",
        "1",
        "--fresh",
        "--out",
        out);
    return TestCluster.succeed("verify", out, "--url", url);
  }

  private static String log(TestCluster cluster, String node) throws IOException {
    return Files.readString(Path.of(cluster.node(node).log()));
  }
}
