package depot.lab.model;

import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelNode.Role;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One replica, or the witness, in the [QuorumModel].
final class QuorumNode {
  /// @param commit the length of the log that it has applied
  record Disk(
      int term,
      @Nullable NodeName vote,
      ModelLog log,
      int commit,
      StartVector starts,
      boolean switched) {
    static final Disk EMPTY = new Disk(0, null, ModelLog.EMPTY, 0, StartVector.NONE, false);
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
  StartVector starts = StartVector.NONE;
  Disk backup = Disk.EMPTY;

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

  /// For the checks alone: what had been acknowledged when its disk was put back or emptied.
  @Nullable ModelLog owed;

  QuorumNode(NodeName name) {
    this.name = name;
  }

  Disk disk() {
    return new Disk(term, vote, log, commit, starts, switched);
  }

  void load(Disk disk) {
    term = disk.term();
    vote = disk.vote();
    log = disk.log();
    commit = disk.commit();
    starts = disk.starts();
    switched = disk.switched();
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
