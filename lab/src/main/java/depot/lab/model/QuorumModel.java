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
import java.util.function.Predicate;

/// One group under the rules of `journal/decisions/three-disks.md`, which the service does not yet
/// follow. This class has the faults and the invariants. The rules are in [QuorumRaft],
/// [QuorumGate] and [QuorumRegistry].
///
/// Requests, replies and commands to the catalog can be late, repeated or lost. To a partition, the
/// catalog is a linearizable register. One disk at a time may be put back or emptied, and after the
/// switch any number may be emptied together, since that shows. There is no time: a pause is a node
/// that takes no step.
final class QuorumModel implements Model {
  enum Kind {
    PARTITION,
    CATALOG,

    /// A partition whose member D is a witness: it votes, but never leads and supplies no entries.
    WITNESSED
  }

  /// Checkpoints, declared losses, promises and cached records are only in the [GroupModel].
  static final Set<Action> OMITTED =
      Set.of(
          Action.CHECKPOINT,
          Action.COPY_CHECKPOINT,
          Action.DECLARE_LOST,
          Action.ACTIVATE,
          Action.ROLL_BACK_CATALOG,
          Action.DELAY_PROMISE,
          Action.REQUEST_PROMISE,
          Action.READ_RECORD,
          Action.READ_CACHED_RECORD,
          Action.BEGIN_CHANGE);

  final Kind kind;
  final List<QuorumNode> nodes;
  final DelayedMessages delayed = new DelayedMessages();
  final QuorumRegistry registry = new QuorumRegistry(this);

  final QuorumRaft raft = new QuorumRaft(this);
  private final QuorumGate gate = new QuorumGate(this);
  private final Weakening weakening;

  /// All that a client was told is saved, or that a plan has covered.
  private ModelLog acknowledged;

  /// A leads the first `members` of `count` nodes. Their backups date from the founding.
  QuorumModel(Weakening weakening, int members, int count, Kind kind) {
    this.weakening = weakening;
    this.kind = kind;
    nodes = Arrays.stream(NodeName.values()).limit(count).map(QuorumNode::new).toList();
    ModelLog founding =
        ModelLog.EMPTY.withList(1, names(node -> node.name.ordinal() < members), Set.of());
    acknowledged = founding.withCommand(1);
    for (QuorumNode node : nodes.subList(0, members)) {
      node.backup = new Disk(1, NodeName.A, founding, 1, StartVector.NONE);
      node.load(new Disk(1, NodeName.A, acknowledged, acknowledged.length, StartVector.NONE));
      node.role = node.name == NodeName.A ? Role.LEADER : Role.FOLLOWER;
      node.hasRun = true;
    }
  }

  boolean is(Weakening other) {
    return weakening == other;
  }

  boolean isWitness(NodeName name) {
    return kind == Kind.WITNESSED && name == NodeName.D;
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
    if (!acknowledged.contains(log)) {
      require(log.contains(acknowledged), "a committed entry was replaced");
      acknowledged = log;
    }
  }

  @Override
  public void checkProgress() {
    new Outages(this).checkProgress();
  }

