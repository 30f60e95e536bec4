package depot.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @TempDir Path directory;

  @Test
  void theDemoPlansOnARealClusterAndLeavesOnlyThePlan() throws IOException, InterruptedException {
    Path temporary = Files.createDirectory(directory.resolve("temporary"));
    Path log = directory.resolve("log");
    Process demo =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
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
}
