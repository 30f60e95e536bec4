package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.formats.PlanFiles;
import depot.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuestionsOverFilesTest {
  private static final String AMERICA = "[[[-180,10],[-50,10],[-50,80],[-180,80],[-180,10]]]";

  @TempDir Path directory;
  private Path drops;
  private Path out;
  private Path today;

  @BeforeEach
  void makeDrops() throws IOException {
    drops = directory.resolve("drops");
    out = directory.resolve("out");
    depot("generate", "courier", "--points", 20_000, "--partitions", 4, "--seed", 1, "--out", drops)
        .exits(0);
    Files.writeString(drops.resolve("4.csv"), "lat,lon\n0,0\n0,0\n40,-100\n");
    today = file("today.csv", "name,lon,lat\nNew York,-74.01,40.71\nLos Angeles,-118.24,34.05\n");
  }

  @Test
  void scoringAPlansSitesGivesItsRadiusAndBeatsTheCurrentDepots() throws IOException {
    assertThat(plan("-k", 30, "--fixed", today).exits(0).out())
        .contains("2 fixed depots and 30 new sites");
    Plan proposal = verified("no 30 new sites can do better");
    Path sites = Files.copy(out.resolve("sites.csv"), directory.resolve("proposal.csv"));
    assertThat(Files.readAllLines(sites).get(1))
        .startsWith("40.71,-74.01,")
        .contains(",true,0,New York,");

    assertThat(depot("score", sites, drops, "--out", out).exits(0).out())
        .contains("32 given sites")
        .doesNotContain("factor");
    assertThat(verified("within").radius()).isEqualTo(proposal.radius());
    assertThat(depot("score", out, drops).exits(0).out())
        .isEqualTo(depot("score", out.resolve("sites.csv"), drops).out());
    depot("score", today, drops, "--out", out).exits(0);
    assertThat(verified("within").radius()).isGreaterThan(proposal.radius());
  }

  @Test
  void aBoundSaysWhichPlansItHoldsFor() {
    assertThat(plan("-k", 3, "--fixed", today).exits(0).out())
        .contains("no plan with the fixed depots does better");
    assertThat(plan("-k", 1, "--sites", today).exits(0).out())
        .contains("no plan among the candidates does better");
  }

  /// A refusal of slow polygons, or of slow nodes, tells the user to.
  @Test
  void aScoreCanBeAllowedMoreSeconds() throws IOException {
    depot("score", today, drops, "--seconds", 3_000, "--out", out).exits(0);

    assertThat(verified("within").question().seconds()).isEqualTo(3_000);
  }

  @Test
  void aBadGeocodeIsSuspectedAndThenLeftOutAndCounted() throws IOException {
    assertThat(plan("-k", 50).exits(0).out()).contains("suspects");
    verified("Verified");
    assertRejectedWith(
        "(?s)\"suspects\": \\[.*?(\"partitions\")",
        "\"suspects\": [], $1",
        "is not among the suspects");
    assertRejectedWith("(\"isolation\": ?)", "$19", "misdescribed");
    assertRejectedWith("(\"site\": ?)\\d+", "$1777", "is not at site 777");

    assertThat(plan("-k", 50, "--within", polygon(AMERICA)).exits(0).out())
        .contains("LEFT OUT by the polygons: 2 drops in 1 partition");
    assertThat(verified("LEFT OUT").leftOut()).containsEntry(4, 2L);

    assertRejectedWith("\"leftOut\": 2", "\"leftOut\": 0", "leftOut must be");
    assertRejectedWith(
        "\"leftOut\"(: ?)2", "\"leftOut\"$13", "partition 4 has 2 drops left out, not 3");
    assertRejectedWith("-50\\.0", "-90.0", "drops, not");
  }

  @Test
  void aPlanOfSomePartitionsSaysSo() throws IOException {
    assertThat(plan("-k", 20, "--only", "0,2-3").exits(0).out())
        .contains("ONLY the partitions [0, 2, 3]");

    assertThat(verified("ONLY").coverage().partitions()).containsExactly(0, 2, 3);
    assertRejectedWith("  \"only\": .*\n", "", "only is missing");
    assertRejectedWith("\\[0,2,3]", "[0,1,2,3]", "partition 1 is neither covered");
  }

  @Test
  void theFewestAmongCandidatesAreProved() throws IOException {
    Path candidates = drops.resolve("1.csv");
    plan("--radius", "500km", "--sites", candidates).exits(1);

    plan("--radius", "500km", "--sites", candidates, "--only", 1, "--fixed", today).exits(0);

    Plan plan = verified("it takes at least");
    assertThat(plan.leastSites()).isBetween(1, plan.k());
    assertThat(plan.radius()).isLessThanOrEqualTo(500_000);
    assertRejectedWith("\"leastSites\": \\d+", "\"leastSites\": " + (plan.k() + 1), "not proved");
  }

  @Test
  void whatCannotBeAskedGetsOneLine() throws IOException {
    plan().complains("either -k=K or --radius");
    plan("-k", 3, "--radius", "3km").complains("either -k=K or --radius");
    plan("-k", 0, "--fixed", today).complains("k must be from 1");
    plan("--radius", "30").complains("'30' needs a unit");
    plan("--radius", "30 furlongs").complains("such as 30km", "furlongs");
    plan("--radius", "0km").complains("positive");
    plan("--radius", "3km", "--one-round").complains("one round cannot be combined");
    plan("-k", 3, "--only", 9).complains("partition 9");
    plan("-k", 3, "--fixed", file("flat.csv", "x,y\n1,2\n"))
        .complains("of space geo, not euclidean:2");
    plan("-k", 3, "--fixed", file("none.csv", "lat,lon\n")).complains("none.csv", "0 sites");
    plan("-k", 3, "--sites", file("bad.csv", "lat,lon\n91,0\n")).complains("bad.csv:2");
    depot("plan", file("flat.csv", "x,y\n1,2\n"), "--radius", "1km", "--out", out)
        .complains("has a unit");
  }

  @Test
  void badPolygonsGetOneLine() throws IOException {
    within(directory.resolve("absent")).complains("absent: there is no such file");
    within(file("a.json", "<kml>")).complains("a.json: it is KML");
    within(file("a.json", "<b>")).complains("a.json: not JSON");
    within(file("a.json", "{\"type\": \"Point\"}")).complains("must be Polygon", "'Point'");
    within(file("a.json", "{\"type\": \"FeatureCollection\", \"features\": []}"))
        .complains("no polygon");
    within(polygon("[[[0,0],[1,0],[1,1],[0,1]]]")).complains("does not end");
    within(polygon("[[[0,0],[2,2],[2,0],[0,2],[0,0]]]"))
        .complains("self-intersection at [1.0, 1.0]");
    within(polygon("[[[0,0],[1,0],[1,1],[0,0]],[[5,5],[6,5],[6,6],[5,5]]]"))
        .complains("hole lies outside");
    within(polygon("[[[30,-100],[40,-100],[40,-90],[30,-100]]]"))
        .complains("[longitude, latitude]");
    assertThat(within(polygon("[[[5,5],[6,5],[6,6],[5,5]]]")).exits(1).err())
        .contains("leave out all 20003 drops");
  }

  private CommandRun within(Path polygons) {
    return plan("-k", 3, "--within", polygons);
  }

  private CommandRun plan(Object... options) {
    return depot(
        Stream.concat(Stream.of("plan", drops, "--seconds", 0.2, "--out", out), Stream.of(options))
            .toArray());
  }

  private Plan verified(String phrase) throws IOException {
    assertThat(depot("verify", out, drops).exits(0).out()).contains("Verified", phrase);
    return PlanFiles.read(out);
  }

  private void assertRejectedWith(String truth, String lie, String phrase) throws IOException {
    String honest = Files.readString(out.resolve("plan.json"));
    Files.writeString(out.resolve("plan.json"), honest.replaceAll(truth, lie));
    assertThat(depot("verify", out, drops).exits(1).out()).contains("REJECTED", phrase);
    Files.writeString(out.resolve("plan.json"), honest);
  }

  private Path polygon(String rings) throws IOException {
    return file(
        "area.geojson",
        "{\"type\": \"Feature\", \"geometry\": {\"type\": \"Polygon\", \"coordinates\": %s}}"
            .formatted(rings));
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
