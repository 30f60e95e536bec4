package depot.osm;

import static org.assertj.core.api.Assertions.assertThat;

import depot.RoadMaps;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class OsmRoadsTest {
  /// A plan names its map, so whoever verifies it must get the same one from the same extract.
  @Test
  void anExtractAlwaysGivesTheSameMap() throws IOException {
    RoadMaps.Builder roads = new RoadMaps.Builder().maxLeg(1_000).minComponent(1_000);
    Path examples = Path.of(System.getProperty("depot.root"), "docs/examples");

    OsmRoads.read(examples.resolve("andorra.osm.pbf"), roads);

    assertThat(roads.build(_ -> {}).hash())
        .isEqualTo("8f448abce066aa1ffc5b7ea42661eedf4f4e17b55e41d81e63c4dc1cc8ae2c69");
  }
}
