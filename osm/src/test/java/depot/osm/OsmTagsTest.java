package depot.osm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.RoadMaps;
import depot.geometry.RoadGraph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A way of 150 m with the tags under test, beside a slow way round.
class OsmTagsTest {
  @TempDir Path directory;

  /// The ways use the first four.
  private int nodeCount = 4;

  @ParameterizedTest
  @CsvSource({
    "highway=primary, '', 2",
    "highway=motorway, '', 1",
    "highway=motorway oneway=no, '', 2",
    "highway=primary oneway:motor_vehicle=yes, '', 1",
    "highway=primary oneway=yes oneway:motorcar=no, '', 2",
    "highway=primary motorcar:backward=no, '', 1",
    "highway=primary oneway=yes motor_vehicle:forward=no, '', 0",
    "highway=primary oneway=-1 motor_vehicle:forward=no, '', 1",
    "highway=primary junction=circular oneway=no, '', 2",
    "highway=primary access=psv, '', 0",
    "highway=primary smoothness=impassable, '', 0",
    "highway=primary, barrier=gate, 6",
    "highway=primary access=hgv, '', 0",
    "highway=primary motor_vehicle=no motor_vehicle:conditional=yes@(Su), '', 0",
    "highway=primary, barrier=bollard;gate, 4",
    "highway=primary access=no motor_vehicle=unknown, '', 0",
    "highway=primary, barrier=gate motor_vehicle=agricultural;forestry, 4",
    "highway=primary access=delivery, '', 2",
    "highway=pedestrian motor_vehicle=delivery, '', 2",
    "highway=primary, barrier=lift_gate access=delivery, 6",
    "highway=primary, access=no, 4",
    "highway=primary, entrance=yes motor_vehicle=private, 4",
    "highway=primary, access=no motorcar=yes, 2",
    "highway=primary, highway=crossing access=no, 2",
    "highway=primary, amenity=parking access=private, 2",
    "highway=primary, railway=level_crossing access=private, 2",
    "highway=primary, railway=level_crossing barrier=no access=private, 2",
    "highway=primary, railway=level_crossing barrier=gate access=private, 4",
    "highway=primary, emergency=fire_hydrant access=no locked=yes, 2",
    "highway=primary, man_made=manhole access=private, 2",
    "highway=primary, highway=turning_circle access=private, 2",
    "highway=primary, crossing=unmarked motor_vehicle=no, 2",
    "highway=primary, amenity=parking_entrance access=private, 4",
    "highway=primary, motor_vehicle=no bicycle=yes source:access=survey, 4",
    "highway=primary, barrier=gate locked=yes access=yes, 4",
    "highway=primary, barrier=gate locked=no, 6",
    "highway=primary motor_vehicle:conditional=no@(Nov-May), '', 0",
    "highway=primary access:conditional=destination@(Sa;Su);no@(07:00-19:00), '', 0",
    "highway=primary access:conditional=no@(Su) motorcar=yes, '', 2",
    "highway=primary access:conditional=destination@(Su), '', 2",
    "highway=primary access:conditional=no@(weight>7.5), '', 2",
    "highway=primary access:conditional=no@(2019-03-01-2019-04-01), '', 2",
    "highway=primary hgv:conditional=no@(Su), '', 2",
    "highway=primary motor_vehicle:forward:conditional=no@(Su), '', 1",
    "highway=primary oneway:conditional=yes@(Su), '', 1",
    "highway=primary oneway=yes oneway:conditional=-1@(Su), '', 0",
    "highway=primary oneway=yes oneway:conditional=no@(Su), '', 1",
    "highway=primary, barrier=gate access:conditional=no@(22:00-06:00), 4",
    "highway=primary, barrier=gate locked:conditional=yes@(22:00-06:00), 4",
    "highway=primary, highway=traffic_signals crossing=traffic_signals motor_vehicle=no, 2",
    "highway=primary access:conditional=no@(Su);destination@(Su), '', 2",
    "highway=primary access:conditional=no@(10:00-18:00);yes@delivery, '', 2",
    "highway=primary access:conditional=no@(10:00-18:00);delivery@(10:00-11:00), '', 0",
    "highway=primary access:conditional=no@(Su) motor_vehicle:conditional=yes@(Su), '', 2",
    "highway=primary access:conditional=no@(Su)AND(trailer), '', 2",
    "highway=primary access:conditional=no@(Su)AND(10:00-12:00), '', 0",
    "highway=primary access:conditional=no@(Nov-May;2026-06-01), '', 0",
    "highway=primary access:conditional=no@(2019-06-03-2019-08-30;Sa), '', 2",
    "highway=primary access:conditional=no@(Su)AND(weight>7.5), '', 2",
    "highway=primary, mountain_pass=yes access:conditional=no@(Nov-May), 4",
    "highway=primary, motor_vehicle=no emergency=yes name=Gate maxwidth=2, 4",
    "highway=primary, motor_vehicle=no traffic_calming=bus_trap, 4",
    "highway=primary, barrier=wall, 4",
    "highway=primary, barrier=chain, 4",
    "highway=primary, barrier=chain motorcar=yes, 6"
  })
  void aWayHasAnArcForEachOpenDirectionAndPiece(String way, String node, int arcs)
      throws IOException {
    assertThat(millis(way, node)).hasSize(2 + arcs);
  }

