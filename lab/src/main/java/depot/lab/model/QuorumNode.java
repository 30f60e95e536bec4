package depot.lab.model;

import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelNode.Role;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// One replica, or the witness, in the [QuorumModel].
final class QuorumNode {
  /// @param commit the length of the log that it has applied
  /// @param trimmed the length of the log that its checkpoint has replaced
  /// @param leftAt what the group had committed when this node deleted its replica
  record Disk(
      int term,
      @Nullable NodeName vote,
      ModelLog log,
      int commit,
      StartVector starts,
      boolean switched,
      int trimmed,
      ModelLog leftAt) {
    static final Disk EMPTY = ofFirstTerm(ModelLog.EMPTY);

    static Disk ofFirstTerm(ModelLog log) {
      return new Disk(
          log.term, NodeName.A, log, log.length, StartVector.NONE, false, 0, ModelLog.EMPTY);
    }

    Set<NodeName> voters() {
      return log.voters(trimmed);
    }
  }

  /// A vote, or the acknowledgment of a log of this length.
  record Reply(int start, int length, boolean switched) {}

  final NodeName name;
  Role role = Role.WAITING;

  /// Counts its stops. A reply to an earlier run reaches nobody.
  int run;

  // On its disk.
  int term;
  @Nullable NodeName vote;
  ModelLog log = ModelLog.EMPTY;
  int commit;
  int trimmed;
  ModelLog leftAt = ModelLog.EMPTY;
  StartVector starts = StartVector.NONE;
  Disk backup = Disk.EMPTY;

  /// Only under [Weakening#ANY_NODE_WITNESSES].
  ModelLog witnessed = ModelLog.EMPTY;

  /// Its disk was found empty, and it has not passed a start since.
  boolean incomplete;

  /// It knows that the group has switched to quorums of three disks.
  boolean switched;

  // In the memory of its process.
  int start;
  boolean hasRun;

  /// It has lost files since it last ran, under the same start.
  boolean lostFiles;

  boolean sealRequested;

  /// The latest term that it has led in this run.
  int ledTerm;

  // As a follower: how much its leader has said that it has synced, and under which start.
  ModelLog syncedByLeader = ModelLog.EMPTY;
  @Nullable NodeName syncedBy;
  int syncedAs;

  // As a candidate, and then as the leader of that term.
  final Map<NodeName, Reply> replies = new EnumMap<>(NodeName.class);
  int readyLength;

  /// As the leader, it has synced this much of its log in order to count itself.
  int syncedLength;

  boolean hasWitnessVote;

  /// Of its latest mark.
  int serial;

  @Nullable NodeName wantsToOmit;

  /// The member that the catalog has let it omit, with no mark for each commit.
  @Nullable NodeName permit;

  // While it waits.
  final Map<NodeName, Disk> answers = new EnumMap<>(NodeName.class);
  @Nullable QuorumRecord record;

  /// The group had not been founded when it read that record.
  boolean sawUnfounded;

  /// For the checks alone: what had been acknowledged when its disk was put back or emptied.
  @Nullable ModelLog owed;

  QuorumNode(NodeName name) {
    this.name = name;
  }

  Disk disk() {
    return new Disk(term, vote, log, commit, starts, switched, trimmed, leftAt);
  }

  void load(Disk disk) {
    term = disk.term();
    vote = disk.vote();
    log = disk.log();
    commit = disk.commit();
    starts = disk.starts();
    switched = disk.switched();
    trimmed = disk.trimmed();
    leftAt = disk.leftAt();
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

  /// One that has applied no command gives way to another founding.
  void replaceLog(ModelLog other) {
    if (committed().commands == 0) {
      commit = Math.min(commit, log.sharedWith(other).length);
      trimmed = Math.min(trimmed, commit);
    }
    require(other.contains(committed()), "an applied entry was replaced");
    log = other;
  }

  void become(Role next) {
    role = next;
    replies.clear();
    answers.clear();
    record = null;
    sawUnfounded = false;
    permit = null;
    wantsToOmit = null;
    hasWitnessVote = false;
    serial = 0;
    syncedLength = 0;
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
    ledTerm = 0;
    syncedBy = null;
  }

  /// Begins a start, which is numbered above any that it knows of.
  void startAnew() {
    stop();
    hasRun = false;
    lostFiles = false;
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
