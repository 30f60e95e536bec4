package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import depot.store.BatchKey;
import depot.store.Digest;
import depot.store.ImageManifest;
import depot.store.RunChanges;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/// The changes that led to one shard of a [StoredPartition], read from the store as they are
/// needed. For one thread.
final class StoredHistory {
  private final ObjectStore store;
  private final StoredPartition image;

  /// The digests that were asked for and lie inside a run. Each costs a pass over its receipts.
  private final Map<Long, Long> digestsByVersion = new HashMap<>();

  StoredHistory(ObjectStore store, StoredPartition image) {
    this.store = store;
    this.image = image;
  }

  /// Whether both have reached a version, with the same changes.
  boolean agreesWith(StoredHistory other, long version) throws IOException {
    return Math.min(image.version(), other.image.version()) >= version
        && digestAt(version) == other.digestAt(version);
  }

  /// Whether it has come through a version with that digest.
  boolean descendsFrom(long version, long digest) throws IOException {
    return image.version() >= version && digestAt(version) == digest;
  }

  /// Whether it has every batch and removal of another history up to a version, in any order, as
  /// after they have been sent again.
  boolean hasEveryChangeOf(StoredHistory other, long upTo) throws IOException {
    return changesLackedOf(other, upTo).isEmpty();
  }

  /// By id.
  Map<Digest, BatchKey> changesLackedOf(StoredHistory other, long upTo) throws IOException {
    long common = lastCommonVersion(other);
    Map<Digest, BatchKey> lacking = other.changesBetween(common, upTo);
    strikeOffChangesAfter(common, lacking);
    return lacking;
  }

  /// By id. Expiries are left out: a history without one has lost nothing, and may have undone it.
  Map<Digest, BatchKey> changesBetween(long after, long upTo) throws IOException {
    var changes = new HashMap<Digest, BatchKey>();
    forEachChangeAfter(
        after,
        change -> {
          if (change.version() <= upTo && !change.isExpiry()) {
            changes.put(change.key().id(), change.key());
          }
        });
    return changes;
  }

  void strikeOffChangesAfter(long version, Map<Digest, BatchKey> lacking) throws IOException {
    forEachChangeAfter(version, change -> strikeOff(change.key(), lacking));
    image.laterReceipts().forEach(receipt -> strikeOff(receipt.batch(), lacking));
  }

  /// Where a purge has forgotten the rows, only the id is left to compare.
  private static void strikeOff(BatchKey key, Map<Digest, BatchKey> lacking) {
    BatchKey other = lacking.get(key.id());
    if (other != null && (other.matches(key) || other.isForgotten() || key.isForgotten())) {
      lacking.remove(key.id());
    }
  }

  /// A version at which they agree, and after which they part or one of them ends.
  private long lastCommonVersion(StoredHistory other) throws IOException {
    long common = 0;
    long parted = Math.min(image.version(), other.image.version()) + 1;
    for (StoredPartition.Run run : other.image.runs().reversed()) {
      if (agreesWith(other, run.to())) {
        common = run.to();
        break;
      }
      parted = Math.min(parted, run.to());
    }
    while (parted - common > 1) {
      long middle = (common + parted) >>> 1;
      if (agreesWith(other, middle)) {
        common = middle;
      } else {
        parted = middle;
      }
    }
    return common;
  }

  void forEachChangeAfter(long version, Consumer<RunChanges.Change> sink) throws IOException {
    var unmasker = new ImageManifest(image.manifest().read(store)).unmasker();
    for (StoredPartition.Run run : image.runs()) {
      if (run.to() > version) {
        forEachChangeIn(
            run,
            change -> {
              if (change.version() > version && !change.isFiller()) {
                sink.accept(unmasker.apply(change));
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
        return digestInside(run, version);
      }
      from = run.to();
    }
    return 0;
  }

  private long digestInside(StoredPartition.Run run, long version) throws IOException {
    Long known = digestsByVersion.get(version);
    if (known != null) {
      return known;
    }
    var digest = new AtomicLong(run.digest());
    forEachChangeIn(
        run,
        change -> {
          if (change.version() > version) {
            digest.addAndGet(-change.shareOfDigest());
          }
        });
    digestsByVersion.put(version, digest.get());
    return digest.get();
  }

  private void forEachChangeIn(StoredPartition.Run run, Consumer<RunChanges.Change> sink)
      throws IOException {
    RunChanges.forEach(run.file().parts(store), run.file().bytes(), sink);
  }
}
