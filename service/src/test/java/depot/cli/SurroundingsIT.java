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
  private static final String GENERATE =
      "generate courier --points 200000 --partitions 1 --seed 1 --out drops";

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

  @Test
  void aFullDiskIsNamed() throws Exception {
    Path drops = Files.createDirectory(directory.resolve("drops"));
    Files.createSymbolicLink(drops.resolve(".0.draft"), Path.of("/dev/full"));
    String said = depot("-Xmx256m", GENERATE);
    assertThat(said).contains("exit 1");
    KnownBug.expectFailure(
        "OP17", "to contain pattern", () -> assertThat(said).containsPattern("depot: .*drops"));
  }

  /// The draft is a pipe that nobody reads, so the command cannot finish first.
  @Test
  void aCommandThatIsTerminatedLeavesNoDraft() throws Exception {
    String said =
        new Shell(directory, Map.of("DEPOT", String.join("\n", TestCluster.command())))
            .run(
                """
                mapfile -t depot <<<"$DEPOT"
                mkdir drops
                mkfifo drops/.0.draft
                "${depot[@]}" %s &
                exec 3<drops/.0.draft
                kill -TERM $!
                wait $! || echo "exit $?"
                """
                    .formatted(GENERATE));
    assertThat(said).contains("exit 143");
    KnownBug.expectFailure(
        "OP18", ".0.draft", () -> assertThat(directory.resolve("drops")).isEmptyDirectory());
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
