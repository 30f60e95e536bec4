package depot.cluster.partition;

import depot.cluster.partition.Answer.Kind;
import depot.cluster.replication.Peer;
import depot.cluster.replication.Replica;
import depot.cluster.replication.ReplicaStatus;
import depot.cluster.replication.ReplicaStatus.Phase;
import depot.cluster.replication.Reply;
import depot.plan.survey.Holding;
import depot.store.BackupReceipt;
import depot.store.Digest;
import depot.store.Lease;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.LongSupplier;

/// This node's replica of one partition.
record Hosted(PartitionMachine machine, Replica replica, LongSupplier roomBytes, Door door) {
  /// A follower hears of a commit a little after the leader has answered.
  private static final Duration CATCH_UP = Duration.ofMillis(200);

  /// With more runs than this, merging has fallen behind and batches must wait for it.
  private static final int MOST_RUNS = 200;

  Optional<String> leader() {
    return replica.status().leader().map(Peer::id);
  }

  Answer submit(Command command, byte[] encoded, Duration timeout) throws InterruptedException {
    ReplicaStatus status = replica.status();
    if (status.phase() != Phase.LEADING) {
      return Answer.of(Kind.ELSEWHERE, status.leader().map(Peer::id).orElse(""));
    }
    try {
      machine.validate(encoded);
    } catch (IllegalArgumentException malformed) {
      return Answer.of(Kind.REFUSED, "a malformed command: " + malformed.getMessage());
    }
    if (command instanceof Command.Save || command instanceof Command.Restore) {
      return save(encoded, timeout);
    }
    Answer answer = commit(encoded, timeout);
    replica.announceCommits();
    return answer;
  }

  private Answer save(byte[] encoded, Duration timeout) throws InterruptedException {
    if (roomBytes.getAsLong() < 0) {
      return Answer.of(Kind.REFUSED, "the disk of its leader is nearly full");
    }
    if (machine.store().filter(store -> store.liveRuns() > MOST_RUNS).isPresent()) {
      return Answer.of(Kind.BUSY, "its leader must compact first");
    }
    long startNanos = System.nanoTime();
    Door.Submission inTurn =
        () -> commit(encoded, timeout.minusNanos(System.nanoTime() - startNanos));
    return door.pass(encoded.length, timeout.dividedBy(2), inTurn)
        .orElseGet(() -> answer(new Reply.Overloaded()));
  }

  private Answer commit(byte[] encoded, Duration timeout) throws InterruptedException {
    try {
      return answer(replica.submit(encoded, timeout).get());
    } catch (ExecutionException impossible) {
      throw new IllegalStateException(impossible.getCause());
    }
  }

  private static Answer answer(Reply reply) {
    return switch (reply) {
      case Reply.Done(byte[] value) -> Answer.decode(value);
      case Reply.NotLeader _ -> Answer.of(Kind.UNKNOWN, "its leader has just stepped down");
      case Reply.Overloaded() -> Answer.of(Kind.BUSY, "its leader has too much in flight");
      case Reply.Unavailable(String reason) -> Answer.of(Kind.UNKNOWN, reason);
    };
  }

  <R> Optional<R> read(long version, Function<Holding, R> reader) {
    return use(version, store -> store.read(version).map(lease -> readAndClose(lease, reader)));
  }

  private <R> Optional<R> use(long version, PartitionMachine.Use<R> use) {
    if (!replica.status().phase().running()) {
      return Optional.empty();
    }
    try {
      return machine.use(store -> {
        store.awaitVersion(version, CATCH_UP);
        return use.of(store);
      });
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /// Empty if this replica has not reached the version.
  Optional<List<BackupReceipt>> receipts(long version, Optional<Digest> after) {
    return use(version, store -> store.receipts(version, after));
  }

  private static <R> R readAndClose(Lease lease, Function<Holding, R> reader) {
    try (lease) {
      return reader.apply(lease.holding());
    }
  }
}
