package depot.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// This node's copy of one group. The futures always complete normally, within their timeout, and
/// possibly on a shared timer thread: don't block in their callbacks.
public interface Replica {
  /// A mebibyte, and space for a header.
  int MAX_COMMAND_BYTES = (1 << 20) + (16 << 10);

  /// A file of the log is closed before it grows past this.
  long MAX_LOG_FILE_BYTES = 4 << 20;

  /// What was read from one replica's state machine, which may be stale.
  record Reading<R>(LogReport report, R value) {}

  /// Commits a command and applies it. The caller must not change the array afterwards.
  ///
  /// This is also the usual way to read the current state: submit a command that changes nothing. A
  /// deposed leader can't commit it, whereas its local state could be stale without any sign of it.
  /// The empty command is committed like any other, but reaches no state machine.
  ///
  /// @throws IllegalArgumentException if the command exceeds [#MAX_COMMAND_BYTES]
  CompletableFuture<RaftReply> submit(byte[] command, Duration timeout);

  /// Runs a reader of the state machine between two commands, and may wait for one to end. The
  /// result counts as current only once a second replica's report
  /// [confirms][LogReport#isConfirmedBy] it. Empty unless this replica is running.
  <R> Optional<Reading<R>> readLocally(Supplier<Optional<R>> reader);

  /// Whether the state machine has been put back to a checkpoint, and has yet to apply the entries
  /// that were then on disk. They wait for a leader. Never blocks.
  default boolean isReplaying() {
    return false;
  }

  /// On the leader: tells the followers now what is committed, because they are about to be read.
  /// Otherwise they hear within a tenth of a second. Returns at once.
  void announceCommits();

  /// For a replica that waits to start: applies all that is on its disk to another state machine.
  /// The last entries may be uncommitted, so that state is only for an operator to see.
  ///
  /// @return the index of the last entry
  /// @throws IOException also if the replica starts meanwhile
  default long replayInto(StateMachine scratch) throws IOException {
    throw new IOException("this replica has no files");
  }

  /// Never blocks.
  ReplicaStatus status();

  /// On the leader: hands leadership to another member.
  CompletableFuture<RaftReply> transferLeadership(String peerId, Duration timeout);

  /// On the leader: makes `members` the whole group, one member at a time. A leader that is left
  /// out hands over and answers [RaftReply.NotLeader], for its successor to finish.
  ///
  /// Each newcomer must already [host][Replication#host] the group. It copies the state first,
  /// which goes on after a timeout, so repeat the call until it is done. Only then may a replica
  /// that was left out be [discarded][Replication#discard].
  ///
  /// @param permitted every list of ids that the group passes through must pass this
  CompletableFuture<RaftReply> changeMembers(
      List<RaftMember> members, Predicate<List<String>> permitted, Duration timeout);

  /// The same, through any lists.
  default CompletableFuture<RaftReply> changeMembers(List<RaftMember> members, Duration timeout) {
    return changeMembers(members, _ -> true, timeout);
  }

  /// Replaces the members that it was [hosted][Replication#host] with, by those of a later map. A
  /// replica that was hosted to found its group keeps its own. Returns at once.
  ///
  /// @param members without this node
  default void updateKnownMembers(List<RaftMember> members) {}

  /// Asks for a checkpoint soon, so that the last one stops holding on to files. Returns at once.
  void requestCheckpoint();

  /// Asks it to drop what came before its checkpoints, a requested one included, as soon as no peer
  /// is known to need that. Returns at once.
  default void requestTrim() {}

  /// The serial numbers of the finished checkpoints on a disk, which rise with each.
  ///
  /// @param writing whether another is being written
  record Checkpoints(long oldest, long latest, boolean writing) {}

  /// An earlier checkpoint goes by itself, some seconds after the next.
  default Checkpoints checkpoints() throws IOException {
    return new Checkpoints(0, 0, false);
  }

  /// Which of its files, other than [#checkpoints], may still hold a command up to an index or an
  /// earlier state, in words. They go by themselves, once a checkpoint is past them and no member
  /// needs them. A replica with no files has none.
  default Optional<String> oldFiles(long index) throws IOException {
    return Optional.empty();
  }

  /// Reports that a file of this replica is bad. From then on it neither answers nor counts as a
  /// copy, until it has checked all its files and replaced the damaged ones. Returns at once.
  void reportDamage(String reason);
}
