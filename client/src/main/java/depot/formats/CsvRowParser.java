package depot.formats;

import static depot.formats.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/// Turns the rows of a block into points. It reads each field where it lies in the CSV parser's
/// buffer, so a row makes no garbage.
public final class CsvRowParser extends CsvCallbackHandler<CsvRowParser> {
  /// More line breaks than an address or a note is likely to have.
  private static final int SUSPICIOUS_LINE_BREAKS = 10;

  /// Web pages and Nordic spreadsheets write this for a hyphen.
  static final char MINUS_SIGN = '\u2212';

  private final ColumnHeader header;
  private final CsvBlock block;
  private final RowRules rules;
  private final PositionResolver positions;
  private final int geometryColumn;
  private final int extraColumn;
  private final Consumer<String> extras;
  private final AmbiguityCheck ambiguity;
  private final ParsedRows parsed;
  private final double[] slots;
  private final Set<String> coordinateNames;
  private boolean inHeader;
  private long line;
  private int fields;
  private @Nullable String error;

  /// This row's field in the geometry's column.
  private String geometry = "";

  private final List<String> otherGeometries = new ArrayList<>();
  private final boolean[] isOtherGeometry;

  /// The fields of the rows, if they are kept.
  private @Nullable PackedRowTexts values;

  /// The block's lines, split only when a message needs one.
  private @Nullable List<String> lines;

  /// The line breaks inside the fields of this row, which only quoted ones can have.
  private int lineBreaks;

  /// The lines of this row, from 0, on which its first and its last number stand; or -1.
  private int firstSlotLine;

  private int lastSlotLine;
  private boolean sawPoint;
  private boolean sawComma;
  private boolean sawSwallowedRow;

  private CsvRowParser(
      ColumnHeader header,
      CsvBlock block,
      RowRules rules,
      int extraColumn,
      Consumer<String> extras,
      AmbiguityCheck ambiguity) {
    this.ambiguity = ambiguity;
    this.header = header;
    this.block = block;
    this.extraColumn = extraColumn;
    this.extras = extras;
    parsed =
        new ParsedRows(header, block.length() / (10 * header.names().size()), rules.keepRejects());
    this.rules = rules;
    geometryColumn = header.layout().geometryColumn();
    positions =
        new PositionResolver(
            header, rules, parsed, geometryColumn < 0 ? "" : header.names().get(geometryColumn));
    isOtherGeometry = new boolean[header.names().size()];
    header.layout().otherGeometries().forEach(column -> isOtherGeometry[column] = true);
    slots = new double[header.slots()];
    coordinateNames = header.coordinateNames();
    inHeader = block.firstLine() == header.layout().headerLine();
  }

  /// @throws BadInputException at the first row that is not a point of the header's space, unless
  ///   rejects are kept; and always at broken quotes, which hide where rows end
  public static ParsedRows parse(
      ColumnHeader header, CsvBlock block, RowRules rules, AmbiguityCheck ambiguity) {
    return parse(new CsvRowParser(header, block, rules, -1, _ -> {}, ambiguity), block);
  }

  /// The same, keeping every field of the good rows.
  public static ParsedRows parseWithText(
      ColumnHeader header, CsvBlock block, RowRules rules, AmbiguityCheck ambiguity) {
    block.requireUtf8(header.source());
    var parser = new CsvRowParser(header, block, rules, -1, _ -> {}, ambiguity);

    parser.values =
        new PackedRowTexts(header.names(), parser.coordinateNames, header.layout(), block.length());
    parser.parsed.keepTextsIn(parser.values);
    return parse(parser, block);
  }

  /// @param extras gets the text of `extraColumn` in each row, and may throw
  ///   [NumberFormatException] to say what is wrong with it
  static Points parse(
      ColumnHeader header,
      CsvBlock block,
      RowRules rules,
      int extraColumn,
      Consumer<String> extras) {
    var parser = new CsvRowParser(header, block, rules, extraColumn, extras, new AmbiguityCheck());
    return parse(parser, block).drops().places();
  }

  private static ParsedRows parse(CsvRowParser rows, CsvBlock block) {
    try {
      CsvReader.builder()
          .fieldSeparator(rows.header.separator())
          .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
          .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
          .allowUnclosedQuote(false)
          .build(rows, new ByteArrayInputStream(block.bytes(), 0, block.length()), UTF_8)
          .forEach(_ -> {});
    } catch (CsvParseException e) {
      throw switch (e.getCause()) {
        case BadInputException bad -> bad;
        case NumberFormatException bad -> rows.errorAtLine(String.valueOf(bad.getMessage()));
        case Error error -> throw error;
        case null, default -> rows.errorAtLine(brokenQuotes(block.line(rows.line)));
      };
    }
    return rows.parsed;
  }

  static String brokenQuotes(String text) {
    return "the quotes are broken in "
        + quote(text)
        + (text.contains("\\\"")
            ? "; a backslash does not escape a quote, so write it twice, as Spark does with option(\"escape\", \"\\\"\"), or write Parquet"
            : "");
  }

