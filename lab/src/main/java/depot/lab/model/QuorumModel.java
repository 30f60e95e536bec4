package depot.lab.model;

import static depot.lab.model.Model.now;
import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelNode.Role;
import depot.lab.model.ModelStep.Action;
import depot.lab.model.QuorumNode.Disk;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/// One group under the rules of `journal/decisions/three-disks.md`. This class has the faults and
/// the invariants. The rules are in [QuorumRaft], [QuorumGate], [QuorumRegistry] and [QuorumMap].
///
/// Requests, replies and commands to the catalog can be late, repeated or lost. To a partition, the
/// catalog is a linearizable register. One disk at a time may be put back or emptied, and after the
/// switch any number may be emptied together, since that shows. Former members' disks do not count,
/// if the group has a witness or three members on the map. There is no time: a pause is a node that
/// takes no step.
final class QuorumModel implements Model {
  enum Kind {
    PARTITION,
    CATALOG
  }

  /// Copied checkpoints, activations, promises and cached records are only in the [GroupModel].
  static final Set<Action> OMITTED =
      Set.of(
          Action.COPY_CHECKPOINT,
          Action.ACTIVATE,
          Action.ROLL_BACK_CATALOG,
          Action.DELAY_PROMISE,
          Action.REQUEST_PROMISE,
          Action.READ_RECORD,
          Action.READ_CACHED_RECORD,
          Action.LIFT_FENCE,
          Action.PROPOSE_FENCE,
          Action.BEGIN_CHANGE);

  final Kind kind;
  final List<QuorumNode> nodes;
  final ModelLog founding;
  final QuorumMap map;
  final DelayedMessages delayed = new DelayedMessages();
  final QuorumRegistry registry = new QuorumRegistry(this);

  final QuorumRaft raft = new QuorumRaft(this);
  private final QuorumGate gate = new QuorumGate(this);
  private final Weakening weakening;

  /// All that a client was told is saved, or that a plan has covered.
  private ModelLog acknowledged;

  /// A loss has been recorded. Nothing is promised of the group from then on.
  private boolean missing;

  /// The members are the first of `count` nodes. If the group is founded A leads them, and their
  /// backups date from the founding.
  QuorumModel(Weakening weakening, int members, int count, Kind kind, boolean founded) {
    this.weakening = weakening;
    this.kind = kind;
    nodes = Arrays.stream(NodeName.values()).limit(count).map(QuorumNode::new).toList();
    founding = ModelLog.EMPTY.withList(1, names(node -> node.name.ordinal() < members), Set.of());
    map = new QuorumMap(this, founding.members, founded);
    acknowledged = founded ? founding.withCommand(1) : founding;
    for (QuorumNode node : nodes.subList(0, founded ? members : 0)) {
      node.backup = Disk.ofFirstTerm(founding);
      node.load(Disk.ofFirstTerm(acknowledged));
      node.role = node.name == NodeName.A ? Role.LEADER : Role.FOLLOWER;
      node.hasRun = true;
    }
  }

  boolean is(Weakening other) {
    return weakening == other;
  }

  boolean allowsTwoFaultyDisks() {
    return weakening.unweakened() == Weakening.TWO_FAULTY_DISKS;
  }

  QuorumNode node(NodeName name) {
    return nodes.get(name.ordinal());
  }

  Set<NodeName> names(Predicate<QuorumNode> test) {
    Set<NodeName> names = EnumSet.noneOf(NodeName.class);
    for (QuorumNode node : nodes) {
      if (test.test(node)) {
        names.add(node.name);
      }
    }
    return names;
  }

  ModelLog acknowledged() {
    return acknowledged;
  }

  void acknowledge(ModelLog log) {
    if (log.commands > 0 && !acknowledged.contains(log)) {
      require(log.contains(acknowledged), "a committed entry was replaced");
      acknowledged = log;
    }
  }

  boolean recordLoss() {
    // One of two faulty disks may have been repaired since it answered.
    require(
        names(it -> it.owed != null).size() > 1 || allowsTwoFaultyDisks(),
        "one fault was recorded as a loss");
    missing = true;
    return true;
  }

