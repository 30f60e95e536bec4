package depot.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.catalog.CatalogClient.Answer;
import depot.cluster.catalog.CatalogState.Command;
import depot.cluster.catalog.CatalogState.Verdict;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.Timeouts;
import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FenceMergerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int NODES = 1_000;

  private final FenceTable table = new FenceTable();
  private final CompletableFuture<Void> mayCommit = new CompletableFuture<>();
  private final List<Command> entries = new CopyOnWriteArrayList<>();
  private final Map<Integer, Answer> answers = new ConcurrentHashMap<>();
  private final FenceMerger merger = new FenceMerger(() -> "own", (bytes, _) -> commit(bytes));
  private volatile boolean leads = true;

  @Test
  void theCommandsOfManyNodesShareAFewEntriesAndEachGetsItsOwnRecordsOnceCommitted() {
    submitAll("own");
    assertThat(answers).isEmpty();
    mayCommit.complete(null);

    await().atMost(TIMEOUT).until(() -> answers.size() == NODES);
    assertThat(entries).hasSizeLessThan(3 * FenceMerger.MAX_ENTRIES_IN_FLIGHT);
    answers.forEach((node, answer) -> {
      Verdict verdict = JsonCodec.decode(answer.verdict().orElseThrow(), Verdict.class);
      assertThat(verdict.epoch()).isEqualTo(7);
      assertThat(JsonCodec.decode(verdict.reply(), FenceTable.Reply.class).records())
          .extracting(FenceRecord::epoch)
          .containsExactlyElementsOf(
              itemsOf(node).stream().map(item -> item.partition() + 1L).toList());
    });
  }

  @Test
  void allHearOfTheLeaderIfTheirEntryIsNotCommitted() {
    submitAll("own");
    leads = false;
    mayCommit.complete(null);

    await().atMost(TIMEOUT).until(() -> answers.size() == NODES);
    assertThat(answers.values()).containsOnly(new Answer(Optional.empty(), Optional.of("other")));
  }

  @Test
  void aCommandOfAnotherClusterKeepsItsIdentityAndSoIsRefused() {
    submitAll("former");
    mayCommit.complete(null);

    await().atMost(TIMEOUT).until(() -> answers.size() == NODES);
    assertThat(entries).hasSize(NODES).allMatch(entry -> entry.identity().equals("former"));
  }

  private void submitAll(String identity) {
    List<Thread> nodes =
        IntStream.range(0, NODES)
            .mapToObj(node -> {
              byte[] body = JsonCodec.encode(new FenceTable.Commands(itemsOf(node)));
              byte[] command = JsonCodec.encode(new Command(identity, FenceTable.NAME, body));
              return Thread.startVirtualThread(
                  () -> answers.put(node, merger.submit(command, Timeouts.after(TIMEOUT))));
            })
            .toList();
    await()
        .atMost(TIMEOUT)
        .until(() -> nodes.stream().allMatch(it -> it.getState() == Thread.State.WAITING));
  }

  /// Each leaves its record with an epoch that names it.
  private static List<FenceTable.Item> itemsOf(int node) {
    return IntStream.rangeClosed(3 * node, 3 * node + node % 3)
        .mapToObj(group -> new FenceTable.Item(group, new FenceCommand.Lift(group)))
        .toList();
  }

  private Answer commit(byte[] bytes) {
    mayCommit.join();
    if (!leads) {
      return new Answer(Optional.empty(), Optional.of("other"));
    }
    Command entry = JsonCodec.decodeStored(bytes, Command.class);
    entries.add(entry);
    synchronized (table) {
      var verdict = new Verdict(Optional.empty(), 7, table.apply(entry.body(), LeaderTime.NONE));
      return new Answer(Optional.of(JsonCodec.encode(verdict)), Optional.empty());
    }
  }
}
