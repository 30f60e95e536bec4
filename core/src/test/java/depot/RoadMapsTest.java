package depot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.plan.RoadMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoadMapsTest {
  /// The map of [#ring] in the first format, which must always open under the same name.
  private static final String STORED =
      "REVQT1RNQVABAAAAiBMAAAQAAACpAAAAIAAAAFUAAABzAAAAAwAAACC8vgCAlpgAgGln/wMAAACAxE6VAC0xAUB4fQEBAAAAAwAAAAQAAAAAAAAAAQAAAAIAAAADAAAAAwAAAAEAAAACAAAAAAAAAAMAAAAeAAAACgAAABQAAAAAAAAAAQAAAAMAAAABAAAAAgAAAAAAAAAEAAAAAAAAAAAAAAABAAAAAgAAAAIAAAACAAAAAAAAAAIAAAAeAAAACgAAAAQAAAAAAAAAAAAAAAEAAAACAAAAAgAAAAAAAAAAAAAAAgAAABQAAAAyAAAAuqi85w==";

  private static final String HASH =
      "afb38218cc009f184f4dc746d4e6cae561600250aa164e2ed8e1698a216513db";

  @TempDir Path directory;

  @Test
  void aStoredMapOpensAndTheSameRoadsKeepTheirName() throws IOException {
    byte[] stored = Base64.getDecoder().decode(STORED);
    RoadMap map = RoadMaps.read(Files.write(directory.resolve("map"), stored));
    var written = new ByteArrayOutputStream();
    RoadMaps.write(map, written);

    assertThat(written.toByteArray()).isEqualTo(stored);
    assertThat(map.credit()).isEqualTo("© Us");
    assertThat(map.hash()).isEqualTo(ring().build(_ -> {}).hash()).isEqualTo(HASH);
    assertThat(ring().maxLeg(10).build(_ -> {}).hash()).isNotEqualTo(HASH);
    assertThat(ring().addArc(0, 2, 1).build(_ -> {}).hash()).isNotEqualTo(HASH);
  }

  @Test
  void everyChangedOrMissingByteIsNoticed() throws IOException {
    byte[] whole = Base64.getDecoder().decode(STORED);
    for (int at = 0; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << (at / 4 % 8));
      for (byte[] damaged :
          List.of(flipped, Arrays.copyOf(whole, at), Arrays.copyOf(whole, whole.length + 1))) {
        Path file = Files.write(directory.resolve("map"), damaged);
        assertThatIllegalArgumentException()
            .isThrownBy(() -> RoadMaps.read(file))
            .withMessageContainingAll(file.toString(), "depot roads import");
      }
    }
  }

  @Test
  void smallComponentsAreLeftOutUnlessNoneIsLarger() {
    RoadMaps.Builder roads = ring();
    int deadEnd = roads.addVertex(5, 5, true);
    int beside = roads.addVertex(5, 6, true);
    roads.addArc(0, deadEnd, 1).addArc(deadEnd, beside, 1).addArc(beside, deadEnd, 1);
    roads.addArc(roads.addVertex(6, 6, true), 1, 1);

    assertThat(List.of(1, 2, 3, 1_000))
        .map(least -> roads.minComponent(least).build(_ -> {}).graph().vertices())
        .containsExactly(6, 5, 3, 3);
  }

  @Test
  void cutOffStopsAreStored() throws IOException {
    RoadMaps.Builder roads = ring().minComponent(3);
    roads.addVertex(5, 6, true);
    var written = new ByteArrayOutputStream();
    RoadMaps.write(roads.build(_ -> {}), written);

    RoadMap map = RoadMaps.read(Files.write(directory.resolve("map"), written.toByteArray()));

    assertThat(map.graph().cutOffStops()).containsExactly(50_000_000, 60_000_000);
    assertThat(map.hash()).isNotEqualTo(HASH);
  }

  @Test
  void onePlaceHasOneStop() {
    RoadMaps.Builder roads = ring();
    roads.addVertex(1, 2, true);

    assertThat(roads.build(_ -> {}).graph().stops().cardinality()).isEqualTo(2);
  }

  private static RoadMaps.Builder ring() {
    RoadMaps.Builder roads = new RoadMaps.Builder().credit("© Us");
    roads.addVertex(1, 2, true);
    roads.addVertex(-1, 2.5, false);
    roads.addVertex(1.25, -179, true);
    return roads.addArc(0, 1, 10).addArc(1, 2, 20).addArc(2, 0, 30);
  }
}
