package depot.cluster.backup;

import depot.cluster.backup.ShardRemovals.Gap;
import depot.cluster.objectstore.ObjectStore;
import depot.shard.ShardTree;
import depot.store.BatchKey;
import depot.store.Digest;
import depot.store.ImageManifest;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/// Decides how each backup of one partition gets the removals of that partition's present image. A
/// stored partition stays or is replaced with all its shards. For one thread.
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
  private final SortedMap<Integer, ShardRemovals> present = new TreeMap<>();
  private final ImageManifest root;
  private final Set<String> retractedLoads;

  RemovalPropagation(ObjectStore store, FileCheck files, StoredPartition image) throws IOException {
    this.store = store;
    this.files = files;
    this.image = image;
    for (Map.Entry<Integer, StoredPartition> shard : image.shards().entrySet()) {
      present.put(shard.getKey(), new ShardRemovals(store, shard.getValue()));
    }
    root = present.firstEntry().getValue().manifest();
    retractedLoads = root.retractedLoads();
  }

  boolean anyRemoval() {
    return present.values().stream().anyMatch(ShardRemovals::any) || !retractedLoads.isEmpty();
  }

  /// @param renew whether it is replaced even if it seems to have every removal
  Outcome outcomeFor(StoredPartition stored, boolean renew, OnEmptyRemovals onEmpty)
      throws IOException {
    SortedMap<Integer, StoredPartition> past = stored.shards();
    boolean hasLoads = hasRetractedLoads(stored);
    if (!renew && hasLoads && hasRemovals(past, ShardRemovals::areSurelyIn)) {
      return new Outcome.Stays();
    } else if (!descendsFrom(past)) {
      boolean hasRemovals =
          hasLoads
              && files
                  .tryRead(_ ->
                      hasRemovals(past, (own, old) -> own.areIn(new StoredHistory(store, old))))
                  .orElse(false);
      if ((renew || !hasRemovals) && files.tryRead(_ -> hasEveryChangeOf(past)).orElse(false)) {
        return new Outcome.Becomes(image);
      }
      return hasRemovals ? new Outcome.Stays() : new Outcome.LacksRemoval();
    } else if (renew || !hasLoads) {
      return new Outcome.Becomes(image);
    }
    return outcomeInSameHistory(stored, onEmpty);
  }

  /// Whether the present image is known to have every change of a stored one.
  boolean canReplace(StoredPartition stored) throws IOException {
    SortedMap<Integer, StoredPartition> past = stored.shards();
    return descendsFrom(past) || files.tryRead(_ -> hasEveryChangeOf(past)).orElse(false);
  }

  /// An erasure's receipt says whether it went on to the children. So receipts are appended only
  /// under the same seals, and only once the erasure has reached every shard.
  private Outcome outcomeInSameHistory(StoredPartition stored, OnEmptyRemovals onEmpty)
      throws IOException {
    boolean appends =
        onEmpty == OnEmptyRemovals.APPEND
            && stored.tree().equals(image.tree())
            && !root.hasUnfinishedErasure();
    SortedMap<Integer, StoredPartition> shards = stored.shards();
    boolean stays = true;
    for (Map.Entry<Integer, ShardRemovals> shard : present.entrySet()) {
      ShardRemovals own = shard.getValue();
      StoredPartition old = shards.get(shard.getKey());
      if (old == null) {
        if (own.any()) {
          return new Outcome.Becomes(image);
        }
        continue;
      }
      Gap gap = own.gapIn(old);
      if (gap != Gap.NONE) {
        Optional<StoredPartition> appended =
            appends && gap == Gap.RECEIPTS ? own.appendedTo(old) : Optional.empty();
        if (appended.isEmpty()) {
          return new Outcome.Becomes(image);
        }
        shards.put(shard.getKey(), appended.get());
        stays = false;
      }
    }
    return stays
        ? new Outcome.Stays()
        : new Outcome.Becomes(StoredPartition.joining(shards, ShardTree.ROOT));
  }

  private interface ShardTest {
    boolean holds(ShardRemovals own, StoredPartition stored) throws IOException;
  }

  /// A shard that the backup lacks must have had none.
  private boolean hasRemovals(Map<Integer, StoredPartition> past, ShardTest test)
      throws IOException {
    for (Map.Entry<Integer, ShardRemovals> shard : present.entrySet()) {
      StoredPartition old = past.get(shard.getKey());
      if (old == null ? shard.getValue().any() : !test.holds(shard.getValue(), old)) {
        return false;
      }
    }
    return true;
  }

  private boolean descendsFrom(Map<Integer, StoredPartition> past) throws IOException {
    for (Map.Entry<Integer, StoredPartition> old : past.entrySet()) {
      ShardRemovals own = present.get(old.getKey());
      if (own == null
          || !own.history().descendsFrom(old.getValue().version(), old.getValue().digest())) {
        return false;
      }
    }
    return true;
  }

  /// A batch that was sent again is somewhere on the same path, so a stored shard's changes are
  /// sought above and below it too. One shard's are in memory at a time.
  private boolean hasEveryChangeOf(Map<Integer, StoredPartition> past) throws IOException {
    for (Map.Entry<Integer, StoredPartition> shard : past.entrySet()) {
      int number = shard.getKey();
      var old = new StoredHistory(store, shard.getValue());
      ShardRemovals own = present.get(number);
      long version = shard.getValue().version();
      Map<Digest, BatchKey> lacking =
          own == null
              ? old.changesBetween(0, version)
              : own.history().changesLackedOf(old, version);
      for (Map.Entry<Integer, ShardRemovals> other : present.entrySet()) {
        if (!lacking.isEmpty()
            && isAbove(Math.min(number, other.getKey()), Math.max(number, other.getKey()))) {
          other.getValue().history().strikeOffChangesAfter(0, lacking);
        }
      }
      if (!lacking.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private static boolean isAbove(int ancestor, int shard) {
    return shard > ancestor
        && (ShardTree.parentOf(shard) == ancestor || isAbove(ancestor, ShardTree.parentOf(shard)));
  }

  private boolean hasRetractedLoads(StoredPartition stored) throws IOException {
    return retractedLoads.isEmpty()
        || files
            .tryRead(stored.manifest()::read)
            .filter(it -> new ImageManifest(it).retractedLoads().containsAll(retractedLoads))
            .isPresent();
  }
}
