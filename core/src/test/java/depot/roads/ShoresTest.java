package depot.roads;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KCenter;
import depot.RoadMaps;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.RoadMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShoresTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /// Each of the six views from above, and the date line. The shores fill two pages.
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 91", "1, 179.95", "1, -91", "70, 5", "-70, 5"})
  void thePlannerTheNodesAndTheVerifierSnapAlike(double latitude, double longitude) {
    var roads = new RoadMaps.Builder().maxLeg(1_000);
    Points stops = places(latitude, longitude, 500);
    for (int stop = 0; stop < stops.size(); stop++) {
      roads.addVertex(stops.coordinate(stop, 0), stops.coordinate(stop, 1), true);
      roads.addArc(0, stop, 1_000L * stop).addArc(stop, 0, 1);
    }
    Points drops = places(latitude, longitude, 1_000);
    int[] dry = roads.build(_ -> {}).stopIndex().snap(drops);
    Points starts = places(latitude, longitude, 9_000);
    for (int shore = 0; shore < starts.size(); shore++) {
      double[] at = starts.at(shore);
      double east = Math.IEEEremainder(at[1] + random.nextDouble(-1e-3, 1e-3), 360);
      roads.addShore(at[0], at[1], at[0] + random.nextDouble(-1e-3, 1e-3), east);
    }
    RoadMap map = roads.build(_ -> {});
    List<StopPages.Page> pages = map.stopIndex().pages();
    StopPages.Snapper node =
        new StopPages(
            pages.stream().map(StopPages.Page::box).toList(),
            2,
            1_000,
            pages.stream().map(page -> StopPages.Page.decode(page.encode())).toList()::get)
        .new Snapper();

    int[] snapped = map.stopIndex().snap(drops);
    Points onMap = drops.select(IntStream.range(0, 1_000).filter(it -> snapped[it] >= 0).toArray());
    Plan plan = KCenter.of(onMap).solve(Question.score(stops).withRoads(ByRoad.on(map)));

    assertThat(IntStream.range(0, 1_000).filter(it -> snapped[it] != dry[it]).count())
        .isGreaterThan(100);
    assertThat(
            IntStream.range(0, 1_000).map(it -> node.snap(drops.coordinates(), 2 * it)).toArray())
        .isEqualTo(snapped);
    assertThat(KCenter.verify(plan, onMap)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 91", "1, 179", "1, -91", "70, 5", "-70, 5"})
  void theWaterIsOnTheRight(double latitude, double longitude) {
    var roads =
        new RoadMaps.Builder().addShore(latitude - 0.01, longitude, latitude + 0.01, longitude);
    roads.addVertex(latitude, longitude + 0.001, true);
    Points westAndEast =
        Points.of(Space.GEO, latitude, longitude - 0.001, latitude, longitude + 0.002);

    assertThat(roads.build(_ -> {}).stopIndex().snap(westAndEast))
        .containsExactly(StopIndex.OFF_MAP, 0);
  }

  /// Each search among the shores reads their page once.
  @ParameterizedTest
  @CsvSource({"1, 1", "36, 44", "-70, 5"})
  void aDropOnAnIslandDoesNotTryEveryStopOfTheMainland(double latitude, double longitude) {
    var roads = new RoadMaps.Builder();
    Points stops = places(latitude - 0.05, longitude - 0.05, 5_000);
    for (int stop = 0; stop < stops.size(); stop++) {
      double[] at = stops.at(stop);
      if (Math.hypot(at[0] - latitude, at[1] - longitude) > 0.02) {
        roads.addVertex(at[0], at[1], true);
      }
    }
    for (int piece = 0; piece < 400; piece++) {
      double from = Math.TAU * piece / 400;
      double to = Math.TAU * ((piece + 1) % 400) / 400;
      roads.addShore(
          latitude + 0.005 * Math.sin(from),
          longitude + 0.005 * Math.cos(from),
          latitude + 0.005 * Math.sin(to),
          longitude + 0.005 * Math.cos(to));
    }
    List<StopPages.Page> pages = roads.build(_ -> {}).stopIndex().pages();
    var reads = new int[2];
    var index =
        new StopPages(
            pages.stream().map(StopPages.Page::box).toList(),
            1,
            5_000,
            page -> {
              reads[page]++;
              return pages.get(page);
            });

    assertThat(index.new Snapper().snap(new double[] {latitude + 0.001, longitude}, 0))
        .isEqualTo(StopIndex.OFF_MAP);
    assertThat(reads[1]).isLessThan(100);
  }

  private Points places(double latitude, double longitude, int count) {
    var coordinates = new double[2 * count];
    for (int at = 0; at < coordinates.length; at += 2) {
      coordinates[at] = latitude + random.nextDouble(0.1);
      coordinates[at + 1] = Math.IEEEremainder(longitude + random.nextDouble(0.1), 360);
    }
    return new Points(Space.GEO, coordinates);
  }
}
