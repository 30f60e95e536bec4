package depot.spatial;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/// The bytes of [CellHulls], little-endian. They run to the end of their buffer.
///
/// ```
/// hulls = overflows:1 (keyIncrease:varint places:1 count:1 (vertex:2)*)*
/// ```
public final class CellHullsCodec {
  private static final int MAX_CELL_HEADER_BYTES = 11;

  private CellHullsCodec() {}

  public static byte[] encode(CellHulls hulls) {
    int capacity = 1;
    for (int cell = 0; cell < hulls.size(); cell++) {
      capacity += MAX_CELL_HEADER_BYTES + Character.BYTES * hulls.vertexCount(cell);
    }
    ByteBuffer bytes = ByteBuffer.allocate(capacity);
    bytes.order(ByteOrder.LITTLE_ENDIAN).put((byte) (hulls.overflows() ? 1 : 0));
    for (int cell = 0; cell < hulls.size(); cell++) {
      long increase = hulls.key(cell) - (cell == 0 ? 0 : hulls.key(cell - 1));
      for (; increase > 0x7f; increase >>>= 7) {
        bytes.put((byte) (increase | 0x80));
      }
      // A convex polygon on 256 × 256 lattice points has fewer than 150 vertices.
      bytes.put((byte) increase).put((byte) hulls.places(cell)).put((byte) hulls.vertexCount(cell));
      for (int i = 0; i < hulls.vertexCount(cell); i++) {
        bytes.putChar(hulls.vertex(cell, i));
      }
    }
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  /// Each hull is computed again from its vertices, so that damaged bytes give a convex one too.
  public static CellHulls decode(ByteBuffer bytes, int maxCells) {
    if (bytes.get() != 0) {
      return CellHulls.OVERFLOW;
    }
    var cells = new CellHulls.Builder();
    var hull = new HullBuilder();
    for (long key = 0; bytes.hasRemaining(); ) {
      for (int shift = 0, next = -1; next < 0; shift += 7) {
        next = bytes.get();
        key += (long) (next & 0x7f) << shift;
      }
      int places = Byte.toUnsignedInt(bytes.get());
      int count = Byte.toUnsignedInt(bytes.get());
      if (count == 0 || cells.size() >= maxCells) {
        throw new IllegalArgumentException(
            "not the bytes of hulls: cell %s has %s vertices".formatted(cells.size(), count));
      }
      for (int i = 0; i < count; i++) {
        hull.add(bytes.getChar());
      }
      hull.finish();
      cells.add(key, places, hull);
    }
    return cells.build();
  }
}
