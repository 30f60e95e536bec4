package depot.store;

import depot.plan.ShardId;
import java.io.IOException;
import java.nio.file.Path;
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
      younger = youngerThan(version, contents.runs);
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

  /// The latest version in a checkpoint that is not above a limit. It only reads.
  static VersionDigest latestIn(ShardId shard, Path checkpoint, long limit) throws IOException {
    StoreManifest manifest = StoreManifest.read(shard, checkpoint);
    if (manifest.version() <= limit) {
      return new VersionDigest(manifest.version(), manifest.digest());
    }
    var runs = new RunSet();
    try {
      for (String name : manifest.runs()) {
        runs.add(SortedRun.open(checkpoint.resolve(name)));
      }
      long digest = manifest.digest();
      for (SortedRun run : youngerThan(limit, runs)) {
        digest -= sharesAfter(limit, run.receipts().stream());
      }
      return new VersionDigest(limit, digest);
    } finally {
      runs.all().forEach(SortedRun::release);
    }
  }

  private static List<SortedRun> youngerThan(long version, RunSet runs) {
    return runs.live().stream().filter(run -> run.range().to() > version).toList();
  }

  private static long sharesAfter(long version, Stream<BatchReceipt> receipts) {
    return receipts
        .filter(receipt -> receipt.version() > version)
        .mapToLong(BatchReceipt::shareOfDigest)
        .sum();
  }
}
