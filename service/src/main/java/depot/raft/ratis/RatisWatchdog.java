package depot.raft.ratis;

import depot.raft.AdaptiveTimeout;
import depot.raft.RaftMember;
import depot.raft.storage.GroupMembers;
import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;

/// Gets Ratis out of the states that it would not leave by itself.
public final class RatisWatchdog {
  /// Ratis checks its majority only when idle, so a leader that can't hear would stay under load.
  private static final Duration LONELINESS = Duration.ofSeconds(3);

  private static final Duration STUCK = Duration.ofSeconds(5);

  /// A pause of the process makes one look seem late, but not this many.
  private static final int STUCK_LOOKS = 5;

  private final RaftServer.Division division;
  private final RatisStateMachineAdapter applier;
  private final AppendHandler intake;
  private final RatisRequests requests;
  private final AdaptiveTimeout tempo;
  private long progress;
  private long progressAtNanos = System.nanoTime();
  private int looksWithoutProgress;

  RatisWatchdog(
      RaftServer.Division division,
      RatisStateMachineAdapter applier,
      AppendHandler intake,
      RatisRequests requests,
      AdaptiveTimeout tempo) {
    this.division = division;
    this.applier = applier;
    this.intake = intake;
    this.requests = requests;
    this.tempo = tempo;
  }

  /// @throws IOException if only starting over can help
  public void tend() throws IOException {
    keepTempo();
    GroupMembers members = GroupMembers.of(division.getRaftConf());
    if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING
        && members.includes(division.getId().toString())) {
      intake.awaken();
    }
    // A starting peer waits for former members until a command follows their removal.
    if (requests.leading()
        && members.previous().isEmpty()
        && members.index() <= division.getRaftLog().getLastCommittedIndex()
        && members.index() == division.getRaftLog().getNextIndex() - 1) {
      var _ = requests.submitNoOp();
    }
    boolean leader = division.getInfo().isLeader();
    if (leader && !members.majority(this::present)) {
      resign();
    }
    if (stuck(division.getInfo().isCandidate() || (leader && members.majority(this::ahead)))) {
      RaftLog log = division.getRaftLog();
      if (!leader || log.getFlushIndex() > log.getLastCommittedIndex()) {
        throw new IOException("stuck as " + division.getInfo().getCurrentRole());
      }
      // Its own disk is the slow one, and Ratis commits nothing without the leader's copy.
      resign();
    }
  }

  private void keepTempo() {
    intake.bearWithLeader();
    // A follower has borne with its leader already, and may take two timeouts more to miss it.
    boolean led = division.getInfo().isFollower() && division.getInfo().getLeaderId() != null;
    Duration usual = RatisSettings.MAX_ELECTION_TIMEOUT;
    Duration timeout = led ? usual : tempo.stretch(usual);
    if (timeout.toMillis() != division.properties().maxRpcTimeoutMs()) {
      RatisInternals.setMaxElectionTimeout(division, timeout);
      RatisSettings.hurryFirstElections(division.getRaftServer().getProperties(), timeout);
    }
  }

  private void resign() {
    applier.feeders().values().forEach(LogSender::resign);
  }

  private boolean present(RaftMember member) {
    LogSender feeder = applier.feeders().get(member.id());
    return feeder == null || feeder.absence().compareTo(tempo.stretch(LONELINESS)) < 0;
  }

  /// Whether a member has an entry that the leader could commit next.
  private boolean ahead(RaftMember member) {
    RaftLog log = division.getRaftLog();
    LogSender feeder = applier.feeders().get(member.id());
    long match = feeder == null ? log.getNextIndex() - 1 : feeder.getFollower().getMatchIndex();
    return division.getInfo().isLeaderReady() && match > log.getLastCommittedIndex();
  }

  /// A candidate asks for votes, and a leader commits what a majority has, unless the thread that
  /// does it has died. One failed write of the term, on a full disk, ends an election that way.
  private boolean stuck(boolean progressDue) {
    long now = applier.voteRequests().get() + division.getRaftLog().getLastCommittedIndex();
    if (!progressDue || now != progress) {
      progress = now;
      progressAtNanos = System.nanoTime();
      looksWithoutProgress = 0;
    }
    return ++looksWithoutProgress > STUCK_LOOKS
        && System.nanoTime() - progressAtNanos > tempo.stretch(STUCK).toNanos();
  }
}
