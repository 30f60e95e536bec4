package depot.formats;

import depot.RoadMaps;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;

/// The file of a road map travels and is stored in *blocks*, each named by its SHA-256.
public final class RoadMapBlocks {
  /// The size of each block but the last.
  public static final int BLOCK_BYTES = 4 << 20;

  /// More than the largest map takes.
  public static final int MAX_BLOCKS = 16_384;

  public interface Sink {
    void put(String id, byte[] block) throws IOException;
  }

  public interface Source {
    byte[] get(String id) throws IOException;
  }

  private RoadMapBlocks() {}

  public static String idOf(byte[] block) {
    return HexFormat.of().formatHex(RequestIntegrity.sha256(block));
  }

  /// Whether a text has the form of a block's id, or of a map's hash.
  public static boolean isHash(String text) {
    return text.matches("[0-9a-f]{64}");
  }

  /// Returns the ids, in order.
  public static List<String> split(InputStream file, Sink sink) throws IOException {
    var ids = new ArrayList<String>();
    for (byte[] block = file.readNBytes(BLOCK_BYTES);
        block.length > 0;
        block = file.readNBytes(BLOCK_BYTES)) {
      if (ids.isEmpty() && !RoadMaps.beginsAMap(block)) {
        throw new IllegalArgumentException(
            "this is not a road map of depot's. Make one with 'depot roads import'");
      }
      ids.add(idOf(block));
      sink.put(ids.getLast(), block);
    }
    return ids;
  }

  /// The file again. Each block is fetched when it is reached.
  public static InputStream join(List<String> ids, Source source) {
    Iterator<String> unread = ids.iterator();
    return new InputStream() {
      private InputStream block = InputStream.nullInputStream();

      @Override
      public int read() throws IOException {
        return current().read();
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        return current().read(target, offset, length);
      }

      private InputStream current() throws IOException {
        while (block.available() == 0 && unread.hasNext()) {
          block = new ByteArrayInputStream(source.get(unread.next()));
        }
        return block;
      }
    };
  }
}
