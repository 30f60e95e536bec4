package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Distances;
import depot.plan.Plan;
import depot.plan.SiteLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// What a plan gives those who use it: ids, names, figures, curves and assignments.
class HandOffTest {
  private static final String STOPS =
      "lat,lon,note\n39.53,-119.81,\"Reno, centre\"\n39.6,-119.8,\n40.71,-74.01,b\n34.05,-118.24,c\n";

  @TempDir Path directory;

  @Test
  void namesAndOtherColumnsComeThroughWhateverTheColumnsAreCalled() throws IOException {
    Path stops = write("stops.csv", STOPS.replace("lat,lon", "n,e"));
    Path fixed =
        write("fixed.csv", "ID;Name;lat;lon;radius\n70;\"Ours; \"\"old\"\"\";40,7;-74;big\n");
    Path airports =
        write(
            "airports.csv",
            "id,name,n,e\nRNO,Reno\u2013Tahoe,39.5,-119.77\nXXX,,,\nLAX,,33.94,-118.41\n");
    Path rejects = directory.resolve("rejects.csv");
    depot(
            "plan",
            stops,
            "-k=2",
            "--seconds=0",
            "--fixed",
            fixed,
            "--sites",
            airports,
            "--columns=lat=n,lon=e",
            "--rejects",
            rejects,
            "--max-rejects=1",
            "--out",
            out())
        .exits(0);

    assertThat(rows(out().resolve("sites.csv")))
        .extracting(row -> fields(row, "name", "input_id", "input_radius", "fixed"))
        .containsExactlyInAnyOrder(
            "Ours; \"old\"||big|true", "Reno\u2013Tahoe|RNO||false", "|LAX||false");
    assertThat(PlanFiles.read(out()).labels())
        .extracting(SiteLabel::id)
        .containsExactly(70L, 71L, 72L);
    assertThat(Files.readString(out().resolve("sites.geojson")))
        .contains("Reno\u2013Tahoe", "(US-NV)");
    assertThat(Files.readString(rejects)).contains("XXX");
    depot("verify", out(), stops).exits(0);
  }

  @Test
  void aSiteKeepsItsIdWhileItStaysNearAndAClosedOneLendsItToNone() throws IOException {
    Path monday = write("monday.csv", "id,x,y\n5,0,0\n9,100,0\n7,500,500\n");
    Path drops = write("drops.csv", "x,y\n-3,0\n4,0\n97,1\n104,1\n-3,900\n3,900\n");
    depot("plan", drops, "-k=3", "--seconds=0.5", "--from", monday, "--out", out()).exits(0);
    Path next = directory.resolve("next");
    depot("plan", drops, "-k=3", "--seconds=0.5", "--from", out(), "--out", next).exits(0);

    for (Path plan : List.of(out(), next)) {
      assertThat(rows(plan.resolve("sites.csv")))
          .extracting(row ->
              row.getField("id")
                  + "@"
                  + Math.round(number(row, "x") / 100)
                  + ","
                  + Math.round(number(row, "y") / 100))
          .containsExactlyInAnyOrder("5@0,0", "9@1,0", "10@0,9");
    }
  }

  @Test
  void theIdOfAClosedSiteIsNotGivenToAnother() throws IOException {
    Path monday = write("monday.csv", "id,x,y\n5,0,0\n9,100,0\n");
    Path fewer = write("fewer.csv", "x,y\n0,0\n");
    Path more = write("more.csv", "x,y\n0,0\n0,900\n");
    Path next = directory.resolve("next");
    depot("plan", fewer, "-k=1", "--seconds=0", "--from", monday, "--out", out()).exits(0);
    depot("verify", out(), fewer).exits(0);

    depot("plan", more, "-k=2", "--seconds=0", "--from", out(), "--out", next).exits(0);

    assertThat(PlanFiles.read(next).labels())
        .extracting(SiteLabel::id)
        .containsExactlyInAnyOrder(5L, 10L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 150_000})
  void distancesAreExactForFewDropsAndWithinTheirErrorsForMany(int count) throws IOException {
    Points drops = unevenDrops(count);
    Path file = Files.write(directory.resolve("drops.csv"), DropCsv.write(drops));
    assertThat(depot("plan", file, "-k=12", "--seconds=0", "--out", out()).exits(0).out())
        .contains("demand", "median", "99th");
    Plan plan = PlanFiles.read(out());
    Path assigned = directory.resolve("assigned.csv");
    depot("assign", out(), file, "--out", assigned).exits(0);
    List<NamedCsvRecord> rows = rows(assigned);
    double[] sorted = rows.stream().mapToDouble(row -> number(row, "distance")).sorted().toArray();

    Plan.SiteStatistics statistics = Objects.requireNonNull(plan.statistics());
    Distances stated = Objects.requireNonNull(statistics.distances());
    assertThat(stated.sampled() == count).isEqualTo(count == 3_000);
    assertThat(sorted[count - 1]).isCloseTo(plan.radius(), within(plan.radius() * 1e-6));
    for (int i = 0; i < 3; i++) {
      Distances.Estimate percentile = stated.percentiles().get(i);
      assertThat(sorted[count / 100 * Distances.PERCENTS.get(i) - 1])
          .isCloseTo(percentile.value(), within(percentile.error() + 1e-6));
      assertThat(percentile.error()).isLessThanOrEqualTo(count == 3_000 ? 0 : plan.radius() / 5);
    }
    for (int site = 0; site < plan.sites().size(); site++) {
      String id = Long.toString(plan.labels().get(site).id());
      var own =
          rows.stream()
              .filter(row -> row.getField("site").equals(id))
              .mapToDouble(row -> number(row, "distance"))
              .summaryStatistics();
      assertThat(own.getCount()).isEqualTo(statistics.drops()[site]);
      assertThat(own.getMin())
          .isCloseTo(Objects.requireNonNull(statistics.nearest())[site], within(1e-6));
    }
    depot("verify", out(), file).exits(0);
  }

