package depot.raft.ratis;

import depot.raft.storage.GroupMembers;
import depot.raft.transport.PeerClient;
import depot.raft.transport.PeerMethod;
import depot.raft.transport.PeerRefusedException;
import depot.raft.transport.PeerStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A leader's thread for one follower: sends a batch of entries, waits for the reply, and repeats.
///
/// Ratis decides what is committed. This replaces its appenders, which stream snapshots themselves,
/// can't be told that a follower's disk went back, and may leave out the previous entry, whereupon
/// the follower commits an entry that nobody compared.
public final class LogSender extends LogAppenderBase {
  private static final Logger LOG = LoggerFactory.getLogger(LogSender.class);

  /// Even while the pulse is answered, the two logs are compared this often.
  private static final Duration MAX_REST = Duration.ofSeconds(20);

  /// How long a new commit index waits for an entry to travel with. To send each at once would
  /// double the appends of small batches.
  private static final Duration COMMIT_LINGER = Duration.ofMillis(100);

  private static final Duration RETRY = Duration.ofMillis(150);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(10);

  private final PeerClient dialer;
  private final HeartbeatBatcher pulse;
  private final RatisStateMachineAdapter applier;
  private final String followerId;
  private final PeerStream<AppendEntriesRequestProto, AppendEntriesReplyProto> appends;
  private final Semaphore news = new Semaphore(0);
  private volatile long heardAtNanos = System.nanoTime();
  private volatile long answeredAtNanos = System.nanoTime();
  private volatile Optional<GroupHeartbeat> beat = Optional.empty();
  private volatile boolean waiting;
  private volatile boolean roused;
  private long sentAtNanos;
  private long sentCommitIndex = -1;
  private boolean reachable;

  /// Entries are sent only once an empty append has found where the two logs agree.
  private boolean aligned;

  LogSender(
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower,
      PeerClient dialer,
      HeartbeatBatcher pulse) {
    super(division, leader, follower);
    this.dialer = dialer;
    this.pulse = pulse;
    this.applier = (RatisStateMachineAdapter) division.getStateMachine();
    this.followerId = follower.getId().toString();
    this.appends = new PeerStream<>(dialer, followerId, PeerMethod.APPEND);
    follower.setAttemptedToInstallSnapshot();
    follower.setNextIndex(division.getRaftLog().getNextIndex());
  }

  /// The time since the follower's node gave any sign that the replica is alive.
  Duration silence() {
    return Duration.ofNanos(System.nanoTime() - heardAtNanos);
  }

  /// The time since the follower last took part in Raft.
  public Duration absence() {
    return Duration.ofNanos(System.nanoTime() - answeredAtNanos);
  }

  String peer() {
    return followerId;
  }

  /// What the follower last agreed to, for the [HeartbeatBatcher] to repeat. Only while this thread
  /// waits for news or for the follower: a leader that is stuck on its own disk must fall silent.
  Optional<GroupHeartbeat> beat() {
    return waiting ? beat : Optional.empty();
  }

  /// Has an append sent at once, even if it is empty.
  public void rouse() {
    roused = true;
    news.release();
  }

  /// Ratis would give up office after one election timeout without an answer. While the follower is
  /// only slow and no call has failed, that verdict is left to the [RatisWatchdog].
  void vouchForFollower() {
    if (beat.isPresent()) {
      getFollower().updateLastRpcResponseTime();
    }
  }

  void noteAnswer() {
    heardAtNanos = answeredAtNanos = System.nanoTime();
    getFollower().updateLastRpcResponseTime();
  }

  /// Makes this leader step down, by the one means that Ratis gives an appender.
  void resign() {
    onFollowerTerm(getServer().getInfo().getCurrentTerm() + 1);
  }

  @Override
  public void run() throws InterruptedException {
    applier.feeders().put(followerId, this);
    pulse.add(this);
    try (appends) {
      while (isRunning()) {
        if (leftBehind()) {
          getLeaderState().restart(this);
          return;
        }
        reachable = exchange();
        if (reachable) {
          awaitNews();
        } else {
          aligned = false;
          beat = Optional.empty();
          Thread.sleep(RETRY);
        }
      }
    } finally {
      pulse.remove(this);
      applier.feeders().remove(followerId, this);
    }
  }

  /// A leader elected in the middle of a removal keeps the removed member's feeder, and so could
  /// never add that member again. Restarting the feeder of a non-member drops it.
  private boolean leftBehind() {
    return !getLeaderState().isFollowerBootstrapping(getFollower())
        && !GroupMembers.of(getServer().getRaftConf()).includes(followerId);
  }