  @ParameterizedTest
  @CsvSource({
    "barrier=bollard, footway, 4",
    "barrier=gate, footway, 3",
    "barrier=wall, primary, 6"
  })
  void eachRoadEndsAtABarrierOnAJunction(String barrier, String side, int vertices)
      throws IOException {
    var extract = new Extract();
    long junction = extract.node(50, 8, barrier);
    extract.way(
        "highway=primary", extract.node(49.999, 8, ""), junction, extract.node(50.001, 8, ""));
    extract.way("highway=" + side, junction, extract.node(50, 8.001, ""));
    var roads = new RoadMaps.Builder();

    OsmRoads.read(extract.writeIn(directory), roads);

    assertThat(roads.vertices()).isEqualTo(vertices);
  }

  @Test
  void aShortFerryTakesItsStatedTime() throws IOException {
    assertThat(millis("route=ferry duration=00:10", "")).containsSubsequence(600_000, 600_000);
  }

  @Test
  void anExtractThatHasLostItsLaterWaysIsRefused() {
    nodeCount = 20;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> millis("highway=primary", ""))
        .withMessageContaining("belong to no way");
  }

  /// GraphHopper numbers the edges anew by their places, so the ferry takes each place in turn.
  @Test
  void aFerrysTimeStaysWithTheFerry() throws IOException {
    for (int ferry = 0; ferry < 4; ferry++) {
      var extract = new Extract();
      long[] nodes =
          IntStream.range(0, 5).mapToLong(i -> extract.node(50 + 0.001 * i, 8, "")).toArray();
      for (int i = 0; i < 4; i++) {
        int from = (ferry + i) % 4;
        extract.way(
            i == 0 ? "route=ferry duration=00:15" : "highway=primary",
            nodes[from],
            nodes[from + 1]);
      }
      var roads = new RoadMaps.Builder();
      OsmRoads.read(extract.writeIn(directory), roads);
      RoadGraph graph = roads.build(_ -> {}).graph();

      assertThat(
              IntStream.range(0, graph.arcs().heads().length)
                  .filter(arc -> graph.arcs().millis()[arc] >= 900_000)
                  .map(
                      arc -> (graph.latitudes()[graph.arcs().heads()[arc]] - 499_995_000) / 10_000))
          .containsExactlyInAnyOrder(ferry, ferry + 1);
    }
  }

  private int[] millis(String wayTags, String nodeTags) throws IOException {
    var extract = new Extract();
    for (int id = 1; id <= nodeCount; id++) {
      extract.node(50 + 0.000675 * id, id == 4 ? 0.009 : 0, id == 2 ? nodeTags : "");
    }
    extract.way(wayTags, 1, 2, 3);
    extract.way("highway=primary tunnel=yes", 1, 4, 3);

    var roads = new RoadMaps.Builder();
    roads.addVertex(0, 0, true);
    OsmRoads.read(extract.writeIn(directory), roads);
    return roads.build(_ -> {}).graph().arcs().millis();
  }
}
