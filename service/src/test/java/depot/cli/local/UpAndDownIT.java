package depot.cli.local;

import static depot.cluster.TestCluster.depot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import depot.cli.Shell;
import depot.cluster.TestCluster;
import depot.cluster.membership.ClusterStatus;
import depot.geometry.Space;
import depot.raft.TcpRelay;
import depot.store.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `depot up` and `depot down` act on the cluster that was named, or say that they did not.
class UpAndDownIT {
  @TempDir private Path directory;

  private Path live() {
    return directory.resolve("live");
  }

  private TestCluster oneNode() throws IOException {
    return TestCluster.up(live(), 1, 1, "--single-copy");
  }

  @Test
  void aCopyOfTheDirectoryNeitherStartsNorStopsTheOriginal() throws Exception {
    try (var cluster = oneNode()) {
      Path copy = Files.createDirectory(directory.resolve("copy"));
      Files.copy(ClusterFile.file(live()), ClusterFile.file(copy));
      for (String command : List.of("up", "down")) {
        TestCluster.Run run = depot(command, "--dir", copy.toString());
        assertThat(run.err()).contains("describes the cluster in " + live().toRealPath());
        assertThat(run.exitCode()).isEqualTo(2);
      }
      assertThat(NodeProcesses.running(ClusterFile.read(live()))).hasSize(1);

      Path link = Files.createSymbolicLink(directory.resolve("link"), live());
      TestCluster.succeed("down", "--dir", link.toString());
      assertThat(NodeProcesses.running(ClusterFile.read(live()))).isEmpty();
    }
  }

  @Test
  void upRunsThisReleaseOnThisJdk() throws IOException {
    try (var cluster = oneNode()) {
      cluster.down();
      List<String> command = cluster.node("node-00").command();
      Path file = ClusterFile.file(live());
      Files.writeString(
          file,
          Files.readString(file)
              .replace(command.getFirst(), "/gone/bin/java")
              .replace(command.get(command.indexOf("-jar") + 1), "/gone/depot.jar"));

      cluster.upAgain();

      assertThat(cluster.node("node-00").command()).noneMatch(word -> word.startsWith("/gone"));
    }
  }

  @Test
  void aNodeThatCannotBeFoundFailsBothCommands() throws Exception {
    try (var cluster = oneNode()) {
      cluster.down();
      var command = new ArrayList<>(cluster.node("node-00").command());
      command.set(command.indexOf("--dir") + 1, cluster.node("node-00").dir() + "/.");
      Process node =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("log").toFile())
              .start();
      try (var connection = cluster.connect()) {
        // A client gives up within seconds on a node that has never listened.
        await()
            .atMost(TestCluster.TIMEOUT)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(() -> connection.getJson("/v1/status").has("state"));
        String before = Files.readString(ClusterFile.file(live()));
        for (String name : List.of("down", "up")) {
          TestCluster.Run run = depot(name, "--dir", live().toString());
          assertThat(run.err()).contains("node-00 is in use");
          assertThat(run.exitCode()).isOne();
        }
        assertThat(ClusterFile.file(live())).hasContent(before);
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void aStoppedClusterStartsThoughAPortIsTakenAfterItWasChecked() throws Exception {
    try (var cluster = oneNode();
        var intruder = new ServerSocket()) {
      cluster.down();
      var port =
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), cluster.node("node-00").raftPort());
      var shape =
          new LocalClusterSpec(
              1, 1, ClusterFile.read(live()).zoneCount(), Space.GEO, true, 0, List.of());

      // The first progress comes as the node's process is launched, long before it listens.
      ClusterFile moved =
          LocalCluster.up(
              live(),
              shape,
              _ -> {
                if (!intruder.isBound()) {
                  assertThatCode(() -> intruder.bind(port)).doesNotThrowAnyException();
                }
              });

      assertThat(moved.nodes().getFirst().raftPort()).isNotEqualTo(port.getPort());
      assertThat(NodeProcesses.running(moved)).hasSize(1);
    }
  }

  @Test
  void aClusterThatTakesThePortIsNotMistakenForThisOne() throws Exception {
    Path second = directory.resolve("second");
    try (var other = oneNode()) {
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), other.url().getPort());
      for (String start : List.of("its founding", "a later start")) {
        var relays = new ArrayList<TcpRelay>();
        try {
          ClusterFile own =
              LocalCluster.up(
                  second,
                  new LocalClusterSpec(1, 1, 1, Space.GEO, true, 0, List.of()),
                  _ -> {
                    if (relays.isEmpty()) {
                      assertThatCode(
                              () -> relays.add(new TcpRelay(firstPort(second), () -> address)))
                          .doesNotThrowAnyException();
                    }
                  });

          try (var connection = own.connect(TestCluster.TIMEOUT)) {
            assertThat(ClusterStatus.fetch(connection).identity())
                .as("the cluster at the URL after %s", start)
                .isNotEqualTo(other.status().identity());
          }
        } finally {
          LocalCluster.down(second);
          for (TcpRelay relay : relays) {
            relay.close();
          }
        }
      }
    }
  }

  private static int firstPort(Path cluster) throws IOException {
    return ClusterFile.read(cluster).nodes().getFirst().ports().getFirst();
  }

  /// A plan with no copy left keeps the cluster degraded for good, as a nearly full disk does.
  @Test
  void upReturnsWithAWarningIfTheClusterServesAndStaysDegraded() throws IOException {
    try (var cluster = oneNode()) {
      String url = cluster.url().toString();
      Path drops = Files.writeString(directory.resolve("0.csv"), "lat,lon\n1,2\n3,4\n");
      TestCluster.succeed("ingest", drops.toString(), "--url", url);
      String out = directory.resolve("plan").toString();
      TestCluster.succeed(
          "plan", "-k", "1", "--seconds", "20", "--factor", "3", "--url", url, "--out", out);
      cluster.down();
      DurableFiles.deleteTree(Path.of(cluster.node("node-00").dir(), "plans"));

      TestCluster.Run run = depot("up", "--dir", live().toString());

      assertThat(run.err()).contains("serves, but is degraded");
      assertThat(run.exitCode()).isZero();
      assertThat(NodeProcesses.running(ClusterFile.read(live()))).hasSize(1);
    }
  }

  @Test
  void oneNodeThatCannotStartDoesNotStopTheOthers() throws IOException {
    try (var cluster = TestCluster.up(live(), 3, 1)) {
      cluster.down();
      Files.createFile(Path.of(cluster.node("node-01").dir(), "owner"));

      assertThat(depot("up", "--dir", live().toString()).exitCode()).isOne();

      assertThat(NodeProcesses.running(ClusterFile.read(live())))
          .containsOnlyKeys("node-00", "node-02");
    }
  }

  @Test
  void twoCallsAtOnceFoundOneCluster() throws Exception {
    foundTwiceAtOnce("");
  }

  @Test
  void twoCallsAtOnceMakeOneSetOfCredentials() throws Exception {
    foundTwiceAtOnce("--secure");
  }

  private void foundTwiceAtOnce(String option) throws Exception {
    String up =
        "'%s' up --port 0 --nodes 1 --single-copy --dir live %s"
            .formatted(String.join("' '", TestCluster.command()), option);
    try {
      new Shell(directory, Map.of()).run("%1$s >first & %1$s >second; wait $!".formatted(up));

      assertThat(directory.resolve("first")).hasSameTextualContentAs(directory.resolve("second"));
      assertThat(NodeProcesses.running(ClusterFile.read(live()))).hasSize(1);
    } finally {
      LocalCluster.down(live());
    }
  }
}
