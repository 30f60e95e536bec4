package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cli.CommandRun;
import depot.formats.PlanFiles;
import depot.formats.QuestionJson;
import depot.geometry.Space;
import depot.plan.SiteLabel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Tables of depots, polygons and sets of files that a question once took for something else.
class QuestionInputsTest {
  private static final Path INPUTS =
      Path.of(System.getProperty("depot.root"), "service/src/test/resources/planner");
  private static final String DROPS = "lat,lon\n49.01,8\n52.01,12\n";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"--threads=1", "--capacity=5"})
  void anAssignmentWithCodesOrWeightsIsNotReadAsMoreDrops(String option) throws IOException {
    Path drops = write("drops/0.csv", "lat,lon,År\n49.01,8,1\n52.01,12,1\n");
    score(write("depots.csv", "code,lat,lon\nA,49,8\nB,52,12\n"), drops, option).exits(0);
    Path assigned = directory.resolve("assigned.csv");
    depot("assign", out(), drops, "--out", assigned).exits(0);
    Files.move(assigned, drops.resolveSibling("assigned.csv"));

    plan(directory.resolve("drops")).complains("assigned.csv", "'depot assign'");
  }

  @Test
  void aFileThatIsBadInEveryRowDoesNotVanishAmongGoodOnes() throws IOException {
    Path good = write("0.csv", "lat,lon\n" + "1,2\n".repeat(500));
    Path bad = write("1.csv", "lat,lon\n" + "1,2 X\n".repeat(4));
    String rejects = "--rejects=" + directory.resolve("bad.csv");

    assertThat(plan(good, bad, rejects).exits(2).err()).contains("4 of 4 rows", "1.csv");
    plan(good, bad, rejects, "--max-rejects=4").exits(0);
  }

  @Test
  void spacesAfterCommasLoseNoIdOrCode() throws IOException {
    Path depots = write("depots.csv", "lat, lon, ID, code\n49, 8, 7, DEP-1\n52, 12, 9, DEP-2\n");

    assertThat(labels(depots)).map(SiteLabel::id).containsExactly(7L, 9L);
    assertThat(labels(depots)).map(SiteLabel::code).containsExactly("DEP-1", "DEP-2");
  }

  /// pandas wrote the index `RangeIndex(7, 11, 2, name="id")`.
  @Test
  void idsThatPandasKeepsOnlyInItsMetadataAreRead() throws IOException {
    assertThat(labels(INPUTS.resolve("depots-range-index.parquet")))
        .map(SiteLabel::id)
        .containsExactly(7L, 9L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "ID", "Id", " id"})
  void aFeaturesOwnIdHidesNoProperty(String name) throws IOException {
    Path depots =
        write(
            "depots.geojson",
            """
            {"type": "FeatureCollection", "features": [{"type": "Feature", "id": "0",
              "properties": {"%s": 7}, "geometry": {"type": "Point", "coordinates": [8, 49]}}]}
            """
                .formatted(name));

    assertThat(labels(depots)).map(SiteLabel::id).containsExactly(7L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"Id": null} | {"Id": null} | 4 | 5
          {"Id": 0}    | {"Id": 0}    | 4 | 5
          {"ID": 7}    | {}           | 7 | 8
          """)
  void aPropertyThatTellsNoFeaturesApartIsNoId(
      String first, String second, long firstId, long secondId) throws IOException {
    String feature =
        "{\"type\": \"Feature\", \"id\": N, \"properties\": P, \"geometry\": {\"type\": \"Point\", \"coordinates\": [N, 49]}}\n";
    Path depots =
        write(
            "depots.geojsonl",
            feature.replace("N", "4").replace(" P,", first + ",")
                + feature.replace("N", "5").replace(" P,", second + ","));

    assertThat(labels(depots)).map(SiteLabel::id).containsExactly(firstId, secondId);
  }

  /// It is the second row of that frame, with the whole frame's metadata.
  @Test
  void aRangeIndexOfOtherRowsIsNotRead() throws IOException {
    assertThat(labels(INPUTS.resolve("depots-range-index-part.parquet")))
        .map(SiteLabel::id)
        .containsExactly(0L);
  }

  @Test
  void besideDecimalCommasAPointInAnIdIsNoFraction() throws IOException {
    assertThat(labels(write("depots.csv", "lat;lon;id\n49,1;8,5;1.000\n52,1;12,5;2.000\n")))
        .map(SiteLabel::id)
        .containsExactly(1000L, 2000L);
  }

  @Test
  void amongCodesItKeepsItsPoint() throws IOException {
    List<SiteLabel> labels =
        labels(write("depots.csv", "lat;lon;id\n49,1;8,5;1.000\n52,1;12,5;1.001\n50,1;9,5;1\n"));

    assertThat(labels).map(SiteLabel::code).containsExactly("1.000", "1.001", "1");
    assertThat(labels).map(SiteLabel::id).containsExactly(1000L, 1001L, 1L);
  }

  @Test
  void aPlansOwnGeoJsonKeepsItsIdsBesideAnotherColumnOfThatName() throws IOException {
    List<SiteLabel> first = labels(write("depots.csv", "id,ID,lat,lon\n1,2,49,8\n2,1,52,12\n"));
    Path own = Files.copy(out().resolve("sites.geojson"), directory.resolve("own.geojson"));

    assertThat(first).map(SiteLabel::id).containsExactly(1L, 2L);
    assertThat(labels(own)).isEqualTo(first);
  }

  @Test
  void theRoadMapsOfABackupAreNoDrops() throws IOException {
    write("monday/0.csv", DROPS);
    write("monday/roads/maps.json", "[]");
    write("monday/roads/" + "3e".repeat(32) + ".roads", "a map");
    Path backup = directory.resolve("monday");
    plan(backup).complains(".roads", "may hold drops");

    write("monday/backup.json", "{}");
    plan(backup).exits(0);

    write("monday/roads/more.csv", DROPS);
    plan(backup).complains("roads", "may hold drops");
  }

  @Test
  void aWarehousesPartsNeedNoExtension() throws IOException {
    Path unload = write("unload/0000_part_00", "lat,lon\n60,12\n").resolveSibling("");
    Files.copy(INPUTS.resolve("mercator.parquet"), unload.resolve("20260304_bucket-00000"));
    try (var packed =
        new GZIPOutputStream(Files.newOutputStream(unload.resolve("0001_part_00.gz")))) {
      packed.write("lat,lon\n60,13\n".getBytes(StandardCharsets.UTF_8));
    }
    plan(unload).exits(0);
    assertThat(Files.readString(out().resolve("plan.json"))).contains("\"drops\": 4,");

    Files.copy(INPUTS.resolve("mercator.parquet"), unload.resolve("part.bak"));
    plan(unload).complains("part.bak", "may hold drops");
  }

  @Test
  void unmarkedTextInParquetIsText() throws IOException {
    assertThat(labels(INPUTS.resolve("depots-bytes.parquet"), "--capacity=column"))
        .map(SiteLabel::code)
        .containsExactly("DEP-1", "DEP-2");
    assertThat(Files.readString(out().resolve("plan.json")))
        .containsIgnoringWhitespaces("\"fixedCapacities\":[150,300]");
  }

  @Test
  void aLongIdThatIsStoredAsADoubleIsAnId() throws IOException {
    String feature =
        "{\"geometry\":{\"type\":\"Point\",\"coordinates\":[8,49]},\"properties\":{\"id\":10234567.0}}";

    assertThat(labels(INPUTS.resolve("ids-8-digits.parquet")))
        .map(SiteLabel::id)
        .containsExactly(10_234_567L, 10_234_568L, 10_234_569L);
    assertThat(labels(write("depots.geojson", feature)))
        .map(SiteLabel::id)
        .containsExactly(10_234_567L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"WKT\nPOINT (8.1 49.2)\n", "x,y\n8.1,49.2\n"})
  void depotsInDegreesAreNotPutOnAPlaneOfMetres(String text) throws IOException {
    Path depots = write("depots.csv", text);

    score(depots, write("utm.csv", "x,y\n434180.5,5450160.5\n")).complains("depots.csv", "degrees");
    score(depots, write("floor.csv", "x,y\n10,40\n900,700\n")).exits(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-999,-999\n", "40.5,-118.5\n", "583960.5,4507523.5\n"})
  void aStrayRowDoesNotPutDegreesOnAPlane(String stray) throws IOException {
    String rows = "-74.01,40.71\n-118.24,34.05\n".repeat(3) + stray;

    plan(write("once.csv", "X,Y\n" + rows)).complains("look like degrees", "lon=x,lat=y");
    plan(write("often.csv", "X,Y\n" + rows.repeat(9))).complains("look like degrees");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--within", "--exclude"})
  void anEdgeAtLongitude180HoldsItsPlacesUnderEveryName(String option) throws IOException {
    Path drops = write("0.csv", "lat,lon\n85,175\n85,180\n85,-180\n90,-20\n70,-180\n85,-179\n");
    Path area =
        write(
            "area.geojson",
            "{\"type\":\"Polygon\",\"coordinates\":[[[170,80],[180,80],[180,90],[170,90],[170,80]]]}");

    plan(drops, option, area).exits(0);

    assertThat(PlanFiles.read(out()).coverage().drops())
        .isEqualTo(option.equals("--within") ? 4 : 2);
    depot("verify", out(), drops, option, area).exits(0);
  }

  @Test
  void noCsvHasAFormulaAndAPlanThatIsReadBackKeepsItsCodes() throws IOException {
    Path depots = write("depots.csv", "lat,lon,code\n49,-8,=1+1\n52,12,'-A\n");
    Path drops = write("notes.csv", "@note;lat;lon\n+A1;49,5;-8,5\n=B2;91;8\n");
    Path assigned = directory.resolve("assigned.csv");
    Path bad = directory.resolve("bad.csv");
    score(depots, drops, "--rejects", bad, "--max-rejects=1").exits(0);
    depot("assign", out(), drops, "--out", assigned, "--rejects", bad, "--max-rejects=1").exits(0);

    assertThat(assigned)
        .content()
        .startsWith("'@note,")
        .contains("\n'+A1,\"49,5\",\"-8,5\",", ",'=1+1");
    assertThat(bad).content().contains(",'=B2;91;8");
    assertThat(out().resolve("sites.csv")).content().contains(",-8.0,", ",'=1+1");
    Path copy = Files.copy(out().resolve("sites.csv"), directory.resolve("yesterday.csv"));
    assertThat(labels(copy)).map(SiteLabel::code).containsExactly("=1+1", "'-A");
  }

  @Test
  void aRefusalNamesItsTrueCause() throws IOException {
    plan(write("0.csv", "Deliveries, May\nlat;lon;kg\n1;2;3\n"), "--weight-column=mass")
        .complains("0.csv:2", "no column 'mass'");
    plan(write("0.csv", "lat,lon\n12.5E,3S\n")).complains("hemisphere");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "%Y-%m-%dT%H:%M:%S | 2026-03-04T10:00:00",
        "yyyy-MM-ddTHH:mm | 2026-03-04T10:00",
        "%FT%T.%f%z | 2026-03-04T10:00:00.25+0100",
        "%a %d/%m/%Y %I:%M %p | Wed 04/03/2026 1:05 p.m."
      })
  void aPatternOfStrftimeMayHaveLettersAndATime(String pattern, String date) throws IOException {
    plan(
            write("0.csv", "lat,lon,day\n1,2," + date + "\n"),
            "--date-column=day",
            "--date-format",
            pattern,
            "--months=3")
        .exits(0);

    assertThat(PlanFiles.read(out()).coverage().drops()).isOne();
  }

  @Test
  void aDirectoryMayHaveTheDateOfItsFiles() throws IOException {
    write("drops/day=2026-03-04/a.csv", DROPS);
    write("drops/day=2026-04-04/a.csv", "lat,lon\n1,2\n");

    plan(directory.resolve("drops"), "--date-column=day", "--months=3").exits(0);

    assertThat(PlanFiles.read(out()).coverage().drops()).isEqualTo(2);
  }

  @Test
  void nullWeightsMultipointsOfOneAndAnInexactCapacityAreRead() throws IOException {
    Path depots = write("depots.csv", "lat,lon,capacity\n49,8,110.00000000000001\n");

    score(depots, INPUTS.resolve("weights-null-type.parquet"), "--weight-column=kg").exits(0);
    assertThat(PlanFiles.read(out()).coverage().drops()).isEqualTo(2);
    score(depots, INPUTS.resolve("multipoints.parquet"), "--capacity=column").exits(0);
    assertThat(PlanFiles.read(out()).coverage().drops()).isEqualTo(2);
  }

  @Test
  void degreesBesideAProjectedGeometryAreStale() throws IOException {
    Path depots = write("depots.csv", "x,y,WKT\n0.5,1.5,POINT (530000 180000)\n");

    score(depots, write("0.csv", "x,y\n530000,180000\n")).complains("its geometry says");
  }

  @Test
  void aFlatGeometryDoesNotHideTheThirdAxis() throws IOException {
    Path depots = INPUTS.resolve("xyz-beside-flat.parquet");

    score(depots, write("0.csv", "x,y\n530000,180000\n")).exits(2);
    score(depots, write("0.csv", "x,y,z\n530000,180000,900\n")).exits(0);
    assertThat(PlanFiles.read(out()).radius()).isZero();
  }

  /// A map from tables has no water, so the drop gets a leg of 890 m.
  @Test
  void aDropOnAnIslandWithoutRoadsSnapsAcrossTheWater() throws IOException {
    Path map = directory.resolve("shore.roads");
    Path vertices = write("v.csv", "id,lat,lon\na,50,8\nb,50,8.01\n");
    Path arcs = write("a.csv", "from,to,seconds\na,b,60\nb,a,60\n");
    depot("roads", "import", "--vertices", vertices, "--arcs", arcs, "--out", map).exits(0);

    score(
            write("depots.csv", "lat,lon\n50,8\n"),
            write("0.csv", "lat,lon\n50.008,8\n"),
            "--roads",
            map)
        .exits(0);

    assertThat(PlanFiles.read(out()).radius()).isEqualTo(160.2);
  }

  @Test
  void aGivenSiteMayNotHaveAFurtherAxis() {
    byte[] question = "{\"score\":[{\"x\":3,\"y\":4,\"z\":900}]}".getBytes(UTF_8);

    assertThatThrownBy(() -> QuestionJson.read(question, Space.EUCLIDEAN_2, _ -> {}))
        .hasMessageContaining("no axis z");
  }

  private List<SiteLabel> labels(Path depots, Object... options) throws IOException {
    score(depots, write("0.csv", DROPS), options).exits(0);
    return PlanFiles.read(out()).labels();
  }

  private CommandRun score(Path depots, Path drops, Object... options) {
    return run(Stream.of("score", depots, drops), options);
  }

  private CommandRun plan(Object... arguments) {
    return run(Stream.of("plan", "-k=1", "--seconds=0"), arguments);
  }

  private CommandRun run(Stream<Object> command, Object... more) {
    return depot(
        Stream.concat(Stream.concat(command, Stream.of(more)), Stream.of("--out", out()))
            .toArray());
  }

  private Path out() {
    return directory.resolve("plan");
  }

  private Path write(String name, String text) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }
}
