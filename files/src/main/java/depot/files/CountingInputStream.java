package depot.files;

import java.io.IOException;
import java.io.InputStream;

/// Counts the bytes that are read through it.
class CountingInputStream extends InputStream {
  private final InputStream in;
  private long bytes;

  CountingInputStream(InputStream in) {
    this.in = in;
  }

  long bytes() {
    return bytes;
  }

  @Override
  public int read() throws IOException {
    int next = in.read();
    bytes += next < 0 ? 0 : 1;
    return next;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int read = in.read(into, offset, length);
    bytes += Math.max(read, 0);
    return read;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
