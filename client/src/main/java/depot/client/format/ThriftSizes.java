package depot.client.format;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/// Walks a struct in Thrift's compact encoding, to see that every list and string is as long as it
/// says. Hardwood makes room for what they claim before it looks.
final class ThriftSizes {
  private static final int DEEPEST = 32;
  private static final int STRUCT = 12;

  private final ByteBuffer bytes;

  private ThriftSizes(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  /// Returns the bytes of the struct at the buffer's position, which stays where it is.
  static ByteBuffer checked(ByteBuffer source) throws IOException {
    var walk = new ThriftSizes(source.slice());
    try {
      walk.skip(STRUCT, 0);
    } catch (BufferUnderflowException e) {
      throw new IOException("its metadata ends too soon", e);
    }
    return walk.bytes.flip();
  }

  private void skip(int type, int depth) throws IOException {
    if (depth > DEEPEST) {
      throw new IOException("its metadata is nested too deeply");
    }
    switch (type) {
      // A list of flags falls to the default: Parquet has none here, and Hardwood loses its place
      // in one.
      case 3 -> bytes.get();
      case 4, 5, 6 -> varint();
      case 7 -> bytes.getDouble();
      case 8 -> {
        int length = size(varint());
        bytes.position(bytes.position() + length);
      }
      case 9, 10 -> {
        int head = Byte.toUnsignedInt(bytes.get());
        for (int left = size(head >> 4 == 15 ? varint() : head >> 4); left > 0; left--) {
          skip(head & 15, depth + 1);
        }
      }
      case STRUCT -> skipFields(depth);
      default -> throw new IOException("its metadata has a value of type " + type);
    }
  }

  private void skipFields(int depth) throws IOException {
    for (int head; (head = Byte.toUnsignedInt(bytes.get())) != 0; ) {
      if (head >> 4 == 0) {
        varint();
      }
      // A flag's value is in its type.
      if ((head & 15) != 1 && (head & 15) != 2) {
        skip(head & 15, depth + 1);
      }
    }
  }

  private int size(long claimed) throws IOException {
    if (claimed < 0 || claimed > bytes.remaining()) {
      throw new IOException(
          "its metadata claims %s items in %s bytes".formatted(claimed, bytes.remaining()));
    }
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
}
