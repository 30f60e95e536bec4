package depot.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import depot.index.DamagedSegmentException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/// The layout of a [SortedRun]'s file, big-endian apart from the segment. The *arrivals* repeat the
/// drops in order of arrival, and are written only if a version inside the run is pinned.
///
/// ```
/// run      = segment receipt* arrivals? footer               one for each batch, by id
/// receipt  = id:16 content:16 version:8 drops:4 crc:4
/// arrivals = (drops so far:4)* (coordinate:8)* weights? days?  batch by batch, as they came
/// weights  = (thousandths:8)*                                only if the segment has them
/// days     = (day:4)*                                        likewise
/// footer   = "DRUN" format:1 from:8 to:8 segmentBytes:8 arrivalsBytes:4 bodyChecksum:4 crc:4
/// ```
record RunFooter(
    VersionRange range,
    long segmentBytes,
    long receiptsBytes,
    int arrivalsBytes,
    int bodyChecksum) {
  static final int BYTES = 41;

  private static final int MAGIC = 'D' << 24 | 'R' << 16 | 'U' << 8 | 'N';
  private static final byte FORMAT = 1;

  static RunFooter read(MemorySegment file) {
    long body = file.byteSize() - BYTES;
    if (body < 0) {
      throw new DamagedSegmentException(
          "a run of %s bytes is too short to have a footer".formatted(file.byteSize()));
    }
    return decode(file.asSlice(body).toArray(JAVA_BYTE), body);
  }

  /// @param body how many bytes come before it
  static RunFooter decode(byte[] encoded, long body) {
    ByteBuffer bytes = RecordChecksum.verify(encoded, body, "the footer");
    int magic = bytes.getInt();
    byte format = bytes.get();
    if (magic != MAGIC) {
      throw new DamagedSegmentException("the footer does not begin with DRUN");
    }
    if (format != FORMAT) {
      throw new UnknownFormatException("a run of format %s, not %s".formatted(format, FORMAT));
    }
    long from = bytes.getLong();
    long to = bytes.getLong();
    if (from < 0 || to < from) {
      throw new DamagedSegmentException(
          "a run's versions, %s to %s, are not a range".formatted(from, to));
    }
    long segmentBytes = bytes.getLong();
    int arrivalsBytes = bytes.getInt();
    long receiptsBytes = body - segmentBytes - arrivalsBytes;
    var footer =
        new RunFooter(
            new VersionRange(from, to), segmentBytes, receiptsBytes, arrivalsBytes, bytes.getInt());
    if (!footer.fits(body)) {
      throw new DamagedSegmentException("%s does not fit %s bytes".formatted(footer, body));
    }
    return footer;
  }

  byte[] encode() {
    var bytes = ByteBuffer.allocate(BYTES).putInt(MAGIC).put(FORMAT);
    bytes.putLong(range.from()).putLong(range.to());
    bytes.putLong(segmentBytes).putInt(arrivalsBytes).putInt(bodyChecksum);
    return RecordChecksum.append(bytes, bodyBytes());
  }

  long bodyBytes() {
    return segmentBytes + receiptsBytes + arrivalsBytes;
  }

  private boolean fits(long body) {
    return segmentBytes >= 0
        && segmentBytes <= body
        && arrivalsBytes >= 0
        && range.batches() <= Math.floorDiv(receiptsBytes, ReceiptTable.ROW_BYTES)
        && (arrivalsBytes == 0 || arrivalsBytes >= range.batches() * Integer.BYTES)
        && receiptsBytes % ReceiptTable.ROW_BYTES == 0;
  }
}
