package depot.store;

import depot.index.DamagedSegmentException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/// A CRC-32C in the last four bytes of a record. The record's position is added in, so that a good
/// record in the wrong place fails too.
public final class RecordChecksum {
  public static final int BYTES = Integer.BYTES;

  private RecordChecksum() {}

  /// Appends the checksum to a newly allocated buffer that is full except for those four bytes.
  @SuppressWarnings("ByteBufferBackingArray")
  public static byte[] append(ByteBuffer record, long position) {
    byte[] bytes = record.array();
    record.putInt(checksum(bytes, position));
    return bytes;
  }

  /// Verifies the checksum, and returns the record without it.
  public static ByteBuffer verify(byte[] record, long position, String name) {
    var bytes = ByteBuffer.wrap(record);
    if (record.length < BYTES
        || bytes.getInt(record.length - BYTES) != checksum(record, position)) {
      throw new DamagedSegmentException("%s at %s fails its checksum".formatted(name, position));
    }
    return bytes.limit(record.length - BYTES);
  }

  private static int checksum(byte[] record, long position) {
    var crc = new CRC32C();
    crc.update(record, 0, record.length - BYTES);
    return (int) (crc.getValue() + position);
  }
}
