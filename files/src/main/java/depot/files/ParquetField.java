package depot.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.formats.CsvRowParser;
import depot.formats.GeometryValue;
import depot.formats.Wkb;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.ColumnSchema;
import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Where a number is in a row of Parquet: in a column, or inside a column's geometry.
///
/// @param ordinate 0, 1 or 2 for the x, y or z of a geometry in WKB; otherwise [#WHOLE_COLUMN]
record ParquetField(String name, ColumnSchema column, int ordinate) {
  static final int WHOLE_COLUMN = -1;

  /// A binary column has the fields `NAME.x`, `NAME.y` and `NAME.z`, as a native geometry has.
  /// Unless it is declared a geometry it may be text too, which Impala and Hive do not mark. A
  /// column of lists has none.
  static Stream<ParquetField> of(ColumnSchema column) {
    String path = pathOf(column);
    if (column.maxRepetitionLevel() > 0) {
      return Stream.empty();
    }
    boolean binary =
        column.type() == PhysicalType.BYTE_ARRAY
            && (column.logicalType() == null || GeoParquet.isGeometry(column));
    return IntStream.range(
            binary && column.logicalType() != null ? 0 : WHOLE_COLUMN, binary ? 3 : 0)
        .mapToObj(axis ->
            new ParquetField(
                axis == WHOLE_COLUMN ? path : path + "." + "xyz".charAt(axis), column, axis));
  }

  static String pathOf(ColumnSchema column) {
    return String.join(".", column.fieldPath().elements());
  }

  /// NaN unless the value is a number, or the text of one.
  static double number(@Nullable Object value) {
    return switch (value) {
      case Number number -> number.doubleValue();
      case String text -> CsvRowParser.parseDecimal(text.toCharArray(), 0, text.length());
      case null, default -> Double.NaN;
    };
  }

  /// Whether its type can hold numbers at all, which booleans and timestamps cannot.
  boolean isNumeric() {
    return switch (column.logicalType()) {
      case LogicalType.IntType _,
          LogicalType.DecimalType _,
          LogicalType.StringType _,
          LogicalType.NullType _ ->
          true;
      case null ->
          ordinate != WHOLE_COLUMN
              || Set.of(
                      PhysicalType.BYTE_ARRAY,
                      PhysicalType.INT32,
                      PhysicalType.INT64,
                      PhysicalType.FLOAT,
                      PhysicalType.DOUBLE)
                  .contains(column.type());
      default -> ordinate != WHOLE_COLUMN;
    };
  }

  /// Whether its type can hold dates, if only as text or numbers.
  boolean mayHoldDates() {
    return isNumeric()
        || column.type() == PhysicalType.INT96
        || column.logicalType() instanceof LogicalType.DateType
        || column.logicalType() instanceof LogicalType.TimestampType;
  }

  /// Bytes that are not text stay as they are.
  private static Object textOrBytes(byte[] bytes) {
    var text = new String(bytes, UTF_8);
    return text.chars().anyMatch(it -> it == '\uFFFD' || it < '\t') ? bytes : text;
  }

  /// Null unless the field is an ordinate of WKB, and the row has a geometry.
  @Nullable GeometryValue geometryIn(StructAccessor row) {
    byte[] wkb = wkbIn(row);
    return wkb == null ? null : Wkb.parse(wkb);
  }

  private byte @Nullable [] wkbIn(StructAccessor row) {
    StructAccessor holder = ordinate == WHOLE_COLUMN ? null : holderIn(row);
    return holder == null ? null : holder.getBinary(column.fieldPath().elements().getLast());
  }

  private @Nullable StructAccessor holderIn(StructAccessor row) {
    List<String> path = column.fieldPath().elements();
    StructAccessor holder = row;
    for (int depth = 0; holder != null && depth < path.size() - 1; depth++) {
      holder = holder.getStruct(path.get(depth));
    }
    return holder;
  }

  @Nullable Object valueIn(StructAccessor row) {
    if (ordinate != WHOLE_COLUMN) {
      GeometryValue geometry = geometryIn(row);
      return geometry instanceof GeometryValue.Point point ? point.ordinate(ordinate) : geometry;
    }
    StructAccessor holder = holderIn(row);
    Object value = holder == null ? null : holder.getValue(column.fieldPath().elements().getLast());

    if (value instanceof byte[] bytes
        && column.type() != PhysicalType.INT96
        && column.logicalType() == null) {
      return textOrBytes(bytes);
    }
    return column.logicalType() instanceof LogicalType.IntType type
            && !type.isSigned()
            && value instanceof Number bits
        ? new BigInteger(Long.toUnsignedString(bits.longValue() & -1L >>> -type.bitWidth()))
        : value;
  }
}
