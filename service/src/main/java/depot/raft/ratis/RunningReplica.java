package depot.raft.ratis;

import depot.raft.RaftMember;
import depot.raft.ReplicaStatus;
import depot.raft.recovery.RecoveryTarget;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import depot.store.DurableFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;

/// One run of a replica inside Ratis, from passing the gate until it stops.
public final class RunningReplica {

  private static final Duration DRAIN_STEP = Duration.ofMillis(20);
  private static final int MAX_DRAIN_STEPS = 250;

  /// @param syncedIndex the last entry that this run may have acknowledged
  /// @param confirmed the most advanced entry that this run is known to have acknowledged or
  ///   applied
  public record Ending(long term, long syncedIndex, LogPosition confirmed) {
    /// The most that was promised. The log, read again, may end too early, or be an older one that
    /// is longer. The term of the last synced entry is then not known, but is at most the replica's
    /// own.
    ///
    /// @param atStart what had been promised before this run
    public RecoveryTarget floor(RecoveryTarget atStart, LogPosition last) {
      LogPosition known = confirmed.max(atStart.entry());
      boolean intact = last.index() >= syncedIndex && !last.precedes(known);
      return new RecoveryTarget(
          Math.max(term, atStart.term()),
          intact ? last : known.max(new LogPosition(term, syncedIndex)));
    }
  }

  private final SharedRatisServer engine;
  private final RatisStateMachineAdapter applier;
  private final RaftServer.Division division;
  private final AppendHandler intake;
  private final RatisRequests requests;

  public RunningReplica(SharedRatisServer engine, RatisStateMachineAdapter applier)
      throws IOException {
    this.engine = engine;
    this.applier = applier;
    this.division = engine.start(applier);
    RatisInternals.wakeOnlyForCommits(division);
    this.intake = new AppendHandler(division, applier, engine.dialer.tempo());
    this.requests = new RatisRequests(engine, division, this::leader);
  }

  /// Ratis reads the files for itself, and takes a missing end of the log for a torn write.
  ///
  /// @throws IOException if it has found less than was there when they were last checked
  public void requireLoaded(RecoveryTarget checked) throws IOException {
    LogPosition last = checked.entry();
    if (division.getInfo().getCurrentTerm() < checked.term()
        || !(last.equals(applier.checkpoint().position()) || log().contains(last.toRatis()))) {
      throw new IOException(
          "the term or the log in %s was damaged during the start".formatted(applier.home().log()));
    }
  }

  public RatisStateMachineAdapter applier() {
    return applier;
  }

  public RatisRequests requests() {
    return requests;
  }

  public AppendHandler intake() {
    return intake;
  }

  public RaftLog log() {
    return division.getRaftLog();
  }

  public GroupMembers members() {
    return GroupMembers.of(division.getRaftConf());
  }

  public boolean alive() {
    return division.getInfo().isAlive() && log().isOpened();
  }

  public RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    RequestVoteReplyProto reply = division.getRaftServer().requestVote(request);
    if (!request.getPreVote()) {
      // Ratis has renamed its vote into place, but syncs no directory.
      DurableFiles.sync(applier.home().log());
    }
    return reply;
  }

  public StartLeaderElectionReplyProto takeOver(StartLeaderElectionRequestProto request)
      throws IOException {
    return division.getRaftServer().startLeaderElection(request);
  }

  public DiskCheck diskCheck() {
    return new DiskCheck(applier, log());
  }

  /// The entry is read first, so that the term and the members are at least as new.
  ///
  /// @throws IllegalStateException if the log has closed or can't be read
  public PeerState standing() {
    TermIndex entry = log().getLastEntryTermIndex();
    LogPosition last = entry == null ? applier.checkpoint().position() : LogPosition.of(entry);
    long applied = applier.getLastAppliedTermIndex().getIndex();
    GroupMembers committed = applier.members();
    GroupMembers latest = members();
    var changes = new ArrayList<GroupMembers>();
    long lastCommand = -1;
    if (latest.index() > committed.index()) {
      for (LogEntryHeader header : headersFrom(applied + 1)) {
        if (header.getLogEntryBodyCase() == LogEntryBodyCase.STATEMACHINELOGENTRY) {
          lastCommand = header.getIndex();
        } else if (header.getIndex() > committed.index() && header.getIndex() < latest.index()) {
          membersAt(header.getIndex()).ifPresent(changes::add);
        }
      }
      changes.add(latest);
    }
    long term = division.getInfo().getCurrentTerm();
    return PeerState.holding(term, last, last, committed, changes, lastCommand, true);
  }

  private LogEntryHeader[] headersFrom(long first) {
    LogEntryHeader[] headers = log().getEntries(first, Long.MAX_VALUE);
    return headers == null ? new LogEntryHeader[0] : headers;
  }

  private Optional<GroupMembers> membersAt(long index) {
    try {
      return Optional.ofNullable(log().get(index))
          .filter(LogEntryProto::hasConfigurationEntry)
          .map(entry -> GroupMembers.of(index, entry.getConfigurationEntry()));
    } catch (IOException e) {
      applier.fail("the log can't be read at " + index, e);
      throw new IllegalStateException(e);
    }
  }

  public Optional<RaftMember> leader() {
    RaftPeerId id = division.getInfo().getLeaderId();
    if (id == null || (id.equals(division.getId()) && !division.getInfo().isLeaderReady())) {
      return Optional.empty();
    }
    return members().find(id.toString()).map(engine.dialer::located);
  }

  public ReplicaStatus status() {
    boolean leading = division.getInfo().isLeaderReady();
    List<RaftMember> members = members().everyone().stream().map(engine.dialer::located).toList();
    var followers = new ArrayList<ReplicaStatus.Follower>();
    for (RaftMember member : members) {
      LogSender feeder = applier.feeders().get(member.id());
      if (leading && feeder != null) {
        long lag = log().getFlushIndex() - feeder.getFollower().getMatchIndex();
        followers.add(new ReplicaStatus.Follower(member, Math.max(0, lag), feeder.silence()));
      }
    }
    return new ReplicaStatus(
        leading ? ReplicaStatus.Phase.LEADING : ReplicaStatus.Phase.FOLLOWING,
        "",
        leader(),
        members,
        division.getInfo().getCurrentTerm(),
        division.getInfo().getLastAppliedIndex(),
        followers);
  }

  public RatisWatchdog newWatchdog() {
    return new RatisWatchdog(division, applier, intake, requests, engine.dialer.tempo());
  }

  public Ending stop() {
    requests.close();
    applier.stop();
    // Ratis closes safely only once its threads have run out of entries.
    int steps = 0;
    do {
      Uninterruptibles.sleepUninterruptibly(DRAIN_STEP);
    } while (alive()
        && division.getInfo().getLastAppliedIndex() < log().getLastCommittedIndex()
        && ++steps < MAX_DRAIN_STEPS);
    engine.stop(applier.home());
    return new Ending(
        division.getInfo().getCurrentTerm(),
        log().getFlushIndex(),
        intake.acknowledged().max(LogPosition.of(applier.getLastAppliedTermIndex())));
  }
}
