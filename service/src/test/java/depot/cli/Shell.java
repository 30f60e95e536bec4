package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.local.NodeProcesses;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/// Runs scripts as a user would, with the repository in `$ROOT`.
public record Shell(Path directory, Map<String, String> variables) {
  static final Path ROOT = Path.of(System.getProperty("depot.root")).toAbsolutePath();

  /// The output of a script, every line of which must succeed.
  public String run(String script) throws IOException, InterruptedException {
    return run(script, TestCluster.TIMEOUT);
  }

  /// The same for a script that runs a command with a long timeout of its own.
  public String run(String script, Duration timeout) throws IOException, InterruptedException {
    Path output = Files.createTempFile(directory, "output", ".txt");
    var builder =
        new ProcessBuilder(
            NodeProcesses.inOwnSession(List.of("bash", "-e", "-o", "pipefail", "-c", script)));
    builder.environment().putAll(variables);
    builder.environment().put("ROOT", ROOT.toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("no_proxy", "127.0.0.1");
    builder.directory(directory.toFile()).redirectErrorStream(true).redirectOutput(output.toFile());
    Process process = builder.start();
    try {
      boolean succeeded = process.waitFor(timeout) && process.exitValue() == 0;
      assertThat(succeeded).as("%s%n%s", script, Files.readString(output)).isTrue();
      return Files.readString(output);
    } finally {
      process.destroyForcibly();
    }
  }
}