  @ParameterizedTest
  @CsvSource({
    "/distances/mean, value, 0.99, the mean distance",
    "/distances/median, value, 1.01, 50th percentile",
    "/distances/p99, value, 0.99, 99th percentile",
    "/sites/0, nearestDrop, 0.5, nearest drop",
    "/sites/0, nearestDrop, 1.5, nearest drop",
    "/demand, greatest, 0, demand"
  })
  void aFalseFigureIsRejected(String parent, String field, double factor, String complaint)
      throws IOException {
    Path file = Files.write(directory.resolve("drops.csv"), DropCsv.write(unevenDrops(3_000)));
    depot("score", write("ours.csv", "lat,lon\n61,179\n65,-178\n"), file, "--out", out()).exits(0);
    JsonNode json = JsonMapper.shared().readTree(out().resolve("plan.json"));
    var holder = (ObjectNode) json.at(parent);
    holder.put(field, (long) (factor * holder.get(field).asDouble()));
    JsonMapper.shared().writeValue(out().resolve("plan.json"), json);
    Files.delete(out().resolve("sites.csv"));
    Files.delete(out().resolve("sites.geojson"));

    assertThat(depot("verify", out(), file).exits(1).out()).contains(complaint);
  }

  @ParameterizedTest
  @CsvSource({"'', distances", "/sites/0, drops", "/sites/0, radius", "/sites/0, nearestDrop"})
  void aOneRoundPlanMayStateNoFigureThatOnlyAnAuditGives(String parent, String field)
      throws IOException {
    Path stops = write("stops.csv", STOPS);
    JsonMapper mapper = JsonMapper.shared();
    depot("plan", stops, "-k=1", "--seconds=0", "--out", out()).exits(0);
    JsonNode ofAnother = mapper.readTree(out().resolve("plan.json")).at(parent).get(field);
    depot("plan", stops, "-k=2", "--one-round", "--out", out()).exits(0);
    JsonNode json = mapper.readTree(out().resolve("plan.json"));
    ((ObjectNode) json.at(parent)).set(field, ofAnother);
    mapper.writeValue(out().resolve("plan.json"), json);

    assertThat(depot("verify", out(), stops).exits(1).out()).contains("exact is false");
  }

  @Test
  void verifyChecksTheSmallerPlansInADocument() throws IOException {
    Path stops = write("stops.csv", STOPS);
    JsonMapper mapper = JsonMapper.shared();
    depot("plan", stops, "-k=1,2", "--seconds=0", "--out", out()).exits(0);
    var json = (ObjectNode) mapper.readTree(out().resolve("2/plan.json"));
    json.putArray("smallerPlans").add(mapper.readTree(out().resolve("1/plan.json")));
    mapper.writeValue(out().resolve("plan.json"), json);
    Files.copy(out().resolve("2/certificate.csv"), out().resolve("certificate.csv"));

    assertThat(depot("verify", out(), stops).exits(0).out())
        .contains("no 1 site can do better", "no 2 sites can do better");

    ((ObjectNode) json.at("/smallerPlans/0/sites/0")).put("drops", 1);
    ((ObjectNode) json.at("/smallerPlans/0")).remove("demand");
    mapper.writeValue(out().resolve("plan.json"), json);
    assertThat(depot("verify", out(), stops).exits(1).out())
        .contains("for k = 1, the sites' drops");
  }

