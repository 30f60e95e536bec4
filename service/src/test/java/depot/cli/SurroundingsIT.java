package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import depot.KnownBug;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Commands whose pipes, output, temporary directory or heap are not the usual ones.
class SurroundingsIT {
  private static final String FIXTURES = "\"$ROOT\"/service/src/test/resources/parquet/";

  @TempDir Path directory;

  @Test
  void sitesComeThroughAPipeThoughTheDropsHaveOtherColumns() throws Exception {
    Files.writeString(directory.resolve("0.csv"), "north,east\n1,1\n2,2\n");
    assertThat(
            depot(
                "-Xmx256m",
                "score <(printf 'lat,lon\\n1,1\\n') 0.csv --columns lat=north,lon=east"))
        .contains("exit 0");
  }

  @Test
  void aResultThatCannotBeWrittenIsAFailure() throws Exception {
    Files.writeString(directory.resolve("0.csv"), "lat,lon\n1,1\n");
    assertThat(depot("-Xmx256m", "score 0.csv 0.csv >/dev/full"))
        .contains("could not be written", "exit 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "zstd"})
  void aCodecThatCannotBeUnpackedIsNotBlamedOnTheFile(String codec) throws Exception {
    String plan = "plan %sduckdb-%s.parquet -k 1 --seconds 0 --out plan".formatted(FIXTURES, codec);
    assertThat(depot("-Djava.io.tmpdir=/dev/null/tmp", plan))
        .contains("java.io.tmpdir=DIR", "exit 1")
        .doesNotContain("damaged");
  }

  @Test
  void downNeedsNoTemporaryDirectory() throws Exception {
    assumeTrue(ProcessHandle.current().info().user().isPresent(), "this user has no name");
    Files.writeString(
        directory.resolve("cluster.json"),
        "{\"space\": \"geo\", \"partitions\": 1, \"shared\": [], \"nodes\": []}");
    assertThat(depot("-Djava.io.tmpdir=/dev/null/tmp", "down --dir .")).contains("exit 0");
  }

  @Test
  void aPageThatCannotFitTheHeapIsRefusedByName() throws Exception {
    assertThat(depot("-Xmx256m", "plan %shuge-page.parquet -k 1 --out plan".formatted(FIXTURES)))
        .contains("huge-page.parquet: one of its pages", "-Xmx", "exit 2");
    // Each of its four pages is within the limit, but their values alone take 1,220 MiB.
    String said =
        depot("-Xmx1300m", "plan %shuge-page.parquet -k 1 --out plan".formatted(FIXTURES));
    assertThat(said).contains("out of memory; allow more", "exit 1");
    KnownBug.expectFailure(
        "KL26", "out of memory", () -> assertThat(said).contains("huge-page.parquet: ", "exit 2"));
  }

  private String depot(String javaOption, String arguments)
      throws IOException, InterruptedException {
    var command = new ArrayList<>(TestCluster.command());
    command.add(1, javaOption);
    return new Shell(directory, Map.of("DEPOT", String.join("\n", command)))
        .run(
            """
            mapfile -t depot <<<"$DEPOT"
            code=0
            { "${depot[@]}" %s || code=$?; } 2>&1
            echo "exit $code"
            """
                .formatted(arguments));
  }
}
