package depot.lab.model;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// One replica in the [GroupModel].
final class ModelNode {
  enum Role {
    DOWN,
    LOST,
    WAITING,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /// @param checkpoint the length of the log that has been trimmed
  /// @param promised the marker file that a promise leaves
  record Disk(int term, @Nullable NodeName vote, ModelLog log, int checkpoint, boolean promised) {
    static final Disk EMPTY = new Disk(0, null, ModelLog.EMPTY, 0, false);
  }

  /// What a starting replica hears from a peer.
  record Answer(Disk disk, boolean running) {}

  final NodeName name;
  Role role = Role.WAITING;

  /// Counts its stops. A reply to an earlier run reaches nobody.
  int run;

  // On its disk.
  int term;
  @Nullable NodeName vote;
  ModelLog log = ModelLog.EMPTY;
  int checkpoint;
  boolean promised;
  Disk backup = Disk.EMPTY;

  // In the memory of its process.
  @Nullable NodeName ignored;
  int epoch;
  ModelLog floor = ModelLog.EMPTY;
  boolean hasRun;
  boolean rebuildUndecided;
  int commit;

  // As a candidate or a leader.
  final Set<NodeName> votes = EnumSet.noneOf(NodeName.class);
  final Map<NodeName, Integer> match = new EnumMap<>(NodeName.class);
  int readyLength;
  int fenceLength;
  boolean awaitsPromise;
  boolean changingMembers;

  // While it waits.
  final Map<NodeName, Answer> answers = new EnumMap<>(NodeName.class);
  @Nullable ModelRecord record;
  @Nullable NodeName waived;

  /// While it is lost: whether its disk was sound.
  boolean mayReturn;

  /// For the checks alone: what had been acknowledged when its disk was put back or emptied.
  @Nullable ModelLog owed;

  ModelNode(NodeName name) {
    this.name = name;
  }

  Disk disk() {
    return new Disk(term, vote, log, checkpoint, promised);
  }

  void load(Disk disk) {
    term = disk.term();
    vote = disk.vote();
    log = disk.log();
    checkpoint = disk.checkpoint();
    promised = disk.promised();
  }

  boolean running() {
    return role == Role.FOLLOWER || role == Role.CANDIDATE || role == Role.LEADER;
  }

  boolean up() {
    return role != Role.DOWN && role != Role.LOST;
  }

  boolean ready() {
    return role == Role.LEADER && commit >= readyLength;
  }

  /// Whether it leads a committed list.
  boolean settled() {
    return ready() && log.previous.isEmpty() && commit >= log.listLength;
  }

  void become(Role next) {
    role = next;
    votes.clear();
    match.clear();
    answers.clear();
    record = null;
    waived = null;
    readyLength = 0;
    fenceLength = 0;
    awaitsPromise = false;
    changingMembers = false;
  }

  void follow(int leaderTerm) {
    if (leaderTerm > term) {
      term = leaderTerm;
      vote = null;
    }
    become(Role.FOLLOWER);
  }

  /// Stops Raft. The process goes on.
  void stop() {
    become(Role.WAITING);
    run++;
    commit = checkpoint;
  }

  void crash(Disk left) {
    load(left);
    stop();
    role = Role.DOWN;
    ignored = null;
    epoch = -1;
    floor = ModelLog.EMPTY;
    hasRun = false;
    rebuildUndecided = false;
  }
}
