package depot.formats;

import static depot.formats.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import depot.formats.BadInputException.Fault;
import depot.geometry.Space;
import depot.plan.Capacity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Finds the header of a CSV file: the first line that, with one of the usual separators, names the
/// wanted columns. The lines above it are a title.
final class CsvHeaderReader {
  static final int MAX_BYTES = 1 << 16;
  private static final int MAX_TITLE_LINES = 20;
  private static final int SAMPLE_ROWS = 100;
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

  /// A number that shows a decimal mark, as the `n.a.` of a bad row does not.
  private static final Pattern FRACTION =
      Pattern.compile("\\s*+[-+\u2212]?\\d*+[.,]\\d++([eE][-+]?\\d++)?\\s*+");

  /// Excel's hint, on the first line.
  private static final Pattern SEPARATOR_HINT =
      Pattern.compile("\"?sep=([\t,;|:~^])\"?\\1*", Pattern.CASE_INSENSITIVE);

  private final String source;
  private final byte[] start;
  private final ColumnMapping columns;
  private final RowRules rules;

  private @Nullable BadInputException likeliest;
  private long mostNames = -1;

  private CsvHeaderReader(String source, byte[] start, ColumnMapping columns, RowRules rules) {
    this.source = source;
    this.start = Arrays.copyOf(start, Math.min(start.length, MAX_BYTES));
    this.columns = columns;
    this.rules = rules;
  }

  /// @param start a CSV file from its beginning, at least to the end of the header
  static ColumnHeader read(String source, byte[] start, ColumnMapping columns, RowRules rules) {
    return new CsvHeaderReader(source, start, columns, rules).find();
  }

  private ColumnHeader find() {
    if (textFrom(0).isBlank()) {
      throw new BadInputException(source, 1, "it is empty, without even a header like 'lat,lon'");
    }
    Matcher hint = SEPARATOR_HINT.matcher(textFrom(0).lines().findFirst().orElseThrow());
    List<Character> separators = hint.matches() ? List.of(hint.group(1).charAt(0)) : SEPARATORS;
    int lastLine = rules.literal() ? 1 : MAX_TITLE_LINES + 1;
    for (int line = 1, offset = 0; line <= lastLine && offset < start.length; line++) {
      // The parser passes over empty lines, and would give the header the number of the first.
      boolean empty = line < lastLine && (start[offset] == '\n' || start[offset] == '\r');
      ColumnHeader header = empty ? null : headerAt(line, offset, separators);
      if (header != null) {
        // The user has taken a row's values for the names of its columns.
        if (rules.current()
            && !header.layout().readsGeometry()
            && columns.byAxis().values().stream().anyMatch(CsvHeaderReader::isNumber)) {
          throw noHeader(line, String.join("" + header.separator(), header.names()));
        }
        requireNoRowAbove(header);
        return header;
      }
      offset = endOfLine(offset);
    }
    throw likeliest != null ? likeliest : brokenQuotes(1, textFrom(0));
  }

  private @Nullable ColumnHeader headerAt(int line, int offset, List<Character> separators) {
    String text = textFrom(offset);
    // A line of two names or more is a likelier header than any row below it.
    boolean mayBeHeader = mostNames < 2;
    ColumnHeader widest = null;
    List<List<String>> widestRows = List.of();
    for (char separator : separators) {
      List<CsvRecord> rows = firstRows(text, separator);
      if (rows.isEmpty()) {
        // Broken quotes are a likelier fault than a header of one column.
        if (mostNames <= 1 && !text.isBlank()) {
          likeliest = brokenQuotes(line, text);
          mostNames = 1;
        }
        continue;
      }
      List<List<String>> fields = rows.stream().map(CsvRecord::getFields).toList();
      try {
        // Split at the wrong separator, a row that begins with a geometry can pass for one.
        ColumnHeader header = headerOf(fields, separator, line, offset);
        if (widest == null || header.names().size() > widest.names().size()) {
          widest = header;
          widestRows = fields;
        }
      } catch (BadInputException bad) {
        long names = fields.getFirst().stream().filter(name -> !name.isBlank()).count();
        // One that has the coordinates, and lacks another column, is the header for certain.
        boolean hasAxes =
            columns.space().isPresent()
                ? fields.getFirst().containsAll(columns.byAxis().values())
                : CsvGeometryColumns.isHeader(fields.getFirst());
        if ((mayBeHeader && (names > mostNames || (names == mostNames && beginsWithRow(fields))))
            || (hasAxes && names > 1 && mostNames < Long.MAX_VALUE)) {
          mostNames = hasAxes && names > 1 ? Long.MAX_VALUE : names;
          long at = line - 1 + rows.getFirst().getStartingLineNumber();
          likeliest =
              beginsWithRow(fields)
                  ? noHeader(at, String.join("" + separator, fields.getFirst()))
                  : bad.atLine(at);
        }
      }
    }
    if (widest != null) {
      geometryOf(widestRows).requireUnambiguous(widest);
    }
    return widest;
  }

