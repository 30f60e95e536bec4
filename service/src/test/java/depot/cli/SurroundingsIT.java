package depot.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    assertThat(depot("-Xmx1300m", "plan %shuge-page.parquet -k 1 --out plan".formatted(FIXTURES)))
        .contains("huge-page.parquet: one of its pages", "-Xmx", "exit 2");
  }

  /// Each link is made by the process that then becomes the command, as drafts bear its id.
  @ParameterizedTest
  @CsvSource({
    "drops/.0.draft, " + GENERATE,
    "drops/.sites.csv.$$.draft, plan 0.csv -k 1 --seconds 0 --out drops",
    "drops/curve.svg, 'plan 0.csv -k 1,2 --seconds 0 --out drops'",
    "drops/.a.csv.$$.draft, assign plan 0.csv --out drops/a.csv",
    "drops/bad.csv, plan 0.csv -k 1 --seconds 0 --out other --rejects drops/bad.csv"
  })
  void aFullDiskIsNamed(String full, String arguments) throws Exception {
    Files.createDirectory(directory.resolve("drops"));
    planOverTwoDrops();
    assertThat(
            run("%s 2>&1 || echo \"exit $?\"".formatted(after("ln -s /dev/full", full, arguments))))
        .containsPattern("depot: drops/.*: No space left")
        .contains("exit 1");
  }

  /// The limit on a file's size stands in for a full disk.
  @Test
  void aFullTemporaryDirectoryIsNamed() throws Exception {
    Files.createDirectory(directory.resolve("spool"));
    planOverTwoDrops();
    String said =
        run(
            """
            (echo lat,lon; seq -f '1,0.%g' 100000) | (
              ulimit -f 100
              "${depot[0]}" -Djava.io.tmpdir=spool "${depot[@]:1}" assign plan - --out a.csv
            ) 2>&1 || echo "exit $?"
            """);
    assertThat(said).containsPattern("depot: spool/.*: File too large").contains("exit 1");
  }

  /// The draft is a pipe that nobody reads, so the command cannot finish first.
  @ParameterizedTest
  @CsvSource({
    "drops/.0.draft, " + GENERATE,
    "drops/.a.csv.$$.draft, assign plan many.csv --out drops/a.csv",
    "drops/.map.html.$$.draft, plan 0.csv -k 1 --seconds 0 --out drops"
  })
  void aCommandThatIsTerminatedLeavesNoDraft(String draft, String arguments) throws Exception {
    Files.createDirectory(directory.resolve("drops"));
    Files.writeString(directory.resolve("many.csv"), "lat,lon\n" + "1,1\n".repeat(200_000));
    planOverTwoDrops();
    String said =
        run(
            """
            %s &
            until [[ -p %2$s ]]; do sleep 0.1; done
            exec 3<%2$s
            kill -TERM $!
            wait $! || echo "exit $?"
            """
                .formatted(after("mkfifo", draft, arguments), draft.replace("$$", "$!")));
    assertThat(said).contains("exit 143");
    assertThat(directory.resolve("drops")).isEmptyDirectory();
  }

  /// The stand-in for a node has room again at the tenth try. An erasure is counted, and then made.
  @Test
  void aCommandThatKeepsBeingRefusedSaysWhyWhileItRetries() throws Exception {
    var tries = new AtomicInteger();
    String said =
        eraseInStandIn(() ->
            tries.incrementAndGet() < 10
                ? "{\"status\": 503, \"detail\": \"the disk is full\"}"
                : tries.get() <= 11
                    ? "{\"partition\": 0, \"version\": 2, \"removed\": 1}"
                    : "{\"done\": true, \"activity\": \"\"}");
    assertThat(said).containsOnlyOnce("the disk is full").contains("Erased 1 drop", "exit 0");
  }

  @ParameterizedTest
  @CsvSource({
    "no such location, exit 1",
    "there is nothing at /v1/admin/backup-jobs/a, exit 1",
    "this cluster keeps no backups, exit 0"
  })
  void onlyANodesOwn404MeansThatNoBackupHasTheErasedDrops(String detail, String exit)
      throws Exception {
    var puts = new AtomicInteger();
    String said =
        eraseInStandIn(() ->
            puts.incrementAndGet() <= 2
                ? "{\"partition\": 0, \"version\": 2, \"removed\": 1}"
                : "{\"status\": 404, \"detail\": \"%s\"}".formatted(detail));
    assertThat(said).contains(exit);
  }

  @ParameterizedTest
  @ValueSource(strings = {"status", "status --json", "backups take"})
  void aStatusThatIsNotANodesIsRefused(String command) throws Exception {
    assertThat(askStandIn(command, _ -> "{}")).contains("not a node's answer", "exit 1");
  }

  @Test
  void aMistakenNodeOptionIsNotKeptForTheNextUp() throws Exception {
    String up = "up --dir cluster --nodes 1 --single-copy --port 0 -- --bogus";
    assertThat(depot("-Xmx256m", up)).contains("--bogus", "exit 1");
    assertThat(directory.resolve("cluster/cluster.json")).doesNotExist();
  }

  private String eraseInStandIn(Supplier<String> replyToPut)
      throws IOException, InterruptedException {
    Files.writeString(
        directory.resolve("area.geojson"),
        "{\"type\": \"Polygon\", \"coordinates\": [[[0, 0], [1, 0], [1, 1], [0, 0]]]}");
    return askStandIn(
        "erase --within area.geojson",
        method ->
            method.equals("GET") ? "{\"space\": \"geo\", \"partitions\": 1}" : replyToPut.get());
  }

  private String askStandIn(String arguments, UnaryOperator<String> replyByMethod)
      throws IOException, InterruptedException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            var _ = exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().set("Depot-Identity", new UUID(1, 1).toString());
            String json = replyByMethod.apply(exchange.getRequestMethod());
            int status = json.contains("503") ? 503 : json.contains("404") ? 404 : 200;
            boolean refusal = status != 200;
            exchange
                .getResponseHeaders()
                .set("Content-Type", refusal ? "application/problem+json" : "application/json");
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(json.getBytes(UTF_8));
          }
        });
    node.start();
    try {
      return depot(
          "-Xmx256m", arguments + " --url http://127.0.0.1:" + node.getAddress().getPort());
    } finally {
      node.stop(0);
    }
  }

  private void planOverTwoDrops() throws IOException {
    Path drops = Files.writeString(directory.resolve("0.csv"), "lat,lon\n1,1\n2,2\n");
    CommandRun.depot("plan", drops, "-k=1", "--seconds=0", "--out", directory.resolve("plan"))
        .exits(0);
  }

  /// A process that does something to a file, and then becomes the command.
  private static String after(String action, String file, String arguments) {
    return "bash -c '%s %s && exec \"$@\"' - \"${depot[@]}\" %s".formatted(action, file, arguments);
  }

  private String run(String script) throws IOException, InterruptedException {
    return new Shell(directory, Map.of("DEPOT", String.join("\n", TestCluster.command())))
        .run("mapfile -t depot <<<\"$DEPOT\"\n" + script);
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
