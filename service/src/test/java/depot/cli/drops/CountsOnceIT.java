package depot.cli.drops;

import static depot.cli.CommandRun.depot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import depot.cli.CommandRun;
import depot.cli.Shell;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.RowHasher;
import depot.cluster.TestCluster;
import depot.formats.DropCsv;
import depot.formats.LoadJson;
import depot.formats.RequestIntegrity;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.LoadManifest;
import depot.load.LoadTerms;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/// The same rows count once, whichever client sends them and with whatever options, and no part of
/// a request that saves them is ignored. Each test has a partition of its own.
class CountsOnceIT {
  private static final AtomicInteger NEXT_PARTITION = new AtomicInteger();
  private static final Points ROWS = Points.of(Space.GEO, 40.1, 10.1, 41.2, 11.2, 42.3, 12.3);
  private static final String ODD_ROWS =
      """
      lat,lon,kg,n,day
      40.1,10.1,2,1,2026-12-05
      41.2,11.2,0,2,2026-12-05
      42.3,12.3,2,1,1900-01-01
      43.4,13.4,2,1,2026-11-30
      """;
  private static final String[] NAMED_CSV = {"Content-Type", "application/vnd.depot.drops+csv"};

  @TempDir static Path root;
  private static TestCluster cluster;
  private static ClusterConnection connection;

  private final int partition = NEXT_PARTITION.getAndIncrement();

  enum Client {
    COMMAND,
    PYTHON,
    JAVA,
    HTTP
  }

  @BeforeAll
  static void start() throws IOException {
    Path area = Files.writeString(root.resolve("area.geojson"), box(-180, 0, 180, 80));
    cluster =
        TestCluster.up(
            root.resolve("cluster"), 1, 40, "--single-copy", "--", "--allowed-area=" + area);
    connection = cluster.connect();
  }

