package depot.osm;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.openstreetmap.osmosis.osmbinary.Fileformat;

/// Checks that a PBF file is a whole number of blocks. GraphHopper takes a file that ends inside a
/// block's length for a complete one, and skips a block whose type is damaged, which no checksum
/// covers. Either would give a map with roads missing.
final class PbfFraming {
  /// The format's own limit.
  private static final int MAX_HEADER_BYTES = 64 * 1024;

  private static final Set<String> BLOCK_TYPES = Set.of("OSMHeader", "OSMData");

  private PbfFraming() {}

  static void requireWhole(Path file) throws IOException {
    long size = Files.size(file);
    long whole =
        Files.isRegularFile(file) && file.toString().endsWith(".pbf") ? wholeBytes(file) : 0;
    if (whole == 0) {
      throw new IllegalArgumentException(
          file + ": this is not an OpenStreetMap extract in the PBF format, named *.osm.pbf");
    }
    if (whole != size) {
      throw new IllegalArgumentException(
          "%s: it is cut short or damaged after %,d bytes. Download it again"
              .formatted(file, whole));
    }
  }

  private static long wholeBytes(Path file) throws IOException {
    long whole = 0;
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      for (int header = in.readInt();
          header > 0 && header <= MAX_HEADER_BYTES;
          header = in.readInt()) {
        var block = Fileformat.BlobHeader.parseFrom(in.readNBytes(header));
        if (!BLOCK_TYPES.contains(block.getType())) {
          break;
        }
        int body = block.getDatasize();
        in.skipNBytes(body);
        whole += (long) Integer.BYTES + header + body;
      }
    } catch (EOFException | InvalidProtocolBufferException _) {
      // The whole blocks end here.
    }
    return whole;
  }
}