  private void awaitNews() throws InterruptedException {
    Duration rest = beat.isPresent() ? MAX_REST : HeartbeatBatcher.PERIOD;
    while (isRunning() && aligned && !roused && !hasAppendEntries()) {
      boolean committedMore = getRaftLog().getLastCommittedIndex() > sentCommitIndex;
      long due = sentAtNanos + (committedMore ? COMMIT_LINGER : rest).toNanos();
      waiting = true;
      boolean told = news.tryAcquire(due - System.nanoTime(), TimeUnit.NANOSECONDS);
      waiting = false;
      if (!told) {
        break;
      }
      news.drainPermits();
    }
    roused = false;
  }

  private boolean exchange() throws InterruptedException {
    long next = getFollower().getNextIndex();
    try {
      TermIndex previous = getPrevious(next);
      if (previous == null) {
        reportOvertaken();
        return false;
      }
      send(previous, aligned ? entriesFrom(next) : List.of());
      return true;
    } catch (PeerRefusedException catchingUp) {
      heardAtNanos = System.nanoTime();
    } catch (RaftLogIOException e) {
      if (isRunning() && next >= getRaftLog().getStartIndex()) {
        applier.fail("the log can't be read at " + next, e);
      }
    } catch (IOException | RuntimeException e) {
      // Ratis would replace a failed appender by one that it never again counts as caught up.
      LOG.debug("{}: no append at {}", this, next, e);
    }
    return false;
  }

  private void reportOvertaken() throws IOException {
    // The next heartbeat learns where the follower really is.
    getFollower().setNextIndex(getRaftLog().getNextIndex());
    var summons = new PeerMethod.Summons(applier.home().group(), getServer().getId().toString());
    if (reachable) {
      dialer.call(followerId, PeerMethod.OVERTAKEN, summons, HEARTBEAT_TIMEOUT);
    }
  }

  private List<LogEntryProto> entriesFrom(long first) throws RaftLogIOException {
    var entries = new ArrayList<LogEntryProto>();
    long bytes = 0;
    for (long index = first; index < getRaftLog().getNextIndex(); index++) {
      LogEntryProto entry = getRaftLog().get(index);
      if (entry == null || (bytes += entry.getSerializedSize()) > RatisSettings.MAX_APPEND_BYTES) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  private void send(TermIndex previous, List<LogEntryProto> entries)
      throws IOException, InterruptedException {
    FollowerInfo follower = getFollower();
    AppendEntriesRequestProto request =
        getLeaderState()
            .newAppendEntriesRequestProto(follower, entries, previous, CallId.getAndIncrement());
    sentAtNanos = System.nanoTime();
    sentCommitIndex = request.getLeaderCommit();
    follower.updateLastRpcSendTime(entries.isEmpty());
    Duration patience = entries.isEmpty() ? HEARTBEAT_TIMEOUT : APPEND_TIMEOUT;
    AppendEntriesReplyProto reply = ask(request, patience);
    noteAnswer();
    switch (reply.getResult()) {
      case SUCCESS -> {
        advance(previous.getIndex() + entries.size(), reply.getNextIndex());
        // Ratis admits a newcomer only on the strength of real appends.
        beat =
            request.getInitializing()
                ? Optional.empty()
                : Optional.of(GroupHeartbeat.after(request));
      }
      // What it has committed agrees with this log, even if it has trimmed it.
      case INCONSISTENCY -> rewind(Math.max(reply.getNextIndex(), reply.getFollowerCommit() + 1));
      case NOT_LEADER -> {
        onFollowerTerm(reply.getTerm());
        throw new PeerRefusedException("it follows another, in term " + reply.getTerm());
      }
      case UNRECOGNIZED -> throw new IOException("unknown result " + reply.getResultValue());
    }
  }

  private AppendEntriesReplyProto ask(AppendEntriesRequestProto request, Duration patience)
      throws IOException, InterruptedException {
    waiting = true;
    try {
      return appends.ask(request, dialer.tempo().stretch(patience));
    } finally {
      waiting = false;
    }
  }

  private void advance(long match, long followerNext) {
    getFollower().updateMatchIndex(match);
    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    // A follower that is back has copied what it missed, which needn't be sent again.
    long next = reachable ? match + 1 : Math.min(followerNext, getRaftLog().getNextIndex());
    getFollower().setNextIndex(next);
    aligned = next == match + 1;
  }

  private void rewind(long next) throws PeerRefusedException {
    aligned = false;
    if (next <= getFollower().getMatchIndex()) {
      resignAfterDiskLoss(next);
      throw new PeerRefusedException("it has lost entries");
    }
    getFollower().setNextIndex(next);
  }

  /// Guard 4. The follower lacks entries that it acknowledged. Ratis never lowers its record of
  /// that, so this leader would count copies that are gone. The next one starts with no record.
  private void resignAfterDiskLoss(long next) {
    LOG.warn("{}: acknowledged {}, but now needs {}", this, getFollower().getMatchIndex(), next);
    resign();
  }

  @Override
  public void notifyLogAppender() {
    news.release();
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
