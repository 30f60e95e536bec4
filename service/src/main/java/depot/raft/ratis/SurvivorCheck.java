package depot.raft.ratis;

import depot.raft.FenceCommand;
import depot.raft.ProcessStart;
import depot.raft.WitnessRecord;
import depot.raft.storage.LogPosition;
import depot.raft.transport.StartTable;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;

/// Shows, with no other member, that a replica's state includes every command that was acknowledged
/// before the check began.
///
/// The witness can vouch for a replica's log. But a follower cannot tell which of its last entries
/// are committed, so it first commits them all. It may, if its leader had synced them: with the
/// witness's mark they then rest on three disks, like any other.
record SurvivorCheck(
    RunningReplica replica,
    RaftServer.Division division,
    StartTable starts,
    ThreeDiskSwitch.Witness witness) {
  private static final Duration APPLY_POLL_INTERVAL = Duration.ofMillis(5);
  private static final int MAX_APPLY_POLLS = 40;

  boolean passes() {
    ProcessStart own = starts.own();
    Optional<WitnessRecord> record =
        witness.submit(markOfTail(own).orElseGet(FenceCommand.Read::new));
    Optional<LogPosition> last = replica.lastEntryIfSettled();
    // The record may have named a later process, which has acknowledged in this one's place.
    if (record.isEmpty()
        || !starts.isOwn(own)
        || last.isEmpty()
        || !record.get().vouchesFor(self(), last.get().term(), last.get().index())) {
      return false;
    }
    var mark = new LogPosition(record.get().markTerm(), record.get().markIndex());
    // A leader must learn of its commits from its own count.
    if (!division.getInfo().isLeader() && isSynced(mark)) {
      RatisInternals.commit(division, mark.index());
    }
    long needed =
        Math.max(
            mark.index(),
            hasLed(last.get().term()) ? replica.log().getLastCommittedIndex() : last.get().index());
    for (int polls = 0; applied().index() < needed && polls < MAX_APPLY_POLLS; polls++) {
      Uninterruptibles.sleepUninterruptibly(APPLY_POLL_INTERVAL);
    }
    return applied().index() >= needed;
  }

  /// It then knows what was committed in that term, but for what the witness has marked.
  private boolean hasLed(long term) {
    return replica.adapter().quorumIn(term).isPresent() && applied().term() == term;
  }

  /// A leader that has started again may have lost the entries, and has not asked for them if they
  /// arrived here late.
  private Optional<FenceCommand> markOfTail(ProcessStart own) {
    return replica
        .adapter()
        .threeDisks()
        .syncedByLeader()
        .filter(it -> replica.lastEntryIfSettled().equals(Optional.of(it.entry())))
        .filter(it -> applied().precedes(it.entry()) && isSynced(it.entry()))
        .flatMap(tail ->
            starts
                .of(tail.leader())
                .filter(it -> it.number() == tail.startNumber() && it.process() == tail.process())
                .map(leader ->
                    new FenceCommand.Mark(
                        tail.entry().term(),
                        tail.entry().index(),
                        new TreeMap<>(Map.of(self(), own, tail.leader(), leader)),
                        0,
                        Optional.empty(),
                        false)));
  }

  private boolean isSynced(LogPosition entry) {
    return replica.log().contains(entry.toRatis())
        && !replica.adapter().isTruncating()
        && replica.log().getFlushIndex() >= entry.index()
        && !replica.adapter().isStopped();
  }

  private LogPosition applied() {
    return LogPosition.of(replica.adapter().getLastAppliedTermIndex());
  }

  private String self() {
    return division.getId().toString();
  }
}
