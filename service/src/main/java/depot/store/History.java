package depot.store;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/// The digests of a partition's versions. Recent ones are remembered; any other is the current one
/// less the receipts that came since, which lie in the youngest and so the smallest runs.
final class History {
  private static final int MOST_REMEMBERED = 32;

  private final Object lock;
  private final Contents contents;
  private final SequencedMap<Long, Long> recent = new LinkedHashMap<>();

  /// @param lock guards the contents, and is not held while runs are read
  History(Object lock, Contents contents) {
    this.lock = lock;
    this.contents = contents;
  }

  /// Of a version that has been reached. Once the store is closed this may be 0, which matches
  /// none.
  long digestAt(long version) {
    long digest;
    List<Run> younger;
    synchronized (lock) {
      Long known = recent.get(version);
      if (known != null) {
        return known;
      }
      digest = contents.digest() - sharesAfter(version, contents.tailReceipts());
      younger = contents.runs.live().stream().filter(run -> run.span().to() > version).toList();
      List<Run> held = younger.stream().filter(Run::hold).toList();
      if (held.size() < younger.size()) {
        held.forEach(Run::release);
        return 0;
      }
    }
    try {
      for (Run run : younger) {
        digest -= sharesAfter(version, run.receipts().stream());
      }
    } finally {
      younger.forEach(Run::release);
    }
    return remember(version, digest);
  }

  /// Returns the digest.
  long remember(long version, long digest) {
    synchronized (lock) {
      recent.putLast(version, digest);
      if (recent.size() > MOST_REMEMBERED) {
        recent.pollFirstEntry();
      }
      return digest;
    }
  }

  private static long sharesAfter(long version, Stream<Receipt> receipts) {
    return receipts
        .filter(receipt -> receipt.version() > version)
        .mapToLong(Receipt::shareOfDigest)
        .sum();
  }
}
