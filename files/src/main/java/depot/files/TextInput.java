package depot.files;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/// A text file as UTF-8, though it may be gzipped, or in UTF-16 with a byte order mark.
final class TextInput {
  private static final int PEEKED_BYTES = 256;
  private static final Pattern JSON_OBJECT = Pattern.compile("\uFEFF?[\\s\\x1e]*\\{\\s*\"");

  private final CountingInputStream file;
  private final PushbackInputStream utf8;
  private long bytesTaken;

  TextInput(InputStream in, boolean gzipped) throws IOException {
    file = new CountingInputStream(in);
    var text =
        new PushbackInputStream(gzipped ? StrictGzipInputStream.of(file) : file, PEEKED_BYTES);
    byte[] start = peek(text);
    char mark = start.length < Character.BYTES ? 0 : ByteBuffer.wrap(start).getChar();
    utf8 =
        mark == 0xFEFF || mark == 0xFFFE
            ? new PushbackInputStream(new Utf16Transcoder(text), PEEKED_BYTES)
            : text;
  }

  InputStream utf8() {
    return utf8;
  }

  /// Call it before reading.
  boolean isJsonObject() throws IOException {
    return JSON_OBJECT.matcher(new String(peek(utf8), UTF_8)).lookingAt();
  }

  /// How much of the file has been read since the last call.
  long takeBytesRead() {
    long bytes = file.bytes() - bytesTaken;
    bytesTaken += bytes;
    return bytes;
  }

  private static byte[] peek(PushbackInputStream in) throws IOException {
    byte[] start = in.readNBytes(PEEKED_BYTES);
    in.unread(start);
    return start;
  }

  /// Reads UTF-16 as UTF-8, and fails if it is malformed or ends within a character.
  private static final class Utf16Transcoder extends InputStream {
    /// One sector that was never written. As UTF-8 it would be too short to be noticed.
    private static final int ZEROS_IN_A_SECTOR = 256;

    private final Reader text;
    private int zeros;
    private final char[] decoded = new char[8 << 10];
    private ByteBuffer encoded = ByteBuffer.allocate(0);

    Utf16Transcoder(InputStream in) {
      text = new InputStreamReader(in, UTF_16.newDecoder());
    }

    @Override
    public int read() throws IOException {
      return fill() ? encoded.get() & 0xff : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (!fill()) {
        return length == 0 ? 0 : -1;
      }
      int count = Math.min(length, encoded.remaining());
      encoded.get(into, offset, count);
      return count;
    }

    /// The decoder delivers the two halves of a surrogate pair together.
    private boolean fill() throws IOException {
      if (!encoded.hasRemaining()) {
        int count = Math.max(0, text.read(decoded));
        for (int i = 0; i < count; i++) {
          zeros = decoded[i] == 0 ? zeros + 1 : 0;
          if (zeros == ZEROS_IN_A_SECTOR) {
            throw new IOException(
                "it has zero bytes where rows may have been lost; export it again");
          }
        }
        encoded = UTF_8.encode(new String(decoded, 0, count));
      }
      return encoded.hasRemaining();
    }

    @Override
    public void close() throws IOException {
      text.close();
    }
  }
}
