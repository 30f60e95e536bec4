package depot.cluster.catalog;

import depot.store.VersionDigest;
import java.util.Arrays;

/// Every version that a [CatalogTable] has made, in 16 bytes each, for ever. Replicas are compared
/// by them, however long ago they parted. Versions rise, and may skip numbers. Safe for threads.
public final class TableVersions {
  public record Stored(long[] versions, long[] digests) {
    public long countKnown() {
      return Arrays.stream(digests).filter(it -> it != VersionDigest.UNKNOWN_DIGEST).count();
    }
  }

  private long[] versions;
  private long[] digests;
  private int count;

  public TableVersions() {
    this(new Stored(new long[0], new long[0]));
  }

  public TableVersions(Stored stored) {
    versions = stored.versions();
    digests = stored.digests();
    count = versions.length;
  }

  public synchronized void add(long version, long digest) {
    if (count == versions.length) {
      versions = Arrays.copyOf(versions, 2 * count + 1);
      digests = Arrays.copyOf(digests, versions.length);
    }
    versions[count] = version;
    digests[count] = digest;
    count++;
  }

  /// Notes that any number after the latest version, and up to this one, may have been a version.
  public synchronized void addUnknownUpTo(long last) {
    if (last > upTo(Long.MAX_VALUE).version()) {
      add(last, VersionDigest.UNKNOWN_DIGEST);
    }
  }

  /// The latest version that is not above a limit.
  public synchronized VersionDigest upTo(long limit) {
    int found = Arrays.binarySearch(versions, 0, count, limit);
    int index = found >= 0 ? found : -found - 2;
    if (found < 0 && index + 1 < count && digests[index + 1] == VersionDigest.UNKNOWN_DIGEST) {
      return new VersionDigest(limit, VersionDigest.UNKNOWN_DIGEST);
    }
    return index < 0 ? VersionDigest.INITIAL : new VersionDigest(versions[index], digests[index]);
  }

  public synchronized Stored stored() {
    return new Stored(Arrays.copyOf(versions, count), Arrays.copyOf(digests, count));
  }
}
