package depot.cluster.catalog;

import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.Timeouts;
import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import depot.runtime.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Submits a node's commands to the [FenceTable]. Those of all its partitions share one entry of
/// the catalog's log. A command joins only a batch that has not been sent yet, so no answer is
/// stale.
public final class FenceClient {
  private static final Logger log = LoggerFactory.getLogger(FenceClient.class);

  private record Pending(FenceTable.Item item, CompletableFuture<Optional<FenceRecord>> answer) {}

  private final Catalog catalog;
  private final List<Pending> unsent = new ArrayList<>();

  public FenceClient(Catalog catalog) {
    this.catalog = catalog;
  }

  /// The record after the command, or empty if the catalog did not answer in time.
  public Optional<FenceRecord> submit(int partition, FenceCommand command) {
    var pending = new Pending(new FenceTable.Item(partition, command), new CompletableFuture<>());
    add(pending);
    return pending.answer.join();
  }

  private synchronized void add(Pending pending) {
    if (unsent.isEmpty()) {
      CompletableFuture.delayedExecutor(
              Timing.Replicas.PEER_STATE_BATCH_DELAY.toMillis(),
              TimeUnit.MILLISECONDS,
              Thread::startVirtualThread)
          .execute(this::send);
    }
    unsent.add(pending);
  }

  private synchronized List<Pending> take() {
    List<Pending> batch = List.copyOf(unsent);
    unsent.clear();
    return batch;
  }

  private void send() {
    List<Pending> batch = take();
    try {
      var commands = new FenceTable.Commands(batch.stream().map(Pending::item).toList());
      List<FenceRecord> records =
          catalog
              .submit(FenceTable.NAME, JsonCodec.encode(commands), Timeouts.CALL)
              .map(reply -> JsonCodec.decode(reply, FenceTable.Reply.class).records())
              .orElse(List.of());
      for (int i = 0; i < records.size(); i++) {
        batch.get(i).answer.complete(Optional.of(records.get(i)));
      }
    } catch (IllegalStateException refused) {
      log.debug("no records of fences", refused);
    } finally {
      batch.forEach(pending -> pending.answer.complete(Optional.empty()));
    }
  }
}
