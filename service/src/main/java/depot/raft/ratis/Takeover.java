package depot.raft.ratis;

import depot.raft.RaftMember;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.transport.PeerRefusedException;
import depot.raft.transport.ReplicationClient;
import depot.raft.transport.ReplicationMethod;
import depot.raft.transport.ReplicationMethod.TakeoverAnswer;
import depot.raft.transport.ReplicationMethod.TakeoverPoll;
import depot.runtime.Starvation;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ProtoUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Replaces one group's failed leader well before an election timeout.
///
/// A follower whose leader's heartbeat is overdue polls the other followers. If a majority of the
/// group misses the leader, the follower with the most advanced log starts an election. The poll
/// does the work of the pre-vote, which that election skips, and it also prevents a split vote. A
/// leader whose own disk is slow hands over by itself, because Ratis commits nothing without the
/// leader's copy.
///
/// Both end in an ordinary election, so a mistake here costs time and never data. Where they do not
/// apply, Ratis's own timeouts still do.
public final class Takeover {
  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

  /// An entry that the followers had synced at some time, and the leader had not.
  private record Unsynced(long index, long sinceNanos) {}

  private final RunningReplica replica;
  private final RaftServer.Division division;
  private final LeaderContact contact;
  private final ReplicationClient peerClient;
  private final String self;
  private final AtomicBoolean polling = new AtomicBoolean();

  // Only the timer uses these two.
  private Optional<Unsynced> unsynced = Optional.empty();
  private long nextHandoverNanos = System.nanoTime();

  Takeover(
      RunningReplica replica,
      RaftServer.Division division,
      LeaderContact contact,
      ReplicationClient peerClient) {
    this.replica = replica;
    this.division = division;
    this.contact = contact;
    this.peerClient = peerClient;
    this.self = division.getId().toString();
  }

