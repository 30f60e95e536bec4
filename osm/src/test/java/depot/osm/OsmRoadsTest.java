package depot.osm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.RoadMaps;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OsmRoadsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void anExtractWithAWayTwiceIsRefusedWhetherSortedOrNot(long way, @TempDir Path directory) {
    var extract = new Extract();
    long middle = extract.node(50, 8, "");
    extract.way("highway=primary", middle, extract.node(50.01, 8, ""));
    extract.way("highway=primary", middle, extract.node(49.99, 8, ""));
    extract.repeatWay(way);

    assertThatThrownBy(() -> OsmRoads.read(extract.writeIn(directory), new RoadMaps.Builder()))
        .hasMessageContainingAll("way %s more than once".formatted(way), "osmium time-filter");
  }

  @Test
  void locationsOnWaysAreRefusedOnlyInPlaceOfNodes(@TempDir Path directory) throws IOException {
    var extract = new Extract();
    extract.declare("LocationsOnWays");
    long signal = extract.node(50, 8, "highway=traffic_signals");
    long crossing = extract.node(50.01, 8, "highway=crossing");
    extract.way("highway=primary", signal, crossing);
    OsmRoads.read(extract.writeIn(directory), new RoadMaps.Builder());

    extract.way("highway=primary", signal, 99, crossing);

    assertThatThrownBy(() -> OsmRoads.read(extract.writeIn(directory), new RoadMaps.Builder()))
        .hasMessageContainingAll("locations on ways", "--keep-untagged-nodes");
  }

  /// A plan names its map, so whoever verifies it must get the same one from the same extract.
  @Test
  void anExtractAlwaysGivesTheSameMap() throws IOException {
    RoadMaps.Builder roads = new RoadMaps.Builder().maxLeg(1_000).minComponent(1_000);
    Path examples = Path.of(System.getProperty("depot.root"), "docs/examples");

    OsmRoads.read(examples.resolve("andorra.osm.pbf"), roads);

    assertThat(roads.build(_ -> {}).hash())
        .isEqualTo("662f0c1cea78ebbc79b04571f4d05551e2dc944f7415010dc6a034eb0c5250f8");
  }
}