  @Override
  protected void beginRecord(long lineInBlock) {
    line = block.firstLine() + lineInBlock - 1;
    fields = 0;
    lineBreaks = 0;
    firstSlotLine = -1;
    lastSlotLine = -1;
    error = null;
    otherGeometries.clear();
    if (values != null) {
      values.beginRow();
    }
  }

  @Override
  protected void addField(char[] text, int offset, int length, boolean quoted) {
    int column = fields++;
    if (quoted) {
      lineBreaks += lineBreaks(text, offset, length);
    }
    if (inHeader || column >= header.slotByColumn().length) {
      return;
    }
    if (values != null) {
      values.addField(text, offset, length);
    }
    int slot = header.slotByColumn()[column];
    if (slot >= 0) {
      slots[slot] = parseSlot(slot, text, offset, length);
      firstSlotLine = firstSlotLine < 0 ? lineBreaks : firstSlotLine;
      lastSlotLine = lineBreaks;
      if (!header.allows(slot, slots[slot]) && error == null) {
        error = header.describeError(slot, slots[slot], new String(text, offset, length));
      }
    } else if (column == geometryColumn) {
      geometry = new String(text, offset, length);
      if (header.layout().readsGeometry()) {
        firstSlotLine = firstSlotLine < 0 ? lineBreaks : firstSlotLine;
        lastSlotLine = lineBreaks;
      }
    } else if (isOtherGeometry[column] && length > 0) {
      otherGeometries.add(new String(text, offset, length));
    } else if (column == extraColumn) {
      extras.accept(new String(text, offset, length));
    }
  }

  @Override
  protected CsvRowParser buildRecord() {
    if (fields == 0) {
      return this;
    }
    if (lineBreaks > 0 && !sawSwallowedRow) {
      checkForStrayQuote();
    }
    if (geometryColumn >= 0
        && !inHeader
        && error == null
        && fields == header.slotByColumn().length) {
      applyGeometry();
    }
    if (error == null && !inHeader && fields == header.slotByColumn().length) {
      error = header.errorIn(slots, rules);
      for (int other = 0; other < otherGeometries.size(); other++) {
        if (GeometryText.parse(otherGeometries.get(other), false)
            instanceof GeometryValue.Point point) {
          positions.disagreement(line, slots, point).ifPresent(ambiguity::noteSwallowedRow);
        }
      }
    }
    if (error != null || fields != header.slotByColumn().length) {
      rejectUnlessBlank();

    } else if (!inHeader) {
      parsed.add(slots);
      if (values != null) {
        values.keepRow();
      }
    }
    inHeader = false;
    return this;
  }

  /// Spreadsheets write their empty rows as separators alone.
  private void rejectUnlessBlank() {
    String text = text();
    if (!inHeader && text.chars().allMatch(this::isFiller)) {
      return;
    }
    String reason =
        error != null
            ? error
            : "expected %s columns, as in the header, but found %s in %s"
                .formatted(header.names().size(), fields, quote(text));
    if (inHeader) {
      throw errorAtLine(reason);
    }
    parsed.reject(line, reason, text);
  }

  private boolean isFiller(int character) {
    return character == header.separator()
        || character == '"'
        || character == '\t'
        || Character.isSpaceChar(character);
  }

  private void applyGeometry() {
    List<Integer> ordinates = header.layout().ordinateByAxis();
    GeometryValue value = GeometryText.parse(geometry, header.namedByUser());
    if (GeometryText.isWkbMultipoint(geometry)) {
      value = rules.current() ? value : GeometryValue.NonPoint.MULTIPOINT;
    }
    if (value instanceof GeometryValue.NonPoint other && !ordinates.isEmpty()) {
      error = other.complaint() + ": " + quote(geometry);
    } else if (value instanceof GeometryValue.Point point && ordinates.isEmpty()) {
      positions.disagreement(line, slots, point).ifPresent(ambiguity::noteSwallowedRow);
    } else if (value instanceof GeometryValue.Point point) {
      for (int axis = 0; axis < ordinates.size(); axis++) {
        slots[axis] = point.ordinate(ordinates.get(axis));
      }
      positions.resolve(point.system(), slots);
      for (int axis = 0; axis < ordinates.size() && error == null; axis++) {
        if (!header.allows(axis, slots[axis])) {
          error =
              header.describeError(axis, slots[axis], geometry)
                  + (point.system().isEmpty()
                          && !header.namedByUser()
                          && header.space() == Space.GEO
                      ? " (if it is on a plane, give --columns x=NAME.x,y=NAME.y)"
                      : "");
        }
      }
    }
  }

  @Override
  protected RecordType getRecordType() {
    return fields == 0 ? RecordType.EMPTY : RecordType.DATA;
  }

  @Override
  protected int getFieldCount() {
    return fields;
  }

  @Override
  protected void setEmpty() {}

  @Override
  protected void setComment(char[] text, int offset, int length) {
    throw new IllegalStateException("comments are not enabled");
  }

