package depot.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import depot.formats.BadInputException;
import depot.formats.GeoJsonPolygons;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.spatial.Area;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The expected positions are PROJ's.
class ReferenceSystemsTest {
  private static final String COLLECTION =
      """
      {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "%s"}},
       "features": [%s]}
      """;
  private static final String POINT =
      "{\"type\": \"Feature\", \"geometry\": {\"type\": \"Point\", \"coordinates\": [%s, %s]}}";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "3857, 1113194.91, 8399737.89, 10, 60",
    "32632, 555776.27, 6651832.74, 10, 60",
    "2263, 984250.00, 194305.34, -74, 40.7",
    "27700, 531979.29, 179606.91, -0.1, 51.5",
    "4277, -0.0983907, 51.4994883, -0.1, 51.5",
    "2154, 652301.56, 6861302.73, 2.35, 48.85",
    "28992, 121841.81, 490351.66, 4.9, 52.4",
    "7415, 121841.81, 490351.66, 4.9, 52.4",
    "9518, 4.9, 52.4, 4.9, 52.4",
    "3035, 4321000.00, 4099937.93, 10, 60",
    "2056, 2680120.18, 1250450.28, 8.5, 47.4",
    "31467, 3514768.52, 5406965.39, 9.2, 48.8",
    "5070, -338390.59, 1894100.14, -100, 40"
  })
  void aDeclaredSystemIsConvertedInEveryFormat(int code, String x, String y, double lon, double lat)
      throws IOException {
    String point = POINT.formatted(x, y);
    for (String text :
        List.of(
            "geom\nSRID=%s;POINT(%s %s)\n".formatted(code, x, y),
            COLLECTION.formatted("urn:ogc:def:crs:EPSG::" + code, point),
            COLLECTION.formatted("http://www.opengis.net/def/crs/EPSG/0/" + code, point))) {
      assertThat(read(text).distance(0, Points.of(Space.GEO, lat, lon), 0)).isLessThan(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"urn:ogc:def:crs:OGC:1.3:CRS84", "EPSG:4269", "EPSG:4258", "EPSG:7844"})
  void degreesOfAModernDatumAreKeptToTheLastBit(String system) throws IOException {
    assertThat(read(COLLECTION.formatted(system, POINT.formatted("10.123456789012", "60"))))
        .isEqualTo(Points.of(Space.GEO, 60, 10.123456789012));
  }

  /// Grads, a datum that needs a grid, two that Proj4J gets wrong, and two that nobody knows.
  @ParameterizedTest
  @ValueSource(
      strings = {"EPSG:4807", "EPSG:4267", "EPSG:5880", "EPSG:3994", "EPSG:99999", "site grid"})
  void anyOtherIsRefusedByName(String system) {
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> read(COLLECTION.formatted(system, POINT.formatted(1, 2))))
        .withMessageContainingAll(system, "ogr2ogr");
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> polygons(system, false))
        .withMessageContainingAll(system, "ogr2ogr");
  }

  @Test
  void aSystemThatFollowsItsFeaturesIsNotPassedOver() throws IOException {
    String late = "{\"features\": [" + POINT.formatted(1, 2) + "], \"crs\": {%s}}";

    assertThat(read(late.formatted("\"properties\": {\"name\": \"EPSG:4326\"}")).size()).isOne();
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(
            () -> read(late.formatted("\"type\": \"EPSG\", \"properties\": {\"code\": 3857}")))
        .withMessageContainingAll("EPSG:3857", "after its features");
  }

  @Test
  void aLateSystemIsBlamedForPositionsThatAreNoDegrees() {
    String points = POINT.formatted(637294, 5762926) + "," + POINT.formatted(634221, 5874176);
    String start = "{\"type\": \"FeatureCollection\", \"features\": [" + points;

    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> read(start + "], \"bbox\": [1, 2], \"crs\": \"EPSG:25831\"}"))
        .withMessageContainingAll("EPSG:25831", "after its features");
    for (String end : List.of("]}", ",{")) {
      assertThatExceptionOfType(BadInputException.class)
          .isThrownBy(() -> read(start + end))
          .withMessageContaining("lon '637294'");
    }
  }

  @Test
  void propertiesThatContradictTheGeometryAreRefused() throws IOException {
    String feature =
        POINT
            .formatted(1113194.91, 8399737.89)
            .replace("}}", "}, \"properties\": {\"Latitude\": 60, \"lng\": %s}}");

    assertThat(read(COLLECTION.formatted("EPSG:3857", feature.formatted(10))).size()).isOne();
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> read(COLLECTION.formatted("EPSG:3857", feature.formatted(10.1))))
        .withMessageContaining("its columns say 60.0,10.1 but its geometry says 60.0,10.0");
  }

  /// Between the converted corners alone, the northern edge would be over a kilometre off.
  @Test
  void theEdgesOfAPolygonStayStraightOnItsOwnPlane() {
    var area = new Area(Space.GEO, polygons("EPSG:32632", false), List.of());

    assertThat(area.contains(new double[] {60.4361874, 9}, 0)).isTrue();
    assertThat(area.contains(new double[] {60.4363670, 9}, 0)).isFalse();
  }

  @Test
  void aProjectedIslandMayBeCutAtTheMeridianButNotCrossIt() {
    String cut = "[2133150.074, 4010638.79], [2133698.681, 4099174.383]";
    String west = "[2080209.155, 4099433.266], [2079880.094, 4010909.057]";
    String east = "[2187196.883, 4098785.926], [2186428.539, 4010233.252]";

    Area island = area("EPSG:3460", cut + "," + west, cut + "," + east);

    for (double lon : new double[] {179.6, 180, -179.99999, -179.6}) {
      assertThat(island.contains(new double[] {-16.5, lon}, 0)).as("%s", lon).isTrue();
    }
    for (double lon : new double[] {179.4, 0, -179.4}) {
      assertThat(island.contains(new double[] {-16.5, lon}, 0)).as("%s", lon).isFalse();
    }
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> area("EPSG:3460", west + "," + east))
        .withMessageContaining("crosses the 180th meridian");
  }

  @Test
  void aBandOfMercatorGoesRoundTheEarth() {
    Area band =
        area("EPSG:3857", "[-E, 0], [E, 0], [E, 1e6], [-E, 1e6]".replace("E", "20037508.3428"));

    for (double lon : new double[] {-179.9, -90, 0, 90, 179.9}) {
      assertThat(band.contains(new double[] {5, lon}, 0)).as("%s", lon).isTrue();
      assertThat(band.contains(new double[] {10, lon}, 0)).as("%s", lon).isFalse();
    }
  }

  /// @param rings the vertices of each polygon, without the first again
  private static Area area(String system, String... rings) {
    var polygons = new ArrayList<Polygon>();
    for (String ring : rings) {
      String polygon =
          "{\"type\": \"Polygon\", \"coordinates\": [[%s, %s]]}"
              .formatted(ring, ring.substring(0, ring.indexOf(']') + 1));
      new PolygonReader(() -> false, new ReferenceSystemCheck())
          .read("area", COLLECTION.formatted(system, polygon).getBytes(UTF_8), polygons::add);
    }
    return new Area(Space.GEO, polygons, List.of());
  }

  @Test
  void polygonsForEuclideanDropsAreNotConverted() {
    assertThat(polygons("EPSG:32632", true))
        .containsExactly(Polygon.rectangle(400_000, 6_600_000, 600_000, 6_700_000));
  }

  @Test
  void aNodeDoesNotTakeOtherAnglesForDegrees() {
    String triangle = "{\"type\": \"Polygon\", \"coordinates\": [[[0,54],[1,54],[1,55],[0,54]]]}";
    byte[] grads = COLLECTION.formatted("EPSG:4807", triangle).getBytes(UTF_8);
    byte[] degrees = COLLECTION.formatted("EPSG:4269", triangle).getBytes(UTF_8);

    assertThat(GeoJsonPolygons.read("body", degrees, new PolygonValidator())).hasSize(1);
    assertThatExceptionOfType(BadInputException.class)
        .isThrownBy(() -> GeoJsonPolygons.read("body", grads, new PolygonValidator()))
        .withMessageContaining("EPSG:4807");
  }

  private static List<Polygon> polygons(String system, boolean planar) {
    String features =
        """
        {"type": "Feature", "geometry": null},
        {"type": "Feature", "geometry": {"type": "Polygon", "coordinates": [[[400000, 6600000],
          [600000, 6600000], [600000, 6700000], [400000, 6700000], [400000, 6600000]]]}}
        """;
    var polygons = new ArrayList<Polygon>();
    new PolygonReader(() -> planar, new ReferenceSystemCheck())
        .read("area", COLLECTION.formatted(system, features).getBytes(UTF_8), polygons::add);
    return polygons;
  }

  private Points read(String text) throws IOException {
    var chunks = new ArrayList<Points>();
    DropFiles.of(List.of(Files.writeString(directory.resolve("drops"), text)))
        .read(1, chunk -> chunks.add(chunk.drops().places()), _ -> {});
    return chunks.getFirst();
  }
}
