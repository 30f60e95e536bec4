package depot.formats;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Optional;

/// Cuts a CSV file into blocks of whole rows, which many threads can then parse at once.
///
/// Only a pass from the start can tell a line break between rows from one inside quotes, so the
/// cutting is sequential. It does nothing else, and so keeps many parsers busy.
public final class CsvBlockReader implements AutoCloseable {
  public static final int BLOCK_BYTES = 4 << 20;

  private final InputStream in;
  private final ColumnHeader header;
  private byte[] unread;
  private long nextLine;
  private boolean finished;

  public CsvBlockReader(String source, InputStream in, ColumnMapping columns, RowRules rules)
      throws IOException {
    this.in = in;
    byte[] start = ColumnHeader.withoutByteOrderMark(in.readNBytes(CsvHeaderReader.MAX_BYTES));
    header = CsvHeaderReader.read(source, start, columns, rules);
    unread = Arrays.copyOfRange(start, header.layout().headerOffset(), start.length);
    nextLine = header.layout().headerLine();
  }

  public ColumnHeader header() {
    return header;
  }

  /// Fills the caller's buffer with the next rows; empty once there are none, or after [#close].
  public synchronized Optional<CsvBlock> next(byte[] buffer) throws IOException {
    if (finished) {
      return Optional.empty();
    }
    System.arraycopy(unread, 0, buffer, 0, unread.length);
    int filled = fill(buffer, unread.length);
    long firstLine = nextLine;
    if (filled < buffer.length) {
      close();
      return Optional.of(new CsvBlock(buffer, filled, firstLine));
    }
    // Leave enough rows for the last block, which TruncationCheck compares with the final row.
    int length = endOfWholeRows(buffer, filled - TruncationCheck.MIN_LAST_BLOCK_BYTES);
    if (length == 0) {
      close();
      throw new BadInputException(
          header.source(),
          firstLine,
          "a row of over 4 MB, or a quote that is never closed, begins "
              + BadInputException.quote(new CsvBlock(buffer, filled, 0).line(0)));
    }
    unread = Arrays.copyOfRange(buffer, length, filled);
    return Optional.of(new CsvBlock(buffer, length, firstLine));
  }

  @Override
  public synchronized void close() {
    finished = true;
    unread = new byte[0];
    try {
      in.close();
    } catch (IOException e) {
      throw BadInputException.unreadable(header.source(), e);
    }
  }

  /// In small reads, as the JDK keeps a native buffer of the largest for each thread.
  private int fill(byte[] buffer, int from) throws IOException {
    int filled = from;
    while (filled < buffer.length) {
      int read = in.read(buffer, filled, Math.min(buffer.length - filled, 1 << 18));
      if (read < 0) {
        break;
      }
      filled += read;
    }
    return filled;
  }

  /// Returns the end of the last whole row before `limit`, and counts the lines up to there.
  private int endOfWholeRows(byte[] bytes, int limit) {
    int end = 0;
    long line = nextLine;
    boolean quoted = false;
    int closingQuote = -1;
    for (int i = 0; i < limit; i++) {
      byte next = bytes[i];
      if (next > '"') {
        continue;
      }
      if (next == '\n' || (next == '\r' && bytes[i + 1] != '\n')) {
        line++;
        if (!quoted) {
          end = i + 1;
          nextLine = line;
        }
      } else if (next == '"' && quoted) {
        quoted = false;
        closingQuote = i;
      } else if (next == '"') {
        // A quote opens a field, or is the second of an escaped pair; any other is plain text.
        quoted = i == end || bytes[i - 1] == header.separator() || closingQuote == i - 1;
      }
    }
    return end;
  }
}
