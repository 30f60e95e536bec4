package depot.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @TempDir Path directory;

  @Test
  void theDemoPlansOnARealClusterAndLeavesOnlyThePlan() throws IOException, InterruptedException {
    Path temporary = Files.createDirectory(directory.resolve("temporary"));
    Path log = directory.resolve("demo.log");
    Process demo =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-ReduceAllocationMerges",
                "-Djava.io.tmpdir=" + temporary,
                "-jar",
                Path.of(System.getProperty("depot.root"), "service/target/depot.jar").toString(),
                "demo",
                "--points=200000",
                "--seconds=1")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(demo.waitFor(5, MINUTES)).isTrue();
    } finally {
      demo.destroy();
    }

    assertThat(Files.readString(log)).contains("2,000 sites for 200,000 drops", "Verified");
    assertThat(demo.exitValue()).isZero();
    assertThat(directory.resolve("demo-plan").toFile().list())
        .containsExactlyInAnyOrder(
            "plan.json", "certificate.csv", "sites.csv", "sites.geojson", "map.html");
    assertThat(temporary).isEmptyDirectory();
    assertThat(ProcessHandle.allProcesses())
        .noneMatch(
            process -> process.info().commandLine().orElse("").contains(temporary.toString()));
  }

  @Test
  void aSignalWhileTheClusterStopsLeavesNothingBehind() throws IOException, InterruptedException {
    Path temporary = Files.createDirectory(directory.resolve("temporary"));
    var command = new ArrayList<>(TestCluster.command("demo", "--points=20000", "--seconds=1"));
    command.add(1, "-Djava.io.tmpdir=" + temporary);
    Process demo =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    List<ProcessHandle> nodes = List.of();
    try (BufferedReader output = demo.inputReader()) {
      var lines = new ArrayList<String>();
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        lines.add(line);
        if (line.startsWith("2.")) {
          nodes = demo.children().toList();
        } else if (line.startsWith("5.")) {
          demo.toHandle().destroy();
        }
      }
      demo.waitFor();

      assertThat(lines).anyMatch(line -> line.startsWith("5."));
      assertThat(temporary).as("after %s", lines).isEmptyDirectory();
      assertThat(nodes).as("after %s", lines).hasSize(3).noneMatch(ProcessHandle::isAlive);
    } finally {
      nodes.forEach(ProcessHandle::destroyForcibly);
    }
  }
}