  /// Until its founding is recorded, a group takes no command and keeps its members and its rules.
  boolean isOpen() {
    return map.isFounded() || is(Weakening.COMMANDS_PRECEDE_THE_FOUNDING);
  }

  @Override
  public void checkProgress() {
    if (!missing && !allowsTwoFaultyDisks() && map.lost().isEmpty() && acknowledged.commands > 0) {
      new Outages(this).checkProgress();
    }
  }

  @Override
  public boolean take(ModelStep step) {
    if (missing || map.lost().contains(step.node())) {
      return false;
    }
    QuorumNode x = node(step.node());
    QuorumNode y = node(step.peer());
    boolean leads = x.role == Role.LEADER && !x.equals(y);
    boolean stands = x.role == Role.CANDIDATE && !x.equals(y);
    boolean waits = x.role == Role.WAITING;
    boolean witnessed = kind == Kind.PARTITION && x.switched;
    boolean taken =
        switch (step.action()) {
          case CAMPAIGN -> raft.campaign(x);
          case REQUEST_VOTE -> stands && now(raft.voteRequest(x, y, Runnable::run));
          case DELAY_VOTE -> stands && delayed.add(raft.voteRequest(x, y, Runnable::run));
          case DELAY_VOTE_REPLY -> stands && now(raft.voteRequest(x, y, delayed::add));
          case WIN -> raft.win(x);
          case WRITE -> isOpen() && x.ready() && now(() -> x.log = x.log.withCommand(x.term));
          case APPEND -> leads && now(raft.append(x, y, x.log, Runnable::run));
          case APPEND_ONE -> leads && now(raft.append(x, y, oneMore(x, y), Runnable::run));
          case DELAY_APPEND -> leads && delayed.add(raft.append(x, y, x.log, Runnable::run));
          case DELAY_APPEND_REPLY -> leads && now(raft.append(x, y, x.log, delayed::add));
          case COMMIT -> raft.commit(x) || raft.commitWithSpare(x, y);
          case SYNC -> x.role == Role.LEADER && now(() -> x.syncedLength = x.log.length);
          case LOSE_FILES -> x.running() && loseFiles(x);
          case COPY_PART -> waits && gate.copyPart(x, y);
          case ADD_OR_REMOVE -> isOpen() && leads && raft.addOrRemove(x, y);
          case SWITCH_RULE -> isOpen() && raft.switchRule(x);
          case DELIVER -> delayed.deliver(step.peer().ordinal());
          case DELIVER_AND_REPEAT -> delayed.deliverAndRepeat(step.peer().ordinal());
          case CRASH -> x.up() && crash(x, x.disk());
          case CRASH_LOSING_TAIL -> crashLosingTail(x);
          case CRASH_TO_OLD_DISK -> crashTo(x, x.backup);
          case CRASH_TO_EMPTY_DISK -> crashTo(x, Disk.EMPTY);
          case BACK_UP -> now(() -> x.backup = x.disk());
          case RESTART_IN_PROCESS -> x.running() && now(x::stop);
          case START -> !x.up() && now(x::startAnew);
          case ASK_CATALOG -> waits && kind == Kind.PARTITION && now(() -> gate.askCatalog(x));
          case ASK_PEER -> waits && gate.askPeer(x, y);
          case COPY_AS_OUTSIDER -> waits && gate.copy(x, y);
          case END_WAIT -> waits && gate.endWait(x);
          case ASK_WITNESS -> witnessed && askWitness(x, Runnable::run, Runnable::run);
          case DELAY_WITNESS -> witnessed && askWitness(x, delayed::add, Runnable::run);
          case DELAY_WITNESS_REPLY -> witnessed && askWitness(x, Runnable::run, delayed::add);
          case OMIT ->
              witnessed
                  && x.role == Role.LEADER
                  && now(() -> x.wantsToOmit = leads ? y.name : null);
          case REBUILD -> registry.seal(x);
          case MARK_TAIL -> witnessed && registry.markTail(x);
          case BEGIN_PIN -> registry.applyMark(x);
          case PROPOSE_FENCE, LIFT_FENCE -> false;
          case CHECKPOINT -> x.running() && now(() -> x.trimmed = x.commit);
          case REPORT_MEMBERS -> map.report(x);
          case DELETE_REPLICA -> map.deleteReplica(x, y);
          case DECLARE_LOST -> map.declareLost(x);
          case GIVE_UP -> registry.giveUp(x);
          case COPY_CHECKPOINT, ACTIVATE, ROLL_BACK_CATALOG -> false;
          case DELAY_PROMISE, REQUEST_PROMISE, READ_RECORD, READ_CACHED_RECORD, BEGIN_CHANGE ->
              false;
        };
    for (QuorumNode node : nodes) {
      require(
          !taken
              || missing
              || !registry.vouches(node)
              || node.log.precedes(registry.record().mark())
              || lengthToPin(node) >= acknowledged.length,
          "a plan from one survivor would omit an acknowledged entry");
    }
    return taken;
  }