  /// Whether the first line has numbers wherever the second has, and enough for a place.
  private static boolean beginsWithRow(List<List<String>> rows) {
    List<String> first = rows.getFirst();
    List<String> second = rows.get(Math.min(1, rows.size() - 1));
    return first.size() == second.size()
        && second.stream().filter(CsvHeaderReader::isNumber).count() >= 2
        && IntStream.range(0, first.size())
            .allMatch(column -> isNumber(first.get(column)) || !isNumber(second.get(column)));
  }

  private static boolean isNumber(String field) {
    char[] text =
        field.strip().replace(',', '.').replace(CsvRowParser.MINUS_SIGN, '-').toCharArray();
    return !Double.isNaN(CsvRowParser.parseDecimal(text, 0, text.length));
  }

  private BadInputException noHeader(long line, String row) {
    return new BadInputException(
        source,
        line,
        "it has no header: %s reads as a row. Put a line above it that names the columns, such as 'lat,lon'"
            .formatted(quote(row)),
        Fault.OTHER);
  }

  private CsvGeometryColumns geometryOf(List<List<String>> rows) {
    var geometry =
        new CsvGeometryColumns(
            source, rows.getFirst(), rows.subList(1, Math.min(rows.size(), 1 + SAMPLE_ROWS)));
    return rules.current() ? geometry.withTypicalRowsFirst() : geometry;
  }

  private ColumnHeader headerOf(List<List<String>> rows, char separator, int line, int offset) {
    CsvGeometryColumns geometry = geometryOf(rows);
    CsvGeometryColumns.Choice choice =
        rules.literal() ? geometry.ignore(columns) : geometry.choose(columns, rules);
    char shown = decimalMark(choice.header(), geometry.sample(), separator);
    boolean assumed = shown == CsvLayout.UNKNOWN_MARK && separator == ',';
    return choice
        .header()
        .with(
            new CsvLayout(
                separator,
                line,
                offset,
                assumed ? '.' : shown,
                assumed && rules.current() && !amountsShowPoint(choice.header(), geometry.sample()),
                choice.column(),
                choice.ordinateByAxis(),
                rules.current() ? geometry.comparedWith(choice) : List.of()),
            rows.subList(1, rows.size()));
  }

  private char decimalMark(ColumnHeader header, List<List<String>> sample, char separator) {
    int[] slotByColumn = header.slotByColumn();
    for (List<String> row : sample) {
      for (int column = 0; column < Math.min(row.size(), slotByColumn.length); column++) {
        if (slotByColumn[column] >= 0
            && slotByColumn[column] < header.space().axes()
            && (!rules.current()
                || (row.size() == slotByColumn.length
                    && FRACTION.matcher(row.get(column)).matches()))) {
          if (row.get(column).contains(".")) {
            return '.';
          } else if (row.get(column).contains(",")
              && (header.space() == Space.GEO || separator == ';')) {
            return ',';
          }
        }
      }
    }
    return CsvLayout.UNKNOWN_MARK;
  }

  /// Whether some count, weight or capacity has a point that cannot group thousands.
  private static boolean amountsShowPoint(ColumnHeader header, List<List<String>> sample) {
    int[] slots = header.slotByColumn();
    return IntStream.range(0, slots.length)
        .filter(column ->
            slots[column] >= 0
                ? slots[column] == header.countSlot() || slots[column] == header.weightSlot()
                : header.names().get(column).strip().equalsIgnoreCase(Capacity.COLUMN))
        .anyMatch(column ->
            sample.stream()
                .anyMatch(
                    row -> row.size() == slots.length && WeightText.showsPoint(row.get(column))));
  }

  /// Sorting a file, or joining two, can put rows above the header.
  private void requireNoRowAbove(ColumnHeader header) {
    List<String> title =
        new String(start, 0, header.layout().headerOffset(), UTF_8).lines().toList();
    var shape = new RowShape(header, true);
    for (int line = 0; line < title.size(); line++) {
      if (shape.matches(title.get(line))) {
        throw new BadInputException(
            source,
            line + 1L,
            "%s reads as a row, but the header is on line %s; put the header first"
                .formatted(quote(title.get(line)), header.layout().headerLine()),
            Fault.OTHER);
      }
    }
  }

  private BadInputException brokenQuotes(int line, String text) {
    return new BadInputException(source, line, CsvRowParser.brokenQuotes(text));
  }

  private String textFrom(int offset) {
    return new String(start, offset, start.length - offset, UTF_8);
  }

  private int endOfLine(int offset) {
    int end = offset;
    while (end < start.length && start[end] != '\n' && start[end] != '\r') {
      end++;
    }
    return end + (end + 1 < start.length && start[end] == '\r' && start[end + 1] == '\n' ? 2 : 1);
  }

  /// Those before any broken quotes. It may take many to show how dates are written.
  private List<CsvRecord> firstRows(String text, char separator) {
    var rows = new ArrayList<CsvRecord>();
    try {
      CsvReader.builder()
          .fieldSeparator(separator)
          .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
          .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
          .ofCsvRecord(text)
          .stream()
          .limit(columns.dates().column().isPresent() ? MAX_BYTES : 1 + SAMPLE_ROWS)
          .forEach(rows::add);
    } catch (CsvParseException _) {
      // Reading the rows will say where.
    }
    return rows;
  }
}
