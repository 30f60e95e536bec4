package depot.cluster.archive;

import java.io.IOException;

/// The catalog, or every holder of a body, is currently unreachable.
public sealed class ArchiveUnavailableException extends IOException
    permits EarlierPlans.HoldersDownException {
  public ArchiveUnavailableException(String message) {
    super(message);
  }
}