  /// A stray quote, closed by an inch mark further down, makes one legal field of all the rows
  /// between.
  private void checkForStrayQuote() {
    List<String> own = linesOfRow();
    var shape = new RowShape(header, !rules.literal());
    // The line that has the row's own numbers is not swallowed. If they are on two, one of them is.
    sawSwallowedRow =
        IntStream.range(0, own.size())
            .filter(i -> i != firstSlotLine && shape.matches(own.get(i)))
            .anyMatch(i -> i != lastSlotLine || shape.matches(own.get(firstSlotLine)));
    if (sawSwallowedRow || lineBreaks >= SUSPICIOUS_LINE_BREAKS) {
      String finding =
          "a quoted field runs on to line %s, so these %s lines count as one row; if they are rows, remove the stray quote"
              .formatted(line + lineBreaks, lineBreaks + 1);
      if (sawSwallowedRow) {
        ambiguity.noteSwallowedRow(
            new BadInputException(
                header.source(),
                line,
                finding + ", and otherwise put the field on one line",
                BadInputException.Fault.DOUBT));
      } else {
        parsed.warn("%s:%s: %s".formatted(header.source(), line, finding));
      }
    }
  }

  private String text() {
    return String.join("\n", linesOfRow());
  }

  private List<String> linesOfRow() {
    if (lines == null) {
      lines = block.lines();
    }
    int first = (int) Math.min(line - block.firstLine(), lines.size());
    return lines.subList(first, Math.min(first + lineBreaks + 1, lines.size()));
  }

  private static int lineBreaks(char[] text, int offset, int length) {
    int breaks = 0;
    for (int i = offset; i < offset + length; i++) {
      if (text[i] == '\r' || (text[i] == '\n' && (i == offset || text[i - 1] != '\r'))) {
        breaks++;
      }
    }
    return breaks;
  }

  private double parseSlot(int slot, char[] text, int offset, int length) {
    if (slot == header.weightSlot()) {
      return WeightText.parse(text, offset, length, header.layout());
    } else if (slot == header.dateSlot()) {
      return header.parseDay(text, offset, length, line);
    }
    if (slot == header.countSlot() && !rules.literal() && mayHaveGroups(text, offset, length)) {
      String written = new String(text, offset, length);
      double count = GroupedCount.parse(written, header.layout());
      if (!Double.isNaN(count)) {
        return count;
      }
    }

    if (slot >= header.space().axes()
        && WeightText.hasPointBeforeGroup(text, offset, length)
        && (header.separator() == ';'
            || (rules.current()
                && WeightText.isAmbiguous(new String(text, offset, length), header.layout())))) {
      return Double.NaN;
    }
    double value = parseDecimal(text, offset, length);
    if (!Double.isNaN(value)) {
      if (!sawPoint && hasPoint(text, offset, length)) {
        sawPoint = true;
        ambiguity.notePoint(new AmbiguityCheck.Sample(line, new String(text, offset, length)));
      }
      return value;
    }
    if (length > 1 && text[offset] == MINUS_SIGN && !rules.literal()) {
      char[] withHyphen = Arrays.copyOfRange(text, offset, offset + length);
      withHyphen[0] = '-';
      return parseSlot(slot, withHyphen, 0, length);
    }
    String written = new String(text, offset, length);
    if (rules.current() && hasLetterAtAnEnd(written.strip())) {
      String signed = Hemispheres.signed(written, header.space(), slot);
      return signed.equals(written)
          ? value
          : parseSlot(slot, signed.toCharArray(), 0, signed.length());
    }
    if (!header.allowsDecimalComma(slot)) {
      return value;
    }
    value = parseDecimal(written.replace(',', '.').toCharArray(), 0, length);
    if (!sawComma && !Double.isNaN(value)) {
      sawComma = true;
      ambiguity.noteComma(new AmbiguityCheck.Sample(line, written));
    }
    return value;
  }

  /// Spares each number with a decimal comma a regular expression.
  private static boolean hasLetterAtAnEnd(String text) {
    return !text.isEmpty()
        && (Character.isLetter(text.charAt(0))
            || Character.isLetter(text.charAt(text.length() - 1)));
  }

  /// False for digits with at most the file's decimal point, which need no closer look.
  private boolean mayHaveGroups(char[] text, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if ((text[i] < '0' || text[i] > '9')
          && (text[i] != '.' || header.layout().decimalMark() != '.')) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasPoint(char[] text, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if (text[i] == '.') {
        return true;
      }
    }
    return false;
  }

  /// NaN unless the text is a number. Java's parser would also take "12f" and "0x1p3". A comma is
  /// refused here too, which saves an exception for each number with a decimal comma.
  public static double parseDecimal(char[] text, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if (text[i] == ',' || (text[i] > '9' && text[i] != 'e' && text[i] != 'E')) {
        return Double.NaN;
      }
    }
    try {
      return NumberInput.parseDouble(text, offset, length, true);
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }

  private BadInputException errorAtLine(String reason) {
    return new BadInputException(header.source(), line, reason);
  }
}
