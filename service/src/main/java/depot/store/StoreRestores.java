package depot.store;

import depot.geometry.Space;
import depot.load.Load;
import depot.plan.ShardId;
import depot.shard.ShardState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/// Brings a backup into a shard, or takes an unfinished restore back. Safe for threads: it takes
/// the lock of its [PartitionStore].
public final class StoreRestores {
  private final PartitionStore store;
  private final PartitionContents contents;
  private final ShardId shard;
  private final Space space;
  private final Path directory;
  private final Remover remover;
  private final Compactor compaction;
  private final StagedImage staged;

  StoreRestores(
      PartitionStore store,
      PartitionContents contents,
      ShardId shard,
      Space space,
      Path directory,
      Remover remover,
      Compactor compaction,
      StagedImage staged) {
    this.store = store;
    this.contents = contents;
    this.shard = shard;
    this.space = space;
    this.directory = directory;
    this.remover = remover;
    this.compaction = compaction;
    this.staged = staged;
  }

  /// Restores receipts and then loads from a backup, for an [ImageBuilder] or a log from before
  /// format level 7. Those with known ids are skipped, and so are all once the restore has ended.
  ///
  /// @throws RefusedException unless the load `restoreId` has saved all of the backup's drops
  public void restore(
      String restoreId, List<BackupReceipt> receipts, List<Load> loads, EntryRules rules)
      throws IOException {
    synchronized (store) {
      store.requireOpen();
      store.notifyAll();
      if (contents.loads.requireDropsRestored(restoreId).isOpen() || rules == EntryRules.ORIGINAL) {
        contents.restoreReceipts(receipts);
        loads.forEach(load -> contents.restoreLoad(load, rules));
      }
    }
  }

  void restore(String restoreId, List<BackupReceipt> receipts, List<Load> loads)
      throws IOException {
    restore(restoreId, receipts, loads, EntryRules.STRICT);
  }

  /// For an [ImageBuilder]; see [PartitionContents#restoreShareOf].
  void restoreShareOf(Load listed) {
    synchronized (store) {
      contents.restoreShareOf(listed);
    }
  }

  /// For an [ImageBuilder], before the seal; see [Remover#passesOn]. Below shard 0 this makes an
  /// empty version.
  void noteRestoredSplit() throws IOException {
    synchronized (store) {
      if (!shard.isRoot()) {
        contents.noteRestoredSplit();
      }
    }
  }

  /// Ends a restore. This makes no new version.
  ///
  /// @param version the one that was found complete
  /// @throws RefusedException if it is no restore, or the partition has changed since
  public Load finishRestore(String restoreId, long version) {
    synchronized (store) {
      Load load = contents.loads.require(restoreId);
      if (!load.manifest().restore()) {
        throw new RefusedException("load '%s' is not a restore".formatted(restoreId));
      } else if (load.isOpen() && version != contents.version()) {
        throw new RefusedException("it changed while its restore was being checked", true);
      }
      return contents.loads.close(restoreId, EntryRules.ORIGINAL);
    }
  }

  /// Ends an unfinished restore and retracts its drops. Only logs of format level 6 have it.
  ///
  /// @throws RefusedException if it is no restore, or has brought batch ids, which would then stand
  ///   for absent drops
  public Load discardRestore(String restoreId) throws IOException {
    synchronized (store) {
      store.requireOpen();
      Load load = contents.loads.require(restoreId);
      if (load.manifest().restore() && load.isOpen() && contents.drops() > 0) {
        if (contents.runs.live().stream()
            .flatMap(run -> run.receipts().stream())
            .anyMatch(BatchReceipt::restored)) {
          throw new RefusedException(
              "partition %s has batch ids of its backup".formatted(shard.partition()));
        }
        remover.retractRestore(restoreId);
        compaction.noteRemoval();
        store.notifyAll();
      }
      return finishRestore(restoreId, contents.version());
    }
  }

