package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.geometry.Space;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.reader.ParquetFileReader;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// What to read of a Parquet file.
///
/// @param cells one for each of the header's slots
record ParquetProjection(ColumnHeader header, List<ParquetField> cells) {
  private static final List<CompressionCodec> CODECS =
      List.of(
          CompressionCodec.UNCOMPRESSED,
          CompressionCodec.SNAPPY,
          CompressionCodec.ZSTD,
          CompressionCodec.GZIP);

  /// Columns that were asked for come first, then `lat,lon`, then a geometry, then `x,y[,z[,w]]`.
  static ParquetProjection of(String source, ParquetFileReader file, ColumnMapping asked) {
    List<ParquetField> all =
        file.getFileSchema().getColumns().stream().flatMap(ParquetField::of).toList();
    List<String> names = all.stream().map(ParquetField::name).toList();
    boolean settled =
        asked.space().isPresent() || ColumnHeader.usualSpace(names).equals(Optional.of(Space.GEO));
    ColumnMapping columns =
        settled ? asked : new ColumnMapping(GeoParquet.columns(source, file), asked.partition());
    ColumnHeader header = ColumnHeader.of(source, names, columns);
    List<ParquetField> cells =
        IntStream.range(0, all.size())
            .filter(cell -> header.slotByColumn()[cell] >= 0)
            .boxed()
            .sorted(Comparator.comparingInt(cell -> header.slotByColumn()[cell]))
            .map(all::get)
            .toList();
    cells.forEach(cell -> requireReadable(source, file, cell));
    return new ParquetProjection(header, cells);
  }

  String[] projection() {
    return cells.stream()
        .map(cell -> ParquetField.pathOf(cell.column()))
        .distinct()
        .toArray(String[]::new);
  }

  private static void requireReadable(String source, ParquetFileReader file, ParquetField cell) {
    if (!cell.isNumeric()) {
      throw new BadInputException(
          source, "the column %s is not of a type for numbers".formatted(quote(cell.name())));
    }
    for (var group : file.getFileMetaData().rowGroups()) {
      CompressionCodec codec = group.columns().get(cell.column().columnIndex()).metaData().codec();
      if (!CODECS.contains(codec)) {
        throw new BadInputException(
            source, "it is compressed with %s; write it with one of %s".formatted(codec, CODECS));
      }
    }
  }
}