  @Test
  void assignGivesDistinctNamesToTheColumnsOfItsOwnEarlierOutput() throws IOException {
    Path rows = write("rows.csv", "x,y,input_site,site\n1,1,first,second\n");
    depot("plan", rows, "-k=1", "--seconds=0", "--out", out()).exits(0);
    Path assigned = directory.resolve("assigned.csv");

    depot("assign", out(), rows, "--out", assigned).exits(0);

    assertThat(Files.readAllLines(assigned))
        .containsExactly("x,y,input_site,input_site_2,site,distance", "1,1,first,second,0,0.0");
  }

  /// Neighbouring values of k, with no time to search, would not give a monotone curve by chance.
  @ParameterizedTest
  @ValueSource(strings = {"0", "0.8"})
  void severalValuesOfKGiveVerifiedPlansAndAMonotoneCurve(String seconds) throws IOException {
    Path file = Files.write(directory.resolve("drops.csv"), DropCsv.write(unevenDrops(5_000)));
    depot("plan", file, "-k", "47,40,41,42,43,44,45,46", "--seconds", seconds, "--out", out())
        .exits(0);

    List<NamedCsvRecord> curve = rows(out().resolve("curve.csv"));
    assertThat(curve)
        .extracting(row -> (int) number(row, "k"))
        .containsExactly(40, 41, 42, 43, 44, 45, 46, 47);
    for (String column : List.of("radius", "lowerBound")) {
      assertThat(curve.stream().map(row -> number(row, column)).toList())
          .isSortedAccordingTo(Comparator.reverseOrder());
    }
    for (NamedCsvRecord row : curve) {
      Path own = out().resolve(row.getField("k"));
      assertThat(PlanFiles.read(own).radius()).isEqualTo(number(row, "radius"));
      depot("verify", own, file).exits(0);
    }
    assertThat(Files.readString(out().resolve("curve.svg")))
        .contains("<circle")
        .doesNotContain("NaN");
  }

  @Test
  void assignKeepsEveryColumnOfEveryFormatAndSaysWhatThePlanLeftOut() throws IOException {
    Path stops = write("stops.csv", STOPS);
    Path more =
        write(
            "more.geojson",
            "{\"properties\": {\"site\": 3}, \"geometry\": {\"type\": \"Point\", \"coordinates\": [-100, 45]}}");
    Path west =
        write(
            "west.geojson",
            "{\"type\": \"Polygon\", \"coordinates\": [[[-130,20],[-90,20],[-90,50],[-130,50],[-130,20]]]}");
    Path parquet =
        Path.of(
            System.getProperty("depot.root"),
            "service/src/test/resources/parquet/duckdb-zstd.parquet");
    depot("plan", stops, "-k=2", "--seconds=0", "--within", west, "--out", out()).exits(0);
    Path assigned = directory.resolve("assigned.csv");

    assertThat(depot("assign", out(), stops, more, "--out", assigned).exits(0).out())
        .contains("Assigned 4 rows, of which 1 are beyond", "left out 1");
    assertThat(rows(assigned))
        .extracting(row ->
            fields(row, "lat", "note", "input_site", "leftOut") + row.getField("site").length())
        .containsExactly(
            "39.53|Reno, centre||false1",
            "39.6|||false1",
            "40.71|b||true0",
            "34.05|c||false1",
            "45||3|false1");
    depot("assign", out(), parquet, "--out", assigned).exits(0);
    assertThat(rows(assigned))
        .hasSize(40)
        .first()
        .extracting(row -> row.getField("note"))
        .isEqualTo("n0");
    depot("assign", out(), write("bad.csv", "lat,lon\n1,2\n99,2\n"), "--out", assigned)
        .complains("99");
    depot("assign", out(), stops, "--out", out().resolve("sites.csv")).complains("it is an input");
    assertThat(rows(assigned)).hasSize(40);
  }

  /// Across the date line and far north, with a dense town and repeated places.
  private static Points unevenDrops(int count) {
    var random = new SplittableRandom(count);
    var drops = new Points.Builder(Space.GEO);
    IntStream.range(0, count)
        .forEach(drop -> {
          double spread = drop % 3 == 0 ? 8 : 0.5;
          double lon = 180 + spread * random.nextDouble(-1, 1);
          double[] at = {62 + spread * random.nextDouble(), lon > 180 ? lon - 360 : lon};
          drops.add(drop % 20 == 1 ? new double[] {64, 177} : at, 0);
        });
    return drops.build();
  }

  private static List<NamedCsvRecord> rows(Path csv) throws IOException {
    try (var reader = CsvReader.builder().ofNamedCsvRecord(csv)) {
      return reader.stream().toList();
    }
  }

  private static String fields(NamedCsvRecord row, String... names) {
    return String.join("|", List.of(names).stream().map(row::getField).toList());
  }

  private static double number(NamedCsvRecord row, String name) {
    return Double.parseDouble(row.getField(name));
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private Path out() {
    return directory.resolve("out");
  }
}
