package depot.lab.model;

import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelNode.Role;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One replica, or the witness, in the [QuorumModel].
final class QuorumNode {
  /// @param commit the length of the log that it has applied
  record Disk(int term, @Nullable NodeName vote, ModelLog log, int commit, StartVector starts) {
    static final Disk EMPTY = new Disk(0, null, ModelLog.EMPTY, 0, StartVector.NONE);
  }

  /// A vote, or the acknowledgment of a log of this length.
  record Reply(int start, int length) {}

  final NodeName name;
  Role role = Role.WAITING;

  /// Counts its stops. A reply to an earlier run reaches nobody.
  int run;

  // On its disk.
  int term;
  @Nullable NodeName vote;
  ModelLog log = ModelLog.EMPTY;
  int commit;
  StartVector starts = StartVector.NONE;
  Disk backup = Disk.EMPTY;

  /// Its disk was found empty, and it has not passed a start since.
  boolean incomplete;

  /// The term of the latest seal that its starts have read.
  int sealTerm;

  // In the memory of its process.
  int start;
  boolean hasRun;

  // As a candidate, and then as the leader of that term.
  final Map<NodeName, Reply> replies = new EnumMap<>(NodeName.class);
  int readyLength;

  /// As the leader, it has synced this much of its log in order to count itself.
  int syncedLength;

  /// The fenced member, if the catalog has let it elect and commit without that one.
  @Nullable NodeName permit;

  /// Whether the catalog must record what that permit commits.
  boolean tracked;

  /// Of the latest permit, even one that it has given up.
  int permitEpoch;

  /// The fence may be lifted once this much is committed. Otherwise 0.
  int liftLength;

  // While it waits.
  final Map<NodeName, Disk> answers = new EnumMap<>(NodeName.class);
  @Nullable QuorumRecord record;

  /// For the checks alone: what had been acknowledged when its disk was put back or emptied.
  @Nullable ModelLog owed;

  QuorumNode(NodeName name) {
    this.name = name;
  }

  Disk disk() {
    return new Disk(term, vote, log, commit, starts);
  }

  void load(Disk disk) {
    term = disk.term();
    vote = disk.vote();
    log = disk.log();
    commit = disk.commit();
    starts = disk.starts();
  }

  boolean running() {
    return up() && role != Role.WAITING;
  }

  boolean up() {
    return role != Role.DOWN;
  }

  boolean ready() {
    return role == Role.LEADER && commit >= readyLength;
  }

  /// Whether it leads a committed list.
  boolean settled() {
    return ready() && log.previous.isEmpty() && commit >= log.listLength;
  }

  ModelLog committed() {
    return log.prefix(commit);
  }

  void replaceLog(ModelLog other) {
    require(other.contains(committed()), "an applied entry was replaced");
    log = other;
  }

  void become(Role next) {
    role = next;
    replies.clear();
    answers.clear();
    record = null;
    permit = null;
    permitEpoch = 0;
    syncedLength = 0;
    liftLength = 0;
  }

  void follow(int leaderTerm) {
    if (leaderTerm > term) {
      term = leaderTerm;
      vote = null;
    }
    become(Role.FOLLOWER);
  }

  /// It has caught up, or is no member.
  void repaired() {
    owed = null;
    incomplete = false;
  }

  /// Stops Raft. The process goes on.
  void stop() {
    become(Role.WAITING);
    run++;
  }

  /// Begins a start, which is numbered above any that it knows of.
  void startAnew() {
    stop();
    hasRun = false;
    starts = starts.next(name, run);
    start = starts.of(name);
  }

  /// Returns false if it had to start anew, because an earlier start took a higher number.
  boolean learn(StartVector others) {
    starts = starts.merged(others);
    boolean latest = starts.of(name) == start;
    if (!latest) {
      startAnew();
    }
    return latest;
  }
}
