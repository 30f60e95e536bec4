package depot.client.format;

import static depot.client.format.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import depot.geometry.Points;
import java.io.ByteArrayInputStream;
import java.util.function.Consumer;
import tools.jackson.core.io.NumberInput;

/// Turns the rows of a block into points. It reads each field where it lies in the CSV parser's
/// buffer, so a row makes no garbage.
final class Rows extends CsvCallbackHandler<Rows> {
  private final Header header;
  private final Block block;
  private final int extraColumn;
  private final Consumer<String> extras;
  private final Points.Builder points;
  private final double[] point;
  private boolean inHeader;
  private long line;
  private int fields;

  private Rows(Header header, Block block, int extraColumn, Consumer<String> extras) {
    this.header = header;
    this.block = block;
    this.extraColumn = extraColumn;
    this.extras = extras;
    points = new Points.Builder(header.space(), block.length() / (10 * header.names().size()));
    point = new double[header.space().axes()];
    inHeader = block.firstLine() == 1;
  }

  /// @throws BadInputException at the first row that is not a point of the header's space
  static Points parse(Header header, Block block) {
    return parse(header, block, -1, _ -> {});
  }

  /// @param extras gets the text of `extraColumn` in each row, and may throw
  ///   [NumberFormatException] to say what is wrong with it
  static Points parse(Header header, Block block, int extraColumn, Consumer<String> extras) {
    var rows = new Rows(header, block, extraColumn, extras);
    try {
      CsvReader.builder()
          .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
          .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
          .allowUnclosedQuote(false)
          .build(rows, new ByteArrayInputStream(block.bytes(), 0, block.length()), UTF_8)
          .forEach(_ -> {});
    } catch (CsvParseException e) {
      throw switch (e.getCause()) {
        case BadInputException bad -> bad;
        case NumberFormatException bad -> rows.bad(String.valueOf(bad.getMessage()));
        case Error error -> throw error;
        case null, default -> rows.bad("the quotes are broken in " + quote(block.line(rows.line)));
      };
    }
    return rows.points.build();
  }

  @Override
  protected void beginRecord(long lineInBlock) {
    line = block.firstLine() + lineInBlock - 1;
    fields = 0;
  }

  @Override
  protected void addField(char[] text, int offset, int length, boolean quoted) {
    int column = fields++;
    if (inHeader || column >= header.axisByColumn().length) {
      return;
    }
    int axis = header.axisByColumn()[column];
    if (axis >= 0) {
      point[axis] = coordinate(axis, text, offset, length);
    } else if (column == extraColumn) {
      extras.accept(new String(text, offset, length));
    }
  }

  @Override
  protected Rows buildRecord() {
    if (fields == 0) {
      return this;
    }
    if (fields != header.axisByColumn().length) {
      throw bad(
          "expected %s columns, as in the header, but found %s in %s"
              .formatted(header.names().size(), fields, quote(block.line(line))));
    }
    if (!inHeader) {
      points.add(point, 0);
    }
    inHeader = false;
    return this;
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

  private double coordinate(int axis, char[] text, int offset, int length) {
    double value = decimal(text, offset, length);
    if (!header.space().allows(axis, value)) {
      String name = header.space().axisNames().get(axis);
      String objection = header.space().objection(axis, value).orElseThrow();
      throw bad(
          objection.replace(
              name + " " + value, name + " " + quote(new String(text, offset, length))));
    }
    return value;
  }

  /// NaN unless the text is a number. Java's parser would also take "12f" and "0x1p3".
  private static double decimal(char[] text, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if (text[i] > '9' && text[i] != 'e' && text[i] != 'E') {
        return Double.NaN;
      }
    }
    try {
      return NumberInput.parseDouble(text, offset, length, true);
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }

  private BadInputException bad(String reason) {
    return new BadInputException(header.source(), line, reason);
  }
}