  @Override
  public boolean take(ModelStep step) {
    QuorumNode x = node(step.node());
    QuorumNode y = node(step.peer());
    boolean leads = x.role == Role.LEADER && !x.equals(y);
    boolean stands = x.role == Role.CANDIDATE && !x.equals(y);
    boolean waits = x.role == Role.WAITING;
    boolean fences = (leads || stands) && kind == Kind.PARTITION && x.log.threeDisks;
    boolean taken =
        switch (step.action()) {
          case CAMPAIGN -> raft.campaign(x);
          case REQUEST_VOTE -> stands && now(raft.voteRequest(x, y, Runnable::run));
          case DELAY_VOTE -> stands && delayed.add(raft.voteRequest(x, y, Runnable::run));
          case DELAY_VOTE_REPLY -> stands && now(raft.voteRequest(x, y, delayed::add));
          case WIN -> raft.win(x);
          case WRITE -> x.ready() && now(() -> x.log = x.log.withCommand(x.term));
          case APPEND -> leads && now(raft.append(x, y, x.log, Runnable::run));
          case APPEND_ONE -> leads && now(raft.append(x, y, oneMore(x, y), Runnable::run));
          case DELAY_APPEND -> leads && delayed.add(raft.append(x, y, x.log, Runnable::run));
          case DELAY_APPEND_REPLY -> leads && now(raft.append(x, y, x.log, delayed::add));
          case COMMIT -> raft.commit(x, Runnable::run);
          case DELAY_HIGH_WATER -> raft.commit(x, delayed::add);
          case TRACK_PERMITS -> now(() -> registry.tracksPermits = !registry.tracksPermits);
          case LOSE_FILES -> x.running() && loseFiles(x);
          case DELETE_REPLICA -> waits && gate.delete(x);
          case ADD_OR_REMOVE -> leads && raft.addOrRemove(x, y);
          case SWITCH_RULE -> raft.switchRule(x);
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
          case COPY_AS_OUTSIDER -> waits && gate.copyCommitted(x, y);
          case END_WAIT -> waits && gate.endWait(x);
          case PROPOSE_FENCE -> fences && now(registry.fence(x, y, Runnable::run));
          case DELAY_FENCE -> fences && delayed.add(registry.fence(x, y, Runnable::run));
          case DELAY_PERMIT -> fences && now(registry.fence(x, y, delayed::add));
          case LIFT_FENCE -> registry.beginLift(x);
          case ADOPT -> kind == Kind.PARTITION && registry.adopt(x);
          case SEAL -> registry.seal(x, Set.of());
          case REPLACE -> !x.equals(y) && registry.seal(x, Set.of(y.name));
          case REBUILD ->
              registry.seal(x, names(it -> !it.equals(x) && x.log.members.contains(it.name)));
          case BEGIN_PIN -> plan(x);
          case CHECKPOINT, COPY_CHECKPOINT, DECLARE_LOST, ACTIVATE, ROLL_BACK_CATALOG -> false;
          case DELAY_PROMISE, REQUEST_PROMISE, READ_RECORD, READ_CACHED_RECORD, BEGIN_CHANGE ->
              false;
        };
    for (QuorumNode node : nodes) {
      require(
          !taken || !isSurvivor(node) || node.log.contains(acknowledged),
          "a plan from one survivor would omit an acknowledged entry");
    }
    return taken;
  }

  private static ModelLog oneMore(QuorumNode leader, QuorumNode follower) {
    return leader.log.prefix(leader.log.sharedWith(follower.log).length + 1);
  }

  /// Whether its log alone has every acknowledged entry.
  private boolean isSurvivor(QuorumNode x) {
    QuorumRecord record = registry.record();
    return x.running() && record.isInSync(x.name) && !x.log.precedes(record.floor());
  }

  /// A plan from one survivor. It covers the whole log, so all of that must be committed or sealed.
  private boolean plan(QuorumNode x) {
    boolean decided = x.log.length <= Math.max(x.commit, registry.record().floor().length);
    return isSurvivor(x)
        && (decided || is(Weakening.PLAN_COVERS_AN_UNSEALED_TAIL))
        && now(() -> {
          acknowledge(x.log);
          x.commit = x.log.length;
        });
  }

  private boolean crash(QuorumNode x, Disk left) {
    x.load(left);
    if (is(Weakening.STARTS_ARE_NOT_SYNCED)) {
      x.starts = x.starts.only(x.name);
    }
    x.stop();
    x.role = Role.DOWN;
    x.hasRun = false;
    return true;
  }

  /// A leader sends its entries before it syncs them, but syncs them before it commits.
  private boolean crashLosingTail(QuorumNode x) {
    int synced = Math.max(Math.max(x.commit, x.syncedLength), x.readyLength - 1);
    if (x.role != Role.LEADER || x.log.length <= synced || kind == Kind.WITNESSED) {
      return false;
    }
    x.log = x.log.prefix(synced);
    return crash(x, x.disk());
  }

  private boolean crashTo(QuorumNode x, Disk disk) {
    boolean empty = disk.log().length == 0;
    boolean switched = kind == Kind.CATALOG ? acknowledged.threeDisks : registry.record().adopted();
    if (nodes.stream()
        .anyMatch(
            it -> !it.equals(x) && it.owed != null && !(switched && empty && it.incomplete))) {
      return false;
    }
    x.owed = acknowledged;
    x.incomplete = empty;
    x.sealTerm = 0;
    return crash(x, disk);
  }

  /// The replica's files are put back, and it starts again in the same process.
  private boolean loseFiles(QuorumNode x) {
    StartVector starts = x.starts;
    if (!crashTo(x, x.backup)) {
      return false;
    }
    x.starts = starts;
    if (is(Weakening.REPAIR_KEEPS_ITS_START)) {
      x.stop();
    } else {
      x.startAnew();
    }
    return true;
  }
}
