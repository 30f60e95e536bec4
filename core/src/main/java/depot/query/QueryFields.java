package depot.query;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.DamagedSegmentException;
import depot.plan.Coverage;
import depot.plan.ShardId;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.function.Function;

/// The fields that queries and their results share, little-endian.
///
/// ```
/// points = (coordinate:8)*
/// entry  = shard:4 version:8 drops:8 digest:8
/// ```
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
final class QueryFields {
  static final int ENTRY_BYTES = 28;

  private QueryFields() {}

  static ByteBuffer allocate(int length) {
    return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
  }

  static <T> T read(ByteBuffer source, Function<ByteBuffer, T> reader) {
    ByteBuffer bytes = source.slice().order(ByteOrder.LITTLE_ENDIAN);
    source.position(source.limit());
    try {
      T value = reader.apply(bytes);
      require(!bytes.hasRemaining(), "%s bytes left over of %s", bytes.remaining(), bytes.limit());
      return value;
    } catch (BufferUnderflowException | DamagedSegmentException e) {
      throw new IllegalArgumentException(
          "a query's %s bytes are cut short or damaged".formatted(bytes.limit()), e);
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static void require(boolean holds, String found, Object first, Object second) {
    if (!holds) {
      throw new IllegalArgumentException(
          "not the bytes of a query: " + found.formatted(first, second));
    }
  }

  static Points points(ByteBuffer bytes, Space space, int length) {
    var coordinates = new double[length / Double.BYTES];
    for (int i = 0; i < coordinates.length; i++) {
      coordinates[i] = bytes.getDouble();
      if (!space.allows(i % space.axes(), coordinates[i])) {
        throw new IllegalArgumentException(
            space.describeError(i % space.axes(), coordinates[i]).orElseThrow());
      }
    }
    return new Points(space, coordinates);
  }

  static int size(Points points) {
    return points.coordinates().length * Double.BYTES;
  }

  static byte[] endWith(ByteBuffer bytes, Points points) {
    bytes.asDoubleBuffer().put(points.coordinates());
    return bytes.array();
  }

  static byte[] encodeCoverage(Coverage coverage) {
    ByteBuffer bytes = allocate(ENTRY_BYTES * coverage.entries().size());
    for (Coverage.Entry entry : coverage.entries()) {
      bytes
          .putInt(entry.shard().code())
          .putLong(entry.version())
          .putLong(entry.drops())
          .putLong(entry.digest());
    }
    return bytes.array();
  }

  static Coverage decodeCoverage(ByteBuffer source) {
    return read(source, QueryFields::coverage);
  }

  static Coverage coverage(ByteBuffer bytes) {
    return coverage(bytes, bytes.remaining() / ENTRY_BYTES);
  }

  static Coverage coverage(ByteBuffer bytes, int count) {
    var entries = new ArrayList<Coverage.Entry>();
    while (entries.size() < count) {
      entries.add(
          new Coverage.Entry(
              ShardId.ofCode(bytes.getInt()), bytes.getLong(), bytes.getLong(), bytes.getLong()));
    }
    return new Coverage(entries);
  }
}
