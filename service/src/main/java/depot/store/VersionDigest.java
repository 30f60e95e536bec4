package depot.store;

/// A version of a partition, with the digest of all the changes that led to it.
public record VersionDigest(long version, long digest) {
  /// Before the first change.
  public static final VersionDigest INITIAL = new VersionDigest(0, 0);

  /// Of a version that was made, if at all, before digests were kept. It is compared with none.
  public static final long UNKNOWN_DIGEST = Long.MIN_VALUE;
}
