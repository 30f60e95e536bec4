package depot.files;

import depot.formats.SystemNames;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Refuses to mix planes, such as two UTM zones, in which equal numbers are different places. Safe
/// for any number of threads.
public final class ReferenceSystemCheck implements Consumer<DropFiles.Chunk> {
  private record Declaration(String file, String system) {}

  private @Nullable Declaration first;

  @Override
  public void accept(DropFiles.Chunk chunk) {
    chunk.plane().ifPresent(system -> declare(chunk.file().toString(), system));
  }

  /// Adds a file whose positions are taken as points of a plane.
  public synchronized void declare(String file, String system) {
    if (first == null) {
      first = new Declaration(file, system);
    }
    SystemNames.requireSame(file, system, first.file(), first.system());
  }
}
