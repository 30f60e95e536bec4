package depot.cli.drops;

import static depot.cli.CommandRun.depot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import depot.KnownBug;
import depot.cli.CommandRun;
import depot.cli.Shell;
import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.RowHasher;
import depot.cluster.TestCluster;
import depot.formats.DropCsv;
import depot.formats.LoadJson;
import depot.formats.RequestIntegrity;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.Decimals;
import depot.load.LoadManifest;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
            root.resolve("cluster"), 1, 86, "--single-copy", "--", "--allowed-area=" + area);
    connection = cluster.connect();
  }

  @AfterAll
  static void stop() throws IOException {
    connection.close();
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void everyClientSavesTheSameRowsOnce(Client client) throws Exception {
    interrupt("monday", ROWS);
    assertThat(send(client, ROWS)).as("beside their unfinished load").contains("'monday'");
    assertThat(held()).isOne();

    Points exact = ROWS.select(2, 1);
    send(Client.COMMAND, exact);
    send(client, exact);
    double[] floats = Arrays.stream(exact.coordinates()).map(it -> (float) it).toArray();
    assertThat(send(client, new Points(Space.GEO, floats))).contains("would count twice");
    assertThat(held()).isEqualTo(3);

    send(client, ROWS.select(1, 2));
    assertThat(held()).as("after other rows").isEqualTo(5);
  }

  /// Only these two have all the rows before they send any, and choose an id.
  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON"})
  void aClientThatHasAllTheRowsChecksThemFirst(Client client) throws Exception {
    interrupt(manifestOf(ROWS).id(), ROWS);
    assertThat(send(client, ROWS.concat(ROWS.select(0)))).contains("with the 3 rows");
    Points stray = ROWS.select(new int[70_000]).concat(Points.of(Space.GEO, -5, 0));
    assertThat(send(client, stray)).contains("allowed area");
    assertThat(held()).isOne();

    send(Client.COMMAND, Points.of(Space.GEO, 100.0 / 3, 10));
    assertThat(send(client, Points.of(Space.GEO, Math.nextUp(100.0 / 3), 10))).contains("twice");
    assertThat(held()).isEqualTo(2);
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
    assertThat(ingest(ODD_ROWS, options.split(" ", -1)).exits(1).err()).contains("count twice");
    assertThat(held()).isEqualTo(4);

    String other = ODD_ROWS.replace("40.1", "50.1");
    ingest(other, options.split(" ", -1)).exits(0);
    long once = held();
    assertThat(ingest(other).exits(1).err()).contains("count twice");
    assertThat(ingest(other, options.split(" ", -1)).exits(0).out()).contains("No row was new");
    assertThat(held()).isEqualTo(once);
  }

  /// The default id of a file of two partitions, given by hand, makes a load without fingerprints.
  @Test
  void aLoadWithoutFingerprintsIsFoundThoughItsOptionsSetRowsAside() throws IOException {
    int other = NEXT_PARTITION.getAndIncrement();
    String good =
        "lat,lon,kg,day,p\n1,2,5,2026-12-05,%s\n3,4,5,2026-12-05,%s\n".formatted(partition, other);
    String all = good + "5,6,0,2026-12-05,%1$s\n7,8,5,1900-01-01,%1$s\n".formatted(partition);
    String id = defaultId(good, "--partition-column=p");
    run(
            "ingest",
            all,
            "--partition-column=p",
            "--weight-column=kg",
            "--date-column=day",
            "--load=" + id)
        .exits(0);

    assertThat(run("ingest", all, "--partition-column=p").exits(1).err()).contains("count twice");
    assertThat(held()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 500})
  void aLoadWithoutFingerprintsIsFoundThoughItHadCounts(int count) throws IOException {
    int other = NEXT_PARTITION.getAndIncrement();
    String text =
        "lat,lon,order,n,p\n1,2,999999999,%1$s,%2$s\n5,6,999999998,1,%2$s\n3,4,7,1,%3$s\n"
            .formatted(count, partition, other);
    String[] options = {"--partition-column=p", "--count-column=n"};
    run("ingest", text, options[0], options[1], "--load=" + defaultId(text, options)).exits(0);
    assertThat(run("ingest", text, options[0]).exits(1).err()).contains("count twice");
    assertThat(held()).isEqualTo(count + 1);
  }

  /// Nothing in such a load shows which of the file's rows it has.
  @Test
  void aLoadWithoutFingerprintsIsFoundThoughItsDateFormatSetRowsAside() throws IOException {
    int other = NEXT_PARTITION.getAndIncrement();
    String good = "lat,lon,on,p\n1,2,05|12|26,%s\n3,4,05|12|26,%s\n".formatted(partition, other);
    String all = good + "5,6,45|12|26,%s\n".formatted(partition);
    String byColumn = "--partition-column=p";
    run(
            "ingest",
            all,
            byColumn,
            "--date-column=on",
            "--date-format=dd|MM|yy",
            "--load=" + defaultId(good, byColumn))
        .exits(0);
    assertThat(run("ingest", all, byColumn).exits(1).err()).contains("count twice");
    assertThat(held()).isOne();
  }

  /// The Java client opens a load as release 0.2.0 did.
  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON"})
  void aLoadWithoutFingerprintsIsFoundToOtherDigits(Client client) throws Exception {
    double[] exact = new Random(3).doubles(200, 10, 60).toArray();
    exact[1] = 180;
    var saved = new Points(Space.GEO, exact);
    send(Client.JAVA, saved);
    double[] parsed = exact.clone();
    Arrays.setAll(parsed, i -> i % 5 == 0 ? Math.nextUp(exact[i]) : exact[i]);

    assertThat(send(client, new Points(Space.GEO, parsed))).contains("to other digits");
    assertThat(held()).isEqualTo(100);

    send(client, saved.select(new Random(4).ints(100, 0, 100).toArray()));
    send(client, new Points(Space.GEO, new Random(5).doubles(200, 10, 60).toArray()));
    assertThat(held()).as("after returning customers, and new ones").isEqualTo(300);
  }

  /// Rounding the first latitude to ten decimals moves it by a micrometre, and to another float.
  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON"})
  void rowsThatAreRoundedToTenDecimalsCountOnce(Client client) throws Exception {
    double[] exact = new Random(7).doubles(140_000, 10, 60).toArray();
    exact[0] = 1.00000005961;
    send(Client.COMMAND, new Points(Space.GEO, exact));
    double[] rounded = Arrays.stream(exact).map(it -> Math.rint(it * 1e10) / 1e10).toArray();
    assertThat(send(client, new Points(Space.GEO, rounded))).contains("would count twice");
    double[] moved = Arrays.stream(exact).map(it -> it + 1e-5).toArray();
    send(client, new Points(Space.GEO, moved));
    assertThat(held()).isEqualTo(140_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON"})
  void aLoadThatItsPartitionCannotTakeIsNotOpened(Client client) throws Exception {
    ingest("lat,lon,kg\n1,1,399999932000\n", "--weight-column=kg").exits(0);

    assertThat(send(client, ROWS.select(new int[70_000]))).contains("was not opened");
    assertThat(new LoadClient(connection).listOpen(OptionalInt.of(partition))).isEmpty();
    assertThat(held()).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON"})
  void aRowWithinAFloatOfAnotherIsNewUnlessRoundingExplainsIt(Client client) throws Exception {
    send(Client.COMMAND, Points.of(Space.GEO, 50.0000011, 2));
    assertThat(send(client, Points.of(Space.GEO, 50.000001, 2))).contains("twice");
    assertThat(send(client, Points.of(Space.GEO, 50, 2))).contains("twice");

    send(client, Points.of(Space.GEO, 50.0000001, 2));
    assertThat(held()).isEqualTo(2);
  }

  /// WL1. A float is printed with as few digits as tell it from the next.
  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON"})
  void aTinyFileCountsOnceThoughSomeOrAllOfItBecomesFloats(Client client) throws Exception {
    send(Client.COMMAND, Points.of(Space.GEO, 40.712802, -74.006013));

    assertThat(send(client, Points.of(Space.GEO, 40.712803, -74.00601))).contains("twice");
    assertThat(send(client, Points.of(Space.GEO, 40.712803, -74.006013))).contains("twice");
    assertThat(held()).isOne();
  }

  /// WL2.
  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON"})
  void andThoughItIsPartitionedOtherwise(Client client) throws Exception {
    String text =
        "lat,lon,p\n40.712801,-74.006013,%s\n41.712801,-75.006013,%s\n"
            .formatted(partition, NEXT_PARTITION.getAndIncrement());
    run("ingest", text, "--partition-column=p").exits(0);

    assertThat(send(client, Points.of(Space.GEO, 40.712801, -74.006013, 41.712801, -75.006013)))
        .contains("twice");
    assertThat(held()).isOne();
  }

  /// WL3. Each scan is within a metre or two of one locker.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newScansOfAnOldPlaceAreNoRepeatButTheirRoundingsAre(boolean oldAreFloats) throws Exception {
    var random = new Random(6);
    Supplier<Points> day =
        () ->
            new Points(
                Space.GEO,
                IntStream.range(0, 200)
                    .mapToDouble(i -> ((i % 2 == 0 ? 40e6 : -100e6) + random.nextInt(60)) / 1e6)
                    .toArray());
    Points exact = day.get();
    Points floats = mapped(exact, it -> Double.parseDouble(Float.toString((float) it)));
    send(Client.JAVA, oldAreFloats ? floats : exact);

    assertThat(send(Client.COMMAND, oldAreFloats ? exact : floats)).contains("to other digits");
    assertThat(held()).isEqualTo(100);

    String said = send(Client.COMMAND, day.get());

    KnownBug.expectFailure(
        "WL3", "to other digits", () -> assertThat(said).doesNotContain("twice"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soAreRoundingsToDecimals(boolean oldAreRounded) throws Exception {
    var exact = new Points(Space.GEO, new Random(8).doubles(200, 10, 60).toArray());
    Points rounded = mapped(exact, it -> Math.rint(it * 1e6) / 1e6);
    send(Client.JAVA, oldAreRounded ? rounded : exact);

    assertThat(send(Client.COMMAND, oldAreRounded ? exact : rounded)).contains("to other digits");
    assertThat(held()).isEqualTo(100);
  }

  /// WL6. One row in a hundred has all its digits, and the others have five or twelve decimals.
  @ParameterizedTest
  @CsvSource({"COMMAND, 5", "PYTHON, 5", "COMMAND, 12", "PYTHON, 12"})
  void aFewLongRowsShowThatALoadWithoutFingerprintsComesAgain(Client client, int decimals)
      throws Exception {
    double[] exact = new Random(9).doubles(2_000, 10, 60).toArray();
    double[] again = exact.clone();
    for (int i = 0; i < exact.length; i++) {
      if (i % 200 < 198) {
        exact[i] = Decimals.round(exact[i], decimals);
        again[i] = exact[i];
      } else {
        again[i] = decimals == 5 ? Decimals.round(exact[i], 9) : Math.nextUp(exact[i]);
      }
    }
    send(Client.JAVA, new Points(Space.GEO, exact));

    assertThat(send(client, new Points(Space.GEO, again))).contains("to other digits");
    assertThat(held()).isEqualTo(1_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON"})
  void soDoItsLaterRowsIfItsFirstHaveBeenErased(Client client) throws Exception {
    double[] exact = new Random(10).doubles(2_000, 10, 60).toArray();
    IntStream.range(0, 20).forEach(row -> exact[2 * row + 1] += 100);
    var saved = new Points(Space.GEO, exact);
    send(Client.JAVA, saved);
    put("erasures/e", box(100, 0, 170, 70));

    assertThat(send(client, mapped(saved, Math::nextUp))).contains("to other digits");
    assertThat(held()).isEqualTo(980);
  }

  /// WH7.
  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "PYTHON"})
  void andItsShorterRowsIfItsLongestHaveBeenErased(Client client) throws Exception {
    double[] exact = new Random(13).doubles(2_000, 35, 60).toArray();
    IntStream.range(0, 40).forEach(row -> exact[2 * row + 1] += 100);
    Arrays.setAll(exact, i -> Decimals.round(exact[i], i < 80 ? 7 : 6));
    var again = new Points(Space.GEO, exact);
    send(Client.JAVA, mapped(again, it -> Double.parseDouble(Float.toString((float) it))));
    put("erasures/e", box(100, 0, 170, 70));

    assertThat(send(client, again)).contains("to other digits");
    assertThat(held()).isEqualTo(960);
  }

  /// Nothing in the second file shows which of its rows had more digits.
  @Test
  void andOneWhoseOnlyLongRowComesAgainAsShortAsTheRest() throws Exception {
    Points shortened =
        mapped(
            new Points(Space.GEO, new Random(11).doubles(2_000, 10, 60).toArray()),
            it -> Decimals.round(it, 4));
    double[] saved = shortened.coordinates().clone();
    saved[1_000] = Math.nextUp(saved[1_000]);
    send(Client.JAVA, new Points(Space.GEO, saved));

    send(Client.COMMAND, shortened);

    long drops = held();
    KnownBug.expectFailure("WL6", "but was: 2000", () -> assertThat(drops).isEqualTo(1_000));
  }

  /// WL11.
  @ParameterizedTest
  @EnumSource
  void aPartitionsShareDoesNotCountAgainAsFloats(Client client) throws Exception {
    var share = new Points(Space.GEO, new Random(12).doubles(100, 10, 60).toArray());
    var text = new StringBuilder("lat,lon,p\n5,6,%s\n".formatted(NEXT_PARTITION.getAndIncrement()));
    for (int row = 0; row < share.size(); row++) {
      text.append(
          "%s,%s,%s\n".formatted(share.coordinate(row, 0), share.coordinate(row, 1), partition));
    }
    run("ingest", text.toString(), "--partition-column=p").exits(0);

    assertThat(send(client, mapped(share, it -> (float) it))).contains("count twice");
    assertThat(held()).isEqualTo(50);
  }

  private static Points mapped(Points places, DoubleUnaryOperator change) {
    return new Points(places.space(), Arrays.stream(places.coordinates()).map(change).toArray());
  }

  private static String defaultId(String text, String... options) throws IOException {
    return run("retract", text, options).err().replaceAll("(?s).*no load '(\\w+)'.*", "$1");
  }

  /// Without its weights, the file makes the very load that release 0.2 saved with them.
  @Test
  void aLoadThatWasWeighedByItsCountsCanBeRetracted() throws IOException {
    String text = "lat,lon,n,kg\n1,2,3,1\n3,4,2,1\n";
    String[] options = {"--count-column=n", "--weight-column=kg", "--partition=" + partition};
    ingest(text, options[0]).exits(0);
    assertThat(run("retract", text, options).exits(0).out()).contains("Retracted 5 drops");

    String later = text.replace("1,2,3", "5,6,3");
    run("ingest", later, options).exits(0);
    assertThat(run("retract", later, options).exits(0).out()).contains("Retracted 5 drops");
  }

  @Test
  void aPartitionsShareOfAFileDoesNotCountAgainByItself() throws Exception {
    int other = NEXT_PARTITION.getAndIncrement();
    String text = "lat,lon,p\n1,2,%1$s\n3,4,%1$s\n5,6,%2$s\n".formatted(partition, other);
    run("ingest", text, "--partition-column=p").exits(0);

    assertThat(send(Client.HTTP, Points.of(Space.GEO, 1, 2, 3, 4))).contains("count twice");
    assertThat(held()).isEqualTo(2);
  }

  /// UB1 and UF4.
  @Test
  void norDoesItWithoutItsCountsAndToOtherDigits() throws Exception {
    double[] exact = new Random(5).doubles(60, 10, 60).toArray();
    var text =
        new StringBuilder("lat,lon,n,p\n5,6,1,%s\n".formatted(NEXT_PARTITION.getAndIncrement()));
    for (int i = 0; i < exact.length; i += 2) {
      text.append("%s,%s,2,%s\n".formatted(exact[i], exact[i + 1], partition));
    }
    run("ingest", text.toString(), "--partition-column=p", "--count-column=n").exits(0);
    var share = new Points(Space.GEO, Arrays.stream(exact).map(Math::nextUp).toArray());
    assertThat(send(Client.PYTHON, share)).contains("count twice");
    assertThat(held()).isEqualTo(60);
    String nextDay = text.toString().replace("\n5,6,", "\n7,8,");
    run("ingest", nextDay, "--partition-column=p", "--count-column=n").exits(0);
    assertThat(held()).as("after another file with the same share").isEqualTo(120);
  }

  /// UB2. Plain files of the rows that release 0.2 read make the very load that it saved.
  @Test
  void anExportOfSeveralPartsThatIsNowRefusedCanBeRetracted() throws IOException {
    Path second = Files.writeString(root.resolve("second.csv"), "lat,lon\n5,6\n");
    String[] options = {
      second.toString(), "--period=2026-12-01..2026-12-31", "--partition=" + partition
    };
    String cut = "lat,lon\n1,-74.1\n1,-74.25\n1,-74.5\n1,-74.0";
    run("ingest", cut + "\n", options).exits(0);
    assertThat(run("retract", cut, options).exits(0).out()).contains("Retracted 5 drops");
  }

  @Test
  void aPartOfAnExportDoesNotCountAgainToOtherDigits() throws IOException {
    Path second = Files.writeString(root.resolve("second.csv"), "lat,lon\n5,6\n");
    ingest("lat,lon\n1.1,2.2\n", second.toString(), "--period=2026-12-01..2026-12-31").exits(0);

    assertThat(ingest("lat,lon\n1.1000000000001,2.2\n").exits(1).err()).contains("a part of load");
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

  /// The two systems differ by some metres, far more than processors do.
  @Test
  void convertedPositionsAreKnownByWhatTheFileHas() throws IOException {
    ingest("geom\nSRID=32632;POINT(555776 6651833)\n").exits(0);

    assertThat(ingest("geom\nSRID=32232;POINT(555776 6651833)\n").exits(1).err()).contains("twice");
  }

  /// A plain file of the rows that release 0.2 read makes the very load that it saved.
  @Test
  void aFileThatIsNowRefusedOrReadOtherwiseKeepsItsLoad() throws IOException {
    String cut = "lat,lon\n1,-74.1\n1,-74.25\n1,-74.5\n1,-74.0";
    Map<String, String> asRead =
        Map.of(
            cut,
            cut + "\n",
            "geom\nSRID=3857;POINT(25000000 0)\n",
            "lat,lon\n0,180\n",
            "geom\nPOINT (3 4)\n0104000000010000000101000000000000000000F03F0000000000000040\n",
            "lat,lon\n4,3\n");
    for (Map.Entry<String, String> file : asRead.entrySet()) {
      ingest(file.getValue()).exits(0);

      assertThat(ingest(file.getKey()).exits(0).out()).contains("No row was new");
      run("retract", file.getKey(), "--partition=" + partition).exits(0);
      assertThat(held()).isZero();
    }
  }

  @Test
  void aSavedBatchKeepsItsAnswerOutsideALaterArea() throws IOException {
    String body = "lat,lon,kg\n79,10,5\n";
    List<String> batches = List.of("a", "b?weightColumn=kg", "c?date=2026-12-01");
    List<String> answers =
        batches.stream().map(id -> put("batches/" + id, body, NAMED_CSV).body()).toList();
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

  /// Sends rows under their default id, and returns what the client says of a refusal.
  private String send(Client client, Points rows) throws Exception {
    String csv = new String(DropCsv.write(rows), UTF_8);
    LoadManifest manifest = manifestOf(rows);
    return switch (client) {
      case COMMAND -> ingest(csv).err();
      case PYTHON -> python(csv);
      case JAVA -> {
        var loads = new LoadClient(connection);
        try {
          loads.open(partition, manifest);
          yield loads.save(partition, manifest.id(), 0, rows).toString();
        } catch (ClusterException refusal) {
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
        hash.substring(0, 32), rows.size(), LoadManifest.MAX_BATCH_ROWS, hash, false);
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
