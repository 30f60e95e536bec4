package depot.files;

import dev.hardwood.reader.ParquetFileReader;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/// What pandas notes in a Parquet file. It is Python's JSON, which may hold `NaN` and `Infinity`.
final class PandasMetadata {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  private PandasMetadata() {}

  /// Unreadable notes count as none, since the rows do not depend on them.
  static JsonNode of(ParquetFileReader file) {
    try {
      return JSON.readTree(file.getFileMetaData().keyValueMetadata().getOrDefault("pandas", "{}"));
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }
}
