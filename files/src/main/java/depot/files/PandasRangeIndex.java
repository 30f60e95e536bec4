package depot.files;

import dev.hardwood.reader.ParquetFileReader;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/// A named index of evenly spaced integers, which pandas keeps in a Parquet file's metadata in
/// place of a column.
record PandasRangeIndex(String name, long start, long step) {
  /// Empty if the range has another length than the file, as in one part of a frame.
  static Optional<PandasRangeIndex> of(ParquetFileReader file) {
    JsonNode index = PandasMetadata.of(file).path("index_columns").path(0);
    long start = index.path("start").asLong(0);
    long step = index.path("step").asLong(0);
    return index.path("name").isString()
            && step != 0
            && Math.ceilDiv(index.path("stop").asLong(0) - start, step)
                == file.getFileMetaData().numRows()
        ? Optional.of(new PandasRangeIndex(index.path("name").asString(), start, step))
        : Optional.empty();
  }

  String textAt(long row) {
    return Long.toString(start + step * row);
  }
}
