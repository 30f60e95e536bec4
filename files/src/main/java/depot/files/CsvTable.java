package depot.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.FormulaGuard;
import depot.formats.RowText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/// Writes CSV in blocks of rows, with its texts [guarded][FormulaGuard]. Any number of threads may
/// each fill a block. Gzipped, each is a member of its own, so they are compressed side by side.
public final class CsvTable {
  private static final int USUAL_CHARS_PER_CELL = 13;

  private final boolean gzipped;
  private int columns;

  public CsvTable(boolean gzipped) {
    this.gzipped = gzipped;
  }

  /// Writes the header. Call it first, and once.
  public void begin(List<String> all, OutputStream file) throws IOException {
    columns = all.size();
    Block header = newBlock(1);
    RowText.distinctNames(all.stream().map(FormulaGuard::cell).toList()).forEach(header::text);
    header.endRow();
    file.write(header.encode());
  }

  /// @param rows about how many it will get
  public Block newBlock(int rows) {
    return new Block(new StringBuilder(rows * Math.min(columns, 16) * USUAL_CHARS_PER_CELL));
  }

  /// Takes each row's cells in the order of the columns. Each is followed by a comma, and the last
  /// of a row then by a line break in its place. For one thread.
  public final class Block {
    private final StringBuilder lines;
    private int rowStart;

    private Block(StringBuilder lines) {
      this.lines = lines;
    }

    public void text(String text) {
      text(text.toCharArray(), 0, text.length());
    }

    public void text(char[] chars, int offset, int length) {
      boolean hasSyntax = false;
      for (int at = offset; at < offset + length; at++) {
        char next = chars[at];
        hasSyntax |= next <= ',' && (next == ',' || next == '"' || next == '\n' || next == '\r');
      }
      if (!hasSyntax && FormulaGuard.isPlain(chars, offset, length)) {
        lines.append(chars, offset, length);
      } else {
        String cell = FormulaGuard.cell(new String(chars, offset, length));
        // Some readers take such a line for a comment.
        boolean isQuoted = hasSyntax || (lines.length() == rowStart && cell.startsWith("#"));
        lines.append(isQuoted ? '"' + cell.replace("\"", "\"\"") + '"' : cell);
      }
      lines.append(',');
    }

    public void whole(long value) {
      lines.append(value).append(',');
    }

    public void real(double value) {
      lines.append(value).append(',');
    }

    public void flag(boolean value) {
      lines.append(value).append(',');
    }

    public void endRow() {
      rowStart = lines.length();
      lines.setCharAt(rowStart - 1, '\n');
    }

    /// The bytes to append to the file.
    public byte[] encode() throws IOException {
      byte[] plain = lines.toString().getBytes(UTF_8);
      if (!gzipped) {
        return plain;
      }
      var packed = new ByteArrayOutputStream(plain.length / 2);
      try (var gzip = new QuickGzip(packed)) {
        gzip.write(plain);
      }
      return packed.toByteArray();
    }
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, 1 << 16);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
