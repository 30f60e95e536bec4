package depot.osm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import depot.RoadMaps;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openstreetmap.osmosis.osmbinary.Fileformat;
import org.openstreetmap.osmosis.osmbinary.Osmformat;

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
    "highway=primary, barrier=wall, 4",
    "highway=primary, barrier=chain, 4",
    "highway=primary, barrier=chain motorcar=yes, 6"
  })
  void aWayHasAnArcForEachOpenDirectionAndPiece(String way, String node, int arcs)
      throws IOException {
    assertThat(millis(way, node)).hasSize(2 + arcs);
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

  private int[] millis(String wayTags, String nodeTags) throws IOException {
    var words = Osmformat.StringTable.newBuilder().addS(ByteString.EMPTY);
    var nodes = Osmformat.PrimitiveGroup.newBuilder();
    for (int id = 1; id <= nodeCount; id++) {
      var node =
          Osmformat.Node.newBuilder()
              .setId(id)
              .setLat(500_000_000 + 6_750L * id)
              .setLon(id == 4 ? 90_000 : 0);
      for (String tag : id == 2 && !nodeTags.isEmpty() ? nodeTags.split(" ", -1) : new String[0]) {
        node.addKeys(word(words, tag, 0)).addVals(word(words, tag, 1));
      }
      nodes.addNodes(node);
    }
    var ways =
        Osmformat.PrimitiveGroup.newBuilder()
            .addWays(way(words, wayTags).setId(1).addAllRefs(List.of(1L, 1L, 1L)))
            .addWays(
                way(words, "highway=primary tunnel=yes").setId(2).addAllRefs(List.of(1L, 3L, -1L)));
    var file = new ByteArrayOutputStream();
    write(
        file,
        "OSMHeader",
        Osmformat.HeaderBlock.newBuilder().addRequiredFeatures("OsmSchema-V0.6").build());
    write(
        file,
        "OSMData",
        Osmformat.PrimitiveBlock.newBuilder()
            .setStringtable(words)
            .addPrimitivegroup(nodes)
            .addPrimitivegroup(ways)
            .build());

    var roads = new RoadMaps.Builder();
    roads.addVertex(0, 0, true);
    OsmRoads.read(Files.write(directory.resolve("test.osm.pbf"), file.toByteArray()), roads);
    return roads.build(_ -> {}).graph().arcs().millis();
  }

  private static Osmformat.Way.Builder way(Osmformat.StringTable.Builder words, String tags) {
    var way = Osmformat.Way.newBuilder();
    for (String tag : tags.split(" ", -1)) {
      way.addKeys(word(words, tag, 0)).addVals(word(words, tag, 1));
    }
    return way;
  }

  private static int word(Osmformat.StringTable.Builder words, String tag, int side) {
    return words.addS(ByteString.copyFromUtf8(tag.split("=", 2)[side])).getSCount() - 1;
  }

  private static void write(ByteArrayOutputStream file, String type, MessageLite block)
      throws IOException {
    var blob = Fileformat.Blob.newBuilder().setRaw(block.toByteString()).build();
    var header =
        Fileformat.BlobHeader.newBuilder()
            .setType(type)
            .setDatasize(blob.getSerializedSize())
            .build();
    new DataOutputStream(file).writeInt(header.getSerializedSize());
    header.writeTo(file);
    blob.writeTo(file);
  }
}
