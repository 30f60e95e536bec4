package depot.cluster.partition;

import depot.cluster.rpc.Timeouts;
import depot.store.ImageChunk;
import depot.store.PartitionImage;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntFunction;

/// Whole partitions as files, for backups: read from this node's replicas, and restored through any
/// partition's log.
public final class PartitionImages {
  public interface Reader<R> {
    R read(PartitionImage image) throws IOException;
  }

  private final PartitionHost host;
  private final IntFunction<Optional<HostedPartition>> local;

  PartitionImages(PartitionHost host, IntFunction<Optional<HostedPartition>> local) {
    this.host = host;
    this.local = local;
  }

  /// Reads the current version of this node's replica. Empty unless that is sound, and descends
  /// from the mark.
  public <R> Optional<R> read(Marks.Mark mark, Reader<R> reader) {
    return local
        .apply(mark.partition())
        .flatMap(here ->
            here.use(
                mark.version(),
                store -> {
                  if (!store.digestAt(mark.version()).equals(Optional.of(mark.digest()))) {
                    return Optional.empty();
                  }
                  try (PartitionImage image = store.image()) {
                    return Optional.of(reader.read(image));
                  }
                }));
  }

  /// The version of the latest removal in this node's replica, or 0. Empty unless that has reached
  /// the version given.
  public Optional<Long> lastRemoval(int partition, long version) {
    return local
        .apply(partition)
        .flatMap(here ->
            here.use(
                version,
                store ->
                    store.version() < version
                        ? Optional.empty()
                        : Optional.of(store.lastRemoval())));
  }

  /// Whether this node's replica has reached the mark's version by another history.
  public boolean hasPartedFrom(Marks.Mark mark) {
    return local
        .apply(mark.partition())
        .flatMap(here -> here.digestAt(mark.version()))
        .filter(digest -> digest != mark.digest())
        .isPresent();
  }

  /// See [PartitionCommand.StageImage]. From any node.
  public PartitionReply stage(int partition, String restoreId, ImageChunk chunk, Duration timeout)
      throws InterruptedException {
    return host.submitDespiteBusy(
        new PartitionCommand.StageImage(partition, restoreId, chunk), Timeouts.after(timeout));
  }

  /// See [PartitionCommand.InstallImage]. From any node.
  public PartitionReply install(int partition, String restoreId, Duration timeout)
      throws InterruptedException {
    return host.submitDespiteBusy(
        new PartitionCommand.InstallImage(partition, restoreId), Timeouts.after(timeout));
  }
}
