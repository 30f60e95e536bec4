package depot.cli.drops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.cli.common.ExitCode;
import depot.cluster.TestCluster;
import depot.formats.PlanFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Real processes, with real pipes.
class InputFormatsIT {
  private static final Path FIXTURES =
      Path.of(System.getProperty("depot.root"), "service/src/test/resources/parquet");

  @TempDir Path root;

  @Test
  void plansFromAGzippedPipeAndSaysNothingElse() throws Exception {
    Path csv = FIXTURES.resolve("drops.csv");
    Path parquet = FIXTURES.resolve("duckdb-snappy.parquet");
    piped(
            gzip(Files.readAllBytes(csv)),
            "plan",
            "-",
            "-k",
            3,
            "--seconds",
            0,
            "--out",
            root.resolve("out"))
        .exits(0);
    piped(Files.readAllBytes(csv), "verify", root.resolve("out"), "-").exits(0);
    assertThat(piped(new byte[0], "verify", root.resolve("out"), parquet).exits(0).err().lines())
        .allMatch(line -> line.startsWith("Verifying"));
    piped(Files.readAllBytes(parquet), "verify", root.resolve("out"), "-")
        .complains("stdin: ", "pipe");
    piped("lat,lon\n1,x\n".getBytes(UTF_8), "verify", root.resolve("out"), "-")
        .complains("stdin:2: ");
  }

  @Test
  void ingestsEveryFormatOnceHoweverOftenItIsRunOrInterrupted() throws Exception {
    try (TestCluster cluster = TestCluster.up(root.resolve("cluster"), 3, 3, "--space", "geo")) {
      String url = "--url=" + cluster.url();
      String rejects = "--rejects=" + root.resolve("rejects.csv");
      String dealt = "--partition-column=region";
      byte[] rows = rows("oops");
      Path csv = Files.write(root.resolve("night.csv"), rows);
      Path parquet = FIXTURES.resolve("arrow-groups.parquet");

      piped(rows, "ingest", "-", dealt, url).complains("stdin:102: ", "'oops'");
      piped("lat,lon,region\n1,2,0\n1,2,3\n".getBytes(UTF_8), "ingest", "-", dealt, url, rejects)
          .exits(ExitCode.BAD_INPUT);
      CommandRun.depot("ingest", csv, dealt, "--partition=1", url).complains("--partition");
      assertThat(held(cluster)).isZero();

      String night = "--load=night";
      Process first = process("ingest", csv, night, dealt, rejects, url, "--parallel=1").start();
      try {
        Awaitility.await().atMost(TestCluster.TIMEOUT).until(() -> held(cluster) > 0);
      } finally {
        first.destroyForcibly().waitFor();
      }
      Path gzipped = Files.write(root.resolve("night.csv.gz"), gzip(rows));
      assertThat(CommandRun.depot("ingest", gzipped, night, dealt, rejects, url).exits(0).out())
          .contains("Set 1 bad row aside", "saved before");
      CommandRun.depot("ingest", parquet, "--load=groups", dealt, rejects, url).exits(0);
      assertThat(held(cluster)).isEqualTo(600_039);

      // A longer bad row moves every later row into another block of the file, but not of its load.
      assertThat(
              piped(rows("oops".repeat(50)), "ingest", "-", night, dealt, rejects, url)
                  .exits(0)
                  .out())
          .contains("No row was new");
      Files.write(csv, rows("40.5"));
      assertThat(CommandRun.depot("ingest", csv, dealt, url, night).exits(ExitCode.FAILED).err())
          .contains("has other rows than load");
      for (int run = 0; run < 2; run++) {
        piped(
                Files.readAllBytes(FIXTURES.resolve("geo-wkb.parquet")),
                "ingest",
                "-",
                "--partition=2",
                "--load=the same drops again",
                url)
            .exits(0);
      }
      assertThat(held(cluster)).isEqualTo(600_079);
    }
  }

  /// Three blocks' worth, of which the row on line 102 has the given latitude.
  private static byte[] rows(String latitude) {
    var csv = new StringBuilder("lat,lon,region\n");
    for (int row = 0; row < 600_000; row++) {
      csv.append(row == 100 ? latitude : "40." + row)
          .append(",-74.")
          .append(row % 977)
          .append(',')
          .append(row % 3)
          .append('\n');
    }
    return csv.toString().getBytes(UTF_8);
  }

  private long held(TestCluster cluster) {
    Path out = root.resolve("held");
    CommandRun run =
        CommandRun.ask("plan", "--url", cluster.url(), "-k", 1, "--seconds", 0, "--out", out);
    try {
      return run.err().contains("no drops") ? 0 : PlanFiles.read(out).coverage().drops();
    } catch (IOException e) {
      throw new AssertionError(run.toString(), e);
    }
  }

  @Test
  void aEuclideanClusterTakesProjectedFilesInTheirOwnUnits() throws IOException {
    Path mercator =
        Path.of(
            System.getProperty("depot.root"),
            "service/src/test/resources/planner/mercator.parquet");
    Path degrees = Files.writeString(root.resolve("degrees.csv"), "x,y\n10.5,60.5\n");
    try (var plane =
        TestCluster.up(root.resolve("plane"), 1, 2, "--single-copy", "--space=euclidean:2")) {
      String url = "--url=" + plane.url();
      CommandRun.depot("ingest", mercator, url, "--partition=0").exits(0);
      CommandRun.depot("ingest", degrees, url, "--partition=1").exits(0);

      assertThat(CommandRun.ask("score", mercator, url, "--only=0").exits(0).out())
          .containsPattern("radius +0(\\.0+)? ");
    }
  }

  private ProcessBuilder process(Object... arguments) {
    return new ProcessBuilder(
            TestCluster.command(Stream.of(arguments).map(String::valueOf).toArray(String[]::new)))
        .redirectOutput(root.resolve("stdout").toFile())
        .redirectError(root.resolve("stderr").toFile());
  }

  private CommandRun piped(byte[] input, Object... arguments)
      throws IOException, InterruptedException {
    Process process = process(arguments).start();
    try (var pipe = process.getOutputStream()) {
      pipe.write(input);
    }
    return new CommandRun(
        process.waitFor(),
        Files.readString(root.resolve("stdout")),
        Files.readString(root.resolve("stderr")));
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    return InputFormatsTest.gzip(new String(plain, UTF_8));
  }
}
