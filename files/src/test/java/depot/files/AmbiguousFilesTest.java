package depot.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.formats.ColumnMapping;
import depot.formats.DropCsv;
import depot.formats.GeoJsonPolygons;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AmbiguousFilesTest {
  @TempDir Path directory;

  @Test
  void aTableIsNotReadAgainstItsProjectionFile() throws IOException {
    Files.writeString(directory.resolve("a.csvt"), "CoordX,CoordY\n");
    Files.writeString(directory.resolve("a.prj"), "PROJCS[\"Mercator\",GEOGCS[\"WGS 84\"]]");
    for (String csv : List.of("X,Y\n1,2\n", "lat,lon\n1,2\n", "WKT\nPOINT (1 2)\n")) {
      assertThatThrownBy(() -> read(csv, "")).hasMessageContainingAll("a.prj", "'Mercator'");
    }
    assertThat(read("X,Y\n1,2\n", "x=X,y=Y")).isEqualTo(Space.EUCLIDEAN_2);

    Files.writeString(directory.resolve("a.prj"), "GEOGCS[\"GCS_WGS_1984\"]");
    assertThatThrownBy(() -> read("X,Y\n1,2\n", "")).hasMessageContaining("lon=X,lat=Y");
    assertThat(read("WKT\nPOINT (1 2)\n", "")).isEqualTo(Space.GEO);
  }

  @Test
  void namedColumnsDoNotOverruleAnotherDatum() throws IOException {
    String declared = "GEOGCS[\"%s\",DATUM[\"D\",SPHEROID[\"S\",%s,299.15]]%s]";
    String table = "X,Y\n139.7,35.7\n";
    for (String code : List.of("", ",AUTHORITY[\"EPSG\",\"4301\"]")) {
      Files.writeString(directory.resolve("a.prj"), declared.formatted("Tokyo", 6377397.155, code));
      assertThatThrownBy(() -> read(table, "lon=X,lat=Y")).hasMessageContainingAll("a.prj", "ogr");
    }
    Files.writeString(
        directory.resolve("a.prj"), declared.formatted("GCS_GDA_1994", 6378137.0, ""));
    assertThat(read(table, "lon=X,lat=Y")).isEqualTo(Space.GEO);
  }

  @Test
  void theNumbersOfPartsAreNotThoseOfPartitions() throws IOException {
    assertThat(partitionsInNames("a/region=2/00000000.parquet", "a/region=2/00000001.parquet"))
        .containsOnly(-1);
    assertThat(partitionsInNames("b/region=2/0.parquet")).containsOnly(-1);
    assertThat(partitionsInNames("7.parquet/day=1/00000000.parquet")).containsOnly(7);
    assertThat(partitionsInNames("c/day=1/0.parquet", "c/day=1/17.parquet", "c/day=2/0.csv"))
        .containsExactly(0, 17, 0);
    assertThat(partitionsInNames("d/0.parquet", "e/00000003.csv")).containsExactly(0, 3);
  }

  @Test
  void twoNamesForOneNumberAreTwins() throws IOException {
    var _ = partitionsInNames("region=2/0.parquet", "region=2/00000000.parquet");

    assertThatThrownBy(() -> DropFiles.of(List.of(directory)))
        .hasMessageContainingAll("00000000.parquet", "the same drops");
  }

  /// Makes the files. One that is named for no partition has -1.
  private List<Integer> partitionsInNames(String... names) throws IOException {
    List<Path> files = Stream.of(names).map(directory::resolve).toList();
    for (Path file : files) {
      Files.createDirectories(file.resolveSibling(""));
      Files.createFile(file);
    }
    return files.stream().map(file -> DropFile.of(file).partitionInName().orElse(-1)).toList();
  }

  @Test
  void aBorderARoundingErrorBeyondTheMeridianIsOnIt() {
    byte[] noisy =
        GeoJsonPolygons.write(List.of(Polygon.rectangle(179, -17, 180.00000000000006, -16)));
    List<Polygon> beyond = List.of(Polygon.rectangle(179, -17, 180.001, -16));

    assertThat(polygons(noisy, false)).containsExactly(Polygon.rectangle(179, -17, 180, -16));
    assertThat(GeoJsonPolygons.write(polygons(noisy, true))).isEqualTo(noisy);
    assertThat(polygons(GeoJsonPolygons.write(beyond), false)).isEqualTo(beyond);
  }

  @Test
  void aRowCannotBeNamedAsTheHeader() {
    assertThatThrownBy(() -> read("53.0,5.0\n54.0,5.0\n", "lat=53.0,lon=5.0"))
        .hasMessageContaining("it has no header");
  }

  @Test
  void anAmountThatGeoJsonOrParquetHoldsAsTextIsNotGuessed() throws IOException {
    String feature =
        "{\"type\": \"Feature\", \"properties\": {\"amount\": %s}, \"geometry\": {\"type\": \"Point\", \"coordinates\": [8, 49]}}";
    String collection = "{\"type\": \"FeatureCollection\", \"features\": [" + feature + "]}";
    Path text =
        Files.writeString(directory.resolve("text.geojson"), collection.formatted("\"12.000\""));
    Path number =
        Files.writeString(directory.resolve("number.geojson"), collection.formatted("12.000"));
    Path parquet =
        Path.of(
            System.getProperty("depot.root"),
            "service/src/test/resources/parquet/grouped-text.parquet");

    for (ColumnMapping columns :
        List.of(
            ColumnMapping.DEFAULT.withWeight(Optional.of("amount")),
            ColumnMapping.DEFAULT.withCount(Optional.of("amount")))) {
      for (Path file : List.of(text, parquet)) {
        assertThatThrownBy(() -> DropFiles.of(List.of(file), columns).read(1, _ -> {}, _ -> {}))
            .hasMessageContaining("thousands separator");
      }
      assertThat(DropFiles.of(List.of(number), columns).read(1, _ -> {}, _ -> {}))
          .isEqualTo(Space.GEO);
    }
  }

  @Test
  void aBatchsWeightIsNotGuessed() {
    byte[] csv = "lat,lon,kg\n49,8,12.000\n49,9,850\n".getBytes(UTF_8);
    ColumnMapping weighed = ColumnMapping.DEFAULT.withWeight(Optional.of("kg"));

    assertThatThrownBy(() -> DropCsv.read("batch", csv, Space.GEO, weighed, _ -> {}))
        .hasMessageContaining("thousands separator");
  }

  @Test
  void anEdgeOfOver180DegreesIsRefusedOnlyWhereItIsNewAndOnTheEarth() {
    byte[] fiji = GeoJsonPolygons.write(List.of(Polygon.rectangle(177, -20, -178, -15)));

    assertThatThrownBy(() -> polygons(fiji, false)).hasMessageContaining("cut the polygon in two");
    assertThatThrownBy(() -> GeoJsonPolygons.read("body", fiji, new PolygonValidator(Space.GEO)))
        .hasMessageContaining("add a vertex");
    assertThat(polygons(fiji, true)).hasSize(1);
    assertThat(GeoJsonPolygons.read("stored", fiji, _ -> {})).hasSize(1);
    List<Polygon> legal =
        List.of(
            Polygon.rectangle(-180, -90, 180, 90),
            Polygon.rectangle(-180, -60, 180, 80),
            Polygon.rectangle(-170, -90, 170, 90));
    assertThat(polygons(GeoJsonPolygons.write(legal), false)).isEqualTo(legal);
  }

  private static List<Polygon> polygons(byte[] json, boolean planar) {
    var read = new ArrayList<Polygon>();
    new PolygonReader(() -> planar, new ReferenceSystemCheck()).read("area", json, read::add);
    return read;
  }

  private Space read(String csv, String columns) throws IOException {
    Files.writeString(directory.resolve("a.csv"), csv);
    return DropFiles.of(List.of(directory), ColumnMapping.parse(columns, Optional.empty()))
        .read(1, _ -> {}, _ -> {});
  }
}
