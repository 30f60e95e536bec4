package depot.files;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.ColumnMapping;
import depot.geometry.Space;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.reader.ParquetFileReader;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// What to read of a Parquet file.
///
/// @param fields one for each of the header's slots
/// @param textFields those whose text is kept, if any: all but lists and unused geometries
record ParquetProjection(
    ColumnHeader header, List<ParquetField> fields, List<ParquetField> textFields) {
  private static final List<CompressionCodec> CODECS =
      List.of(
          CompressionCodec.UNCOMPRESSED,
          CompressionCodec.SNAPPY,
          CompressionCodec.ZSTD,
          CompressionCodec.GZIP);

  /// Columns that were asked for come first, then `lat,lon`, then a geometry, then `x,y[,z[,w]]`.
  static ParquetProjection of(
      String source, ParquetFileReader file, ColumnMapping asked, boolean keepText) {
    List<ParquetField> all =
        file.getFileSchema().getColumns().stream().flatMap(ParquetField::of).toList();
    List<String> names = all.stream().map(ParquetField::name).toList();
    boolean columnsKnown =
        asked.space().isPresent() || ColumnHeader.inferSpace(names).equals(Optional.of(Space.GEO));
    ColumnMapping columns = columnsKnown ? asked : asked.withAxes(GeoParquet.columns(source, file));
    ColumnHeader header = ColumnHeader.of(source, names, columns);
    List<ParquetField> fields =
        IntStream.range(0, all.size())
            .filter(field -> header.slotByColumn()[field] >= 0)
            .boxed()
            .sorted(Comparator.comparingInt(field -> header.slotByColumn()[field]))
            .map(all::get)
            .toList();
    for (ParquetField field : fields) {
      if (!field.isNumeric()) {
        throw new BadInputException(
            source, "the column %s is not of a type for numbers".formatted(quote(field.name())));
      }
    }
    List<ParquetField> textFields =
        all.stream()
            .filter(it ->
                keepText && (it.ordinate() == ParquetField.WHOLE_COLUMN || fields.contains(it)))
            .toList();
    var projection = new ParquetProjection(header, fields, textFields);
    projection.allFields().forEach(field -> requireReadable(source, file, field));
    return projection;
  }

  List<ParquetField> allFields() {
    return textFields.isEmpty() ? fields : textFields;
  }

  String[] projection() {
    return allFields().stream()
        .map(field -> ParquetField.pathOf(field.column()))
        .distinct()
        .toArray(String[]::new);
  }

  private static void requireReadable(String source, ParquetFileReader file, ParquetField field) {
    for (var group : file.getFileMetaData().rowGroups()) {
      CompressionCodec codec = group.columns().get(field.column().columnIndex()).metaData().codec();
      if (!CODECS.contains(codec)) {
        throw new BadInputException(
            source, "it is compressed with %s; write it with one of %s".formatted(codec, CODECS));
      }
    }
  }
}
