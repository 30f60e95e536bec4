package depot.raft.ratis;

import depot.raft.LogReport;
import depot.raft.RaftMember;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.recovery.RecoveryTarget;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import depot.raft.transport.AppendedStarts;
import depot.store.DurableFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;

/// One run of a replica inside Ratis, from passing the `RestartGate` until it stops.
///
/// Every call goes to this run's own division. Ratis's server would pass a late one to the next
/// run.
public final class RunningReplica {

  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_DRAIN_POLLS = 250;

  /// @param syncedIndex the last entry that this run may have acknowledged
  /// @param confirmed the most advanced entry that this run is known to have acknowledged or
  ///   applied
  /// @param logChecked whether the run passed [RunningReplica#requireLogMatches]
  public record FinalState(long term, long syncedIndex, LogPosition confirmed, boolean logChecked) {
    /// The highest term and entry that the replica may have voted in or acknowledged. The log, read
    /// again, may end too early, or be an older one that is longer. The term of the last synced
    /// entry is then not known, but is at most the replica's own.
    ///
    /// @param atStart the same, from before this run
    public RecoveryTarget target(RecoveryTarget atStart, LogPosition last) {
      if (!logChecked && last.term() > atStart.entry().term()) {
        // A sole member needs no votes. It has led, and its new entries hide those that were lost.
        return new RecoveryTarget(term, new LogPosition(last.term(), last.index() + 1));
      }
      LogPosition known = confirmed.max(atStart.entry());
      boolean intact = last.index() >= syncedIndex && !last.precedes(known);
      return new RecoveryTarget(
          Math.max(term, atStart.term()),
          intact ? last : known.max(new LogPosition(term, syncedIndex)));
    }
  }

  private final SharedRatisServer ratisServer;
  private final RatisStateMachineAdapter adapter;
  private final RaftServer.Division division;
  private final GuardedStorage storage;
  private final AppendEntriesHandler appendHandler;
  private final RatisRequests requests;
  private final Takeover takeover;

  public RunningReplica(SharedRatisServer ratisServer, RatisStateMachineAdapter adapter)
      throws IOException {
    this.ratisServer = ratisServer;
    this.adapter = adapter;
    this.division = ratisServer.start(adapter);
    RatisInternals.wakeOnlyForCommits(division);
    RatisInternals.keepBufferOfStalledWriter(division.getRaftLog());
    RatisInternals.closeWithoutAwaitingEviction(division.getRaftLog());
    this.storage =
        RatisInternals.guardFiles(division.getRaftLog(), adapter.replicaDir().termFile());
    this.appendHandler =
        new AppendEntriesHandler(division, adapter, ratisServer.peerClient.adaptiveTimeout());
    this.requests = new RatisRequests(ratisServer, division, this::leader);
    this.takeover = new Takeover(this, division, appendHandler.contact(), ratisServer.peerClient);
  }

  /// Ratis reads the files for itself, and takes a missing end of the log for a torn write. The
  /// replica asks for no vote until this has passed.
  ///
  /// @throws IOException if it has found less than was there when they were last checked
  public void requireLogMatches(RecoveryTarget checked) throws IOException {
    LogPosition last = checked.entry();
    if (division.getInfo().getCurrentTerm() < checked.term()
        || adapter.members().index() > members().index()
        || !(last.equals(adapter.checkpoint().position()) || log().contains(last.toRatis()))) {
      throw new IOException(
          "the term, the members or the log in %s was damaged during the start"
              .formatted(adapter.replicaDir().log()));
    }
    adapter.markLogChecked();
    ratisServer.takeoverTimer.add(takeover);
  }

  public RatisStateMachineAdapter adapter() {
    return adapter;
  }

  public RatisRequests requests() {
    return requests;
  }

  public AppendEntriesHandler appendHandler() {
    return appendHandler;
  }

  public Takeover takeover() {
    return takeover;
  }

  /// Whether this replica has promised to ignore a peer. It never blocks.
  public boolean ignores(String peerId) {
    return adapter.ignores(peerId);
  }

  /// See [Replica#readLocally].
  public <R> Optional<Replica.Reading<R>> readLocally(Supplier<Optional<R>> reader) {
    Optional<Boolean> witnessed =
        adapter
            .threeDisks()
            .witness()
            .map(it ->
                new SurvivorCheck(this, division, ratisServer.peerClient.starts(), it).passes());
    if (!witnessed.orElse(true)) {
      return Optional.empty();
    }
    return adapter.whileIdle(() -> {
      // A promise that holds at either end of the reading counts.
      var ignored = new TreeSet<>(ignoredMembers());
      LogPosition last = lastEntry();
      GroupMembers latest = appendHandler.members();
      ignored.addAll(ignoredMembers());
      var report =
          new LogReport(
              ratisServer.self.id(),
              last.index(),
              adapter.getLastAppliedTermIndex().getIndex(),
              latest.current().stream().map(RaftMember::id).toList(),
              latest.index(),
              !latest.previous().isEmpty(),
              List.copyOf(ignored),
              Optional.of(ratisServer.peerClient.starts().ofAll(latest.current())),
              Optional.of(last.term()),
              witnessed);
      return reader.get().map(value -> new Replica.Reading<>(report, value));
    });
  }

