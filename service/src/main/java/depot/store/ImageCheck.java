package depot.store;

import depot.geometry.Space;
import depot.load.Load;
import depot.plan.ShardId;
import depot.shard.ShardState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Iterator;
import java.util.Set;

/// Reads an assembled image to its last byte before its installation is logged. One that failed to
/// open inside the log would stop every replica.
final class ImageCheck {
  private ImageCheck() {}

  /// @param restore the open load that it is to complete
  /// @return its seal and its lineage
  /// @throws IllegalArgumentException or [DamagedSegmentException] if it is not sound
  static ShardState requireSound(Path image, ShardId shard, Space space, Load restore, Path scratch)
      throws IOException {
    int partition = restore.partition();
    StoreManifest manifest = StoreManifest.read(shard, image);
    require(Set.copyOf(manifest.runs()).size() == manifest.runs().size(), "it lists a run twice");
    for (String name : manifest.runs()) {
      requireSoundRun(image.resolve(name));
    }
    // The restore of a stored backup declares no count.
    long declared = restore.manifest().rows();
    require(
        declared == 0 || declared == manifest.drops(),
        "it has %s drops, not %s".formatted(manifest.drops(), declared));
    require(
        manifest.loads().stream().allMatch(load -> load.partition() == partition),
        "it has a load of another partition");
    try (var store =
        new PartitionStore(
            shard, space, image, scratch, StoreSettings.DEFAULT, InstantSource.system())) {
      require(
          store.openLoads().stream()
              .noneMatch(load -> load.manifest().restore() && !load.id().equals(restore.id())),
          "it has an unfinished restore");
    }
    return manifest.state();
  }

  private static void requireSoundRun(Path file) throws IOException {
    SortedRun run = SortedRun.open(file);
    try {
      run.check(_ -> {});
      run.segment().check();
      Iterator<Digest> ids = run.receipts().stream().map(BatchReceipt::id).iterator();
      for (Digest last = null; ids.hasNext(); ) {
        Digest id = ids.next();
        require(last == null || last.compareTo(id) <= 0, "its receipts are out of order");
        last = id;
      }
    } finally {
      run.release();
    }
  }

  private static void require(boolean holds, String fault) {
    if (!holds) {
      throw new IllegalArgumentException(fault);
    }
  }
}
