package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import depot.formats.PlanFiles;
import depot.plan.SiteLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// What becomes of the codes and coordinates in a user's file of depots.
class DepotCodesTest {
  @TempDir Path directory;
  private Path drops;
  private Path out;

  @BeforeEach
  void writeDrops() throws IOException {
    drops = write("pair.csv", "lat,lon\n60.0,10.0\n60.0,11.0\n");
    out = directory.resolve("out");
  }

  @ParameterizedTest
  @CsvSource({
    "id, 01, 02, 1, 2",
    "ID, 9, 010, 9, 10",
    "id, DEP-7, DEP-8, 0, 1",
    "id, 01, 1, 2, 1",
    "id, 12345678901234567, 12345678901234568, 0, 1",
    "Depot ID, 1, 2, 1, 2",
    "site_code, 007, Köln 2, 7, 8",
    "Store No., 12, 11, 12, 11",
    "code, 1E5, 2, 3, 2"
  })
  void codesReachEveryFileUnchanged(
      String header, String west, String east, String westId, String eastId) throws IOException {
    depot("score", depots(header, west, east), drops, "--out", out).exits(0);

    assertThat(json("plan.json").get("sites"))
        .extracting(site -> site.at("/columns/code").stringValue())
        .containsExactly(west, east);
    assertThat(json("sites.geojson").get("features"))
        .extracting(site -> site.at("/properties/code").stringValue())
        .containsExactly(west, east);
    assertThat(column(out.resolve("sites.csv"), "code")).containsExactly(west, east);
    assertThat(column(assigned(), "siteCode")).containsExactly(west, east);
    assertThat(column(assigned(), "site")).containsExactly(westId, eastId);
    depot("verify", out, drops).exits(0);

    Path again = directory.resolve("again");
    depot("score", out, drops, "--out", again).exits(0);
    assertThat(PlanFiles.read(again).labels())
        .extracting(label -> label.id() + " " + label.code())
        .containsExactly(westId + " " + west, eastId + " " + east);
  }

  @Test
  void plainIdsNeedNoCodes() throws IOException {
    depot("score", depots("id", "4", "5"), drops, "--out", out).exits(0);

    assertThat(Files.readAllLines(assigned()).getFirst()).isEqualTo("lat,lon,site,distance");
  }

  @Test
  void aRowNumberDoesNotHideTheCode() throws IOException {
    Path depots = write("depots.csv", "id,Depot ID,lat,lon\n0,W,60,10\n1,E,60,11\n");
    depot("score", depots, drops, "--out", out).exits(0);

    assertThat(column(assigned(), "siteCode")).containsExactly("W", "E");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--sites", "--from"})
  void candidatesAndSitesToStartFromKeepTheirCodes(String option) throws IOException {
    Path depots = depots("Depot ID", "DEP-7", "02");
    depot("plan", drops, "-k=2", "--seconds=0", option, depots, "--out", out).exits(0);

    assertThat(column(assigned(), "siteCode")).containsExactly("DEP-7", "02");
    assertThat(column(assigned(), "site")).containsExactly("3", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"plan.json", "sites.csv", "sites.geojson"})
  void verifyRejectsACodeThatWasChanged(String name) throws IOException {
    depot("score", depots("id", "DEP-7", "DEP-8"), drops, "--out", out).exits(0);
    Path file = out.resolve(name);
    Files.writeString(file, Files.readString(file).replace("DEP-7", "DEP-9"));

    depot("verify", out, drops).exits(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"11.0,60.0", "60.0,-11.0", "-60.0,11.0", "-11.0,60.0"})
  void aDepotThatIsSwappedOrHasAWrongSignDrawsAWarning(String east) throws IOException {
    Path depots = write("depots.csv", "name,lat,lon\nWest,60.0,10.0\nEast," + east + "\n");

    assertThat(depot("score", depots, drops, "--out", out).exits(0).err())
        .contains("'East'", "serves no drop", "[60.0, 11.0]", "swapped");
    assertThat(json("plan.json").get("misplaced"))
        .hasToString("[{\"site\":1,\"likelyAt\":[60.0,11.0]}]");
    depot("verify", out, drops).exits(0);
  }

  @Test
  void soDoDepotsThatAreAllSwapped() throws IOException {
    Path depots = write("depots.csv", "name,lat,lon\nWest,10.0,60.0\nEast,11.0,60.0\n");

    assertThat(depot("score", depots, drops).exits(0).err()).contains("'West'", "[60.0, 10.0]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"60.0,10.0", "61.0,9.0", "21.3,-157.8"})
  void aDepotThatIsMerelyIdleDrawsNone(String idle) throws IOException {
    Path depots = write("depots.csv", "lat,lon\n60.0,10.0\n" + idle + "\n");

    assertThat(depot("score", depots, drops, "--out", out).exits(0).err())
        .doesNotContain("swapped");
    assertThat(json("plan.json").has("misplaced")).isFalse();
  }

  @Test
  void noIdNamesTwoPlacesInThePlansForSeveralKs() throws IOException {
    Path four = write("four.csv", "x,y\n0,0\n1,0\n100,0\n101,0\n");
    Path fixed = write("fixed.csv", "x,y\n500,500\n");
    depot("plan", four, "-k=2,4", "--seconds=0.5", "--fixed", fixed, "--out", out).exits(0);

    List<SiteLabel> ofFour = PlanFiles.read(out.resolve("4")).labels();
    List<SiteLabel> ofTwo = PlanFiles.read(out.resolve("2")).labels();
    assertThat(ofTwo.getFirst()).isEqualTo(ofFour.getFirst());
    assertThat(ofTwo.subList(1, 3)).doesNotContainAnyElementsOf(ofFour);
  }

  private Path depots(String header, String west, String east) throws IOException {
    return write(
        "depots.csv",
        "%s,name,lat,lon\n%s,West,60.0,10.0\n%s,East,60.0,11.0\n".formatted(header, west, east));
  }

  private Path assigned() {
    Path file = directory.resolve("assigned.csv");
    depot("assign", out, drops, "--out", file).exits(0);
    return file;
  }

  private JsonNode json(String name) {
    return JsonMapper.shared().readTree(out.resolve(name));
  }

  private static List<String> column(Path file, String name) throws IOException {
    try (CsvReader<NamedCsvRecord> rows = CsvReader.builder().ofNamedCsvRecord(file)) {
      return rows.stream().map(row -> row.getField(name)).toList();
    }
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