  private static ModelLog oneMore(QuorumNode leader, QuorumNode follower) {
    return leader.log.prefix(leader.log.sharedWith(follower.log).length + 1);
  }

  private boolean askWitness(QuorumNode x, Executor requests, Executor replies) {
    return x.role == Role.CANDIDATE
        ? now(() -> requests.execute(registry.vote(x, replies)))
        : raft.mark(x, requests, replies);
  }

  /// What a survivor must have applied before it pins. A former leader knows what it has committed.
  private int lengthToPin(QuorumNode x) {
    boolean ledLastTerm = x.ledTerm == x.log.term && x.committed().term == x.log.term;
    return Math.max(ledLastTerm ? x.commit : x.log.length, registry.record().mark().length);
  }

  private boolean crash(QuorumNode x, Disk left) {
    x.load(left);
    if (is(Weakening.STARTS_ARE_NOT_SYNCED)) {
      x.starts = x.starts.only(x.name);
    }
    x.stop();
    x.role = Role.DOWN;
    x.hasRun = false;
    x.sealRequested = false;
    return true;
  }

  /// A leader sends its entries before it syncs them, but syncs them before it commits.
  private boolean crashLosingTail(QuorumNode x) {
    int synced = Math.max(Math.max(x.commit, x.syncedLength), x.readyLength - 1);
    if (x.role != Role.LEADER || x.log.length <= synced) {
      return false;
    }
    x.log = x.log.prefix(synced);
    return crash(x, x.disk());
  }

  private boolean crashTo(QuorumNode x, Disk disk) {
    boolean offTheMap = map.recordsMoves() && acknowledged.voters(0).equals(map.members());
    // Disks from before the switch do not know that there is a witness to ask.
    if (((registry.record().adopted() && disk.switched()) || offTheMap) && hasLeft(x)) {
      return crash(x, disk);
    }
    boolean empty = disk.log().length == 0;
    if (names(it -> !it.equals(x) && it.owed != null && !(empty && it.incomplete)).size()
        > (allowsTwoFaultyDisks() ? 1 : 0)) {
      return false;
    }
    x.owed = acknowledged;
    x.incomplete = empty;

    return crash(x, disk);
  }

  /// Whether it is a voter in no log that may yet be committed.
  boolean hasLeft(QuorumNode x) {
    return !acknowledged.voters(0).contains(x.name)
        && nodes.stream()
            .noneMatch(it -> !it.log.precedes(acknowledged) && it.log.voters(0).contains(x.name));
  }

  /// The replica's files are put back, and it starts again in the same process.
  private boolean loseFiles(QuorumNode x) {
    StartVector starts = x.starts;
    boolean sealRequested = x.sealRequested;
    if (!crashTo(x, x.backup)) {
      return false;
    }
    x.starts = starts;
    x.stop();
    x.lostFiles = true;
    x.sealRequested = sealRequested;
    return true;
  }
}
