package depot.files;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException;
import depot.geometry.Space;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Refuses to mix planes, such as two UTM zones, in which equal numbers are different places. Safe
/// for any number of threads.
public final class ReferenceSystemCheck implements Consumer<DropFiles.Chunk> {
  private record Declaration(DropFile file, String system) {}

  private @Nullable Declaration first;

  @Override
  public void accept(DropFiles.Chunk chunk) {
    if (chunk.drops().space() != Space.GEO && chunk.referenceSystem().isPresent()) {
      compare(chunk.file(), chunk.referenceSystem().get());
    }
  }

  private synchronized void compare(DropFile file, String system) {
    if (first == null) {
      first = new Declaration(file, system);
    }
    requireSame(file.toString(), system, first.file().toString(), first.system());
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
