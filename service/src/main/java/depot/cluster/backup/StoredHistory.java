package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import depot.store.BatchKey;
import depot.store.RunChanges;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.function.Consumer;

/// The changes that led to a [StoredPartition], read from the store as they are needed. For one
/// thread.
final class StoredHistory {
  private final ObjectStore store;
  private final StoredPartition image;

  /// The digest of each version in a run, by the run's last version.
  private final Map<Long, long[]> digestsByRun = new HashMap<>();

  StoredHistory(ObjectStore store, StoredPartition image) {
    this.store = store;
    this.image = image;
  }

  /// Whether both have reached a version, with the same changes.
  boolean agreesWith(StoredHistory other, long version) throws IOException {
    return Math.min(image.version(), other.image.version()) >= version
        && digestAt(version) == other.digestAt(version);
  }

  /// Whether it has every batch and removal of another history, in any order, as after they have
  /// been sent again.
  boolean hasEveryChangeOf(StoredHistory other) throws IOException {
    if (image.version() < other.image.version()) {
      return false;
    }
    long common = 0;
    for (StoredPartition.Run run : other.image.runs().reversed()) {
      if (agreesWith(other, run.to())) {
        common = run.to();
        break;
      }
    }
    while (agreesWith(other, common + 1)) {
      common++;
    }
    var lacking = new HashSet<BatchKey>();
    other.forEachKeyAfter(common, lacking::add);
    forEachKeyAfter(common, lacking::remove);
    return lacking.isEmpty();
  }

  private void forEachKeyAfter(long version, Consumer<BatchKey> sink) throws IOException {
    for (StoredPartition.Run run : image.runs()) {
      if (run.to() > version) {
        forEachChangeIn(
            run,
            change -> {
              if (change.version() > version && !change.isFiller()) {
                sink.accept(change.key());
              }
            });
      }
    }
  }

  private long digestAt(long version) throws IOException {
    long from = 0;
    for (StoredPartition.Run run : image.runs()) {
      if (version == run.to()) {
        return run.digest();
      } else if (from < version && version < run.to()) {
        return digestsIn(run, from)[(int) (version - from)];
      }
      from = run.to();
    }
    return 0;
  }

  private long[] digestsIn(StoredPartition.Run run, long from) throws IOException {
    long[] known = digestsByRun.get(run.to());
    if (known != null) {
      return known;
    }
    var digests = new long[Math.toIntExact(run.to() - from + 1)];
    digests[0] = digestAt(from);
    forEachChangeIn(
        run, change -> digests[(int) (change.version() - from)] += change.shareOfDigest());
    Arrays.parallelPrefix(digests, Long::sum);
    digestsByRun.put(run.to(), digests);
    return digests;
  }

  private void forEachChangeIn(StoredPartition.Run run, Consumer<RunChanges.Change> sink)
      throws IOException {
    RunChanges.forEach(run.file().parts(store), run.file().bytes(), sink);
  }
}
