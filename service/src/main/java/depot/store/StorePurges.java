package depot.store;

import java.io.IOException;
import java.util.Optional;
import java.util.Set;

/// A shard's part in a purge: it records the removed places, forgets them, and says when no file
/// has their drops. Safe for threads: it takes the lock of its [PartitionStore].
public final class StorePurges {
  /// What [#beginPurge] returns if only the log can hold removed drops. No removal has this
  /// version.
  public static final long REMOVED_IN_LOG_ONLY = 1;

  private final PartitionStore store;
  private final PartitionContents contents;
  private final Remover remover;
  private final Compactor compaction;
  private final Set<PartitionImage> openImages;
  private long purgedRemoval;

  StorePurges(
      PartitionStore store,
      PartitionContents contents,
      Remover remover,
      Compactor compaction,
      Set<PartitionImage> openImages) {
    this.store = store;
    this.contents = contents;
    this.remover = remover;
    this.compaction = compaction;
    this.openImages = openImages;
  }

  /// Deletes the parts of unfinished batches and retractions, whose senders must start again.
  /// Returns the version of the latest removal, [#REMOVED_IN_LOG_ONLY], or 0 if there is nothing to
  /// purge.
  public long beginPurge(EntryRules rules) throws IOException {
    synchronized (store) {
      store.requireOpen();
      long removal = contents.removals.latestUpTo(contents.version());
      // A log can have a removed drop that its partition never saved, or has lost. Earlier entries
      // allowed for that only after a retraction or a restore.
      boolean inLog =
          contents.unpurged.isPresent()
              || contents.loads.retracted() > 0
              || contents.loads.anyRestore();
      if (removal > 0 || (inLog && rules.areStrict())) {
        contents.forgetPendingParts();
      }
      return removal == 0 && inLog ? REMOVED_IN_LOG_ONLY : removal;
    }
  }

  /// From now on, it keeps for the next purge what [#removedPlaces] would otherwise lack.
  public void recordRemovedPlaces() {
    synchronized (store) {
      remover.beginRecording();
    }
  }

  /// Sets the places recorded so far apart, and returns the version under which to forget them.
  public long sealRemovedPlaces() {
    synchronized (store) {
      remover.beginRecording();
      remover.record(places -> places.sealedAt(contents.version()));
      return contents.version();
    }
  }

  /// The erased polygons and the retracted rows that no purge has forgotten. Empty if the version
  /// has not been reached.
  public Optional<RemovedPlaces> removedPlaces(long version) {
    synchronized (store) {
      return store.isClosed() || version > contents.version()
          ? Optional.empty()
          : Optional.of(remover.removedPlaces());
    }
  }

  /// The version of the latest expiry that took drops and did not record their places, as below
  /// format level 6; or 0. Until a purge of format level 7 has followed it, any plan may have been
  /// given one of those places, and it counts as later than every version. Empty if the version
  /// given has not been reached.
  public Optional<Long> lastUnrecordedExpiry(long version) {
    synchronized (store) {
      if (store.isClosed() || version > contents.version()) {
        return Optional.empty();
      }
      long expiry = remover.lastUnrecordedExpiry();
      return Optional.of(expiry == 0 || contents.hasPurgedExpiry(expiry) ? expiry : Long.MAX_VALUE);
    }
  }

  /// Ends a purge of format level 7: [forgets][#forgetRemovedPlaces] what it sealed, and the hashes
  /// and polygons that could give a removed drop away. It notes in an empty version that it has
  /// followed any [unrecorded expiry][#lastUnrecordedExpiry].
  public void endPurge(long seal) throws IOException {
    synchronized (store) {
      store.requireOpen();
      store.notifyAll();
      contents.keepsLastRemoval = true;
      forgetRemovedPlaces(seal);
      remover.forgetUpTo(seal);
      contents.loads.rewrite();
      long expiry = remover.lastUnrecordedExpiry();
      if (expiry > 0 && expiry <= seal) {
        contents.notePurgedExpiry(expiry);
      }
    }
  }

  /// Forgets the places that were sealed up to a version. The polygons that took drops stay.
  public void forgetRemovedPlaces(long seal) {
    synchronized (store) {
      remover.record(places -> places.forgetting(seal));
    }
  }

  public boolean hasForgottenRemovedPlaces(long seal) {
    synchronized (store) {
      return contents.unpurged.filter(places -> places.forgottenUpTo() >= seal).isPresent();
    }
  }

  /// Gives up every version before a removal, and says whether its drops are now in no working
  /// file. Once they are not, no later checkpoint has them.
  public boolean purge(long removal) throws IOException {
    synchronized (store) {
      if (!store.isClosed()
          && Math.max(contents.version(), REMOVED_IN_LOG_ONLY) >= removal
          && contents.purge(removal)
          && openImages.isEmpty()
          && !compaction.isMerging()) {
        purgedRemoval = Math.max(purgedRemoval, removal);
      }
      return purgedRemoval >= removal;
    }
  }

  /// The latest removal for which [#purge] has succeeded since the store was opened.
  public long purgedRemoval() {
    synchronized (store) {
      return purgedRemoval;
    }
  }
}