  private List<String> ignoredMembers() {
    return members().everyone().stream().map(RaftMember::id).filter(this::ignores).toList();
  }

  /// @throws IllegalStateException if the log has closed
  LogPosition lastEntry() {
    TermIndex entry = log().getLastEntryTermIndex();
    return entry == null ? adapter.checkpoint().position() : LogPosition.of(entry);
  }

  /// The end of its log, unless it may be joining or leaving.
  public Optional<LogPosition> lastEntryIfSettled() {
    boolean settled = isSettled(ratisServer.self.id());
    LogPosition last = lastEntry();
    return Optional.of(last).filter(_ -> settled && isSettled(ratisServer.self.id()));
  }

  /// See [Voters#isSettled].
  public boolean isSettled(String id) {
    return Voters.of(appendHandler.members(), log()).filter(it -> it.isSettled(id)).isPresent();
  }

  /// Call it now and then. Never blocks.
  public void reviewSilentMembers() {
    if (marks()
        .filter(it -> it.review(ratisServer.peerClient.adaptiveTimeout().fenceAfter()))
        .isPresent()) {
      var _ = requests.submitNoOp();
    }
  }

  /// Present while it leads a group that has a witness.
  private Optional<MarkSender> marks() {
    return adapter
        .threeDisks()
        .witness()
        .filter(_ -> requests.leading())
        .flatMap(_ -> adapter.quorumIn(division.getInfo().getCurrentTerm()))
        .map(CommitQuorum::marks);
  }

  public RaftLog log() {
    return division.getRaftLog();
  }

  public GroupMembers members() {
    return GroupMembers.of(division.getRaftConf());
  }

  /// Whether it is in the latest list of members, or [is needed][Voters#neededLeaver] to commit
  /// that.
  public boolean isVoter() {
    return members().includes(ratisServer.self.id()) || isNeededLeaver();
  }

  private boolean isNeededLeaver() {
    return Voters.neededLeaver(division, adapter.threeDisks())
        .filter(it -> it.id().equals(ratisServer.self.id()))
        .isPresent();
  }

  public boolean alive() {
    return division.getInfo().isAlive() && log().isOpened();
  }