  /// Never blocks. Returns the time after which it should be called again, at the latest.
  Duration check() {
    if (division.getInfo().isLeaderReady()) {
      return replica.adapter().senders().values().stream().anyMatch(LogSender::isBusy)
          ? Timing.Raft.BUSY_HEARTBEAT_PERIOD
          : Timing.Raft.HEARTBEAT_PERIOD;
    }
    long term = division.getInfo().getCurrentTerm();
    Optional<Duration> left = overdue(term).map(tolerance()::minus);
    if (left.isEmpty() || left.get().isPositive()) {
      return left.orElse(Timing.Raft.HEARTBEAT_PERIOD);
    }
    if (polling.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> standIfAgreed(term));
    }
    return Starvation.OF_PROCESS.stretch(Timing.Raft.TAKEOVER_POLL_INTERVAL);
  }

  /// Half the usual delay is enough to agree, since followers do not hear at the same moment.
  public TakeoverAnswer answer(TakeoverPoll poll) throws IOException {
    if (replica.ignores(poll.sender())) {
      throw new PeerRefusedException("%s ignores %s".formatted(self, poll.sender()));
    }
    long term = division.getInfo().getCurrentTerm();
    boolean missesLeader =
        overdue(term).filter(late -> late.compareTo(tolerance().dividedBy(2)) > 0).isPresent();
    return new TakeoverAnswer(term, missesLeader, replica.lastEntry());
  }

  /// The members that a poll would ask.
  List<String> otherFollowers() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    return leader == null || !division.getInfo().isFollower()
        ? List.of()
        : replica.members().everyone().stream()
            .map(RaftMember::id)
            .filter(id -> !id.equals(self) && !id.equals(leader.toString()) && !replica.ignores(id))
            .toList();
  }

  /// Empty if the peer gives no answer in time.
  CompletableFuture<Optional<TakeoverAnswer>> poll(String peer, Duration timeout) {
    var poll = new TakeoverPoll(replica.adapter().replicaDir().group(), self);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return Optional.of(
                peerClient.call(peer, ReplicationMethod.TAKEOVER_POLL, poll, timeout));
          } catch (IOException silent) {
            return Optional.empty();
          }
        },
        Thread::startVirtualThread);
  }

  /// Whether this follower should stand: a majority misses the leader of its term, and no follower
  /// that answered is better placed. Of equal logs, the lowest id is.
  static boolean isAgreed(String self, GroupMembers members, Map<String, TakeoverAnswer> answers) {
    TakeoverAnswer own = answers.get(self);
    if (own == null || !own.missesLeader()) {
      return false;
    }
    for (Map.Entry<String, TakeoverAnswer> other : answers.entrySet()) {
      LogPosition last = other.getValue().last();
      if (other.getValue().term() > own.term()
          || own.last().precedes(last)
          || (own.last().equals(last) && other.getKey().compareTo(self) < 0)) {
        return false;
      }
    }
    return members.includes(self)
        && members.majority(member -> {
          TakeoverAnswer answer = answers.get(member.id());
          return answer != null && answer.term() == own.term() && answer.missesLeader();
        });
  }

  private void standIfAgreed(long term) {
    try {
      var polls = new HashMap<String, CompletableFuture<Optional<TakeoverAnswer>>>();
      otherFollowers().forEach(peer -> polls.put(peer, poll(peer, tolerance())));
      var answers = new HashMap<String, TakeoverAnswer>();
      polls.forEach((peer, poll) -> poll.join().ifPresent(answer -> answers.put(peer, answer)));
      answers.keySet().removeIf(replica::ignores);
      RaftPeerId leader = division.getInfo().getLeaderId();
      TakeoverAnswer own = answer(new TakeoverPoll("", self));
      answers.put(self, own);
      if (leader != null && own.term() == term && isAgreed(self, replica.members(), answers)) {
        long heardAtNanos =
            System.nanoTime() - contact.silence(term).orElse(Duration.ZERO).toNanos();
        replica
            .adapter()
            .noteSilentLeader(
                new RatisStateMachineAdapter.SilentLeader(leader.toString(), term, heardAtNanos));
        stand(leader, own.last());
      }
    } catch (IOException | RuntimeException stopping) {
      LOG.debug("{}: no takeover", division.getMemberId(), stopping);
    } finally {
      polling.set(false);
    }
  }

  /// Sends this replica the request with which a leader hands over. Ratis refuses it if the term or
  /// the leader has changed meanwhile, or if the entry is of an earlier term.
  private void stand(RaftPeerId leader, LogPosition last) throws IOException {
    var header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(leader.toByteString())
            .setReplyId(division.getId().toByteString())
            .setRaftGroupId(
                ProtoUtils.toRaftGroupIdProtoBuilder(replica.adapter().replicaDir().id()));
    var request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(header)
            .setLeaderLastEntry(last.toRatis().toProto());
    if (replica.startElection(request.build()).getServerReply().getSuccess()) {
      LOG.info(
          "{}: a majority misses the leader, {}, last heard {} ms ago; starting an election",
          replica.adapter().replicaDir().group(),
          leader,
          contact.silence(last.term()).orElse(Duration.ZERO).toMillis());
    }
  }

  /// Whether this replica leads, and has for too long not synced an entry that a majority has.
  boolean isDiskBehind() {
    if (!division.getInfo().isLeaderReady()) {
      unsynced = Optional.empty();
      return false;
    }
    long now = System.nanoTime();
    long synced = replica.log().getFlushIndex();
    if (unsynced.isPresent() && unsynced.get().index > synced) {
      return now - unsynced.get().sinceNanos > tolerance().toNanos();
    }
    boolean followersAhead =
        replica
            .members()
            .majority(member -> {
              LogSender sender = replica.adapter().senders().get(member.id());
              return sender != null && sender.acknowledgedIndex() > synced;
            });
    unsynced = followersAhead ? Optional.of(new Unsynced(synced + 1, now)) : Optional.empty();
    return false;
  }

  /// Passes the leadership to the most advanced follower that is not slow, unless that has just
  /// been tried. Never blocks.
  void handOverIfLeading() {
    long now = System.nanoTime();
    if (division.getInfo().isLeaderReady() && now - nextHandoverNanos >= 0) {
      replica.adapter().senders().values().stream()
          .filter(sender -> sender.isFollowerFitToLead() && !replica.ignores(sender.peer()))
          .max(Comparator.comparingLong(sender -> sender.acknowledgedIndex()))
          .ifPresent(successor -> handOver(successor.peer(), now));
    }
  }

  private void handOver(String successor, long nowNanos) {
    nextHandoverNanos = nowNanos + Timing.Raft.PROGRESS_TIMEOUT.toNanos();
    // Logging may wait for the same disk.
    Thread.startVirtualThread(() -> {
      var _ = replica.requests().transferLeadership(successor);
      LOG.warn(
          "{}: this node's disk syncs more slowly than its followers'; handing over to {}",
          replica.adapter().replicaDir().group(),
          successor);
    });
  }

  /// Empty unless this replica follows a leader of that term.
  private Optional<Duration> overdue(long term) {
    return division.getInfo().isFollower() && division.getInfo().getLeaderId() != null
        ? contact.overdue(term)
        : Optional.empty();
  }

  private Duration tolerance() {
    return peerClient.adaptiveTimeout().stretchForFailover(Timing.Raft.TAKEOVER_AFTER);
  }
}
