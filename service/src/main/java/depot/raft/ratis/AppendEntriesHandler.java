package depot.raft.ratis;

import depot.raft.AdaptiveTimeout;
import depot.raft.storage.LogPosition;
import depot.raft.transport.PeerRefusedException;
import depot.runtime.Timing;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;

/// A follower's side of an append. Ratis is sound for appends that come once each and in order, so
/// this takes them one at a time, and passes on only what is new.
public final class AppendEntriesHandler {

  private final AdaptiveTimeout adaptiveTimeout;
  private final RaftServer.Division division;
  private final RatisStateMachineAdapter adapter;
  private final ReentrantLock appendLock = new ReentrantLock();

  private final LeaderContact contact;
  private volatile LogPosition acknowledged = LogPosition.NONE;

  AppendEntriesHandler(
      RaftServer.Division division,
      RatisStateMachineAdapter adapter,
      AdaptiveTimeout adaptiveTimeout) {
    this.adaptiveTimeout = adaptiveTimeout;
    this.contact = new LeaderContact(adaptiveTimeout, System::nanoTime);
    this.division = division;
    this.adapter = adapter;
  }

  public AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    contact.note(request.getLeaderTerm(), request.getEntriesCount() > 0);
    try {
      if (!request.hasPreviousLog()
          || !appendLock.tryLock(
              Timing.Raft.APPEND_LOCK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new IOException("an earlier append is still being written");
      }
      try {
        AppendEntriesReplyProto reply = appendNew(withoutStoredEntries(request));
        if (reply.getResult() == AppendResult.SUCCESS) {
          LogPosition last =
              request.getEntriesCount() == 0
                  ? LogPosition.of(TermIndex.valueOf(request.getPreviousLog()))
                  : LogPosition.of(request.getEntriesList().getLast());
          withholdUntilSynced(last.index());
          acknowledged = acknowledged.max(last);
        }
        return reply;
      } finally {
        appendLock.unlock();
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  /// The most advanced entry that a leader has been told is synced here.
  LogPosition acknowledged() {
    return acknowledged;
  }

  /// Never blocks. A replica that has restarted knows of no leader until an append has reached it,
  /// so a heartbeat cannot hide that its disk was rolled back.
  public boolean accept(GroupHeartbeat heartbeat, boolean leaderOverloaded) {
    contact.noteHeartbeat(heartbeat.term(), leaderOverloaded);
    return division.getInfo().getCurrentTerm() == heartbeat.term()
        && division.getInfo().getLeaderId() != null
        && division.getRaftLog().getLastCommittedIndex() >= heartbeat.commitIndex()
        && RatisInternals.postponeElection(division);
  }

  LeaderContact contact() {
    return contact;
  }

  /// If heartbeats from live leaders have recently been late, waits longer before an election.
  void postponeElectionIfLeadersAreSlow() {
    Duration grace =
        adaptiveTimeout.stretch(Timing.Raft.HEARTBEAT_PERIOD).minus(Timing.Raft.HEARTBEAT_PERIOD);
    if (contact
        .silence(division.getInfo().getCurrentTerm())
        .filter(silence -> silence.compareTo(grace) < 0)
        .isPresent()) {
      RatisInternals.postponeElection(division);
    }
  }

  /// Guard 3: no acknowledgement before the sync. Ratis acknowledges an entry that it already has
  /// in memory, synced or not.
  private void withholdUntilSynced(long index) throws PeerRefusedException {
    if (division.getRaftLog().getFlushIndex() < index) {
      throw new PeerRefusedException("entry %d is not synced yet".formatted(index));
    }
  }

  /// Ratis forgets every change of members from the first entry on, even if it keeps the entries.
  private AppendEntriesRequestProto withoutStoredEntries(AppendEntriesRequestProto request) {
    List<LogEntryProto> entries = request.getEntriesList();
    int stored = 0;
    while (stored < entries.size()
        && division.getRaftLog().contains(TermIndex.valueOf(entries.get(stored)))) {
      stored++;
    }
    return stored == 0
        ? request
        : request.toBuilder()
            .setPreviousLog(TermIndex.valueOf(entries.get(stored - 1)).toProto())
            .clearEntries()
            .addAllEntries(entries.subList(stored, entries.size()))
            .build();
  }

  /// When entries replace others, Ratis notes their changes of members and then forgets them with
  /// the old entries. So those go in twice, and the first time they are not yet committed.
  private AppendEntriesReplyProto appendNew(AppendEntriesRequestProto request)
      throws IOException, InterruptedException {
    if (request.getEntriesCount() > 0
        && request.getEntries(0).getIndex() < division.getRaftLog().getNextIndex()) {
      passToRatis(request.toBuilder().setLeaderCommit(0).build());
    }
    return passToRatis(request);
  }

  private AppendEntriesReplyProto passToRatis(AppendEntriesRequestProto request)
      throws IOException, InterruptedException {
    try {
      return division
          .getRaftServer()
          .appendEntriesAsync(request)
          .get(Timing.Raft.LOG_SYNC_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (TimeoutException e) {
      adapter.fail("the log was not synced in " + Timing.Raft.LOG_SYNC_TIMEOUT, e);
      throw new IOException(e);
    }
  }

  /// A member that Ratis started during a joint change doesn't vote until a leader has called it,
  /// and the election may need its vote. This passes it an empty append, which commits nothing, in
  /// place of that call.
  void enableVoting() throws IOException {
    RaftPeerId leader =
        Objects.requireNonNullElse(division.getInfo().getLeaderId(), division.getId());
    var header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(leader.toByteString())
            .setReplyId(division.getId().toByteString())
            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(adapter.replicaDir().id()));
    append(
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(header)
            .setLeaderTerm(division.getInfo().getCurrentTerm())
            .setPreviousLog(adapter.checkpoint().position().toRatis().toProto())
            .build());
  }
}
