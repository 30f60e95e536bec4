package depot.cluster.catalog;

import java.util.Objects;

/// How far the cluster has seen its backup store come. A store that is behind this has lost
/// backups, and one that is ahead of it may show that the cluster has lost changes.
///
/// @param location the store's path or URL
/// @param claim the number of the latest turn at the store that changed a backup, or 0
public record BackupStoreMark(String location, long claim) {
  // Those without a location come first, in this order.

  /// The cluster may have had a store at an earlier format level.
  public static final BackupStoreMark UNKNOWN = new BackupStoreMark("", -2);

  /// Every member has since said that it has none.
  public static final BackupStoreMark NONE = new BackupStoreMark("", -1);

  /// There is a store.
  public static final BackupStoreMark UNREAD = new BackupStoreMark("", 0);

  public BackupStoreMark {
    Objects.requireNonNull(location, "location");
  }

  public boolean hasReached(BackupStoreMark other) {
    return (other.location.isEmpty() || location.equals(other.location)) && claim >= other.claim;
  }
}
