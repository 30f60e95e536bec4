package depot.files;

import dev.hardwood.reader.ParquetFileReader;
import java.util.Optional;

/// A named index of evenly spaced integers, which pandas keeps in a Parquet file's metadata in
/// place of a column.
record PandasRangeIndex(String name, long start, long step) {
  static Optional<PandasRangeIndex> of(ParquetFileReader file) {
    return GeoParquet.metadata(file, "pandas")
        .path("index_columns")
        .valueStream()
        .filter(index ->
            index.path("name").isString()
                && index.path("start").canConvertToLong()
                && index.path("step").canConvertToLong())
        .map(index ->
            new PandasRangeIndex(
                index.path("name").asString(),
                index.path("start").asLong(),
                index.path("step").asLong()))
        .findFirst();
  }

  String textAt(long row) {
    return Long.toString(start + step * row);
  }
}
