package depot.osm;

import com.carrotsearch.hppc.LongArrayList;
import com.graphhopper.reader.ReaderElement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/// Finds an object that an extract has twice, as merging extracts of different days leaves it.
/// GraphHopper would take both versions, and so keep open a road that the newer one closes.
final class RepeatedObjects {
  private RepeatedObjects() {}

  /// One of them, such as `way 17`. Ids are kept in memory only if they do not rise throughout.
  static Optional<String> find(Path file) throws IOException {
    var latest = new EnumMap<ReaderElement.Type, Long>(ReaderElement.Type.class);
    var unsorted = EnumSet.noneOf(ReaderElement.Type.class);
    OsmElements.forEach(
        file,
        element -> {
          Long previous = latest.put(element.getType(), element.getId());
          if (previous != null && element.getId() <= previous) {
            unsorted.add(element.getType());
          }
        });
    for (ReaderElement.Type type :
        List.of(ReaderElement.Type.WAY, ReaderElement.Type.RELATION, ReaderElement.Type.NODE)) {
      Optional<String> repeated = unsorted.contains(type) ? find(file, type) : Optional.empty();
      if (repeated.isPresent()) {
        return repeated;
      }
    }
    return Optional.empty();
  }

  private static Optional<String> find(Path file, ReaderElement.Type type) throws IOException {
    var ids = new LongArrayList();
    OsmElements.forEach(
        file,
        element -> {
          if (element.getType() == type) {
            ids.add(element.getId());
          }
        });
    Arrays.sort(ids.buffer, 0, ids.size());
    for (int i = 1; i < ids.size(); i++) {
      if (ids.get(i) == ids.get(i - 1)) {
        return Optional.of(type.name().toLowerCase(Locale.ROOT) + " " + ids.get(i));
      }
    }
    return Optional.empty();
  }
}
