package depot.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailureLogsTest {
  @Test
  void aFailureQuotesAndKeepsTheLogs(@TempDir Path directory, @TempDir Path kept)
      throws IOException {
    Path cluster = Files.createDirectory(directory.resolve("cluster"));
    Files.writeString(
        cluster.resolve("node-00.log"), "first\n" + "more\n".repeat(99) + "the cause");
    Files.writeString(cluster.resolve("node-00" + ThreadDumps.SUFFIX), "first thread");

    Throwable failure = FailureLogs.withLogs(new IOException("refused"), List.of(directory), kept);

    assertThat(failure)
        .hasMessageContainingAll("refused", "the cause")
        .hasMessageNotContaining("first");
    assertThat(kept).isDirectoryRecursivelyContaining("glob:**node-00.log");
    assertThat(kept).isDirectoryRecursivelyContaining("glob:**node-00.threads");
  }
}