  @AfterAll
  static void stop() throws IOException {
    connection.close();
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void noClientBeginsANamedLoadAgainWithoutItsName(Client client) throws Exception {
    interrupt("monday", ROWS);
    assertThat(send(client, ROWS)).as("beside their unfinished load").contains("'monday'");
    assertThat(held()).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void afterTheFirstLoadNoClientSavesRowsWithoutAName(Client client) throws Exception {
    send(client, ROWS);
    assertThat(send(Client.COMMAND, ROWS)).contains("saved already");
    assertThat(send(client, ROWS)).containsPattern("already|\"state\": ?\"complete");

    for (Points other : List.of(mapped(ROWS, it -> (float) it), ROWS.select(1, 2))) {
      assertThat(send(client, other)).contains("other rows");
    }
    assertThat(held()).isEqualTo(3);
  }

  /// Releases before 0.4.0 gave such an id to a load that had no name.
  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON", "JAVA"})
  void aLoadUnderItsHashIsResumedAndCountsOnce(Client client) throws Exception {
    interrupt(manifestOf(ROWS).sha256().substring(0, 32), ROWS);

    send(client, ROWS);

    assertThat(held()).isEqualTo(3);
    assertThat(send(client, ROWS)).contains("already");
    assertThat(send(client, mapped(ROWS, Math::nextUp))).contains("only its first load");
    assertThat(held()).isEqualTo(3);
    run("retract", new String(DropCsv.write(ROWS), UTF_8), "--partition=" + partition).exits(0);
    assertThat(held()).isZero();
  }

  @Test
  void anIdThatIsOnlyAHashIsNoName() throws Exception {
    send(Client.COMMAND, ROWS);
    LoadManifest manifest = manifestOf(ROWS);
    String fingerprinted =
        LoadJson.write(manifest)
            .set("fingerprints", JsonMapper.shared().createArrayNode().add("a".repeat(32)))
            .toString();

    assertThat(
            put("loads/" + manifest.sha256().substring(0, 32), LoadJson.write(manifest).toString())
                .body())
        .contains("409", "only its first load");
    assertThat(put("loads/" + "b".repeat(32), fingerprinted).body())
        .contains("409", "only its first load");
  }

  /// Only these two have all the rows before they send any, and know the allowed area.
  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON"})
  void aClientThatHasAllTheRowsChecksThemFirst(Client client) throws Exception {
    interrupt(manifestOf(ROWS).id(), ROWS);
    assertThat(send(client, ROWS.concat(ROWS.select(0)))).contains("other rows");
    Points stray = ROWS.select(new int[70_000]).concat(Points.of(Space.GEO, -5, 0));
    assertThat(send(client, stray)).contains("allowed area");
    assertThat(held()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--weight-column=kg",
        "--count-column=n",
        "--date-column=day",
        "--date-column=day --period=2026-12-01..2026-12-31"
      })
  void aFileCountsOnceThoughAnOptionChangesItsRows(String options) throws IOException {
    ingest(ODD_ROWS).exits(0);
    assertThat(ingest(ODD_ROWS, options.split(" ", -1)).exits(1).err()).contains("other rows");
    assertThat(held()).isEqualTo(4);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON", "JAVA"})
  void aLoadThatItsPartitionCannotTakeIsNotOpened(Client client) throws Exception {
    put("batches/heavy?weightColumn=kg", "lat,lon,kg\n1,1,399999932000\n", NAMED_CSV);

    assertThat(send(client, ROWS.select(new int[70_000]))).contains("was not opened");
    assertThat(new LoadClient(connection).listOpen(OptionalInt.of(partition))).isEmpty();
    assertThat(held()).isOne();
  }

  private static Points mapped(Points places, DoubleUnaryOperator change) {
    return new Points(places.space(), Arrays.stream(places.coordinates()).map(change).toArray());
  }

  @Test
  void aPartitionsShareOfAFileDoesNotCountAgainByItself() throws Exception {
    int other = NEXT_PARTITION.getAndIncrement();
    String text = "lat,lon,p\n1,2,%1$s\n3,4,%1$s\n5,6,%2$s\n".formatted(partition, other);
    run("ingest", text, "--partition-column=p").exits(0);

    assertThat(send(Client.HTTP, Points.of(Space.GEO, 1, 2, 3, 4))).contains("complete");
    assertThat(held()).isEqualTo(2);
  }

  @Test
  void aPartOfAnExportDoesNotCountAgainToOtherDigits() throws IOException {
    Path second = Files.writeString(root.resolve("second.csv"), "lat,lon\n5,6\n");
    ingest("lat,lon\n1.1,2.2\n", second.toString(), "--period=2026-12-01..2026-12-31").exits(0);

    assertThat(ingest("lat,lon\n1.1000000000001,2.2\n").exits(1).err()).contains("other rows");
    assertThat(held()).isEqualTo(2);
  }

  @Test
  void aFileThatOnePartitionRefusesLeavesNoLoadOpenInAnother() throws IOException {
    int other = NEXT_PARTITION.getAndIncrement();
    String text = "lat,lon,kg,p\n1,2,5,%s\n3,4,0,%s\n".formatted(partition, other);
    run("ingest", text, "--partition-column=p", "--weight-column=kg").exits(0);

    run("ingest", text, "--partition-column=p").exits(1);

    assertThat(new LoadClient(connection).listOpen(OptionalInt.of(other))).isEmpty();
    assertThat(held()).isOne();
  }

  /// UL12. An ingestion has opened its load in one partition, and its other opening is late.
  @Test
  void aRetractionAlsoStopsTheLoadsThatAreNotOpenYet() throws IOException {
    int other = NEXT_PARTITION.getAndIncrement();
    var manifest =
        new LoadManifest("wrong", 1, 1, manifestOf(Points.of(Space.GEO, 1, 2)).sha256(), false);
    var loads = new LoadClient(connection);
    loads.open(partition, manifest);
    String text = "lat,lon,p\n1,2,%s\n1,2,%s\n".formatted(partition, other);
    run("retract", text, "--partition-column=p", "--load=wrong").exits(0);
    assertThatThrownBy(() -> loads.open(other, manifest)).hasMessageContaining("was retracted");
  }

  @Test
  void aSavedBatchKeepsItsAnswerOutsideALaterArea() throws IOException {
    String body = "lat,lon,kg\n79,10,5\n";
    List<String> batches = List.of("a", "b?weightColumn=kg", "c?date=2026-12-01");
    var answers = new ArrayList<String>();
    for (String id : batches) {
      // So they are in shard 0, a child and a grandchild.
      if (!answers.isEmpty()) {
        cluster.split(partition, 1 << answers.size());
      }
      answers.add(put("batches/" + id, body, NAMED_CSV).body());
    }
    cluster.down();
    Files.writeString(root.resolve("area.geojson"), box(-180, 0, 180, 70));
    cluster.upAgain();

    assertThat(held()).isEqualTo(3);
    assertThat(put("batches/d", body, NAMED_CSV).body()).contains("allowed area");
    assertThat(batches).map(id -> put("batches/" + id, body, NAMED_CSV).body()).isEqualTo(answers);
  }

  @Test
  void noPartOfARequestToSaveIsIgnored() throws IOException {
    String manifest = "{\"rows\":1,\"sha256\":\"" + "0".repeat(64) + "\",";
    for (HttpResponse<String> reply :
        List.of(
            put("batches/a?dryRun=true", "[[1,2]]"),
            put("batches/a?countColumn=n", "lat,lon,n\n1,2,7\n", NAMED_CSV),
            put("batches/a", "lat,lon,drops\n1,2,500\n"),
            put("batches/a", "{\"columns\":[\"lon\",\"lat\"],\"drops\":[[1,2]]}"),
            put("batches/a", "{\"drops\":[[1,2]],\"weights\":[5]}"),
            put("batches/a", "{\"drops\":[[1,2]],\"date\":\"2026-12-01\"}"),
            put("batches/a", "[[1,2]]", "Content-Digest", "sha-512=:AA==:"),
            put("loads/a", manifest + "\"Period\":\"2026-01-01..2026-01-31\"}"))) {
      assertThat(reply.statusCode()).as("%s: %s", reply.uri(), reply.body()).isEqualTo(400);
    }
    String digest = RequestIntegrity.digest(new byte[0]).replace("sha-", "SHA-");
    assertThat(put("batches/a", "[[1,2]]", "Content-Digest", digest).statusCode()).isEqualTo(408);
    assertThat(held()).isZero();

    String saved = put("batches/a", "{\"source\":\"van 7\",\"drops\":[[1,2]]}").body();
    assertThat(put("batches/a?trace=1", "{\"drops\":[[1,2]],\"weights\":[5]}").body())
        .isEqualTo(saved);
    assertThat(held()).isOne();
  }

  @Test
  void everyRouteThatChangesSomethingRefusesAnUnknownParameter() {
    JsonMapper.shared()
        .readTree(call("GET", "/openapi.json", "").body())
        .path("paths")
        .forEachEntry((pattern, methods) ->
            Stream.of("put", "post", "delete")
                .filter(methods::has)
                .forEach(method -> {
                  String path = pattern.replace("{p}", "" + partition).replaceAll("\\{\\w+}", "1");
                  String body =
                      path.contains("erasures")
                          ? box(0, 0, 1, 1)
                          : path.contains("batches") ? "[[1,2]]" : "{\"partitions\":[0]}";
                  assertThat(
                          call(method.toUpperCase(Locale.ROOT), path + "?dry_run=1", body).body())
                      .as("%s %s", method, pattern)
                      .contains("400", "dry_run");
                }));
  }

  @Test
  void anErasureWithAnEdgeAtLongitude180TakesTheDropsAtMinus180() throws IOException {
    put("batches/a", "[[5,180],[5,-180],[5,-179],[11,-180]]");

    String answer = put("erasures/e", box(170, 0, 180, 10)).body();

    assertThat(answer).containsPattern("\"removed\": ?2");
    assertThat(put("erasures/e", box(170, 0, 180, 10)).body()).isEqualTo(answer);
    assertThat(held()).isEqualTo(2);
  }

  /// Sends rows with no name, and returns what the client says of a refusal.
  private String send(Client client, Points rows) throws Exception {
    String csv = new String(DropCsv.write(rows), UTF_8);
    LoadManifest manifest = manifestOf(rows);
    return switch (client) {
      case COMMAND -> ingest(csv).err();
      case PYTHON -> python(csv);
      case JAVA -> {
        try {
          yield ""
              + new LoadClient(connection).ingest(partition, Drops.of(rows), LoadTerms.UNNAMED);
        } catch (IOException refusal) {
          yield refusal.toString();
        }
      }
      case HTTP ->
          put("loads/" + manifest.id(), LoadJson.write(manifest).toString()).body()
              + put("loads/" + manifest.id() + "/batches/0", csv).body();
    };
  }

  private String python(String csv) throws Exception {
    Files.writeString(root.resolve("rows.csv"), csv);
    String output =
        new Shell(root, Map.of())
            .run(
                """
                for python in python3 /usr/bin/python3; do
                  $python -c 'import numpy' 2>/dev/null || continue
                  PYTHONPATH="$ROOT/python/src" $python -B -c '
                import depot, numpy
                rows = numpy.loadtxt("rows.csv", delimiter=",", skiprows=1, ndmin=2)
                try: print(depot.Cluster("%s").ingest(rows, %s))
                except depot.DepotError as refusal: print(refusal)'
                  break
                done
                """
                    .formatted(cluster.url(), partition));
    assumeTrue(!output.isBlank() || System.getenv("CI") != null, "no Python has numpy");
    return output;
  }

  private static LoadManifest manifestOf(Points rows) {
    var hasher = new RowHasher();
    hasher.add(rows);
    String hash = hasher.finish();
    return new LoadManifest(
        LoadManifest.UNNAMED, rows.size(), LoadManifest.MAX_BATCH_ROWS, hash, false);
  }

  /// Leaves a load with only its first row saved.
  private void interrupt(String id, Points rows) throws IOException {
    var loads = new LoadClient(connection);
    loads.open(partition, new LoadManifest(id, rows.size(), 1, manifestOf(rows).sha256(), false));
    loads.save(partition, id, 0, rows.select(0));
  }

  private CommandRun ingest(String text, String... options) throws IOException {
    return run(
        "ingest",
        text,
        Stream.concat(Stream.of(options), Stream.of("--partition=" + partition))
            .toArray(String[]::new));
  }

  private static CommandRun run(String command, String text, String... options) throws IOException {
    Stream<Object> usual =
        Stream.of(
            command,
            Files.writeString(root.resolve("rows.csv"), text),
            "--rejects=" + root.resolve("bad.csv"),
            "--max-rejects=9",
            "--url=" + cluster.url());
    return depot(Stream.concat(usual, Stream.of(options)).toArray());
  }

  private HttpResponse<String> put(String path, String body, String... headers) {
    return call("PUT", "/v1/partitions/%s/%s".formatted(partition, path), body, headers);
  }

  private static HttpResponse<String> call(
      String method, String path, String body, String... headers) {
    return Awaitility.await()
        .pollDelay(Duration.ZERO)
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> cluster.send(cluster.nodes().getFirst(), method, path, body, headers),
            reply -> reply.statusCode() != 503 && reply.statusCode() != 429);
  }

  private long held() throws IOException {
    var drops = new long[1];
    new PartitionClient(connection).exportCurrent(partition, page -> drops[0] += page.drops());
    return drops[0];
  }

  private static String box(int west, int south, int east, int north) {
    return "{\"type\":\"Polygon\",\"coordinates\":[[[%1$s,%2$s],[%3$s,%2$s],[%3$s,%4$s],[%1$s,%4$s],[%1$s,%2$s]]]}"
        .formatted(west, south, east, north);
  }
}
