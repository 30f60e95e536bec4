package depot.cluster.catalog;

import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.JsonCodec;
import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import java.util.List;
import java.util.Optional;

/// Submits a node's commands to the [FenceTable]. Those of all its partitions share one call.
public final class FenceClient {
  /// Writes may wait for these, so a batch is sent at once. The limit makes the batches grow when
  /// the catalog is busy.
  private static final int MAX_BATCHES_IN_FLIGHT = 2;

  private final CatalogClient catalog;
  private final Batcher<FenceTable.Item, FenceRecord> batcher =
      new Batcher<>(MAX_BATCHES_IN_FLIGHT, Integer.MAX_VALUE, this::send);

  public FenceClient(CatalogClient catalog) {
    this.catalog = catalog;
  }

  /// The record after the command, or empty if the catalog did not answer in time.
  public Optional<FenceRecord> submit(GroupId group, FenceCommand command) {
    return batcher.add(new FenceTable.Item(group.number(), command)).join();
  }

  private List<FenceRecord> send(List<FenceTable.Item> items) {
    return catalog
        .submit(
            FenceTable.NAME,
            JsonCodec.encode(new FenceTable.Commands(items)),
            catalog.attemptTimeout())
        .map(reply -> JsonCodec.decode(reply, FenceTable.Reply.class).records())
        .orElse(List.of());
  }
}
