package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import depot.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// Runs the guide's examples, as they are written there.
@Execution(ExecutionMode.CONCURRENT)
class GuideIT {
  @TempDir private Path directory;

  @Test
  void theExamplesInCurlAndPythonSaveDropsAndGetPlans() throws IOException, InterruptedException {
    String absent =
        new Shell(directory, Map.of()).run("for tool in curl python3; do hash $tool || true; done");
    assumeTrue(absent.isEmpty(), absent);
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 2)) {
      var shell = new Shell(directory, Map.of("URL", cluster.url().toString()));

      shell.run(example("cluster.md", "From curl and Python", "sh"));
      assertThat(Files.readAllLines(directory.resolve("sites.csv"))).hasSize(1 + 2);

      Files.writeString(
          directory.resolve("example.py"), example("cluster.md", "From curl and Python", "python"));
      assertThat(shell.run("python3 -I -S example.py")).contains("3 sites reach 7 drops within");
    }
  }

  @Test
  void theExampleByRoadPlansAndVerifies() throws IOException, InterruptedException {
    var shell = new Shell(directory, Map.of());
    String launcher =
        "depot() { \"$JAVA_HOME/bin/java\" -XX:+UnlockDiagnosticVMOptions -XX:-ReduceAllocationMerges -jar \"$ROOT/service/target/depot.jar\" \"$@\"; }";

    String output =
        shell.run(
            launcher + "\nln -s \"$ROOT/docs\" docs\n" + example("roads.md", "A first plan", "sh"));

    assertThat(output)
        .contains("4 given sites", "Verified: each of 2,000 drops", " min ", "Assigned 2,000 rows");
  }

  private static String example(String page, String heading, String language) throws IOException {
    String guide = Files.readString(Shell.ROOT.resolve("docs/guide/" + page));
    var block =
        Pattern.compile("## " + heading + "\n.*?```" + language + "\n(.*?)```", Pattern.DOTALL)
            .matcher(guide);
    assertThat(block.find()).as("the guide has an example in %s", language).isTrue();
    return block.group(1);
  }
}
