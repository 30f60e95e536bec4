package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import depot.cli.CommandRun;
import depot.formats.PlanFiles;
import depot.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// `compare` and `assign` read rows by the rules that made the plan, or refuse them (FI4, FI5, RV3,
/// AN3, AN4, AN9, AN10).
class PlanRowsTest {
  private static final String ROWS =
      """
      lat,lon,n,kg,day,region
      40,-100,5,1000,2026-04-01,0
      40.5,-100,1,2,2026-04-02,1
      41,-100,2,3,2026-05-01,1
      45,-100,3,4,2026-05-02,0
      """;
  private static final String MEAN_OF_ONE = "lat,lon,kg\n40.1,-100,0.5\n40.1,-100,1.5\n";
  private static final String APRIL = "--date-column=day --since=2026-04-01 --until=2026-04-30";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--weight-column=kg",
        "--count-column=n",
        "--count-column=n --capacity=6",
        "--weight-column=kg --capacity=600",
        "--weight-column=kg --count-column=n --capacity=600 --leave-out=4",
        "--weight-column=kg --cover=99.5%",
        "--weight-column=kg --date-column=day --months=5",
        "--count-column=n --capacity=1/day " + APRIL,
        "--count-column=n --partition-column=region --only=1",
        "--weight-column=kg --within=AREA",
        "--weight-column=kg --exclude=AREA"
      })
  void theSameRowsUnderAnotherNameGiveTheSameResults(String options) throws IOException {
    Path area =
        write(
            "area.json",
            "{\"type\": \"Polygon\", \"coordinates\": [[[-101, 39], [-99, 39], [-99, 42], [-101, 42], [-101, 39]]]}");
    Path own = score(ROWS, options.replace("AREA", area.toString()));
    Path other = write("other.csv", ROWS);

    depot("verify", plan(), other).exits(0);
    JsonNode figures = comparison(own);
    assertThat(figures.path("drops").asLong()).isEqualTo(PlanFiles.read(plan()).coverage().drops());
    assertThat(comparison(other)).isEqualTo(figures);
    assign(own).exits(0);
    String rows = Files.readString(assigned());
    assertThat(assign(other).exits(0).out()).doesNotContain("capacities");
    assertThat(assigned()).hasContent(rows);
  }

  @Test
  void oneColumnOptionLeavesTheOthersAsThePlanReadThem() throws IOException {
    Path own = score(ROWS, "--count-column=n --weight-column=kg " + APRIL);

    depot("verify", plan(), own, "--date-column=day").exits(0);
    assertThat(comparison(own, "--date-column=day")).isEqualTo(comparison(own));
  }

  @ParameterizedTest
  @CsvSource({"--weight-column, kg", "--count-column, n"})
  void rowsWithoutThePlansWeightsOrCountsAreRefusedWhereTheyMatter(String option, String column)
      throws IOException {
    Path renamed = write("other.csv", ROWS.replace("," + column + ",", ",amount,"));
    score(ROWS, option + "=" + column);
    compare(renamed).complains(option);
    compare(renamed, option + "=amount").exits(0);
    assign(renamed).exits(0);

    score(ROWS, "--capacity=600 " + option + "=" + column);
    assign(renamed).complains(option);
    assign(renamed, option + "=amount").exits(0);
  }

  /// 43586 is 2019-05-01 to a spreadsheet, and could as well be a postcode.
  @ParameterizedTest
  @CsvSource({"delivered, 2026-05-01", "dostawa, 43586", "order, 46143", "zip, 46032", "note, ''"})
  void underAWindowRowsNeedTheirDatesOrUndated(String column, String value) throws IOException {
    score(ROWS, APRIL + " --undated=include");
    Path orders = write("orders.csv", "lat,lon,%s\n40,-100,%s\n".formatted(column, value));

    compare(orders).complains("--date-column", "--undated");
    assign(orders).complains("--date-column", "--undated");
    assertThat(assigned()).doesNotExist();
    assertThat(assign(orders, "--undated=include").exits(0).out()).contains("Assigned 1 row");
    assertThat(assign(orders, "--undated=exclude").exits(0).out()).contains("left out 1");
    assertThat(assign(orders, "--date=2026-05-01").exits(0).out()).contains("left out 1");
    assertThat(comparison(orders, "--undated=include").path("drops").asLong()).isOne();
  }

  @Test
  void aNanInTheMetadataOfPandasHidesNothing() throws IOException {
    score(ROWS, APRIL);
    Path root = Path.of(System.getProperty("depot.root"));
    Path orders = root.resolve("service/src/test/resources/planner/orders-nan-in-attrs.parquet");

    compare(orders).complains("--date-column");
    assertThat(assign(orders, "--date-column=date").exits(0).out()).contains("left out 1");
  }

  @ParameterizedTest
  @CsvSource({
    "day=2026-05-01",
    "dt=20260501",
    "ds=20260501",
    "at=2026-05-01%2010%3A00%3A00",
    "at=2026-05-01T10%3A00%3A00%2B01%3A00"
  })
  void datesInDirectoriesThatAreNotReadAreRefused(String folder) throws IOException {
    score(ROWS, APRIL.replace("--date-column=day", "--date=2026-04-02"));
    String column = folder.substring(0, folder.indexOf('='));
    Files.createDirectories(directory.resolve("table/region=1").resolve(folder));
    write("table/region=1/" + folder + "/part-0.csv", "lat,lon\n40,-100\n");
    Path table = directory.resolve("table");

    compare(table).complains("--date-column");
    assign(table).complains("--date-column");
    assertThat(assign(table, "--date-column=" + column).exits(0).out()).contains("left out 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"--capacity=2.25", "--capacity=2.25 --cover=90%", "--capacity=2 --cover=90%"})
  void dropsThatACapacitySplitsAreNotTakenForWeighted(String options) throws IOException {
    Path own = score("lat,lon\n" + "40.1,-100\n".repeat(4), options);

    assign(own).exits(0);
    assertThat(comparison(own).path("drops").asLong()).isEqualTo(4);
  }

  @Test
  void norAreTheyIfAWindowLeavesOthersOut() throws IOException {
    Path own =
        score(
            "lat,lon,day\n40,-100,2026-05-01\n" + "40.1,-100,2026-04-01\n".repeat(4),
            "--capacity=2.25 " + APRIL);

    assertThat(assign(own).exits(0).out()).contains("Assigned 4 rows", "left out 1");
  }

  @Test
  void weightsThatAddUpToTheNumberOfDropsAreStillRequired() throws IOException {
    score("lat,lon,kg\n40,-100,0.5\n41,-100,1.5\n", "--weight-column=kg --capacity=1.75");
    Files.delete(plan().resolve(PlanFiles.COLUMNS));

    assign(write("other.csv", "lat,lon\n40,-100\n41,-100\n")).complains("--weight-column");
  }

  /// The weights are whole at each place, and add up to the number of drops.
  @ParameterizedTest
  @ValueSource(strings = {"--capacity=1.25", "--capacity=1.25 --cover=90%"})
  void soAreThoseOfAClusterThatLookLikeNone(String options) throws IOException {
    Path own = score(MEAN_OF_ONE, "--weight-column=kg " + options);
    publishAsAClusterWould();

    assign(own).complains("--weight-column");
    compare(own).complains("--weight-column");
    assign(own, "--weight-column=kg").exits(0);
  }

  @Test
  void butNotOtherFractionsOrThoseThatAPlanOverFilesDidNotRead() throws IOException {
    assign(score(MEAN_OF_ONE, "--capacity=1.25")).exits(0);

    Path own = score(MEAN_OF_ONE.replace("1.5", "2.5"), "--capacity=1.25");
    publishAsAClusterWould();
    assign(own).exits(0);
  }

  @Test
  void suchWeightsAreRequiredOfRowsThatLackThemToo() throws IOException {
    score(MEAN_OF_ONE, "--weight-column=kg --capacity=1.25");
    publishAsAClusterWould();

    Path other = write("other.csv", "lat,lon\n40.1,-100\n40.1,-100\n");

    assign(other).complains("came with weights", "--weight-column");
    compare(other).complains("came with weights", "--weight-column");
  }

  @Test
  void aPlanThatCannotSayAsksWhereWeightsMatter() throws IOException {
    Path own = score(ROWS, "--capacity=3");
    forgetWhetherWeighted();
    assign(own).complains("--weight-column", "--unweighted");
    assign(own, "--unweighted").exits(0);
    assign(own, "--weight-column=kg").exits(0);
    assign(own, "--weight-column=kg", "--unweighted").complains("'kg'");

    score(ROWS, "--seconds=0");
    forgetWhetherWeighted();
    assign(own).exits(0);
    compare(own).complains("--weight-column", "--unweighted");
    compare(own, "--unweighted").exits(0);
  }

  @Test
  void rowsAreNotCalledUnweightedAgainstAPlansFigures() throws IOException {
    Path own = score(ROWS, "--weight-column=kg --capacity=600");
    publishAsAClusterWould();

    assign(own, "--unweighted").complains("--weight-column");
  }

  @Test
  void aCapacitySaysThatAColumnOfWeightsWasNotRead() throws IOException {
    Path own = write("own.csv", ROWS.replace("kg", "Weight"));
    Stream<Object> plan = Stream.of("plan", own, "-k=2", "--seconds=0", "--out", plan());
    List<Object> command = plan.toList();

    CommandRun unread = run(command.stream(), "--capacity=2x").exits(0);
    assertThat(unread.err()).contains("'weight' was not read", "--weight-column");
    assertThat(unread.out()).contains("it counts drops");
    CommandRun read = run(command.stream(), "--capacity=2x", "--weight-column=Weight").exits(0);
    assertThat(read.err() + read.out()).doesNotContain("not read", "it counts drops");
    assertThat(run(command.stream()).exits(0).err()).doesNotContain("not read");
  }

  /// All the drops are nearest to the first depot.
  @ParameterizedTest
  @CsvSource({"--capacity=60, 0", "--capacity=45 --leave-out=10, 10"})
  void compareFollowsTheAssignmentAsAssignDoes(String options, int unserved) throws IOException {
    Path own = score("lat,lon\n" + "40.1,-100\n40.2,-100\n".repeat(50), options);
    Plan plan = PlanFiles.read(plan());
    long[] served = requireNonNull(plan.statistics()).drops();
    assign(own).exits(0);
    double total =
        Files.readAllLines(assigned()).stream()
            .skip(1)
            .map(line -> line.split(",", -1)[3])
            .filter(distance -> !distance.isEmpty())
            .mapToDouble(Double::parseDouble)
            .sum();

    JsonNode figures = comparison(own, "--bands=50km,200km").at("/plans/0");

    assertThat(figures.path("greatestDemand").asLong())
        .isEqualTo(Math.max(served[0], served[1]))
        .isLessThanOrEqualTo(60);
    assertThat(figures.path("unserved").asLong()).isEqualTo(unserved);
    assertThat(figures.path("unplanned").asLong()).isZero();
    assertThat(figures.path("longestDistance").asDouble()).isCloseTo(plan.radius(), within(1.0));
    assertThat(figures.path("totalDistance").asDouble()).isCloseTo(total, within(1.0));
    assertThat(figures.at("/within/0/weight").asLong()).isEqualTo(served[0]);
    assertThat(figures.at("/within/1/weight").asLong()).isEqualTo(100 - unserved);
  }

  @Test
  void compareSaysWhatAnAssignmentHasNoRoomFor() throws IOException {
    score("lat,lon\n" + "40.1,-100\n".repeat(10), "--capacity=6");
    Path more = write("more.csv", "lat,lon\n10,10\n" + "40.1,-100\n".repeat(12));

    assertThat(compare(more).exits(0).out()).contains("no room for a weight of 3");
    assertThat(comparison(more).at("/plans/0/unplanned").asLong()).isEqualTo(3);
  }

  private void forgetWhetherWeighted() throws IOException {
    PlanFiles.write(PlanFiles.read(plan()).toBuilder().weighted(Optional.empty()).build(), plan());
  }

  private void publishAsAClusterWould() throws IOException {
    Plan plan = PlanFiles.read(plan());
    Files.deleteIfExists(plan().resolve(PlanFiles.COLUMNS));
    PlanFiles.write(plan.published(2, plan.issuedAt().plusSeconds(1)), plan());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"40,5;-100,5;1.250 | 1250", "40,5;-100,5;20,125 | 20.125", "40.5;-100.5;1.250 |"})
  void aCapacityMeansInAPlansSitesWhatItDidInItsFile(String row, @Nullable Double capacity)
      throws IOException {
    Path own = write("own.csv", ROWS);
    depot("score", write("depots.csv", "lat;lon;capacity\n" + row + "\n"), own, "--out", plan())
        .exits(0);
    Path second = directory.resolve("second");

    CommandRun run = depot("score", plan(), own, "--capacity=column", "--out", second);

    if (capacity == null) {
      run.complains("in the column 'capacity'", "1.250");
    } else {
      run.exits(0);
      JsonNode written = JsonMapper.shared().readTree(second.resolve(PlanFiles.PLAN));
      assertThat(written.at("/question/fixedCapacities/0").asDouble()).isEqualTo(capacity);
    }
  }

  @Test
  void filesAreAssignedInTheOrderGivenAndKeepTheirPartitions() throws IOException {
    score(ROWS, "--only=0");
    Path first = write("10.csv", "lat,lon\n41,-100\n");

    assign(first, write("0.csv", "lat,lon\n40,-100\n").toString()).exits(0);

    assertThat(Files.readAllLines(assigned()))
        .containsExactly("lat,lon,site,distance,leftOut", "41,-100,,,true", "40,-100,0,0.0,false");
  }

  @Test
  void aPipeIsVerifiedByThePlansColumns() throws Exception {
    score(ROWS, "--count-column=n --weight-column=kg " + APRIL);

    depot("verify", plan(), pipeOf(ROWS)).exits(0);
  }

  @Test
  void soIsOneWithARowForEachDrop() throws Exception {
    score("lat,lon,n\n40,-100,2\n", "--count-column=n");

    CommandRun run = depot("verify", plan(), pipeOf("lat,lon\n40,-100\n40,-100\n"));

    assertThat(run.exits(0).err()).isEmpty();
  }

  @Test
  void andOneWithThePlansOwnNamesForCoordinates() throws Exception {
    String rows = "north,east\n40,-100\n";
    score(rows, "--columns=lat=north,lon=east");

    depot("verify", plan(), pipeOf(rows)).exits(0);
  }

  private Path pipeOf(String rows) throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Thread.ofPlatform().daemon().start(new FutureTask<>(() -> Files.writeString(pipe, rows)));
    return pipe;
  }

  @Test
  void rowsWithABlankDateAreNewOrdersButAreNotComparedUnasked() throws IOException {
    score(ROWS, APRIL);
    Path orders = write("orders.csv", "lat,lon,day\n40,-100,\n");

    assertThat(assign(orders).exits(0).out()).contains("Assigned 1 row");
    assertThat(compare(orders).exits(2).err()).contains("--undated");
    assertThat(comparison(orders, "--undated=include").path("drops").asLong()).isOne();
  }

  @Test
  void ambiguousDatesInGeoJsonAreNotTakenForNone() throws IOException {
    score(ROWS, APRIL);
    String feature =
        "{\"type\": \"Feature\", \"geometry\": {\"type\": \"Point\", \"coordinates\": [-100, 40]}, \"properties\": {\"day\": \"DAY\"}}\n";
    Path orders =
        write(
            "orders.geojsonl",
            feature.replace("DAY", "01/04/2026") + feature.replace("DAY", "01/05/2026"));

    assertThat(compare(orders).exits(2).err()).contains("--date-format");
    assertThat(assign(orders).exits(2).err()).contains("--date-format");
    assertThat(assign(orders, "--date-column=day", "--date-format=dd/MM/yyyy").exits(0).out())
        .contains("Assigned 1 row", "left out 1");
  }

  @Test
  void filesThatAreAssignedOneByOneAddUpAndSayThatTheyMayNot() throws IOException {
    String quarter = "40.2,-100\n".repeat(100);
    score("lat,lon\n" + quarter.repeat(4), "--capacity=230");
    var bySite = new TreeMap<String, Double>();

    for (int file = 0; file < 4; file++) {
      assertThat(assign(write("part.csv", "lat,lon\n" + quarter)).exits(0).out())
          .contains("depots may be over their capacities");
      addWeights(bySite);
    }

    Plan plan = PlanFiles.read(plan());
    IntStream.range(0, 2)
        .forEach(site ->
            assertThat(bySite.get("" + plan.labels().get(site).id()))
                .isCloseTo((double) requireNonNull(plan.statistics()).drops()[site], within(2.0)));
  }

  @Test
  void aPartOfTheDropsUnderACoverSaysThatDepotsMayBeOver() throws IOException {
    String half = "40.2,-100\n".repeat(10);
    score("lat,lon\n" + half + half, "--capacity=5 --leave-out=10");

    assertThat(assign(write("part.csv", "lat,lon\n" + half)).exits(0).out())
        .contains("depots may be over their capacities");
  }

  private void addWeights(Map<String, Double> bySite) throws IOException {
    List<String> lines = Files.readAllLines(assigned());
    assertThat(lines.getFirst()).isEqualTo("lat,lon,site,distance,siteWeight");
    lines.stream()
        .skip(1)
        .map(line -> line.split(",", -1))
        .forEach(fields -> bySite.merge(fields[2], Double.parseDouble(fields[4]), Double::sum));
  }

  /// Returns the plan's own file.
  private Path score(String rows, String options) throws IOException {
    Path own = write("own.csv", rows);
    run(
            Stream.of(
                "score", write("depots.csv", "lat,lon\n40,-100\n41,-100\n"), own, "--out", plan()),
            options.split(" ", -1))
        .exits(0);
    return own;
  }

  private CommandRun assign(Path rows, String... options) {
    return run(Stream.of("assign", plan(), rows, "--out", assigned()), options);
  }

  private CommandRun compare(Path rows, String... options) {
    return run(
        Stream.of("compare", plan(), plan(), rows, "--out", directory.resolve("both")), options);
  }

  private JsonNode comparison(Path rows, String... options) {
    compare(rows, options).exits(0);
    return JsonMapper.shared().readTree(directory.resolve("both/comparison.json"));
  }

  private static CommandRun run(Stream<Object> command, String... options) {
    return depot(Stream.concat(command, Stream.of(options)).toArray());
  }

  private Path plan() {
    return directory.resolve("plan");
  }

  private Path assigned() {
    return directory.resolve("assigned.csv");
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
