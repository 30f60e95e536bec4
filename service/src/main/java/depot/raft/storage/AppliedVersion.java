package depot.raft.storage;

import depot.store.VersionDigest;

/// A version that a replica had made by the time it had applied an entry.
public record AppliedVersion(LogPosition position, long version, long digest) {
  public static final AppliedVersion NONE =
      new AppliedVersion(LogPosition.NONE, VersionDigest.INITIAL);

  public AppliedVersion(LogPosition position, VersionDigest made) {
    this(position, made.version(), made.digest());
  }

  /// Whether it is no version, as in a group whose state machine has none.
  public boolean initial() {
    return version == 0;
  }

  /// Whether another history can't include this version: it has another digest for it, or has come
  /// as far in the log without it.
  ///
  /// @param other its latest version that is not above this one
  public boolean isExcludedBy(AppliedVersion other) {
    if (digest == VersionDigest.UNKNOWN_DIGEST) {
      return false;
    }
    return other.version == version
        ? other.digest != digest && other.digest != VersionDigest.UNKNOWN_DIGEST
        : other.position.index() >= position.index();
  }

  public AppliedVersion orLater(AppliedVersion other) {
    return position.precedes(other.position) ? other : this;
  }
}