  public RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    ElectionTimeout.Attempt attempt = adapter.voteGate().timeout().begin();
    RequestVoteRequestProto passed = isNeededLeaver() ? withOneMoreEntry(request) : request;
    RequestVoteReplyProto reply = ((RaftServerProtocol) division).requestVote(passed);
    if (!request.getPreVote()) {
      // Ratis has renamed its vote into place, but syncs no directory.
      DurableFiles.sync(adapter.replicaDir().log());
      if (reply.getServerReply().getSuccess()) {
        requireVoteStored(request);
        if (!passed.equals(request)
            && LogPosition.of(TermIndex.valueOf(request.getCandidateLastEntry()))
                .precedes(lastEntry())) {
          throw new IOException("the candidate's log is behind this one");
        }
        adapter.voteGate().timeout().noteGranted(attempt);
        return AppendedStarts.addTo(reply, membersAndSelf(), ratisServer.peerClient.starts());
      }
    }
    return reply;
  }

  /// Outside its own list, Ratis votes only for a log that is ahead. A leaver must also vote for an
  /// equal one, so the caller compares the logs itself, once the new term is stored.
  private static RequestVoteRequestProto withOneMoreEntry(RequestVoteRequestProto request) {
    RequestVoteRequestProto.Builder copy = request.toBuilder();
    copy.getCandidateLastEntryBuilder().setIndex(request.getCandidateLastEntry().getIndex() + 1);
    return copy.build();
  }

  public AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    AppendEntriesReplyProto reply = adapter.threeDisks().follow(request, appendHandler);
    return ratisServer.twoMachines.addMachineTo(
        AppendedStarts.addTo(reply, membersAndSelf(), ratisServer.peerClient.starts()));
  }

  /// Everyone whose reply may be counted together with this replica's.
  private List<RaftMember> membersAndSelf() throws IOException {
    Voters voters =
        Voters.of(division).orElseThrow(() -> new IOException("its list of members can't be read"));
    return Stream.concat(voters.everyone(), Stream.of(ratisServer.self)).toList();
  }

  /// A stalled election takes no lock, so it can make Ratis store a vote for this replica in place
  /// of the one that it grants.
  private void requireVoteStored(RequestVoteRequestProto request) throws IOException {
    RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    RaftStorageMetadata granted =
        RaftStorageMetadata.valueOf(request.getCandidateTerm(), candidate);
    if (!storage.getMetadata().equals(granted)) {
      throw new IOException("the vote %s is not stored".formatted(granted));
    }
  }

  public StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return ((RaftServerProtocol) division).startLeaderElection(request);
  }

  public DiskCheck diskCheck() {
    return new DiskCheck(adapter, log());
  }

  /// The entry is read first, so that the term and the members are at least as new.
  ///
  /// @throws IllegalStateException if the log has closed or can't be read, or its members are not
  ///   known
  public PeerState peerState() {
    LogPosition last = lastEntry();
    long applied = adapter.getLastAppliedTermIndex().getIndex();
    GroupMembers committed = adapter.members();
    GroupMembers latest = appendHandler.members();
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
    return PeerState.holding(
        term, last, last, committed, changes, lastCommand, true, adapter.threeDisks().isOn());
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
      adapter.fail("the log can't be read at " + index, e);
      throw new IllegalStateException(e);
    }
  }

  public Optional<RaftMember> leader() {
    RaftPeerId id = division.getInfo().getLeaderId();
    if (id == null || (id.equals(division.getId()) && !division.getInfo().isLeaderReady())) {
      return Optional.empty();
    }
    return members().find(id.toString()).map(ratisServer.peerClient::located);
  }

  /// Whether it has a leader. With a witness, it does not count itself while most members are
  /// silent.
  public boolean isLed() {
    return leader().isPresent()
        && (marks().isEmpty()
            || adapter.hearsMajority(ratisServer.peerClient.adaptiveTimeout().fenceAfter()));
  }

  /// The term is read first, so that a leader's is never later than the one in which it led.
  public ReplicaStatus status() {
    long term = division.getInfo().getCurrentTerm();
    boolean leading = division.getInfo().isLeaderReady();
    List<RaftMember> members =
        members().everyone().stream().map(ratisServer.peerClient::located).toList();
    var followers = new ArrayList<ReplicaStatus.Follower>();
    for (RaftMember member : members) {
      LogSender sender = adapter.senders().get(member.id());
      if (leading && sender != null) {
        boolean holdsCommitted = log().getLastCommittedIndex() <= sender.acknowledgedIndex();
        long lag = log().getFlushIndex() - sender.acknowledgedIndex();
        followers.add(
            new ReplicaStatus.Follower(
                member,
                Math.max(0, lag),
                sender.timeSinceContact(),
                sender.isFollowerSlow(),
                Optional.of(holdsCommitted),
                Optional.of(sender.acknowledgedIndex())));
      }
    }
    return new ReplicaStatus(
        leading ? ReplicaStatus.Phase.LEADING : ReplicaStatus.Phase.FOLLOWING,
        marks().flatMap(MarkSender::describe).orElseGet(this::describeSharedMachine),
        leader(),
        members,
        term,
        division.getInfo().getLastAppliedIndex(),
        followers);
  }

  private String describeSharedMachine() {
    return adapter.senders().values().stream()
        .filter(LogSender::isFollowerOnLeadersMachine)
        .map(LogSender::peer)
        .sorted()
        .findFirst()
        .map(peer -> peer + " is on this machine too, so each write needs a replica on another")
        .orElse("");
  }

  public RatisWatchdog newWatchdog() {
    return new RatisWatchdog(
        division, adapter, appendHandler, requests, ratisServer.peerClient.adaptiveTimeout());
  }

  public FinalState stop() {
    ratisServer.takeoverTimer.remove(takeover);
    requests.close();
    adapter.stop();
    // Ratis closes safely only once its threads have run out of entries.
    int steps = 0;
    do {
      Uninterruptibles.sleepUninterruptibly(DRAIN_POLL_INTERVAL);
    } while (alive()
        && division.getInfo().getLastAppliedIndex() < log().getLastCommittedIndex()
        && ++steps < MAX_DRAIN_POLLS);
    ratisServer.stop(adapter.replicaDir());
    adapter.end();
    storage.endRun();
    return new FinalState(
        division.getInfo().getCurrentTerm(),
        log().getFlushIndex(),
        appendHandler.acknowledged().max(LogPosition.of(adapter.getLastAppliedTermIndex())),
        adapter.logChecked());
  }

  /// After [#stop], waits until this run can change no file again. On a hung disk that is never.
  public void awaitWrites() throws InterruptedException {
    storage.awaitWrites();
  }
}
