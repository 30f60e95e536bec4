package depot.cluster.archive;

import java.io.IOException;

/// The catalog, or every holder of a body, is currently unreachable.
public final class ArchiveUnavailableException extends IOException {
  public ArchiveUnavailableException(String message) {
    super(message);
  }
}
