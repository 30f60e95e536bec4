package depot.cluster.membership;

import static depot.cluster.TestCluster.depot;
import static depot.cluster.TestCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.cli.local.FreePorts;
import depot.client.ClusterConnection;
import depot.cluster.TestCluster;
import depot.cluster.TestCluster.Run;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// Forming a cluster, as it is done across machines, and what is refused.
@Execution(ExecutionMode.CONCURRENT)
class FormationIT {
  private static final String SECRET = "the-secret-of-the-cluster";

  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();
  private final int firstPort;

  FormationIT() throws IOException {
    firstPort = FreePorts.freeRun(0, 12, Set.of(), new Random());
  }

  @AfterEach
  void stop() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void oneCommandForEachNodeFormsAClusterThatNeedsItsSecret() throws IOException {
    Files.writeString(directory.resolve("secret"), SECRET + "\n");
    start(node(3, "--id d --machine north --roles data --home 1"));
    start(node(0, "--id a --machine north"));
    start(node(1, "--id b --machine south"));
    start(node(2, "--id c --machine east"));
    URI url = URI.create("http://127.0.0.1:" + firstPort);
    String noSeed = "http://127.0.0.1:" + (firstPort + 6);
    assertThat(depot("init", "--url", noSeed).err()).contains("401");
    assertThat(
            succeed(
                "init", "--url", noSeed, "--token-file", directory.resolve("secret").toString()))
        .contains("Founded cluster");

    try (var trusted = new ClusterConnection(List.of(url), Optional.of(SECRET), Duration.ZERO);
        var stranger = ClusterConnection.to(url)) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> {
            ClusterStatus status = ClusterStatus.fetch(trusted);
            assertThat(status.state()).isEqualTo("healthy");
            assertThat(status.partitions().get(1).leader()).contains("d");
            assertThat(status.partitions().get(1).replicas())
                .extracting(ClusterStatus.Copy::node)
                .containsOnly("d", "b", "c");
          });
      assertThatThrownBy(() -> ClusterStatus.fetch(stranger)).hasMessageContaining("401");
    }
    assertThat(
            succeed(
                "status",
                "--url",
                url.toString(),
                "--token-file",
                directory.resolve("secret").toString()))
        .contains("healthy", "north", "catalog");
    assertRefused(depot(node(4, "--id b")), "already running");
    assertRefused(depot(node(5, "--id f --space euclidean:3")), "the cluster has");
  }

  @Test
  void aNodeThatWaitsForItsSeedsServesTheMapsPageToAnyone() throws IOException {
    Files.writeString(directory.resolve("secret"), SECRET);
    start(node(0, "--id a"));
    URI url = URI.create("http://127.0.0.1:%s/".formatted(firstPort));

    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(url.toURL().openStream()).isNotEmpty());
  }

  @Test
  void aNodeWithoutASecretStaysOnLoopback() throws IOException {
    assertRefused(
        depot("node", "--dir", directory.toString(), "--seeds", "127.0.0.1", "--bind", "0.0.0.0"),
        "without a cluster secret");
  }

  @Test
  void oneNodeNeedsAnExplicitFlagAndThenServesAndRestarts() throws IOException {
    assertRefused(depot("up", "--nodes", "1", "--dir", directory.toString()), "--single-copy");

    try (var cluster = TestCluster.up(directory, 1, 2, "--single-copy")) {
      var deliveries = new AcknowledgedBatches(cluster, 2);
      deliveries.saveRound();
      cluster.down();
      assertRefused(
          depot("up", "--partitions", "3", "--dir", directory.toString()), "holds a cluster of");
      cluster.upAgain();
      deliveries.assertNothingIsLost();
      assertThat(cluster.send("node-00", "GET", "/metrics", "").body())
          .contains(
              "depot_ready 1", "depot_replicas{phase=\"leading\"} 3", "depot_http_requests_total");
    }
  }

  private String[] node(int number, String options) {
    String line =
        "node --port %s --seeds 127.0.0.1:%s,127.0.0.1:%s,127.0.0.1:%s --partitions 2 --nodes 4 %s"
            .formatted(firstPort + 2 * number, firstPort, firstPort + 2, firstPort + 4, options);
    var arguments = new ArrayList<>(List.of(line.split(" ", -1)));
    arguments.addAll(List.of("--dir", directory.resolve("node" + number).toString()));
    arguments.addAll(List.of("--secret-file", directory.resolve("secret").toString()));
    return arguments.toArray(String[]::new);
  }

  private void start(String... arguments) throws IOException {
    var log = Redirect.appendTo(directory.resolve("nodes.log").toFile());
    processes.add(
        new ProcessBuilder(TestCluster.command(arguments))
            .redirectErrorStream(true)
            .redirectOutput(log)
            .start());
  }

  private static void assertRefused(Run run, String reason) {
    assertThat(run.err()).contains(reason);
    assertThat(run.exitCode()).isEqualTo(2);
  }
}
