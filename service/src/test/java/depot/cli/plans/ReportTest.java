package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `score` and `compare` say which districts are served badly, and which depots have no backup.
class ReportTest {
  @TempDir private Path directory;
  private Path drops;
  private Path districts;
  private Path out;

  @BeforeEach
  void write() throws IOException {
    out = directory.resolve("out");
    drops = file("drops.csv", "x,y,kg\n1,0,1\n10,0,2\n18,0,3\n50,0,4\n300,0,10\n");
    districts =
        file(
            "districts.geojson",
            collection(
                feature("West", 0, 10),
                feature("=East", 10, 20),
                feature("Empty", 100, 110),
                feature("=East", 40, 60)));
  }

  @Test
  void aScoreGivesEachDistrictsSharesAndEachDepotsDemandWithNoSecond() throws IOException {
    String text = score(out, "0,0,A\n20,0,B\n", "--districts", districts, "--bands=20,5");

    assertThat(text)
        .containsPattern("\\(all\\) +20 +20.00% +30.00% +280.0\n +\\(in no district\\) +10 +0.00%")
        .containsPattern("=East +7 +42.85% +42.85% +30.0\n +West +3 +33.33% +100.00% +10.0\n")
        .containsPattern("1 B +17 +17 +14\n +0 A +3 +3 +0\n");
    assertThat(rows(ServiceReport.DISTRICTS))
        .containsExactly(
            "(all),20,0,147.35,280.0,0.2,0.3",
            "West,3,0,7.0,10.0,0.3333333333333333,1.0",
            "'=East,7,0,18.0,30.0,0.42857142857142855,0.42857142857142855",
            "Empty,0,0,,,,",
            "(in no district),10,0,280.0,280.0,0.0,0.0");
    assertThat(rows(ServiceReport.DEPOTS)).containsExactly("0,,A,3,3,0", "1,,B,17,17,14");
    assertThat(out.resolve("map.html")).content().contains("the worst district first");
    depot("verify", out, drops).exits(0);

    score(out, "0,0,A\n");
    assertThat(out.resolve(ServiceReport.DISTRICTS)).doesNotExist();
    assertThat(out.resolve(ServiceReport.DEPOTS)).doesNotExist();
  }

  @Test
  void underACapacityTheSecondDepotMayBeTheNearest() throws IOException {
    drops = file("drops.csv", "x,y,kg\n1,0,4\n");
    score(out, "0,0,A\n20,0,B\n", "--capacity=2", "--districts", districts, "--bands=5");

    assertThat(rows(ServiceReport.DISTRICTS)).contains("West,4,0,10.0,19.0,0.5");
    assertThat(rows(ServiceReport.DEPOTS)).containsExactly("0,,A,2,2", "1,,B,2,0");
  }

  @Test
  void underACapacityPerDayEachDepotHasItsBusiestDay() throws IOException {
    drops =
        file(
            "drops.csv",
            """
            x,y,kg,day
            1,0,2,2026-01-30
            1,0,10,2026-01-31
            1,0,4,2026-02-02
            100,0,3,2026-01-31
            100,0,3,2026-02-01
            100,0,50,2026-02-03
            """);
    Path sites = file("own.csv", "x,y,name,capacity\n0,0,A,3\n20,0,B,1\n100,0,C,\n");
    String[] window = {"--since=2026-01-30", "--until=2026-02-02", "--capacity=3/day"};
    Object[] usual = {drops, "--weight-column=kg", "--date-column=day", "--out", out};

    assertThat(depot(all("score", sites, usual, window)).exits(0).out())
        .contains("over their daily capacity on some day: 2 of 3")
        .containsPattern("Mean trip\n +22 +4.0\n");
    assertThat(rows(ServiceReport.DAYS))
        .containsExactly(
            "0,,A,3,2026-01-31,7.5,1", "1,,B,1,2026-01-31,2.5,1", "2,,C,3,2026-01-31,3,0");

    assertThat(depot(all("plan", "-k=3", "--sites", sites, "--seconds=0", usual, window)).out())
        .contains("2 of 3");
    assertThat(rows(ServiceReport.DAYS))
        .map(row -> row.substring(row.indexOf(",,") + 2))
        .containsExactlyInAnyOrder(
            "A,3,2026-01-31,7.5,1", "B,1,2026-01-31,2.5,1", "C,3,2026-01-31,3,0");
    depot("verify", out, drops).exits(0);
    assertThat(depot("compare", out, out, drops).exits(0).out()).contains("2 of 3");

    depot(all("plan", "-k=1", "--seconds=0", usual)).exits(0);
    assertThat(out.resolve(ServiceReport.DAYS)).doesNotExist();
    depot(all("plan", "-k=1,2", "--report", usual)).complains("one value of k");
  }

