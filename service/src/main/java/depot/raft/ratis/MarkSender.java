package depot.raft.ratis;

import depot.raft.AdaptiveTimeout;
import depot.raft.FenceCommand;
import depot.raft.WitnessRecord;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.transport.ReplicationClient;
import depot.raft.transport.StartTable;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// For the leader of one term: has the witness commit what a majority holds and some member lacks.
///
/// The witness is asked only once a member is late, and then for every commit until that member has
/// caught up. While the witness is down those commits wait: only two disks would know of them, and
/// their loss could not be noticed. The catalog has no witness, so its own return awaits no mark.
///
/// Each list of members is marked too, once it is committed. The next change waits for that.
final class MarkSender {
  private static final Logger LOG = LoggerFactory.getLogger(MarkSender.class);
  private static final Duration SYNC_POLL_INTERVAL = Duration.ofNanos(200_000);

  private final CommitQuorum quorum;
  private final RatisStateMachineAdapter adapter;
  private final RaftServer.Division division;
  private final StartTable starts;
  private final AdaptiveTimeout adaptiveTimeout;
  private final AtomicBoolean running = new AtomicBoolean();
  private volatile boolean memberIsLate;

  /// The record that this leader's latest mark led to. Empty while that is not known.
  private volatile Optional<WitnessRecord> recorded = Optional.empty();

  /// Whether the latest mark got no answer.
  private volatile boolean witnessIsSilent;

  /// Only the sending thread uses it.
  private long serial;

  MarkSender(CommitQuorum quorum, RatisStateMachineAdapter adapter, ReplicationClient peerClient) {
    this.quorum = quorum;
    this.adapter = adapter;
    this.division = adapter.division().orElseThrow();
    this.starts = peerClient.starts();
    this.adaptiveTimeout = peerClient.adaptiveTimeout();
    this.memberIsLate = adapter.voteGate().hasWitnessVote(quorum.term());
  }

  boolean isMemberLate() {
    return memberIsLate;
  }

  /// For the status.
  Optional<String> describe() {
    return witnessIsSilent && memberIsLate
        ? Optional.of("its writes wait for the catalog, or for the replica that is behind")
        : Optional.empty();
  }

  /// Call it after each count. Never blocks.
  void note(CommitQuorum.Tally tally) {
    if (tally.unanimousIndex() >= tally.releasedIndex()) {
      memberIsLate &= tally.unanimousIndex() < tally.majorityIndex();
    }
    if (hasWork(tally) && running.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::run);
    }
  }

  /// Call it now and then while this leader is ready.
  ///
  /// @return whether a silent member has the whole log. An entry should then be added, or that
  ///   member could take itself for the only survivor
  boolean review(Duration silentAfter) {
    GroupMembers members = GroupMembers.of(division.getRaftConf());
    List<LogSender> silent =
        adapter.senders().values().stream()
            .filter(it ->
                members.includes(it.peer()) && it.timeSinceRaftReply().compareTo(silentAfter) > 0)
            .toList();
    CommitQuorum.Tally tally = quorum.release(-1);
    note(tally);
    return !silent.isEmpty()
        && tally.unanimousIndex() == division.getRaftLog().getNextIndex() - 1
        && members.majority(
            member -> silent.stream().noneMatch(it -> it.peer().equals(member.id())));
  }

  private boolean hasWork(CommitQuorum.Tally tally) {
    return adapter.threeDisks().witness().isPresent()
        && leads()
        && (tally.majorityIndex() > tally.releasedIndex() || isRecordOutdated(tally));
  }

  private boolean isRecordOutdated(CommitQuorum.Tally tally) {
    return recorded
        .filter(it -> it.adopted() || !tally.allSwitched())
        .filter(it -> it.markIndex() >= tally.committedListIndex())
        .isEmpty();
  }

  private boolean leads() {
    return division.getInfo().isLeader()
        && division.getInfo().getCurrentTerm() == quorum.term()
        && !adapter.isStopped();
  }

  private void run() {
    try {
      for (var tally = quorum.release(-1); hasWork(tally); tally = quorum.release(-1)) {
        long awaited = tally.majorityIndex();
        if (memberIsLate || isRecordOutdated(tally)) {
          sendMark();
        } else {
          // On starved machines some member is always late, and marks would add to the overload.
          Thread.sleep(adaptiveTimeout.stretchForFailover(Timing.Raft.WITNESS_AFTER));
        }
        memberIsLate = quorum.release(-1).unanimousIndex() < awaited;
      }
      running.set(false);
      note(quorum.release(-1));
    } catch (InterruptedException | RuntimeException stopping) {
      LOG.debug("{}: no mark", adapter.replicaDir().group(), stopping);
      running.set(false);
    }
  }

  private void sendMark() throws InterruptedException {
    recorded = Optional.empty();
    Optional<FenceCommand.Mark> mark = prepare(quorum.release(-1));
    if (mark.isEmpty()) {
      Thread.sleep(Timing.Raft.WITNESS_AFTER.dividedBy(10));
      return;
    }
    Optional<WitnessRecord> reply = adapter.threeDisks().witness().orElseThrow().submit(mark.get());
    witnessIsSilent = reply.isEmpty();
    if (reply.isPresent() && reply.get().term() > quorum.term()) {
      adapter.senders().values().forEach(sender -> sender.stepDown(reply.get().term()));
    }
    recorded = reply.filter(it -> it.term() == quorum.term() && it.serial() == serial);
    if (recorded.isPresent()) {
      quorum.release(mark.get().index());
    } else {
      Thread.sleep(Timing.Raft.WITNESS_AFTER);
    }
  }

  /// Empty unless the majority's entry is of this term, and synced here.
  private Optional<FenceCommand.Mark> prepare(CommitQuorum.Tally tally)
      throws InterruptedException {
    var entry = new LogPosition(quorum.term(), tally.majorityIndex());
    var holders = new TreeMap<>(Map.of(division.getId().toString(), starts.own()));
    for (CommitQuorum.Acknowledgment each : tally.holders()) {
      starts.of(each.sender().peer()).ifPresent(start -> holders.put(each.sender().peer(), start));
    }
    // If they still stand, those are the starts that gave them.
    boolean sound =
        tally.holders().stream().allMatch(it -> it.stands().getAsBoolean())
            && (division.getRaftLog().contains(entry.toRatis())
                || adapter.checkpoint().position().equals(entry))
            && awaitSync(entry.index())
            && leads();
    return sound
        ? Optional.of(
            new FenceCommand.Mark(
                entry.term(),
                entry.index(),
                holders,
                ++serial,
                Optional.empty(),
                tally.allSwitched()))
        : Optional.empty();
  }

  /// Waits briefly for the leader's own disk, and returns whether it has the entry.
  boolean awaitSync(long index) throws InterruptedException {
    long deadline = System.nanoTime() + Timing.Raft.TAKEOVER_AFTER.toNanos();
    while (division.getRaftLog().getFlushIndex() < index) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Thread.sleep(SYNC_POLL_INTERVAL);
    }
    return true;
  }
}
