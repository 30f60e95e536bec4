package depot.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.List;
import java.util.Optional;

/// Whole rows of a CSV file, at the start of a buffer. The first block begins with the header.
public record CsvBlock(byte[] bytes, int length, long firstLine) {
  /// The least that a disk writes.
  private static final int SECTOR_BYTES = 512;

  static CsvBlock whole(byte[] csv) {
    byte[] bytes = ColumnHeader.withoutByteOrderMark(csv);
    return new CsvBlock(bytes, bytes.length, 1);
  }

  List<String> lines() {
    return new String(bytes, 0, length, UTF_8).lines().toList();
  }

  /// The text of a line, by its number in the file.
  String line(long number) {
    return lines().stream().skip(number - firstLine).findFirst().orElse("");
  }

  /// For text that is copied, which a lenient decoder would change.
  void requireUtf8(String source) {
    var in = ByteBuffer.wrap(bytes, 0, length);
    if (UTF_8.newDecoder().decode(in, CharBuffer.allocate(length), true).isError()) {
      throw new BadInputException(
          source,
          lineOf(in.position()),
          "its text is not UTF-8, so it cannot be copied; convert the file, as with 'iconv -f latin1 -t utf8'");
    }
  }

  /// Finds the zeros that a crash or a broken download leaves in place of rows: a sector of them,
  /// or any at the end of the file. They would pass for text, or for space around a number.
  public Optional<BadInputException> unwrittenPart(String source) {
    for (int probe = 0; probe < length; probe += SECTOR_BYTES) {
      int from = probe;
      int to = probe;
      while (from > 0 && bytes[from - 1] == 0) {
        from--;
      }
      while (to < length && bytes[to] == 0) {
        to++;
      }
      if (to - from >= SECTOR_BYTES) {
        return Optional.of(zerosAt(source, from));
      }
    }
    return length > 0 && bytes[length - 1] == 0
        ? Optional.of(zerosAt(source, length - 1))
        : Optional.empty();
  }

  private BadInputException zerosAt(String source, int offset) {
    return new BadInputException(
        source,
        lineOf(offset),
        "it has zero bytes where rows may have been lost; export it again, or if they are only padding, remove them");
  }

  private long lineOf(int offset) {
    return firstLine + new String(bytes, 0, offset + 1, UTF_8).lines().count() - 1;
  }

  boolean endsWithLineBreak() {
    return length == 0 || bytes[length - 1] == '\n' || bytes[length - 1] == '\r';
  }
}
