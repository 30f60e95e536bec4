package depot.cluster.catalog;

import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.JsonCodec;
import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Submits a node's commands to the [FenceTable]. Those of all its partitions share one entry of
/// the catalog's log. A command joins only a batch that has not been sent yet, so no answer is
/// stale.
public final class FenceClient {
  private static final Logger log = LoggerFactory.getLogger(FenceClient.class);

  /// Writes may wait for these, so a batch is sent at once. The limit makes the batches grow when
  /// the catalog is busy.
  private static final int MAX_BATCHES_IN_FLIGHT = 2;

  private record Pending(FenceTable.Item item, CompletableFuture<Optional<FenceRecord>> answer) {}

  private final CatalogClient catalog;
  private final List<Pending> unsent = new ArrayList<>();
  private int senders;

  public FenceClient(CatalogClient catalog) {
    this.catalog = catalog;
  }

  /// The record after the command, or empty if the catalog did not answer in time.
  public Optional<FenceRecord> submit(GroupId group, FenceCommand command) {
    var pending =
        new Pending(new FenceTable.Item(group.number(), command), new CompletableFuture<>());
    add(pending);
    return pending.answer.join();
  }

  private synchronized void add(Pending pending) {
    unsent.add(pending);
    if (senders < MAX_BATCHES_IN_FLIGHT) {
      senders++;
      Thread.startVirtualThread(this::sendAll);
    }
  }

  /// The sender that gets an empty batch must end.
  private synchronized List<Pending> take() {
    List<Pending> batch = List.copyOf(unsent);
    unsent.clear();
    senders -= batch.isEmpty() ? 1 : 0;
    return batch;
  }

  private void sendAll() {
    for (List<Pending> batch = take(); !batch.isEmpty(); batch = take()) {
      send(batch);
    }
  }

  private void send(List<Pending> batch) {
    try {
      var commands = new FenceTable.Commands(batch.stream().map(Pending::item).toList());
      List<FenceRecord> records =
          catalog
              .submit(FenceTable.NAME, JsonCodec.encode(commands), catalog.attemptTimeout())
              .map(reply -> JsonCodec.decode(reply, FenceTable.Reply.class).records())
              .orElse(List.of());
      for (int i = 0; i < records.size(); i++) {
        batch.get(i).answer.complete(Optional.of(records.get(i)));
      }
    } catch (RuntimeException refused) {
      log.debug("no records of fences", refused);
    } finally {
      batch.forEach(pending -> pending.answer.complete(Optional.empty()));
    }
  }
}
