package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.TestCluster;
import depot.cluster.catalog.FormatLevels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// The disks, the backup and the plan that each released format level stored open whole.
/// `lab/store-sample` made the samples with the builds of those levels. They never change.
@Execution(ExecutionMode.CONCURRENT)
@ParameterizedClass(name = "level {0}")
@MethodSource("releasedLevels")
class StoredSamplesIT {
  private static final String MONDAY = "/v1/partitions/1/batches/monday";
  private static final String MONDAYS_DROPS = "[[64.8, -147.7]]";

  @Parameter int level;
  @TempDir private Path directory;

  static IntStream releasedLevels() {
    return IntStream.rangeClosed(FormatLevels.FIRST, FormatLevels.FULLER_RECORDS);
  }

  @BeforeEach
  void unpack() throws IOException, InterruptedException {
    new Shell(directory, Map.of("LEVEL", Integer.toString(level)))
        .run(
            """
            tar -xJf "$ROOT/service/src/test/resources/stored/level-$LEVEL.tar.xz" --no-same-owner
            sed -i "s#SAMPLE#$PWD#g" cluster/cluster.json
            """);
  }

  @Test
  void thePlanIsStillTrueOfItsDrops() throws IOException {
    assertThat(verifyAgainstTheFiles("plan")).contains("80,601 drops");
  }

  @Test
  void theDisksHoldEveryDropReceiptAndPlan() throws IOException {
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 2)) {
      cluster.awaitStatus(status -> {
        assertThat(status.state()).isEqualTo("healthy");
        assertThat(status.formatLevel()).isEqualTo(FormatLevels.supported().newest());
      });

      assertThat(json(cluster.send("node-00", "PUT", MONDAY, MONDAYS_DROPS).body()))
          .isEqualTo(json(Files.readString(directory.resolve("receipt.json"))));
      assertHoldsEachDropOnce(cluster);
      TestCluster.succeed("verify", path("plan"), "--url=" + cluster.url());
      JsonNode first =
          json(cluster.send("node-01", "GET", "/v1/plans/latest?name=first", "").body());
      assertThat(first.path("sites")).hasSize(3);
      JsonNode tonight = json(Files.readString(directory.resolve("tonight/plan.json")));
      assertThat(tonight.path("movement").path("fromPlan").asInt()).as("its start").isEqualTo(2);
    }
  }

  @Test
  void theBackupHoldsEveryDropAndReceipt() throws IOException {
    try (var cluster = TestCluster.up(directory.resolve("new"), 1, 2, "--single-copy")) {
      TestCluster.succeed("restore", path("backup"), "--url=" + cluster.url());

      assertThat(cluster.send("node-00", "PUT", MONDAY, MONDAYS_DROPS).headers().map())
          .containsKey("idempotent-replayed");
      assertHoldsEachDropOnce(cluster);
    }
  }

  /// Sends the sample's load again, and holds a new plan against the sample's drops.
  private void assertHoldsEachDropOnce(TestCluster cluster) throws IOException {
    String url = "--url=" + cluster.url();
    TestCluster.succeed("ingest", path("load/0.csv"), path("load/1.csv"), "--load=night", url);
    TestCluster.succeed(
        "plan", url, "-k=10", "--seconds=1", "--name=nightly", "--out=" + path("tonight"));
    assertThat(verifyAgainstTheFiles("tonight")).contains("80,601 drops");
  }

  private String verifyAgainstTheFiles(String plan) throws IOException {
    return TestCluster.succeed("verify", path(plan), path("drops/0.csv"), path("drops/1.csv"));
  }

  private String path(String name) {
    return directory.resolve(name).toString();
  }

  private static JsonNode json(String text) {
    return JsonMapper.shared().readTree(text);
  }
}
