package depot.store;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/// The digests of a partition's versions. Recent ones are remembered; any other is the current one
/// less the receipts that came since, which lie in the newest and so the smallest runs.
final class VersionDigests {
  private static final int MAX_REMEMBERED = 32;

  private final Object lock;
  private final PartitionContents contents;
  private final SequencedMap<Long, Long> recent = new LinkedHashMap<>();

  /// @param lock guards the contents, and is not held while runs are read
  VersionDigests(Object lock, PartitionContents contents) {
    this.lock = lock;
    this.contents = contents;
  }

  /// Of a version that has been reached. Once the store is closed this may be 0, which matches
  /// none.
  long digestAt(long version) {
    long digest;
    List<SortedRun> younger;
    synchronized (lock) {
      Long known = recent.get(version);
      if (known != null) {
        return known;
      }
      digest = contents.digest() - sharesAfter(version, contents.memtableReceipts());
      younger = contents.runs.live().stream().filter(run -> run.range().to() > version).toList();
      List<SortedRun> held = younger.stream().filter(SortedRun::retain).toList();
      if (held.size() < younger.size()) {
        held.forEach(SortedRun::release);
        return 0;
      }
    }
    try {
      for (SortedRun run : younger) {
        digest -= sharesAfter(version, run.receipts().stream());
      }
    } finally {
      younger.forEach(SortedRun::release);
    }
    return remember(version, digest);
  }

  /// Returns the digest.
  long remember(long version, long digest) {
    synchronized (lock) {
      recent.putLast(version, digest);
      if (recent.size() > MAX_REMEMBERED) {
        recent.pollFirstEntry();
      }
      return digest;
    }
  }

  private static long sharesAfter(long version, Stream<BatchReceipt> receipts) {
    return receipts
        .filter(receipt -> receipt.version() > version)
        .mapToLong(BatchReceipt::shareOfDigest)
        .sum();
  }
}
