package depot.files;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Optional;

/// What a Parquet file says of the zone of a column of timestamps. Parquet itself keeps only
/// instants or local times, so a zone is in its writer's notes, if anywhere.
sealed interface TimestampZone {
  /// Times on a clock of no stated zone, which are stored as if it showed UTC; or no timestamps.
  record Local() implements TimestampZone {}

  record Stated(ZoneId zone) implements TimestampZone {}

  /// Instants, whose days depend on a zone that the file does not have.
  record Unknown() implements TimestampZone {}

  static TimestampZone of(ParquetFileReader file, ColumnSchema column) {
    if (column.type() != PhysicalType.INT96
        && !(column.logicalType() instanceof LogicalType.TimestampType type
            && type.isAdjustedToUTC())) {
      return new Local();
    }
    Optional<String> noted =
        Optional.ofNullable(file.getFileMetaData().keyValueMetadata().get("ARROW:schema"))
            .flatMap(schema -> ArrowTimeZones.of(schema, column.fieldPath().elements()))
            .or(() -> notedByPandas(file, ParquetField.pathOf(column)));
    try {
      return noted
          .<TimestampZone>map(name -> name.isEmpty() ? new Local() : new Stated(ZoneId.of(name)))
          .orElseGet(Unknown::new);
    } catch (DateTimeException _) {
      return new Unknown();
    }
  }

  /// fastparquet writes no Arrow schema.
  private static Optional<String> notedByPandas(ParquetFileReader file, String name) {
    return PandasMetadata.of(file)
        .path("columns")
        .valueStream()
        .filter(column -> column.path("field_name").asString("").equals(name))
        .filter(column -> column.path("pandas_type").asString("").startsWith("datetime"))
        .map(column -> column.at("/metadata/timezone").asString(""))
        .findFirst();
  }

  /// The zone in which to take a timestamp's day. Empty if neither the file nor the user has one.
  default Optional<ZoneId> forDays(Optional<ZoneId> given) {
    return switch (this) {
      case Local _ -> Optional.of(ZoneOffset.UTC);
      case Stated(ZoneId own) -> Optional.of(given.orElse(own));
      case Unknown _ -> given;
    };
  }
}
