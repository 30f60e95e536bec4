package depot.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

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

  boolean endsWithLineBreak() {
    return length == 0 || bytes[length - 1] == '\n' || bytes[length - 1] == '\r';
  }
}
