package depot.osm;

import com.graphhopper.reader.ReaderNode;
import com.graphhopper.reader.ReaderWay;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.zip.InflaterInputStream;
import org.openstreetmap.osmosis.osmbinary.Fileformat;
import org.openstreetmap.osmosis.osmbinary.Osmformat;

/// Finds an extract whose ways have coordinates in place of nodes. GraphHopper ignores those, and
/// would draw each road through its few tagged nodes alone.
final class LocationsOnWays {
  private static final int MAX_NODES_SOUGHT = 10_000;

  private LocationsOnWays() {}

  /// For a file that [is whole][PbfFraming].
  static boolean replaceNodes(Path file) throws IOException {
    if (!headerOf(file).getOptionalFeaturesList().contains("LocationsOnWays")) {
      return false;
    }
    Set<Long> sought = new HashSet<>();
    OsmElements.forEach(
        file,
        element -> {
          if (element instanceof ReaderWay way
              && way.hasTag("highway")
              && sought.size() < MAX_NODES_SOUGHT) {
            LongStream.of(way.getNodes().toArray()).forEach(sought::add);
          }
        });
    OsmElements.forEach(
        file,
        element -> {
          if (element instanceof ReaderNode node) {
            sought.remove(node.getId());
          }
        });
    return !sought.isEmpty();
  }

  private static Osmformat.HeaderBlock headerOf(Path file) throws IOException {
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      var block = Fileformat.BlobHeader.parseFrom(in.readNBytes(in.readInt()));
      var blob = Fileformat.Blob.parseFrom(in.readNBytes(block.getDatasize()));
      try (InputStream header =
          blob.hasZlibData()
              ? new InflaterInputStream(blob.getZlibData().newInput())
              : blob.getRaw().newInput()) {
        return Osmformat.HeaderBlock.parseFrom(header);
      }
    }
  }
}
