package depot.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.geometry.Drops;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.shard.ShardTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/// Makes a [PartitionImage] of one shard of a backup in files, in a store of its own. It takes the
/// drops, then the receipts, then the loads. Its heap does not grow with the drops or the receipts.
///
/// The same calls give the same bytes, so an interrupted transfer can go on. For one thread.
public final class ImageBuilder implements AutoCloseable {
  private final PartitionStore store;
  private final LoadManifest restore;
  private final Digest seed;
  private int batches;

  /// @param restore the load that the partition has opened for this backup
  /// @param seed of the versions' digests, which must tell nothing of the rows
  /// @param scratch needs room for twice the image
  public ImageBuilder(ShardId shard, Space space, LoadManifest restore, Digest seed, Path scratch)
      throws IOException {
    this.restore = restore;
    this.seed = seed;
    // Under a clock that stands still, merges depend on sizes alone.
    this.store =
        new PartitionStore(
            shard,
            space,
            Files.createTempDirectory(scratch, "empty"),
            scratch,
            StoreSettings.DEFAULT,
            InstantSource.fixed(Instant.EPOCH));
    store.openLoad(restore);
  }

  /// Adds the next batch of the restore's load.
  public void addDrops(Drops drops) throws IOException {
    var position = new LoadBatch(restore.id(), batches++, drops.size(), "");
    var key = new BatchKey(position.batchId(), nextContent());
    var _ = store.save(new BatchPart(key, 0, 1), Optional.of(position), drops);
    merge();
  }

  /// Adds a page of receipts, or of the records of an [ErasureHistory].
  public void addReceipts(List<BackupReceipt> page) throws IOException, InterruptedException {
    var _ =
        store.withSalt(
            // No restored receipt is masked, so the secret is not used.
            new Salt(nextContent().high(), seed),
            () -> {
              store.restores().restore(restore.id(), page, List.of());
              return page;
            });
    merge();
  }

  public void addLoad(Load load) throws IOException {
    store.restores().restore(restore.id(), List.of(), List.of(load));
  }

  /// The same in a shard of a partition that has split.
  public void addShareOf(Load load) {
    store.restores().restoreShareOf(load);
  }

  /// The last step for a shard that has children, from format level 8. See [Remover#passesOn].
  public void noteChildren() throws IOException {
    store.restores().noteRestoredSplit();
  }

  /// The caller closes it.
  ///
  /// @param lineage that of the images of its ancestors
  /// @param split if it has children
  public PartitionImage finish(long lineage, Optional<ShardTree.Split> split) throws IOException {
    store.restores().finishRestore(restore.id(), store.version());
    store.recordLineage(lineage);
    if (split.isPresent()) {
      store.seal(split.get().id());
    }
    return store.image();
  }

  private Digest nextContent() {
    return Digest.of(List.of((seed + " " + store.version()).getBytes(US_ASCII)));
  }

  private void merge() throws IOException {
    while (store.compact(() -> Long.MAX_VALUE, () -> {})) {
      // One merge may make another due.
    }
  }

  @Override
  public void close() throws IOException {
    store.close();
  }
}
