package depot.cluster.catalog;

import depot.cluster.catalog.CatalogClient.Answer;
import depot.cluster.catalog.CatalogState.Command;
import depot.cluster.catalog.CatalogState.Verdict;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.Timeouts;
import depot.raft.FenceRecord;
import depot.search.Deadline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/// On a member of the catalog: puts the [FenceTable]'s commands of many nodes into one entry of the
/// log. With a zone away every commit of every partition needs a mark, and an entry costs far more
/// than a command in it. Each caller is still answered only once its own command is committed.
final class FenceMerger {
  /// A command waits for about an eighth of a commit.
  static final int MAX_ENTRIES_IN_FLIGHT = 8;

  /// With the next, far fewer commands than fit an entry.
  private static final int MAX_CALLS_PER_ENTRY = 256;

  /// A call with more has an entry of its own.
  private static final int MAX_COMMANDS_PER_CALL = 8;

  private record Call(List<FenceTable.Item> items, Deadline deadline) {}

  private final Supplier<String> identity;
  private final BiFunction<byte[], Deadline, Answer> submit;
  private final Batcher<Call, Answer> batcher =
      new Batcher<>(MAX_ENTRIES_IN_FLIGHT, MAX_CALLS_PER_ENTRY, this::submitAsOne);

  /// @param identity the cluster's
  FenceMerger(Supplier<String> identity, BiFunction<byte[], Deadline, Answer> submit) {
    this.identity = identity;
    this.submit = submit;
  }

  /// Takes any command of the catalog, and passes on those that it cannot merge.
  Answer submit(byte[] bytes, Deadline deadline) {
    Command command = JsonCodec.decodeStored(bytes, Command.class);
    List<FenceTable.Item> items =
        command.ledger().equals(FenceTable.NAME) && command.identity().equals(identity.get())
            ? JsonCodec.decodeStored(command.body(), FenceTable.Commands.class).items()
            : List.of();
    if (items.isEmpty() || items.size() > MAX_COMMANDS_PER_CALL) {
      return submit.apply(bytes, deadline);
    }
    return batcher
        .add(new Call(items, deadline))
        .completeOnTimeout(Optional.empty(), deadline.timeLeft().toNanos(), TimeUnit.NANOSECONDS)
        .join()
        .orElse(Answer.NONE);
  }

  private List<Answer> submitAsOne(List<Call> calls) {
    var merged =
        new FenceTable.Commands(calls.stream().flatMap(call -> call.items.stream()).toList());
    // Not the caller's own deadline, which also ends if that one caller hangs up.
    Deadline latest =
        Timeouts.after(
            calls.stream()
                .map(call -> call.deadline.timeLeft())
                .max(Comparator.naturalOrder())
                .orElseThrow());
    Answer answer =
        submit.apply(
            JsonCodec.encode(
                new Command(identity.get(), FenceTable.NAME, JsonCodec.encode(merged))),
            latest);
    return answer
        .verdict()
        .filter(_ -> calls.size() > 1)
        .map(bytes -> JsonCodec.decode(bytes, Verdict.class))
        .filter(verdict -> verdict.refusal().isEmpty())
        .map(verdict -> divide(verdict, calls))
        .orElse(Collections.nCopies(calls.size(), answer));
  }

  private static List<Answer> divide(Verdict verdict, List<Call> calls) {
    List<FenceRecord> records = JsonCodec.decode(verdict.reply(), FenceTable.Reply.class).records();
    var answers = new ArrayList<Answer>();
    int from = 0;
    for (Call call : calls) {
      var reply = new FenceTable.Reply(records.subList(from, from + call.items.size()));
      var own = new Verdict(Optional.empty(), verdict.epoch(), JsonCodec.encode(reply));
      answers.add(new Answer(Optional.of(JsonCodec.encode(own)), Optional.empty()));
      from += call.items.size();
    }
    return answers;
  }
}
