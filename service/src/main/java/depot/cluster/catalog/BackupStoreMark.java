package depot.cluster.catalog;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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

  private static final Pattern SET_ASIDE =
      Pattern.compile("none since (\\d+) at (.*)", Pattern.DOTALL);

  public BackupStoreMark {
    Objects.requireNonNull(location, "location");
  }

  /// Replaces this mark, of a store, once no member of the catalog has one. To every release it is
  /// the mark of another place, which has not reached [#UNREAD]. It keeps this one, so that an
  /// empty mount point does not pass for the store if that is given again.
  public BackupStoreMark setAside() {
    return new BackupStoreMark("none since " + claim + " at " + location, NONE.claim);
  }

  /// The mark that was [set aside][#setAside], or else this one.
  public BackupStoreMark resumed() {
    Matcher aside = SET_ASIDE.matcher(location);
    return claim == NONE.claim && aside.matches()
        ? new BackupStoreMark(aside.group(2), Long.parseLong(aside.group(1)))
        : this;
  }

  public boolean hasReached(BackupStoreMark other) {
    return (other.location.isEmpty() || location.equals(other.location)) && claim >= other.claim;
  }
}
