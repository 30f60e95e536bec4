package depot.files;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.ColumnMapping;
import depot.formats.RowRules;
import depot.geometry.Space;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// What to read of a Parquet file.
///
/// @param fields one for each of the header's slots
/// @param geometry the declared one that `fields` are of, or that `compared` are of
/// @param compared the x and y of a geometry that must agree with the columns `lat,lon`, or none
/// @param xyColumns the columns `x,y`, if `fields` are of a geometry in degrees that they must not
///   contradict; or none
/// @param textFields those whose text is kept, if any: all but lists and unused geometries
/// @param decodedColumns those that the projection makes Hardwood decode
record ParquetProjection(
    ColumnHeader header,
    List<ParquetField> fields,
    Optional<GeoParquet> geometry,
    List<ParquetField> compared,
    List<ParquetField> xyColumns,
    List<ParquetField> textFields,
    ColumnProjection projection,
    List<ColumnSchema> decodedColumns) {
  private static final List<CompressionCodec> CODECS =
      List.of(
          CompressionCodec.UNCOMPRESSED,
          CompressionCodec.SNAPPY,
          CompressionCodec.ZSTD,
          CompressionCodec.GZIP,
          CompressionCodec.LZ4_RAW);

  /// Columns that were asked for come first, then `lat,lon`, then a geometry, then `x,y[,z[,w]]`.
  static ParquetProjection of(
      String source,
      ParquetFileReader file,
      ColumnMapping asked,
      RowRules rules,
      boolean keepText) {
    List<ParquetField> all =
        file.getFileSchema().getColumns().stream()
            .flatMap(ParquetField::of)
            .filter(field -> rules.current() || !isUnmarkedBytes(field))
            .toList();
    List<String> names = all.stream().map(ParquetField::name).toList();
    Optional<GeoParquet> primary =
        asked.space().isPresent() ? Optional.empty() : GeoParquet.primary(file);
    Optional<Space> ofColumns = ColumnHeader.inferSpace(names);
    // For Euclidean drops, to read the geometry would lose a further axis.
    boolean columnsKnown =
        asked.space().isPresent()
            || ofColumns.equals(Optional.of(Space.GEO))
            || (rules.current()
                && ofColumns.filter(space -> space.axes() > 2).isPresent()
                && primary.filter(it -> !it.angular()).isPresent()
                && rules.planar().getAsBoolean());
    ColumnMapping columns =
        columnsKnown || primary.isEmpty()
            ? asked
            : asked.withAxes(primary.get().columns(source, rules));
    ColumnHeader header =
        ColumnHeader.of(source, names, columns).narrowedTo(names.size(), asked.space().isPresent());
    List<ParquetField> compared =
        primary
            .filter(_ -> columnsKnown && !rules.literal())
            .map(it -> ordinates(it, all))
            .orElse(List.of());
    List<ParquetField> xyColumns =
        !columnsKnown && !rules.literal() && primary.filter(GeoParquet::angular).isPresent()
            ? Stream.of("x", "y")
                .flatMap(axis ->
                    all.stream()
                        .filter(it ->
                            it.isNumeric() && ColumnHeader.canonicalName(it.name()).equals(axis))
                        .limit(1))
                .toList()
            : List.of();

    List<ParquetField> fields =
        IntStream.range(0, all.size())
            .filter(field -> header.slotByColumn()[field] >= 0)
            .boxed()
            .sorted(Comparator.comparingInt(field -> header.slotByColumn()[field]))
            .map(all::get)
            .toList();
    for (int slot = 0; slot < fields.size(); slot++) {
      ParquetField field = fields.get(slot);
      boolean isDate = slot == header.dateSlot();
      if (!(isDate ? field.mayHoldDates() : field.isNumeric())) {
        throw new BadInputException(
            source,
            "the column %s is not of a type for %s"
                .formatted(quote(field.name()), isDate ? "dates" : "numbers"));
      }
    }
    List<ParquetField> textFields = keepText ? textFields(file, all, fields) : List.of();
    List<ColumnSchema> every = file.getFileSchema().getColumns();
    List<ColumnSchema> wanted =
        Stream.of(keepText ? textFields : fields, compared, xyColumns)
            .flatMap(List::stream)
            .map(ParquetField::column)
            .distinct()
            .toList();
    var paths = new HashSet<String>();
    for (ColumnSchema column : wanted) {
      if (!paths.add(ParquetField.pathOf(column))) {
        throw new BadInputException(
            source,
            "two columns are named %s; rename one".formatted(quote(ParquetField.pathOf(column))));
      }
    }
    boolean byName = wanted.stream().allMatch(column -> isFoundByName(column, every));
    List<ColumnSchema> decoded = byName ? wanted : every;
    decoded.forEach(column -> requireReadable(source, file, column));
    ColumnProjection projection =
        byName
            ? ColumnProjection.columns(
                wanted.stream().map(ParquetField::pathOf).toArray(String[]::new))
            : ColumnProjection.all();
    Optional<GeoParquet> geometry =
        compared.isEmpty() ? GeoParquet.of(file, fields.getFirst().column()) : primary;
    return new ParquetProjection(
        header, fields, geometry, compared, xyColumns, textFields, projection, decoded);
  }

  /// None if its native encoding is that of lines or polygons.
  private static List<ParquetField> ordinates(GeoParquet geometry, List<ParquetField> all) {
    return Stream.of(".x", ".y")
        .flatMap(
            axis -> all.stream().filter(it -> it.name().equals(geometry.name() + axis)).limit(1))
        .toList();
  }

  private static List<ParquetField> textFields(
      ParquetFileReader file, List<ParquetField> all, List<ParquetField> used) {
    return all.stream()
        .filter(field ->
            used.contains(field)
                || (field.ordinate() == ParquetField.WHOLE_COLUMN
                    && !(isUnmarkedBytes(field) && isGeometry(file, field.column(), used))))
        .toList();
  }

  private static boolean isUnmarkedBytes(ParquetField field) {
    return field.ordinate() == ParquetField.WHOLE_COLUMN
        && field.column().type() == PhysicalType.BYTE_ARRAY
        && field.column().logicalType() == null;
  }

  private static boolean isGeometry(
      ParquetFileReader file, ColumnSchema column, List<ParquetField> used) {
    return GeoParquet.of(file, column).isPresent()
        || used.stream().anyMatch(field -> field.column().equals(column));
  }

  /// Hardwood splits a name at its dots, and takes one without any for the first leaf so named,
  /// even inside a struct. If that would miss a column, they must all be decoded.
  private static boolean isFoundByName(ColumnSchema column, List<ColumnSchema> every) {
    List<String> path = column.fieldPath().elements();
    return path.stream().noneMatch(name -> name.isEmpty() || name.contains("."))
        && (path.size() > 1
            || every.subList(0, column.columnIndex()).stream()
                .noneMatch(earlier -> earlier.name().equals(column.name())));
  }

  private static void requireReadable(String source, ParquetFileReader file, ColumnSchema column) {
    for (var group : file.getFileMetaData().rowGroups()) {
      CompressionCodec codec = group.columns().get(column.columnIndex()).metaData().codec();
      if (!CODECS.contains(codec)) {
        throw new BadInputException(
            source, "it is compressed with %s; write it with one of %s".formatted(codec, CODECS));
      }
    }
  }
}
