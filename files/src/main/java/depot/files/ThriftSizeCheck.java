package depot.files;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;

/// Walks Parquet's metadata, in Thrift's compact encoding, to see that every list and string is as
/// long as it says. Hardwood allocates the claimed size before it reads the data.
///
/// It also reads some lists and unions as the format prescribes, whatever they say that they hold,
/// and so would come upon sizes that this walk never saw. Those must hold what is prescribed. They
/// are known by their paths: the numbers of the fields that lead to them.
final class ThriftSizeCheck {
  private static final int MAX_DEPTH = 32;
  private static final int INTEGER = 5;
  private static final int STRING = 8;
  private static final int STRUCT = 12;

  private static final Map<String, Integer> ELEMENT_TYPE_BY_PATH =
      Map.of(
          "footer.2", STRUCT, // the schema
          "footer.4", STRUCT, // row groups
          "footer.4.1", STRUCT, // their columns
          "footer.4.1.3.2", INTEGER, // a column's encodings
          "footer.4.1.3.3", STRING, // its path
          "footer.4.1.3.8", STRUCT, // its own metadata
          "footer.4.1.3.17.2", INTEGER, // its kinds of geometry
          "footer.5", STRUCT, // the file's metadata
          "footer.7", STRUCT, // the columns' orders
          "index.1", STRUCT); // where pages are

  /// A column's logical type, and the units of a time and of a timestamp.
  private static final Set<String> UNION_PATHS =
      Set.of("footer.2.10", "footer.2.10.7.2", "footer.2.10.8.2");

  private final ByteBuffer bytes;

  private ThriftSizeCheck(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  /// Returns the bytes of the struct at the buffer's position, which stays where it is.
  ///
  /// @param name `footer`, `page` or `index`
  static ByteBuffer checked(String name, ByteBuffer source) throws IOException {
    var walk = new ThriftSizeCheck(source.slice());
    try {
      walk.skip(STRUCT, name, 0);
    } catch (BufferUnderflowException e) {
      throw new IOException("its %s ends too soon".formatted(name), e);
    }
    return walk.bytes.flip();
  }

  private void skip(int type, String path, int depth) throws IOException {
    require(depth <= MAX_DEPTH, path);
    switch (type) {
      case 3 -> bytes.get();
      case 4, INTEGER, 6 -> varint();
      case 7 -> bytes.getDouble();
      case STRING -> {
        int length = size(varint(), path);
        bytes.position(bytes.position() + length);
      }
      case 9 -> skipList(path, depth);
      case STRUCT -> skipFields(path, depth);
      // Parquet has no sets, maps or lists of booleans here.
      default -> require(false, path);
    }
  }

  private void skipList(String path, int depth) throws IOException {
    int head = Byte.toUnsignedInt(bytes.get());
    int type = head & 15;
    for (int left = size(head >> 4 == 15 ? varint() : head >> 4, path); left > 0; left--) {
      require(type == ELEMENT_TYPE_BY_PATH.getOrDefault(path, type), path);
      skip(type, path, depth + 1);
    }
  }

  private void skipFields(String path, int depth) throws IOException {
    long field = 0;
    for (int head, count = 0; (head = Byte.toUnsignedInt(bytes.get())) != 0; count++) {
      int type = head & 15;
      require(!UNION_PATHS.contains(path) || (count == 0 && type == STRUCT), path);
      // A field number is a delta from the previous one, or else follows as a zigzag varint.
      long coded = head >> 4 == 0 ? varint() : 2 * (field + (head >> 4));
      require(coded % 2 == 0 && coded >= 0 && coded <= Short.MAX_VALUE, path);
      field = coded / 2;
      // A boolean's value is in its type.
      if (type != 1 && type != 2) {
        skip(type, path + "." + field, depth + 1);
      }
    }
  }

  private int size(long claimed, String path) throws IOException {
    require(claimed >= 0 && claimed <= bytes.remaining(), path);
    return (int) claimed;
  }

  private long varint() {
    long value = 0;
    for (int shift = 0, next = -1; next < 0; shift += 7) {
      next = bytes.get();
      value |= (next & 127L) << shift;
    }
    return value;
  }

  private static void require(boolean holds, String path) throws IOException {
    if (!holds) {
      throw new IOException("its metadata is malformed at " + path);
    }
  }
}