  /// Takes back all that an open restore has brought: staged files, and from before format level 7
  /// also drops, receipts and loads. It stays open. One that has ended, or whose image is
  /// installed, is left as it is.
  ///
  /// @param savedDrops how many drops the caller has a copy of
  /// @throws RefusedException if there is no such restore, or it has more drops
  public void clearRestore(String restoreId, long savedDrops) throws IOException {
    synchronized (store) {
      store.requireOpen();
      Load load = contents.loads.require(restoreId);
      if (!load.manifest().restore() || !load.isOpen() || store.isSealed()) {
        return;
      } else if (contents.drops() > savedDrops) {
        throw new RefusedException(
            "partition %s has %s restored drops, of which only %s were saved; see 'depot admin --help'"
                .formatted(shard.partition(), contents.drops(), savedDrops));
      }
      staged.clear();
      if (contents.version() > 0) {
        remover.retractRestore(restoreId);
        contents.loads.keepOnly(load);
        compaction.noteRemoval();
        store.notifyAll();
      }
    }
  }

  /// Keeps a chunk of the image that a restore brings, if it is the next of its file. Returns how
  /// much of that file is here; all of it, once the restore has ended.
  ///
  /// @throws RefusedException if there is no such restore
  public long stage(String restoreId, ImageChunk chunk) throws IOException {
    synchronized (store) {
      store.requireOpen();
      return awaitsImage(restoreId) ? staged.append(chunk) : chunk.fileBytes();
    }
  }

  /// See [StagedImage#isHeldTwice].
  public boolean wantsCheckpoint() {
    synchronized (store) {
      return staged.isHeldTwice();
    }
  }

  /// A checkpoint of the staged image, in which the restore is complete, or else is still open for
  /// the children of a sealed root. It lasts until this store is closed. Empty if it awaits none.
  ///
  /// @throws RefusedException if there is no such restore, or some of the image is missing
  public Optional<Path> assembleImage(String restoreId) throws IOException {
    synchronized (store) {
      store.requireOpen();
      return awaitsImage(restoreId)
          ? Optional.of(staged.assemble(shard, contents.loads.require(restoreId).manifest()))
          : Optional.empty();
    }
  }

  /// Reads the whole staged image, once, without holding anything up. See [ImageCheck].
  ///
  /// @return its state, or the shard's own if it awaits none
  /// @throws RefusedException as [#assembleImage] does, and if the image is not sound
  public ShardState checkImage(String restoreId) throws IOException {
    try {
      Optional<Path> image;
      StagedImage.Check check;
      Load restore;
      synchronized (store) {
        store.requireOpen();
        check = staged.check();
        if (!awaitsImage(restoreId)) {
          return store.shardState();
        } else if (check.passed().isPresent()) {
          return check.passed().get();
        }
        image = assembleImage(restoreId);
        restore = contents.loads.require(restoreId);
      }
      ShardState state =
          ImageCheck.requireSound(image.orElseThrow(), shard, space, restore, directory);
      DurableFiles.deleteTree(image.get());
      check.pass(state);
      return state;
    } catch (RefusedException | UncheckedIOException other) {
      throw other;
    } catch (RuntimeException | InternalError fault) {
      // Whatever these files cause is no damage of this replica.
      throw new RefusedException(
          "what partition %s was sent is not a sound image, so none of it was installed: %s. Run the restore again"
              .formatted(shard, fault.getMessage()));
    }
  }

  private boolean awaitsImage(String restoreId) {
    Load load = contents.loads.require(restoreId);
    if (!load.manifest().restore()) {
      throw new RefusedException("load '%s' is not a restore".formatted(restoreId));
    } else if (store.isSealed()) {
      return false;
    } else if (load.isOpen() && contents.version() > 0) {
      throw new RefusedException(
          "the restore of partition %s is being abandoned, or an earlier release left it half done, and it cannot go on; restore into a new cluster, or see 'depot admin abandon-restore'"
              .formatted(shard.partition()));
    }
    return load.isOpen();
  }

  /// Ends a restore as it stands, unless it has ended. This makes no new version.
  ///
  /// @param sealed whether the caller has found a sealed image installed
  /// @throws RefusedException if it is no restore, or that is not so
  public Load endRestore(String restoreId, boolean sealed) {
    synchronized (store) {
      if (contents.loads.require(restoreId).isOpen() && sealed != store.isSealed()) {
        throw new RefusedException("its restore has gone on meanwhile", true);
      }
      return finishRestore(restoreId, contents.version());
    }
  }
}