  private static Object[] all(Object... arguments) {
    return Stream.of(arguments)
        .flatMap(it -> it instanceof Object[] several ? Stream.of(several) : Stream.of(it))
        .toArray();
  }

  @Test
  void aComparisonGivesBothPlans() throws IOException {
    Path first = directory.resolve("first");
    Path second = directory.resolve("second");
    score(first, "0,0,A\n");
    score(second, "0,0,A\n50,0,C\n");

    assertThat(
            depot(
                    "compare",
                    first,
                    second,
                    drops,
                    "--districts",
                    districts,
                    "--bands=20",
                    "--out",
                    out)
                .exits(0)
                .out())
        .containsPattern("=East +7 +42.85% -> 100.00% +50.0 -> 18.0\n");
    assertThat(rows(ServiceReport.DEPOTS)).containsExactly("0,,A,20,20", "0,,A,6,6", "1,,C,14,14");
    assertThat(out.resolve("map.html")).content().contains("Greatest demand", "West");

    String ownMap = Files.readString(second.resolve("map.html"));
    depot("compare", first, second, drops, "--out", second).exits(0);
    assertThat(second.resolve("map.html")).hasContent(ownMap);
  }

  @Test
  void aDistrictMayLieAcrossThe180thMeridian() throws IOException {
    drops = file("drops.csv", "lat,lon\n0,179.99\n0,-179.99\n0,-180\n0,0\n");
    districts =
        file("fiji.geojson", collection(feature("Fiji", 179, 180), feature("Fiji", -180, -179)));
    Path sites = file("sites.csv", "lat,lon\n0,180\n");

    assertThat(depot("score", sites, drops, "--districts", districts, "--bands=2km").exits(0).out())
        .containsPattern("Fiji +3 +100.00%");
  }

  @Test
  void badInputIsRefusedAndWritesNothing() throws IOException {
    Path sites = file("sites.csv", "x,y\n0,0\n");
    Path unnamed = file("other.geojson", Files.readString(districts).replace("NAME", "UF"));

    depot("score", sites, drops, "--districts", unnamed, "--out", out)
        .complains("--district-name", "UF");
    depot("score", sites, drops, "--districts", drops, "--out", out).exits(2);
    depot("score", sites, drops, "--bands=5min", "--out", out).complains("5min");
    assertThat(out).doesNotExist();
    assertThat(depot("score", sites, drops, "--districts", unnamed, "--district-name=UF").out())
        .contains("West");
  }

  private String score(Path plan, String sites, Object... options) throws IOException {
    Path file = file("sites.csv", "x,y,name\n" + sites);
    Stream<Object> usual = Stream.of("score", file, drops, "--weight-column=kg", "--out", plan);
    return depot(Stream.concat(usual, Stream.of(options)).toArray()).exits(0).out();
  }

  /// Without the header, and the column that names the plan.
  private List<String> rows(String name) throws IOException {
    return Files.readAllLines(out.resolve(name)).stream()
        .skip(1)
        .map(line -> line.substring(line.indexOf(',') + 1))
        .toList();
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private static String collection(String... features) {
    return "{\"type\": \"FeatureCollection\", \"features\": [%s]}"
        .formatted(String.join(",", features));
  }

  private static String feature(String name, int west, int east) {
    return """
    {"type": "Feature", "properties": {"NAME": "%s"}, "geometry": {"type": "Polygon",
     "coordinates": [[[%2$s, -1], [%3$s, -1], [%3$s, 1], [%2$s, 1], [%2$s, -1]]]}}
    """
        .formatted(name, west, east);
  }
}
