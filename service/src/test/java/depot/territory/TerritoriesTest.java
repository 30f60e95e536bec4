package depot.territory;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import depot.KCenter;
import depot.RoadMaps;
import depot.assign.Assigner;
import depot.assign.Trips;
import depot.formats.DropCsv;
import depot.formats.GeoJsonPolygons;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.RoadGraph;
import depot.geometry.Space;
import depot.plan.Assignment;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.RoadMap;
import depot.roads.StopIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.coverage.CoverageValidator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Location;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Every drop is in the polygon of the site that it is assigned to, and inside that of none that
/// may not serve it.
class TerritoriesTest {
  private static final Path EXAMPLES = Path.of(System.getProperty("depot.root"), "docs/examples");
  private static final Space PLANE = Space.EUCLIDEAN_2;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "1, -90, 90, -180, 180",
    "2, -90, 90, -180, 180",
    "200, -90, 90, -180, 180",
    "30, -20, -15, 177, 183",
    "12, 88, 90, -180, 180",
    "12, -90, -89.99, -180, 180",
    "20, 48.85, 48.86, 2.35, 2.36"
  })
  void theyTileTheEarth(int k, double south, double north, double west, double east) {
    Points drops = within(Space.GEO, south, north, west, east);
    Plan plan = solve(drops, Question.of(k, 0));
    Map<Integer, Geometry> drawn =
        holding(plan, drops.concat(within(Space.GEO, -90, 90, -180, 180)));
    assertThat(drawn).hasSize(plan.sites().size());
    assertThat(areaOf(drawn)).isCloseTo(360 * 180, withinPercentage(1e-9));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "10 90 10 -90",
        "10 0 -10 0",
        "0 179 0 -179",
        "90 0 -90 0 0 180",
        "80 0 80 90 80 180 80 -90",
        "0 0 0 1 0 2 0 3 0 4",
        "40 7 41 7 42 7 43 7",
        "40 7 40 7.0000001 40.0000001 7 41 7"
      })
  void sitesMayBeSymmetricalOrAHairApart(String coordinates) {
    Points sites = parse(Space.GEO, coordinates);
    Points places = within(Space.GEO, -90, 90, -180, 180);
    Map<Integer, Geometry> drawn = holding(solve(places, Question.score(sites)), places);
    assertThat(drawn).hasSize(sites.size());
    assertThat(areaOf(drawn)).isCloseTo(360 * 180, withinPercentage(1e-9));
  }

  @ParameterizedTest
  @CsvSource({"0, 1e-6", "0, 100", "5e6, 1000", "-1e15, 1e15"})
  void theyHoldTheDropsOfAPlane(double origin, double side) {
    Points drops = within(PLANE, origin, origin + side, origin, origin + side);
    assertThat(holding(solve(drops, Question.of(25, 0)), drops)).hasSize(25);
  }

  @ParameterizedTest
  @CsvSource({"geo, false", "geo, true", "euclidean:2, false", "euclidean:2, true"})
  void theyFollowTheBoxesOfACapacity(String space, boolean hasCover) {
    Space own = Space.named(space);
    Points crowd = within(own, -17, -16, 179.5, 180.5);
    Points scattered = within(own, -20, -10, 175, 185);
    // Round numbers lie on the sides of boxes.
    var round = new Points(own, Arrays.stream(scattered.coordinates()).map(Math::rint).toArray());
    Points drops = crowd.concat(scattered).concat(round);
    Question question = Question.of(12, 0).withCapacity("1.1x");
    Plan plan = solve(drops, hasCover ? question.withCover(0.95) : question);
    holding(plan, drops.concat(within(own, -19, -11, 176, 184)));
    Assigner assigner = Assigner.of(plan, 1);
    assertThat(assigner.assign(drops).sites()).isNotEqualTo(assigner.nearest(drops).sites());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyFollowTheRoadsAndPassOverWhatIsAcrossWater(boolean hasRiver) throws IOException {
    Path file = directory.resolve("andorra.roads");
    depot("roads", "import", EXAMPLES.resolve("andorra.osm.pbf"), "--out", file).exits(0);
    RoadMap map = hasRiver ? withRiver(RoadMaps.read(file)) : RoadMaps.read(file);
    Points drops = DropCsv.read("drops", Files.readAllBytes(EXAMPLES.resolve("andorra-drops.csv")));
    Plan plan = solve(drops, Question.of(8, 0).withRoads(ByRoad.on(map).withOffMapSkipped(true)));
    Map<Integer, Geometry> drawn = holding(plan, drops);
    Points anywhere = within(Space.GEO, 42.3, 42.8, 1.3, 1.9);
    assertThat(Assigner.of(plan, 1).assign(anywhere).sites()).contains(Trips.NO_SITE, 0);
    // The edge of a shadow is drawn to a fiftieth of its distance from the road.
    assertThat(misplaced(plan, drawn, anywhere)).hasSizeLessThanOrEqualTo(hasRiver ? 10 : 0);
  }

  /// Both banks of a river of no width, along a meridian.
  private static RoadMap withRiver(RoadMap map) {
    int east = 15_400_000;
    int[] shores =
        IntStream.range(0, 200)
            .map(piece -> 423_500_000 + 20_000 * piece)
            .flatMap(south ->
                IntStream.of(south, east, south + 20_000, east, south + 20_000, east, south, east))
            .toArray();
    RoadGraph own = map.graph();
    var graph =
        new RoadGraph(
            own.latitudes(),
            own.longitudes(),
            own.stops(),
            own.arcs(),
            own.cutOffStops(),
            shores,
            own.maxLegMetres());
    return new RoadMap(map.hash(), map.credit(), graph, map.hierarchy(), new StopIndex(graph));
  }

  @Test
  void theCommandClipsThemAndKeepsToThePlansArea() throws IOException {
    Path drops = directory.resolve("drops.csv");
    Files.write(drops, DropCsv.write(within(Space.GEO, 0, 10, 20, 30)));
    Path lake = polygonFile("lake", Polygon.rectangle(24, 4, 26, 6));
    Path plan = directory.resolve("plan");
    depot("plan", drops, "-k=9", "--seconds=0", "--exclude", lake, "--out", plan).exits(0);
    Path land = polygonFile("land", Polygon.rectangle(20, 0, 30, 10));
    Path out = directory.resolve("territories.geojson");
    depot("territories", plan, "--clip", land, "--out", out).exits(0);

    double signedArea = 0;
    JsonNode features = JsonMapper.shared().readTree(out).get("features");
    for (Polygon polygon : GeoJsonPolygons.read("out", Files.readAllBytes(out), _ -> {})) {
      signedArea += polygon.rings().stream().mapToDouble(TerritoriesTest::signedArea).sum();
    }
    assertThat(signedArea).isCloseTo(96, withinPercentage(1e-6));
    assertThat(features.valueStream().map(it -> it.at("/properties/site").asInt()))
        .containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 6, 7, 8);
    assertThat(depot("territories", plan, "--clip", land, "--out=-").exits(0).out())
        .isEqualTo(Files.readString(out));
    depot("territories", plan, "--clip", lake, "--out", out).complains("serves nothing");
    depot("territories", plan, "--clip", land, "--out", land).complains("it is an input");
    depot("territories", plan, "--out", directory.resolve("a.shp")).complains(".geojson");
  }

  @Test
  void threeDimensionsAreRefused() throws IOException {
    Path drops = Files.writeString(directory.resolve("drops.csv"), "x,y,z\n1,2,3\n");
    depot("plan", drops, "-k=1", "--seconds=0", "--out", directory.resolve("plan")).exits(0);
    depot("territories", directory.resolve("plan"), "--out=-").complains("euclidean:3");
  }

  private static Map<Integer, Geometry> holding(Plan plan, Points places) {
    Map<Integer, Geometry> drawn = Territories.of(plan, List.of(), 2);
    assertThat(drawn.values()).allMatch(Geometry::isValid);
    if (plan.details(Assignment.class).isEmpty()) {
      assertThat(CoverageValidator.isValid(drawn.values().toArray(Geometry[]::new))).isTrue();
    }
    assertThat(misplaced(plan, drawn, places)).isEmpty();
    return drawn;
  }

  private static List<String> misplaced(Plan plan, Map<Integer, Geometry> drawn, Points places) {
    Assigner assigner = Assigner.of(plan, 1);
    int[] sites = assigner.assign(places).sites();
    return drawn.entrySet().stream()
        .flatMap(territory -> {
          var locator = new IndexedPointInAreaLocator(territory.getValue());
          return IntStream.range(0, places.size())
              .filter(place -> {
                double[] at = Linework.xyOf(places, place);
                boolean serves =
                    sites[place] == territory.getKey()
                        || assigner.boxes().stream()
                            .flatMapToInt(boxes -> boxes.sitesAt(places, place))
                            .anyMatch(territory.getKey()::equals);
                return locator.locate(new Coordinate(at[0], at[1]))
                    == (serves ? Location.EXTERIOR : Location.INTERIOR);
              })
              .mapToObj(place -> Arrays.toString(places.at(place)));
        })
        .distinct()
        .toList();
  }

  private Path polygonFile(String name, Polygon polygon) throws IOException {
    return Files.write(
        directory.resolve(name + ".geojson"), GeoJsonPolygons.write(List.of(polygon)));
  }

  private static double signedArea(Points ring) {
    return IntStream.range(1, ring.size())
        .mapToDouble(at -> ConvexCell.turn(ring.at(0), ring.at(at - 1), ring.at(at)) / 2)
        .sum();
  }

  private static double areaOf(Map<Integer, Geometry> drawn) {
    return drawn.values().stream().mapToDouble(Geometry::getArea).sum();
  }

  private static Plan solve(Points drops, Question question) {
    return KCenter.of(drops).reproducible(1).solve(question);
  }

  private static Points parse(Space space, String text) {
    return new Points(
        space, Stream.of(text.split(" ", -1)).mapToDouble(Double::parseDouble).toArray());
  }

  private static Points within(Space space, double south, double north, double west, double east) {
    var random = new SplittableRandom(Double.hashCode(south + east));
    return new Points(
        space,
        Stream.generate(() -> random.nextDouble(west, east))
            .limit(3_000)
            .flatMapToDouble(second ->
                DoubleStream.of(
                    random.nextDouble(south, north),
                    space == Space.GEO ? Math.IEEEremainder(second, 360) : second))
            .toArray());
  }
}
