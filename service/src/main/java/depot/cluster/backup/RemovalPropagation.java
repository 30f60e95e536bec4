package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import depot.store.BackupReceipt;
import depot.store.ImageManifest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/// Decides how each backup of one partition gets the removals of that partition's present image.
/// For one thread.
final class RemovalPropagation {
  sealed interface Outcome {
    /// It has every erasure and retraction.
    record Stays() implements Outcome {}

    record Becomes(StoredPartition image) implements Outcome {}

    /// It cannot get them, since it is damaged, or has a batch that the cluster lacks.
    record LacksRemoval() implements Outcome {}
  }

  /// What becomes of a partition that lacks only [EmptyRemovals].
  enum OnEmptyRemovals {
    REPLACE,
    APPEND
  }

  private final ObjectStore store;
  private final FileCheck files;
  private final StoredPartition image;
  private final StoredHistory present;
  private final ImageManifest manifest;
  private final Set<String> retractedLoads;

  RemovalPropagation(ObjectStore store, FileCheck files, StoredPartition image) throws IOException {
    this.store = store;
    this.files = files;
    this.image = image;
    present = new StoredHistory(store, image);
    manifest = new ImageManifest(image.manifest().read(store));
    retractedLoads = manifest.retractedLoads();
  }

  boolean anyRemoval() {
    return image.lastRemoval() > 0 || !retractedLoads.isEmpty();
  }

  /// @param renew whether it is replaced even if it seems to have every removal
  Outcome outcomeFor(StoredPartition stored, boolean renew, OnEmptyRemovals onEmpty)
      throws IOException {
    var past = new StoredHistory(store, stored);
    boolean hasLoads = hasRetractedLoads(stored);
    if (!renew
        && hasLoads
        && manifest.lastTakingRemoval() <= stored.version()
        && image.removalsDigest().isPresent()
        && image.removalsDigest().equals(stored.removalsDigest())) {
      // The usual case, which reads no run.
      return new Outcome.Stays();
    } else if (!present.agreesWith(past, stored.version())) {
      boolean hasRemovals = hasLoads && files.tryRead(_ -> partedAfterRemovals(past)).orElse(false);
      if ((renew || !hasRemovals)
          && files.tryRead(_ -> present.hasEveryChangeOf(past, stored.version())).orElse(false)) {
        return new Outcome.Becomes(image);
      }
      return hasRemovals ? new Outcome.Stays() : new Outcome.LacksRemoval();
    } else if (renew || !hasLoads) {
      return new Outcome.Becomes(image);
    } else if (manifest.lastTakingRemoval() > stored.version()) {
      return lacksOnlyExpiries(stored) ? new Outcome.Stays() : new Outcome.Becomes(image);
    } else if (hasEmptyRemovals(stored)) {
      return new Outcome.Stays();
    }
    return switch (onEmpty) {
      case REPLACE -> new Outcome.Becomes(image);
      case APPEND -> new Outcome.Becomes(withEmptyRemovals(stored).orElse(image));
    };
  }

  /// A backup keeps its expired drops, but only until the next erasure or retraction. That may
  /// cover some of them, even if it took nothing from the cluster.
  private boolean lacksOnlyExpiries(StoredPartition stored) throws IOException {
    return hasEmptyRemovals(stored)
        && manifest.hasOnlyBatchesAndExpiries(
            sink -> present.forEachChangeAfter(stored.version(), sink),
            stored.drops(),
            stored.laterReceipts());
  }

  private boolean hasRetractedLoads(StoredPartition stored) throws IOException {
    return retractedLoads.isEmpty()
        || files
            .tryRead(stored.manifest()::read)
            .filter(it -> new ImageManifest(it).retractedLoads().containsAll(retractedLoads))
            .isPresent();
  }

  /// A restore gives empty removals other versions, so those are found by their ids.
  private boolean partedAfterRemovals(StoredHistory past) throws IOException {
    return present.agreesWith(past, image.lastRemoval())
        || (present.agreesWith(past, manifest.lastTakingRemovalUpTo(image.lastRemoval()))
            && past.hasEveryChangeOf(present, image.lastRemoval()));
  }

  private boolean hasEmptyRemovals(StoredPartition stored) throws IOException {
    EmptyRemovals held = stored.emptyRemovals().orElse(null);
    return image.lastRemoval() <= stored.version()
        || (held != null
            && image.lastRemoval() <= held.version()
            && present.descendsFrom(held.version(), held.digest()));
  }

  /// Empty if they cannot all be found, or are too many.
  private Optional<StoredPartition> withEmptyRemovals(StoredPartition stored) throws IOException {
    Optional<List<BackupReceipt>> receipts =
        manifest.emptyRemovalsAmong(
            sink -> present.forEachChangeAfter(stored.version(), sink),
            stored.drops(),
            stored.laterReceipts());
    return receipts
        .filter(all -> all.size() <= EmptyRemovals.MAX_RECEIPTS)
        .map(all -> all.isEmpty() ? stored : stored.withRemovalsOf(image, all));
  }
}
