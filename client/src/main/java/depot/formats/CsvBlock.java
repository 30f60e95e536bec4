package depot.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.List;

/// Whole rows of a CSV file, at the start of a buffer. The block at line 1 begins with the header.
public record CsvBlock(byte[] bytes, int length, long firstLine) {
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
      long lines = new String(bytes, 0, in.position() + 1, UTF_8).lines().count();
      throw new BadInputException(
          source,
          firstLine + lines - 1,
          "its text is not UTF-8, so it cannot be copied; convert the file, as with 'iconv -f latin1 -t utf8'");
    }
  }

  boolean endsWithLineBreak() {
    return length == 0 || bytes[length - 1] == '\n' || bytes[length - 1] == '\r';
  }
}
