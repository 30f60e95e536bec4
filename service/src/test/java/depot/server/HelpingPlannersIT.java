package depot.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cli.local.ClusterFile;
import depot.cli.local.NodeProcesses;
import depot.cluster.TestCluster;
import depot.cluster.jobs.PlanJobServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Three real planners that help each other. Every plan is verified against the cluster's drops.
class HelpingPlannersIT {
  private static final String ASKED = "node-00";
  private static final String FIRST = "node-02";
  private static final String SUCCESSOR = "node-03";
  private static final String THIRD = "node-04";

  @TempDir Path directory;

  @Test
  void aPlanHasTheHelpersResultsThoughItsPlannerIsKilled() throws Exception {
    try (TestCluster cluster = TestCluster.up(directory.resolve("cluster"), 5, 2)) {
      for (String planner : List.of(FIRST, SUCCESSOR, THIRD)) {
        restartWithOwnCores(cluster, planner);
        cluster.awaitHealthy();
      }
      String url = cluster.url(ASKED).toString();
      TestCluster.succeed(
          "generate", "courier", "--points", "50000", "--partitions", "2", "--url", url);

      planAndVerify(url, "whole");
      await()
          .untilAsserted(() ->
              assertThat(log(cluster, FIRST))
                  .containsPattern("Timeline of request .*node-03 radius .*published")
                  .containsPattern("Timeline of request .*node-04 radius .*published"));

      var second = new FutureTask<>(() -> planAndVerify(url, "taken-over"));
      Thread.startVirtualThread(second);

      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> log(cluster, SUCCESSOR).split("Helping with request", -1).length > 2);
      cluster.kill(FIRST);
      second.get();

      await()
          .untilAsserted(() ->
              assertThat(log(cluster, SUCCESSOR))
                  .containsPattern("Timeline of request .*take over.*published")
                  .containsPattern("Timeline of request .*node-04 radius .*published"));
    }
  }

  private static void restartWithOwnCores(TestCluster cluster, String id) throws IOException {
    ClusterFile.Entry node = cluster.node(id);
    var command = new ArrayList<>(node.command());
    command.add(command.indexOf("-jar"), "-D%s=true".formatted(PlanJobServer.OWN_CORES_PROPERTY));
    cluster.kill(id);
    NodeProcesses.start(
        new ClusterFile.Entry(
            id, node.url(), node.raftPort(), node.pid(), node.dir(), node.log(), command));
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
