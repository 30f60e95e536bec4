package depot.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.FormulaGuard;
import depot.formats.RowText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/// CSV, with its texts [guarded][FormulaGuard]. Gzipped, each block is a member of its own, so that
/// they are compressed side by side.
public final class CsvTable implements TableFormat {
  private static final int USUAL_CHARS_PER_CELL = 13;

  private final boolean gzipped;
  private int columns;

  public CsvTable(boolean gzipped) {
    this.gzipped = gzipped;
  }

  @Override
  public void begin(List<Column> all, OutputStream file) throws IOException {
    columns = all.size();
    Block header = newBlock(1);
    RowText.distinctNames(all.stream().map(column -> FormulaGuard.cell(column.name())).toList())
        .forEach(header::text);
    header.endRow();
    header.encode().appendTo(file);
  }

  @Override
  public Block newBlock(int rows) {
    return new Lines(new StringBuilder(rows * Math.min(columns, 16) * USUAL_CHARS_PER_CELL));
  }

  @Override
  public void end(OutputStream file) {}

  /// Each cell is followed by a comma, and the last of a row then by a line break in its place.
  private final class Lines implements Block {
    private final StringBuilder lines;
    private int rowStart;

    Lines(StringBuilder lines) {
      this.lines = lines;
    }

    @Override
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

    @Override
    public void whole(long value) {
      lines.append(value).append(',');
    }

    @Override
    public void real(double value) {
      lines.append(value).append(',');
    }

    @Override
    public void flag(boolean value) {
      lines.append(value).append(',');
    }

    @Override
    public void endRow() {
      rowStart = lines.length();
      lines.setCharAt(rowStart - 1, '\n');
    }

    @Override
    public Set<Integer> misfits() {
      return Set.of();
    }

    @Override
    public Encoded encode() throws IOException {
      byte[] plain = lines.toString().getBytes(UTF_8);
      if (!gzipped) {
        return file -> file.write(plain);
      }
      var packed = new ByteArrayOutputStream(plain.length / 2);
      try (var gzip = new QuickGzip(packed)) {
        gzip.write(plain);
      }
      return packed::writeTo;
    }
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, 1 << 16);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
