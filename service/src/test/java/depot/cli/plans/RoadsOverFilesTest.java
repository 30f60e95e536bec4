package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.RoadMaps;
import depot.cli.CommandRun;
import depot.files.PolygonValidator;
import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.formats.QuestionJson;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.RoadMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoadsOverFilesTest {
  private static final Path EXAMPLES = Path.of(System.getProperty("depot.root"), "docs/examples");
  private static final Path DROPS = EXAMPLES.resolve("andorra-drops.csv");
  private static final Path DEPOTS = EXAMPLES.resolve("andorra-depots.csv");

  @TempDir static Path maps;
  @TempDir Path directory;

  @BeforeAll
  static void importAndorra() {
    depot("roads", "import", EXAMPLES.resolve("andorra.osm.pbf"), "--out", map()).exits(0);
  }

  /// Another program found this optimum. The search ends as soon as it has proved it.
  @Test
  void aRealMapGetsItsKnownOptimum() throws IOException {
    RoadMap map = RoadMaps.read(map());
    Path stops =
        Files.write(
            directory.resolve("stops.csv"),
            DropCsv.write(map.graph().places(map.stopIndex().stops())));

    assertThat(byRoad("plan", stops, "-k=20", "--seconds=100", "--out", out()).exits(0).out())
        .contains("11.078 min", "without traffic", "OpenStreetMap");

    assertThat(out().resolve("plan.json"))
        .content()
        .contains("\"radius\": 664.649,", "\"lowerBound\": 664.649,");
    assertThat(out().resolve("sites.csv"))
        .content()
        .contains(",minutes,roads\n", ",11.08,© OpenStreetMap contributors");
    assertThat(byRoad("verify", out(), stops).exits(0).out())
        .contains("within 11.078 min", "better than 11.077 min");
  }

  @Test
  void theOptionsOfAQuestionCombineAndAssignAgreesWithThePlan() throws IOException {
    List<String> rows = Files.readAllLines(DROPS);
    var text = new StringBuilder("lat,lon,kg,day\n42.9,1.5,1,2026-01-09\n");
    for (int row = 1; row < rows.size(); row++) {
      text.append("%s,%s.5,2026-01-0%s\n".formatted(rows.get(row), row % 4, 1 + row % 9));
    }
    Path drops = write("0.csv", text);
    Path area =
        write(
            "area.json",
            "{\"type\":\"Polygon\",\"coordinates\":[[[1,42],[1.65,42],[1.65,43],[1,43],[1,42]]]}");
    Path candidates = write("plots.csv", String.join("\n", rows.subList(0, 200)) + "\n");

    String said =
        byRoad(
                "plan",
                drops,
                "-k=6",
                "--seconds=0",
                "--fixed",
                DEPOTS,
                "--sites",
                candidates,
                "--within",
                area,
                "--weight-column=kg",
                "--date-column=day",
                "--since=2026-01-04",
                "--direction=to",
                "--off-map=skip",
                "--out",
                out())
            .exits(0)
            .out();
    assertThat(said).contains("LEFT OUT as off the map: 1 drop", "drive times to the sites");
    byRoad("verify", out(), drops, "--sites", candidates).exits(0);
    byRoad("verify", out(), drops, "--direction=from").exits(1);

    Path assigned = directory.resolve("assigned.csv");
    assertThat(byRoad("assign", out(), drops, "--out", assigned).exits(0).out())
        .contains("No site serves 1 more");
    Plan plan = PlanFiles.read(out());
    assertThat(said)
        .contains(
            String.format(Locale.ROOT, "the polygons: %,d drops", 2_000 - plan.coverage().drops()));
    Plan.SiteStatistics statistics = plan.details(Plan.SiteStatistics.class).orElseThrow();
    List<String[]> table =
        Files.readAllLines(assigned).stream().map(row -> row.split(",", -1)).toList();
    for (int site = 0; site < plan.sites().size(); site++) {
      String id = Long.toString(plan.labels().get(site).id());
      var times =
          table.stream()
              .filter(row -> row[4].equals(id))
              .mapToDouble(row -> Double.parseDouble(row[5]))
              .summaryStatistics();
      assertThat(times.getCount()).isEqualTo(statistics.drops()[site]);
      assertThat(Math.max(0, times.getMax())).isEqualTo(statistics.radii()[site]);
    }
  }

  @Test
  void aRadiusIsATimeAndItsSitesCanBeScoredAndStartedFrom() throws IOException {
    byRoad("plan", DROPS, "--radius=12.5min", "--seconds=0", "--out", out()).exits(0);
    assertThat(byRoad("verify", out(), DROPS).exits(0).out()).contains("to reach 12.5 min");
    Plan first = PlanFiles.read(out());
    assertThat(first.radius()).isLessThanOrEqualTo(750);

    Path next = directory.resolve("next");
    byRoad("score", out().resolve("sites.csv"), DROPS, "--out", next).exits(0);
    byRoad("verify", next, DROPS).exits(0);
    assertThat(PlanFiles.read(next).radius()).isEqualTo(first.radius());
    assertThat(next.resolve("sites.csv")).content().doesNotContain("input_");

    byRoad("plan", DROPS, "-k", first.k(), "--from", out(), "--seconds=0", "--out", next).exits(0);
    byRoad("verify", next, DROPS).exits(0);
    assertThat(PlanFiles.read(next).radius()).isLessThanOrEqualTo(first.radius());
  }

  @Test
  void aComparisonAddsUpTimes() throws IOException {
    byRoad("score", DEPOTS, DROPS, "--out", out()).exits(0);

    Path straight = directory.resolve("straight");
    Path far = Files.writeString(directory.resolve("far.csv"), "lat,lon\n10,20\n");
    depot("score", far, DROPS, "--out", straight).exits(0);
    byRoad("compare", straight, out(), DROPS).complains("site at [10.0, 20.0]", "off the road map");
    assertThat(byRoad("compare", out(), out(), DROPS).exits(0).out())
        .containsPattern("Total time +[\\d,]+ min");
  }

  @Test
  void aComparisonSaysWhatItsMeansLeaveOut() throws IOException {
    byRoad("score", DEPOTS, DROPS, "--out", out()).exits(0);
    Path more = write("more.csv", Files.readString(DROPS) + "10,20\n");

    assertThat(byRoad("compare", out(), out(), more).exits(0).out())
        .containsPattern("Not reached by road +1 +1")
        .contains("trips and the total leave out what it does not reach");
    assertThat(byRoad("compare", out(), out(), DROPS).exits(0).out()).doesNotContain("reach");
  }

  @Test
  void aPlanNeedsItsOwnMap() {
    Path other = directory.resolve("other.roads");
    Path assigned = directory.resolve("assigned.csv");
    depot("roads", "import", EXAMPLES.resolve("andorra.osm.pbf"), "--max-leg=2km", "--out", other)
        .exits(0);
    byRoad("score", DEPOTS, DROPS, "--out", out()).exits(0);

    depot("verify", out(), DROPS).complains("--roads");
    depot("assign", out(), DROPS, "--out", assigned).complains("--roads");
    depot("assign", out(), DROPS, "--roads", other, "--out", assigned)
        .complains("was made on the road map");
    assertThat(depot("verify", out(), DROPS, "--roads", other).exits(1).out()).contains("REJECTED");
    depot("verify", out(), DROPS, "--roads", DROPS).complains("not a road map");
  }

  @Test
  void whatIsNotBuiltIsRefusedByName() throws IOException {
    for (String option :
        List.of("--one-round", "--sites=drops", "--shorten-trips=5%", "--cover=99%")) {
      byRoad("plan", DROPS, "-k=2", option, "--out", out())
          .complains("roads", "cannot be combined");
    }
    byRoad("plan", DROPS, "-k=4", "--from", DEPOTS, "--max-moved=1", "--out", out())
        .complains("a limit on moves");
    byRoad("plan", write("plane.csv", "x,y\n1000,2000\n"), "-k=2", "--out", out())
        .complains("latitude");
    byRoad("plan", DROPS, "--radius=30m", "--out", out()).complains("such as 30min");
    byRoad("plan", DROPS, "-k=2", "--direction=up", "--out", out()).complains("from or to");
    depot("plan", DROPS, "--radius=30min", "--out", out()).complains("needs --roads");
    depot("plan", DROPS, "-k=2", "--off-map=skip", "--out", out()).complains("need --roads");
    assertThat(byRoad("plan", DROPS, "--radius=1s", "--out", out()).exits(1).err())
        .contains("its leg from the road");
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            QuestionJson.read(
                "{\"k\":2,\"direction\":\"to\"}".getBytes(UTF_8),
                Space.GEO,
                new PolygonValidator()))
        .withMessageContaining("need roads");
  }

  private static CommandRun byRoad(Object... arguments) {
    return depot(Stream.concat(Stream.of(arguments), Stream.of("--roads=" + map())).toArray());
  }

  private static Path map() {
    return maps.resolve("andorra.roads");
  }

  private Path out() {
    return directory.resolve("out");
  }

  private Path write(String name, CharSequence text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
