package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.geometry.Points;
import depot.geometry.Space;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/// One of a plan's CSV files, read a column at a time.
record PlanTable(Space space, ColumnHeader header, CsvBlock block) {
  private static final Pattern WEIGHT = Pattern.compile("\\d{1,16}(\\.\\d{1,3})?");

  PlanTable(String name, Function<String, byte[]> files, Space space) {
    CsvBlock whole = CsvBlock.whole(files.apply(name));
    this(
        space,
        ColumnHeader.parse(name, whole.bytes(), ColumnMapping.DEFAULT)
            .requireSpace(space, "the plan"),
        whole);
  }

  /// Adds the two fields of a box's greatest corner to a row.
  static StringBuilder appendCorner(StringBuilder row, Points highs, int box) {
    return row.append(',')
        .append(highs.coordinate(box, 0))
        .append(',')
        .append(highs.coordinate(box, 1));
  }

  boolean has(String columnName) {
    return header.names().contains(columnName);
  }

  /// Its points. The text of one more column goes to `values`.
  Points read(String columnName, Consumer<String> values) {
    if (!has(columnName)) {
      throw new BadInputException(header.source(), 1, "there is no column '" + columnName + "'");
    }
    return CsvRowParser.parse(
        header, block, RowRules.OWN_FILES, header.names().indexOf(columnName), values);
  }

  /// The greatest corners of its boxes, from columns such as `latMax` and `lonMax`.
  Points highs() {
    List<double[]> columns = new ArrayList<>();
    for (String axis : space.axisNames()) {
      DoubleStream.Builder column = DoubleStream.builder();
      read(axis + "Max", text -> column.add(Double.parseDouble(text)));
      columns.add(column.build().toArray());
    }
    var highs = new double[columns.size() * columns.getFirst().length];
    Arrays.setAll(highs, at -> columns.get(at % columns.size())[at / columns.size()]);
    return new Points(space, highs);
  }

  long[] thousandths(String columnName) {
    LongStream.Builder weights = LongStream.builder();
    read(
        columnName,
        text -> {
          if (!WEIGHT.matcher(text.strip()).matches()) {
            throw new NumberFormatException(
                "%s %s is not a weight with at most three decimals"
                    .formatted(columnName, quote(text)));
          }
          weights.add(new BigDecimal(text.strip()).movePointRight(3).longValueExact());
        });
    return weights.build().toArray();
  }

  /// A column of finite numbers of at least 0.
  double[] magnitudes(String columnName) {
    DoubleStream.Builder values = DoubleStream.builder();
    read(columnName, text -> values.add(magnitude(columnName, text)));
    return values.build().toArray();
  }

  private static double magnitude(String name, String text) {
    double value;
    try {
      value = Double.parseDouble(text);
    } catch (NumberFormatException e) {
      value = Double.NaN;
    }
    if (!(value >= 0) || Double.isInfinite(value)) {
      throw new NumberFormatException(
          "%s %s is not a finite number of at least 0".formatted(name, quote(text)));
    }
    return value;
  }
}
