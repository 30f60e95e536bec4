package depot.files;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/// Reads gzip to its very end. The JDK takes a damaged or cut-off header of a later member for the
/// end of the file, which would silently leave the remaining drops out.
public final class StrictGzipInputStream extends GZIPInputStream {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int TRAILER_BYTES = 8;

  /// The JDK calls `read` again for each empty member, and so takes stack for it.
  private static final int MAX_EMPTY_MEMBERS_IN_A_ROW = 200;

  private final CountingInputStream counted;
  private long readAtLastFill;
  private boolean ended;
  private int depth;

  private StrictGzipInputStream(CountingInputStream counted) throws IOException {
    super(counted, BUFFER_BYTES);
    this.counted = counted;
  }

  static boolean isGzip(byte[] start) {
    return start.length >= 2 && start[0] == 0x1f && start[1] == (byte) 0x8b;
  }

  public static StrictGzipInputStream of(InputStream in) throws IOException {
    return new StrictGzipInputStream(
        new CountingInputStream(in) {
          // Makes the JDK look for a further member even if a pipe has none ready yet.
          @Override
          public int available() {
            return 1;
          }
        });
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    readAtLastFill = counted.bytes();
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (depth > MAX_EMPTY_MEMBERS_IN_A_ROW) {
      throw new ZipException(
          "it has over %s empty parts in a row; compress it anew"
              .formatted(MAX_EMPTY_MEMBERS_IN_A_ROW));
    }
    int read;
    depth++;
    try {
      read = super.read(into, offset, length);
    } finally {
      depth--;
    }
    if (read < 0 && !ended) {
      ended = true;
      long afterLastMember = inf.getRemaining() + counted.bytes() - readAtLastFill - TRAILER_BYTES;
      if (afterLastMember > 0 || counted.read() >= 0) {
        throw new ZipException("what follows a part of it is not gzip");
      }
    }
    return read;
  }
}
