package depot.osm;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.openstreetmap.osmosis.osmbinary.Fileformat;
import org.openstreetmap.osmosis.osmbinary.Osmformat;

/// Writes a small extract. Tags are `key=value`, with spaces between them.
final class Extract {
  private final Osmformat.StringTable.Builder words =
      Osmformat.StringTable.newBuilder().addS(ByteString.EMPTY);
  private final Osmformat.PrimitiveGroup.Builder nodes = Osmformat.PrimitiveGroup.newBuilder();
  private final Osmformat.PrimitiveGroup.Builder ways = Osmformat.PrimitiveGroup.newBuilder();
  private final Osmformat.PrimitiveGroup.Builder relations = Osmformat.PrimitiveGroup.newBuilder();
  private final Osmformat.HeaderBlock.Builder header =
      Osmformat.HeaderBlock.newBuilder().addRequiredFeatures("OsmSchema-V0.6");

  void declare(String optionalFeature) {
    header.addOptionalFeatures(optionalFeature);
  }

  long node(double latitude, double longitude, String tags) {
    nodes.addNodes(
        Osmformat.Node.newBuilder()
            .setId(nodes.getNodesCount() + 1)
            .setLat(Math.round(latitude * 1e7))
            .setLon(Math.round(longitude * 1e7))
            .addAllKeys(words(tags, 0))
            .addAllVals(words(tags, 1)));
    return nodes.getNodesCount();
  }

  long way(String tags, long... through) {
    var way = Osmformat.Way.newBuilder().addAllKeys(words(tags, 0)).addAllVals(words(tags, 1));
    for (int i = 0; i < through.length; i++) {
      way.addRefs(through[i] - (i == 0 ? 0 : through[i - 1]));
    }
    return ways.addWays(way.setId(ways.getWaysCount() + 1)).getWaysCount();
  }

  /// Adds a way again, at the end.
  void repeatWay(long id) {
    ways.addWays(ways.getWays((int) id - 1));
  }

  void multipolygon(String tags, long outer, long inner) {
    relations.addRelations(
        Osmformat.Relation.newBuilder()
            .setId(relations.getRelationsCount() + 1)
            .addAllKeys(words("type=multipolygon " + tags, 0))
            .addAllVals(words("type=multipolygon " + tags, 1))
            .addAllMemids(List.of(outer, inner - outer))
            .addAllRolesSid(words("outer inner", 0))
            .addTypes(Osmformat.Relation.MemberType.WAY)
            .addTypes(Osmformat.Relation.MemberType.WAY));
  }

  Path writeIn(Path directory) throws IOException {
    var file = new ByteArrayOutputStream();
    write(file, "OSMHeader", header.build());
    write(
        file,
        "OSMData",
        Osmformat.PrimitiveBlock.newBuilder()
            .setStringtable(words)
            .addPrimitivegroup(nodes)
            .addPrimitivegroup(ways)
            .addPrimitivegroup(relations)
            .build());
    return Files.write(directory.resolve("test.osm.pbf"), file.toByteArray());
  }

  private List<Integer> words(String tags, int side) {
    return Stream.of(tags.split(" ", -1))
        .filter(tag -> !tag.isEmpty())
        .map(tag -> words.addS(ByteString.copyFromUtf8(tag.split("=", 2)[side])).getSCount() - 1)
        .toList();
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
