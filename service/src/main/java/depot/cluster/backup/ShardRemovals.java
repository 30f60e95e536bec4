package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import depot.store.BackupReceipt;
import depot.store.ImageManifest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/// The removals in the present image of one shard, and which of them a stored one lacks. For one
/// thread.
final class ShardRemovals {
  enum Gap {
    NONE,
    /// Only [EmptyRemovals].
    RECEIPTS,
    /// It may have drops that have been removed.
    DROPS
  }

  private final StoredPartition image;
  private final StoredHistory history;
  private final ImageManifest manifest;

  ShardRemovals(ObjectStore store, StoredPartition image) throws IOException {
    this.image = image;
    history = new StoredHistory(store, image);
    manifest = new ImageManifest(image.manifest().read(store));
  }

  StoredHistory history() {
    return history;
  }

  ImageManifest manifest() {
    return manifest;
  }

  boolean any() {
    return image.lastRemoval() > 0;
  }

  /// The usual case, which is told without reading a run.
  boolean areSurelyIn(StoredPartition stored) {
    return manifest.lastTakingRemoval() <= stored.version()
        && image.removalsDigest().isPresent()
        && image.removalsDigest().equals(stored.removalsDigest());
  }

  /// Of an earlier image of this very history.
  Gap gapIn(StoredPartition stored) throws IOException {
    if (manifest.lastTakingRemoval() > stored.version()) {
      return lacksOnlyExpiries(stored) ? Gap.NONE : Gap.DROPS;
    }
    return hasEmptyRemovals(stored) ? Gap.NONE : Gap.RECEIPTS;
  }

  /// A backup keeps its expired drops, but only until the next erasure or retraction. That may
  /// cover some of them, even if it took nothing from the cluster.
  private boolean lacksOnlyExpiries(StoredPartition stored) throws IOException {
    return hasEmptyRemovals(stored)
        && manifest.hasOnlyBatchesAndExpiries(
            sink -> history.forEachChangeAfter(stored.version(), sink),
            stored.drops(),
            stored.laterReceipts());
  }

  /// Whether another history parted from this one only after them. A restore gives empty removals
  /// other versions, so those are found by their ids.
  boolean areIn(StoredHistory past) throws IOException {
    return history.agreesWith(past, image.lastRemoval())
        || (history.agreesWith(past, manifest.lastTakingRemovalUpTo(image.lastRemoval()))
            && past.hasEveryChangeOf(history, image.lastRemoval()));
  }

  private boolean hasEmptyRemovals(StoredPartition stored) throws IOException {
    EmptyRemovals held = stored.emptyRemovals().orElse(null);
    return image.lastRemoval() <= stored.version()
        || (held != null
            && image.lastRemoval() <= held.version()
            && history.descendsFrom(held.version(), held.digest()))
        || (held != null && wasRestoredWithThem(stored));
  }

  /// A restore gives the receipts that a backup has gained the versions straight after its own.
  private boolean wasRestoredWithThem(StoredPartition stored) throws IOException {
    List<BackupReceipt> gained = stored.laterReceipts();
    long version = stored.version() + gained.size();
    return image.lastRemoval() <= version
        && history.descendsFrom(version, ImageManifest.digestAfter(stored.digest(), gained));
  }

  /// For a gap of [Gap#RECEIPTS]. Empty if they cannot all be found, or are too many.
  Optional<StoredPartition> appendedTo(StoredPartition stored) throws IOException {
    Optional<List<BackupReceipt>> receipts =
        manifest.emptyRemovalsAmong(
            sink -> history.forEachChangeAfter(stored.version(), sink),
            stored.drops(),
            stored.laterReceipts());
    return receipts
        .filter(all -> all.size() <= EmptyRemovals.MAX_RECEIPTS)
        .map(all -> all.isEmpty() ? stored : stored.withRemovalsOf(image, all));
  }
}
