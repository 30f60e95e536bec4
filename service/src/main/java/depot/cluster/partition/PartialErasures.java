package depot.cluster.partition;

import depot.cluster.membership.BoundedFanOut;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.runtime.Timing;
import depot.store.BackupReceipt;
import depot.store.Digest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;

/// Finds the erasures of which an unconfirmed cut has only a part. A shard whose leader has just
/// died is read from a follower, which may not have applied one that shard 0 knows to be finished.
///
/// A sealed shard takes no batch, so its later receipts are those of removals. Each erasure among
/// them went on to both children. A retraction did not, and a backup must keep its receipt.
public record PartialErasures(PartitionLeaders leaders, DropExporter exporter) {
  /// The ids of their receipts.
  public SortedSet<Digest> in(Coverage cut) throws IOException {
    List<ShardId> below = cut.shards().stream().filter(it -> !it.isRoot()).toList();
    List<Boolean> current = BoundedFanOut.map(below, shard -> isCurrentIn(cut, shard));
    var partial = new TreeSet<Digest>();
    for (int i = 0; i < below.size(); i++) {
      ShardId shard = below.get(i);
      if (!current.get(i)) {
        SortedSet<Digest> lacking = erasuresAfterSeal(shard.parent(), cut);
        Receipts own = receiptsOf(shard, cut);
        for (Digest id : lacking) {
          if (cut.versionOf(shard) == 0 || !own.skipTo(id)) {
            partial.add(id);
          }
        }
      }
    }
    return partial;
  }

  private boolean isCurrentIn(Coverage cut, ShardId shard) {
    return leaders
        .pin(shard, Timing.CLIENT_READ)
        .filter(now -> now.versionOf(shard) == cut.versionOf(shard))
        .isPresent();
  }

  private SortedSet<Digest> erasuresAfterSeal(ShardId shard, Coverage cut) throws IOException {
    long version = cut.versionOf(shard);
    var later = new TreeSet<Digest>();
    // The map has a shard's children before it is sealed.
    if (exporter.sealedReceipts(shard, version, Optional.empty()).isEmpty()) {
      return later;
    }
    var sealed = new Receipts(shard, after -> exporter.sealedReceipts(shard, version, after));
    for (Receipts all = receiptsOf(shard, cut); all.hasNext(); ) {
      BackupReceipt receipt = all.page.remove();
      if (receipt.mayBeOfBatch() && !sealed.skipTo(receipt.batch().id())) {
        later.add(receipt.batch().id());
      }
    }
    var batches = new Receipts(shard, after -> exporter.sealedReceipts(shard, version, after));
    while (!later.isEmpty() && batches.hasNext()) {
      later.remove(batches.page.remove().idOfRetraction());
    }
    return later;
  }

  private Receipts receiptsOf(ShardId shard, Coverage cut) {
    return new Receipts(shard, after -> exporter.receipts(shard, cut.versionOf(shard), after));
  }

  /// In order of id, with one page in memory.
  private static final class Receipts {
    private final ShardId shard;
    private final Function<Optional<Digest>, Optional<byte[]>> pages;
    private final Deque<BackupReceipt> page = new ArrayDeque<>();
    private Optional<Digest> last = Optional.empty();
    private boolean ended;

    Receipts(ShardId shard, Function<Optional<Digest>, Optional<byte[]>> pages) {
      this.shard = shard;
      this.pages = pages;
    }

    boolean hasNext() throws IOException {
      if (page.isEmpty() && !ended) {
        byte[] next =
            pages
                .apply(last)
                .orElseThrow(
                    () -> new IOException("no replica of partition %s answers".formatted(shard)));
        page.addAll(BackupReceipt.decode(ByteBuffer.wrap(next)));
        ended = page.isEmpty();
        last = Optional.ofNullable(page.peekLast()).map(it -> it.batch().id());
      }
      return !page.isEmpty();
    }

    /// Passes over the lower ids, and says whether this one is next.
    boolean skipTo(Digest id) throws IOException {
      while (hasNext() && page.element().batch().id().compareTo(id) < 0) {
        page.remove();
      }
      return hasNext() && page.element().batch().id().equals(id);
    }
  }
}
