package depot.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/// Drops as CSV, for text that fits in memory.
///
/// The header names `lat,lon` or `x,y[,z[,w]]`, in any order and in their common spellings; other
/// columns are ignored. A byte order mark, any line ending, quotes and blank lines are understood.
/// What is written is read back bit for bit.
public final class DropCsv {
  private DropCsv() {}

  /// The drops of a whole document that depot wrote, in the space that its header names.
  ///
  /// @param source what to call the document in an error
  /// @throws BadInputException naming the line and the value of the first bad row
  public static Points read(String source, byte[] csv) {
    CsvBlock block = CsvBlock.whole(csv);
    ColumnHeader header = ColumnHeader.parse(source, block.bytes(), ColumnMapping.DEFAULT);
    return CsvRowParser.parse(header, block, RowRules.OWN_FILES, new AmbiguityCheck())
        .drops()
        .places();
  }

  /// Hands over the drops in order, a few megabytes at a time, however short the rows are.
  ///
  /// @param columns where any weights and dates are
  /// @return why the drops may not be those that were meant: see [AmbiguityCheck]
  /// @throws BadInputException also if the header is not of the cluster's space
  public static Optional<BadInputException> read(
      String source, byte[] csv, Space space, ColumnMapping columns, Consumer<Drops> sink) {
    return read(source, csv, space, columns, RowRules.Edition.CURRENT, sink);
  }

  /// The same, by the rules of any release.
  public static Optional<BadInputException> read(
      String source,
      byte[] csv,
      Space space,
      ColumnMapping columns,
      RowRules.Edition edition,
      Consumer<Drops> sink) {
    var rules =
        new RowRules(false, edition, () -> space != Space.GEO, Reprojection.Catalog.WGS84_ONLY);
    try (var blocks =
        new CsvBlockReader(
            source,
            new ByteArrayInputStream(csv),
            columns.withDates(columns.dates().under(rules)),
            rules)) {
      ColumnHeader header = blocks.header().requireSpace(space, "the cluster");
      var buffer = new byte[Math.min(csv.length + 1, CsvBlockReader.BLOCK_BYTES)];
      var ambiguity = new AmbiguityCheck();
      try {
        for (var block = blocks.next(buffer); block.isPresent(); block = blocks.next(buffer)) {
          block.get().unwrittenPart(source).ifPresent(ambiguity::noteSwallowedRow);
          sink.accept(CsvRowParser.parse(header, block.get(), rules, ambiguity).drops());
          if (rules.current()) {
            DropCounts.requireOnes(header, block.get(), rules);
          }
        }
      } catch (BadInputException bad) {
        throw bad.below(header);
      }
      return ambiguity.fault(source).map(fault -> fault.below(header));
    } catch (IOException e) {
      throw BadInputException.unreadable(source, e);
    }
  }

  public static byte[] write(Points drops) {
    return write(drops, "", (_, _) -> {});
  }

  public static byte[] header(Space space) {
    return write(Points.of(space));
  }

  /// Rows to follow a [#header].
  public static byte[] rows(Points drops) {
    return table("", drops, (_, _) -> {});
  }

  /// @param moreNames the names of further columns, each after a comma
  /// @param moreFields appends a row's further fields, each after a comma
  static byte[] write(Points points, String moreNames, ObjIntConsumer<StringBuilder> moreFields) {
    return table(
        String.join(",", points.space().axisNames()) + moreNames + "\n", points, moreFields);
  }

  private static byte[] table(
      String head, Points points, ObjIntConsumer<StringBuilder> moreFields) {
    var text = new StringBuilder(head.length() + 12 * points.coordinates().length).append(head);
    for (int point = 0; point < points.size(); point++) {
      text.append(points.coordinate(point, 0));
      for (int axis = 1; axis < points.space().axes(); axis++) {
        text.append(',').append(points.coordinate(point, axis));
      }
      moreFields.accept(text, point);
      text.append('\n');
    }
    return text.toString().getBytes(US_ASCII);
  }
}
