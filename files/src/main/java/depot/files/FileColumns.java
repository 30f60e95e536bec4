package depot.files;

import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.ColumnMapping;
import depot.formats.CsvBlockReader;
import depot.formats.RowRules;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/// The names of the columns of a file of drops; for GeoJSON, the properties of its first features.
public record FileColumns(DropFile file, Set<String> names) {
  /// It has no column unless the file, which must be no pipe, has these coordinates.
  public static FileColumns of(DropFile file, String coordinates) {
    var names = new HashSet<String>();
    var options =
        new ChunkReader.Options(
            ColumnMapping.parse(coordinates, Optional.empty()),
            new RowRules(true, RowRules.Edition.CURRENT, () -> false, EpsgCatalog.INSTANCE),
            _ -> {},
            true);
    try (ChunkReader reader = ChunkReader.open(file, options)) {
      // GeoJSON has no header, and shows only in its features whether it has the coordinates.
      Optional<ChunkReader.RawChunk> chunk = reader.next(new byte[CsvBlockReader.BLOCK_BYTES]);
      names.addAll(reader.header().names());
      chunk.ifPresent(
          first -> first.parse().get().texts().forEach(row -> names.addAll(row.names())));
    } catch (BadInputException | IOException _) {
      // Only the coordinates were read, so reading the file will say what is wrong with it.
    }
    return new FileColumns(file, Set.copyOf(names));
  }

  public boolean hasCoordinates() {
    return !names.isEmpty();
  }

  /// A directory such as `region=17` counts as a column too.
  public boolean has(String column) {
    return file.valueInPath(column).isPresent()
        || names.stream()
            .map(ColumnHeader::canonicalName)
            .anyMatch(ColumnHeader.canonicalName(column)::equals);
  }
}
