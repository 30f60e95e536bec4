package depot.files;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Refuses to mix planes, such as two UTM zones, in which equal numbers are different places. Safe
/// for any number of threads.
public final class ReferenceSystemCheck implements Consumer<DropFiles.Chunk> {
  private record Declaration(String file, String system) {}

  private final List<Declaration> areas = new ArrayList<>();
  private @Nullable Declaration first;

  /// Adds a file of polygons, which must fit the other such files, and every plane that is read.
  public synchronized void declareArea(String file, String system) {
    var area = new Declaration(file, system);
    areas.forEach(other -> requireFit(area, other));
    if (first != null) {
      requireFit(area, first);
    }
    if (!areas.contains(area)) {
      areas.add(area);
    }
  }

  private static void requireFit(Declaration area, Declaration other) {
    if (!isInDegrees(area.system()) || !isInDegrees(other.system())) {
      requireSame(area.file(), area.system(), other.file(), other.system());
    }
  }

  static boolean isInDegrees(String system) {
    return system.matches("(?i).*(CRS:?84|EPSG:.*\\b(4326|4269|4258))");
  }

  @Override
  public void accept(DropFiles.Chunk chunk) {
    if (chunk.drops().space() != Space.GEO && chunk.referenceSystem().isPresent()) {
      compare(chunk.file(), chunk.referenceSystem().get());
    }
  }

  private synchronized void compare(DropFile file, String system) {
    if (first == null) {
      var plane = new Declaration(file.toString(), system);
      areas.forEach(area -> requireFit(area, plane));
      first = plane;
    }
    requireSame(file.toString(), system, first.file(), first.system());
  }

  static void requireSame(String source, String system, String other, String expected) {
    if (!canonical(system).equals(canonical(expected))) {
      throw new BadInputException(
          source,
          "its reference system is %s, but that of %s is %s; reproject them to one"
              .formatted(quote(system), other, quote(expected)));
    }
  }

  /// `urn:ogc:def:crs:EPSG::32632` is `EPSG:32632`.
  private static String canonical(String system) {
    return system.toUpperCase(Locale.ROOT).replaceFirst("^URN:OGC:DEF:CRS:(\\w+):[^:]*:", "$1:");
  }
}
