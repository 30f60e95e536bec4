package depot.lab.model;

import static depot.lab.model.Model.now;
import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelNode.Answer;
import depot.lab.model.ModelNode.Disk;
import depot.lab.model.ModelNode.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One Raft group as Ratis runs it, with joint changes of members, and what depot adds: the restart
/// gate, fencing, rebuilding from one survivor, and pins without a leader.
///
/// A call and its reply take one step. Acting on replies (winning, committing) is a later step, so
/// they can be arbitrarily late. Requests can be delayed and repeated. The catalog is a
/// linearizable register with stale copies. One disk at a time may be put back or emptied. There is
/// no time: a pause is a node that takes no step.
final class GroupModel implements Model {
  /// One replica's answer to a pin.
  ///
  /// @param required the commands that had been acknowledged when the pin began
  private record PinAnswer(
      NodeName node, ModelLog log, int applied, @Nullable NodeName ignored, int required) {}

  final List<ModelNode> nodes;

  /// The catalog's own group has no record, and so is never fenced.
  final boolean isCatalog;

  private final Weakening weakening;
  private final List<ModelRecord> records = new ArrayList<>(List.of(ModelRecord.FIRST));
  private final DelayedMessages delayed = new DelayedMessages();
  private ModelLog acknowledged;
  private @Nullable PinAnswer pin;
  private @Nullable NodeName formerlyLost;

  /// A leads the first `members` of `count` nodes. Their backups date from the founding.
  GroupModel(Weakening weakening, int members, int count, boolean isCatalog) {
    this.weakening = weakening;
    this.isCatalog = isCatalog;
    nodes = Arrays.stream(NodeName.values()).limit(count).map(ModelNode::new).toList();
    Set<NodeName> founders = names(node -> node.name.ordinal() < members);
    ModelLog founding = ModelLog.EMPTY.withList(1, founders, Set.of());
    acknowledged = founding.withCommand(1);
    for (ModelNode node : nodes.subList(0, members)) {
      node.backup = new Disk(1, NodeName.A, founding, 1, false);
      node.load(new Disk(1, NodeName.A, acknowledged, 1, false));
      node.commit = acknowledged.length;
      node.role = node.name == NodeName.A ? Role.LEADER : Role.FOLLOWER;
      node.hasRun = true;
    }
  }

  boolean is(Weakening other) {
    return weakening == other;
  }

  ModelLog acknowledged() {
    return acknowledged;
  }

  ModelRecord record() {
    return records.getLast();
  }

  ModelNode node(NodeName name) {
    return nodes.get(name.ordinal());
  }

  Set<NodeName> names(Predicate<ModelNode> test) {
    Set<NodeName> names = EnumSet.noneOf(NodeName.class);
    for (ModelNode node : nodes) {
      if (test.test(node)) {
        names.add(node.name);
      }
    }
    return names;
  }

  @Override
  public void checkProgress() {
    ProgressCheck.run(this);
  }

  @Override
  public boolean take(ModelStep step) {
    ModelNode x = node(step.node());
    ModelNode y = node(step.peer());
    int number = step.peer().ordinal();
    boolean leads = x.role == Role.LEADER && !x.equals(y);
    boolean stands = x.role == Role.CANDIDATE && !x.equals(y);
    boolean waits = x.role == Role.WAITING;
    boolean taken =
        switch (step.action()) {
          case CAMPAIGN -> campaign(x);
          case REQUEST_VOTE -> stands && now(voteRequest(x, y));
          case WIN -> win(x);
          case WRITE -> x.ready() && now(() -> x.log = x.log.withCommand(x.term));
          case APPEND -> leads && now(append(x, y, x.log));
          case APPEND_ONE ->
              leads && now(append(x, y, x.log.prefix(x.log.sharedWith(y.log).length + 1)));
          case COMMIT -> commit(x);
          case CHECKPOINT -> checkpoint(x);
          case BEGIN_CHANGE -> beginChange(x);
          case ADD_OR_REMOVE -> addOrRemove(x, y);
          case DELAY_VOTE -> stands && delayed.add(voteRequest(x, y));
          case DELAY_APPEND -> leads && delayed.add(append(x, y, x.log));
          case DELAY_PROMISE -> leads && x.awaitsPromise && delayed.add(promiseRequest(x, y));
          case DELIVER -> delayed.deliver(number);
          case DELIVER_AND_REPEAT -> delayed.deliverAndRepeat(number);
          case CRASH -> x.up() && now(() -> x.crash(x.disk()));
          case CRASH_LOSING_TAIL -> crashLosingTail(x);
          case CRASH_TO_OLD_DISK -> crashTo(x, x.backup);
          case CRASH_TO_EMPTY_DISK -> crashTo(x, Disk.EMPTY);
          case BACK_UP -> now(() -> x.backup = x.disk());
          case RESTART_IN_PROCESS -> restartInProcess(x);
          case DECLARE_LOST -> declareLost(x);
          case ACTIVATE -> activate(x);
          case ROLL_BACK_CATALOG -> is(Weakening.CATALOG_ROLLS_BACK) && records.add(cached(number));
          case START -> x.role == Role.DOWN && now(() -> x.become(Role.WAITING));
          case ASK_CATALOG -> waits && !isCatalog && now(() -> askCatalog(x, number));
          case ASK_PEER -> waits && askPeer(x, y);
          case COPY_CHECKPOINT -> waits && copyCheckpoint(x, y);
          case COPY_AS_OUTSIDER -> waits && copyAsOutsider(x, y);
          case END_WAIT -> waits && endWait(x);
          case PROPOSE_FENCE -> leads && proposeFence(x, y);
          case REQUEST_PROMISE -> leads && x.awaitsPromise && now(promiseRequest(x, y));
          case LIFT_FENCE -> !is(Weakening.NOBODY_LIFTS_A_FENCE) && records.add(record().lifted());
          case READ_RECORD -> x.running() && now(() -> learn(x, record()));
          case READ_CACHED_RECORD -> x.running() && now(() -> learn(x, cached(number)));
          case REBUILD -> rebuild(x);
          case BEGIN_PIN -> x.running() && now(() -> pin = pinAnswer(x));
          case DELAY_VOTE_REPLY,
              DELAY_APPEND_REPLY,
              LOSE_FILES,
              COPY_PART,
              REPORT_MEMBERS,
              DELETE_REPLICA,
              GIVE_UP,
              SYNC,
              SWITCH_RULE ->
              false;
          case ASK_WITNESS, DELAY_WITNESS, DELAY_WITNESS_REPLY, MARK_TAIL, OMIT -> false;
        };
    if (taken) {
      checkPins();
    }
    return taken;
  }

  void loseDelayedMessages() {
    delayed.clear();
  }

  // Raft.

  private static boolean campaign(ModelNode x) {
    if (!x.running() || x.role == Role.LEADER || !x.log.members.contains(x.name)) {
      return false;
    }
    x.become(Role.CANDIDATE);
    x.term++;
    x.vote = x.name;
    x.votes.add(x.name);
    return true;
  }

  /// A request that passes the filter now may stall behind it, and be handled after a promise.
  private Runnable request(ModelNode x, ModelNode y, Runnable handler) {
    boolean passed = y.ignored != x.name || is(Weakening.REQUESTS_ARE_NOT_FILTERED);
    return () -> {
      if (y.running() && (passed || y.ignored != x.name)) {
        handler.run();
      }
    };
  }

  private boolean countsReply(ModelNode x, ModelNode y, int run, int term, Role role) {
    return x.run == run
        && x.term == term
        && x.role == role
        && (x.ignored != y.name || is(Weakening.REPLIES_ARE_NOT_FILTERED));
  }

  private Runnable voteRequest(ModelNode x, ModelNode y) {
    int run = x.run;
    int term = x.term;
    ModelLog log = x.log;
    return request(
        x,
        y,
        () -> {
          if (!y.log.members.contains(x.name) || term < y.term) {
            return;
          }
          if (term > y.term) {
            y.follow(term);
          }
          if ((y.vote == null || y.vote == x.name) && !log.precedes(y.log)) {
            y.vote = x.name;
            if (countsReply(x, y, run, term, Role.CANDIDATE)) {
              x.votes.add(y.name);
            }
          }
        });
  }

  /// Ratis begins a term with the new list alone, even if the joint one is not committed.
  private static boolean win(ModelNode x) {
    if (x.role != Role.CANDIDATE || !x.log.isMajority(x.votes)) {
      return false;
    }
    x.become(Role.LEADER);
    x.log = x.log.withList(x.term, x.log.members, Set.of());
    x.readyLength = x.log.length;
    return true;
  }

  /// A follower that needs trimmed entries stops, to copy a checkpoint.
  private Runnable append(ModelNode x, ModelNode y, ModelLog sent) {
    int run = x.run;
    int term = x.term;
    int commit = Math.min(x.commit, sent.length);
    int trimmed = x.checkpoint;
    return request(
        x,
        y,
        () -> {
          if (term < y.term) {
            return;
          }
          y.follow(term);
          if (sent.sharedWith(y.log).length < Math.min(trimmed, sent.length)) {
            y.stop();
            return;
          }
          if (!y.log.contains(sent)) {
            replaceLog(y, sent);
          }
          y.commit = Math.max(y.commit, commit);
          if (countsReply(x, y, run, term, Role.LEADER)) {
            x.match.merge(y.name, sent.length, Math::max);
          }
        });
  }

  private void replaceLog(ModelNode x, ModelLog log) {
    int shared = x.log.sharedWith(log).length;
    require(shared >= x.checkpoint || anyLost(), "a checkpoint holds an entry that was replaced");
    x.checkpoint = Math.min(x.checkpoint, shared);
    x.commit = Math.min(x.commit, shared);
    x.log = log;
  }

  private boolean commit(ModelNode x) {
    int length = x.role == Role.LEADER ? x.log.length : 0;
    while (length > x.commit && !x.log.isMajority(holdersOf(x, length))) {
      length--;
    }
    if (length <= x.commit || length < x.readyLength) {
      return false;
    }
    x.commit = length;
    ModelLog committed = x.log.prefix(length);
    require(
        committed.contains(acknowledged) || acknowledged.contains(committed),
        "a committed entry was replaced");
    acknowledged = committed.length > acknowledged.length ? committed : acknowledged;
    if (!x.log.previous.isEmpty() && length >= x.log.listLength) {
      x.log = x.log.withList(x.term, x.log.members, Set.of());
    }
    if (x.fenceLength > 0 && length >= x.fenceLength) {
      x.fenceLength = 0;
      sendFence(x);
    }
    return true;
  }

  private Set<NodeName> holdersOf(ModelNode leader, int length) {
    return names(node -> node.equals(leader) || leader.match.getOrDefault(node.name, 0) >= length);
  }

  private boolean checkpoint(ModelNode x) {
    int length = is(Weakening.CHECKPOINT_HOLDS_UNCOMMITTED_ENTRIES) ? x.log.length : x.commit;
    return x.running() && length > x.checkpoint && now(() -> x.checkpoint = length);
  }

  private boolean beginChange(ModelNode x) {
    if (!x.settled() || x.changingMembers) {
      return false;
    }
    if (!is(Weakening.MEMBERS_CHANGE_UNDER_A_FENCE)) {
      records.add(record().lifted());
      learn(x, record());
    }
    x.changingMembers = x.running();
    return true;
  }

  private boolean addOrRemove(ModelNode x, ModelNode y) {
    Set<NodeName> members = x.log.members;
    int fewest = is(Weakening.SHRINKS_TO_TWO) ? 2 : 3;
    if (!x.changingMembers
        || x.equals(y)
        || (members.contains(y.name) ? members.size() <= fewest : !y.running())) {
      return false;
    }
    x.changingMembers = false;
    x.match.remove(y.name);
    x.log = x.log.withList(x.term, names(it -> members.contains(it.name) != it.equals(y)), members);
    return true;
  }

  // Faults.

  /// A leader sends its entries before it syncs them, but syncs them before it commits.
  private static boolean crashLosingTail(ModelNode x) {
    int synced = Math.max(Math.max(x.commit, x.checkpoint), x.readyLength - 1);
    if (x.role != Role.LEADER || x.log.length <= synced) {
      return false;
    }
    x.log = x.log.prefix(synced);
    x.crash(x.disk());
    return true;
  }

  private boolean crashTo(ModelNode x, Disk disk) {
    if (!x.up() || nodes.stream().anyMatch(node -> !node.equals(x) && node.owed != null)) {
      return false;
    }
    x.crash(disk);
    x.owed = acknowledged;
    acceptDeclaredRisk();
    return true;
  }

  private boolean restartInProcess(ModelNode x) {
    if (!x.running()) {
      return false;
    }
    x.stop();
    if (is(Weakening.RESTART_IN_PROCESS_FORGETS_PROMISE)) {
      x.ignored = null;
    }
    return true;
  }

  /// Only in a group that has no spare node, and so always has the same members.
  private boolean declareLost(ModelNode x) {
    if (x.role != Role.DOWN || nodes.size() > 3 || anyLost()) {
      return false;
    }
    x.become(Role.LOST);
    x.mayReturn = x.owed == null;
    x.owed = null;
    delayed.clear();
    acceptDeclaredRisk();
    return true;
  }

  /// Only a node that has nothing which the operator gave up. Replicas that are waiting do not hear
  /// of the activation, and may still skip it.
  private boolean activate(ModelNode x) {
    boolean knowsMore =
        !acknowledged.contains(x.log)
            || nodes.stream()
                .anyMatch(it -> !it.equals(x) && (it.owed != null || it.term < x.term));
    if (x.role != Role.LOST || !x.mayReturn || knowsMore) {
      return false;
    }
    x.become(Role.DOWN);
    nodes.stream().filter(it -> it.role == Role.WAITING).forEach(it -> it.waived = x.name);
    formerlyLost = x.name;
    return true;
  }

  private boolean skips(ModelNode x, ModelNode peer) {
    return peer.role == Role.LOST
        || x.waived == peer.name
        || (formerlyLost == peer.name && is(Weakening.LOSS_OUTLIVES_ACTIVATION));
  }

  boolean anyLost() {
    return nodes.stream().anyMatch(node -> node.role == Role.LOST);
  }

  /// What only the lost node and a faulty disk held may be gone, as the operator has accepted.
  private void acceptDeclaredRisk() {
    if (!anyLost()) {
      return;
    }
    acknowledged =
        nodes.stream()
            .filter(node -> node.role != Role.LOST)
            .map(node -> acknowledged.sharedWith(node.log))
            .max(Comparator.comparingInt(log -> log.length))
            .orElseThrow();
    pin = null;
    for (ModelNode node : nodes) {
      node.answers.clear();
      node.owed = node.owed == null ? null : acknowledged.sharedWith(node.owed);
    }
  }

  // Starts.

  private ModelRecord cached(int age) {
    return records.get(Math.max(0, records.size() - 1 - age));
  }

  /// Only the first question of a start raises the epoch. Answers from before it no longer count.
  private void askCatalog(ModelNode x, int cacheAge) {
    if (x.record == null && !is(Weakening.START_KEEPS_EPOCH)) {
      records.add(record().raised());
    }
    ModelRecord read = cached(is(Weakening.START_READS_CACHED_RECORD) ? cacheAge : 0);
    x.record = read;
    x.floor = read.floor();
    x.answers.clear();
    if (x.log.precedes(read.floor()) && x.log.contains(read.seed())) {
      replaceLog(x, read.floor());
    }
  }

  /// A node that holds nothing says nothing about the group.
  private static boolean askPeer(ModelNode x, ModelNode y) {
    if (x.equals(y) || !y.up() || y.log.length == 0) {
      return false;
    }
    x.answers.put(y.name, new Answer(y.disk(), y.running()));
    return true;
  }

  /// The first half of a copy, after which the replica may crash.
  private boolean copyCheckpoint(ModelNode x, ModelNode y) {
    ModelLog checkpoint = y.log.prefix(y.checkpoint);
    if (!y.up() || !x.log.precedes(checkpoint) || !heardEnough(x)) {
      return false;
    }
    replaceLog(x, checkpoint);
    x.checkpoint = checkpoint.length;
    return true;
  }

  /// A replica that is not a voter copies from a running one without waiting for the others.
  private boolean copyAsOutsider(ModelNode x, ModelNode y) {
    if (!y.running() || !x.log.precedes(y.log) || y.log.voters(y.checkpoint).contains(x.name)) {
      return false;
    }
    replaceLog(x, y.log);
    x.checkpoint = Math.max(x.checkpoint, y.checkpoint);
    x.answers.clear();
    return true;
  }

  /// Of two equal logs, the one with the later checkpoint knows more to be committed.
  private static Disk mostAdvanced(ModelNode x) {
    return Stream.concat(Stream.of(x.disk()), x.answers.values().stream().map(Answer::disk))
        .max(
            Comparator.comparingInt((Disk disk) -> disk.log().term)
                .thenComparingInt(disk -> disk.log().length)
                .thenComparingInt(Disk::checkpoint))
        .orElseThrow();
  }

  private boolean needsRecord(ModelNode x) {
    if (x.hasRun) {
      return x.rebuildUndecided && !is(Weakening.REBUILD_RESUMES_WITHOUT_CATALOG);
    }
    boolean promised =
        x.promised || x.answers.values().stream().anyMatch(it -> it.disk().promised());
    return (promised && !is(Weakening.START_IGNORES_PROMISES))
        || (nodes.stream().anyMatch(it -> skips(x, it))
            && !isCatalog
            && !is(Weakening.START_OMITS_CATALOG_BESIDE_LOST));
  }

  /// The restart gate.
  private boolean heardEnough(ModelNode x) {
    Disk best = mostAdvanced(x);
    if (best.log().length == 0 || (x.record == null && needsRecord(x))) {
      return false;
    }
    if (x.hasRun || (is(Weakening.START_HEARS_ANY_ONE_PEER) && !x.answers.isEmpty())) {
      return true;
    }
    Set<NodeName> voters =
        best.log()
            .voters(
                is(Weakening.START_TRUSTS_UNCOMMITTED_LIST)
                    ? best.log().length
                    : best.checkpoint());
    Set<NodeName> heard = names(it -> x.answers.containsKey(it.name) || skips(x, it));
    if (!voters.contains(x.name) && best.log().isMajority(heard)) {
      return true;
    }
    heard.add(x.name);
    return heard.containsAll(voters)
        || (x.record != null && fenceEndsWait(x, x.record))
        || (is(Weakening.TWO_OF_FOUR_VOUCH) && twoOfFourVouch(x));
  }

  /// Two run in the term of their last entry, on a list of four that a command has followed.
  private static boolean twoOfFourVouch(ModelNode x) {
    return x.answers.size() == 2
        && x.answers.values().stream()
            .allMatch(answer -> {
              ModelLog log = answer.disk().log();
              return answer.running()
                  && answer.disk().term() == log.term
                  && log.members.size() == 4
                  && log.members.containsAll(x.answers.keySet())
                  && log.previous.isEmpty()
                  && log.listLength < log.length;
            });
  }

  private boolean fenceEndsWait(ModelNode x, ModelRecord record) {
    Stream<Answer> ofHolders =
        record.holders().stream().filter(x.answers::containsKey).map(x.answers::get);
    if (record.fenced() == x.name) {
      return ofHolders.anyMatch(Answer::running);
    }
    return record.holders().contains(x.name)
        && (ofHolders.findAny().isPresent()
            || (anyLost() && is(Weakening.START_SKIPS_FENCED_BESIDE_LOST)));
  }

  private boolean endWait(ModelNode x) {
    Disk best = mostAdvanced(x);
    boolean belongs =
        best.log().voters(best.log().length).contains(x.name)
            || x.answers.values().stream().anyMatch(Answer::running);
    // Peers wait for a member whose removal is not yet committed, so it must hold a log.
    boolean awaited =
        best.log().voters(best.checkpoint()).contains(x.name)
            && !is(Weakening.LEAVING_MEMBER_NEVER_COPIES);
    if (!heardEnough(x) || best.log().precedes(x.floor) || !(belongs || awaited)) {
      return false;
    }
    replaceLog(x, best.log());
    x.checkpoint = Math.max(x.checkpoint, best.checkpoint());
    x.commit = x.checkpoint;
    if (!belongs) {
      return true;
    }
    x.answers.values().forEach(it -> x.term = Math.max(x.term, it.disk().term()));
    x.term = Math.max(x.term, x.log.term);
    x.vote = x.name;
    require(
        x.owed == null || x.log.contains(x.owed) || !x.log.members.contains(x.name),
        "a replica with a faulty disk ran before it had caught up");
    x.owed = null;
    if (x.record != null) {
      learn(x, x.record);
    }
    x.hasRun = true;
    x.rebuildUndecided = false;
    x.become(Role.FOLLOWER);
    return true;
  }

  // Fencing.

  /// A promise ends only with a later epoch. A replica that a rebuild has left behind stops
  /// instead.
  private void learn(ModelNode x, ModelRecord record) {
    if (x.log.precedes(record.floor()) && !is(Weakening.REPLACED_HOLDER_DROPS_ITS_PROMISE)) {
      x.floor = x.floor.precedes(record.floor()) ? record.floor() : x.floor;
      x.stop();
    } else if (record.epoch() > x.epoch) {
      promise(x, record.fenced() == x.name ? null : record.fenced(), record.epoch());
    }
  }

  private void promise(ModelNode x, @Nullable NodeName peer, int epoch) {
    x.ignored = peer;
    x.epoch = epoch;
    x.promised = peer != null && !is(Weakening.PROMISE_IS_NOT_SYNCED);
    x.awaitsPromise = false;
    x.fenceLength = 0;
  }

  /// A later epoch does not replace a promise here, since the request does not tell of a rebuild.
  private boolean mayPromise(ModelNode x, NodeName peer, int epoch) {
    return epoch >= x.epoch
        && (x.ignored == null || x.ignored == peer)
        && (!x.changingMembers || is(Weakening.PROMISES_DURING_A_CHANGE));
  }

  private boolean proposeFence(ModelNode x, ModelNode y) {
    ModelRecord read = record();
    if (isCatalog
        || !x.settled()
        || x.log.members.size() != 3
        || !x.log.members.contains(y.name)
        || x.log.precedes(read.floor())
        || read.fenced() != null
        || !mayPromise(x, y.name, read.epoch())) {
      return false;
    }
    promise(x, y.name, read.epoch());
    x.awaitsPromise = true;
    return true;
  }

  private Runnable promiseRequest(ModelNode x, ModelNode y) {
    int run = x.run;
    int epoch = x.epoch;
    NodeName peer = x.ignored;
    boolean isHolder = x.log.members.contains(y.name) && y.name != peer;
    return () -> {
      if (peer == null || !isHolder || !y.running() || !mayPromise(y, peer, epoch)) {
        return;
      }
      if (!is(Weakening.FOLLOWER_DOES_NOT_PROMISE)) {
        promise(y, peer, epoch);
      }
      if (x.run == run && x.awaitsPromise && x.epoch == epoch) {
        x.awaitsPromise = false;
        if (is(Weakening.NO_ENTRY_AFTER_PROMISES)) {
          sendFence(x);
        } else {
          x.log = x.log.withCommand(x.term);
          x.fenceLength = x.log.length;
        }
      }
    };
  }

  private void sendFence(ModelNode x) {
    int epoch = x.epoch;
    NodeName peer = x.ignored;
    Set<NodeName> holders = names(it -> x.log.members.contains(it.name) && it.name != peer);
    delayed.add(() -> {
      if (record().epoch() == epoch) {
        records.add(record().fencing(peer, holders));
      }
    });
  }

  // Rebuilding.

  /// The survivor stops, and asks the catalog to continue its log with two new members.
  private boolean rebuild(ModelNode x) {
    ModelRecord read = record();
    boolean survivor =
        (x.running() || (x.up() && is(Weakening.REBUILD_BY_A_WAITING_HOLDER)))
            && (read.holders().contains(x.name)
                || (read.fenced() == x.name && is(Weakening.REBUILD_BY_THE_FENCED_REPLICA)));
    Set<NodeName> members =
        names(it ->
            it.equals(x)
                || (it.name != read.fenced()
                    && !read.holders().contains(it.name)
                    && it.up()
                    && !it.log.precedes(x.log)));
    if (!survivor || members.size() != 3) {
      return false;
    }
    ModelLog seed = is(Weakening.REBUILD_FROM_COMMITTED_PREFIX) ? x.log.prefix(x.commit) : x.log;
    int term = is(Weakening.REBUILD_KEEPS_THE_TERM) ? seed.term : x.term + 1;
    ModelLog floor = seed.withList(term, members, Set.of()).withCommand(term);
    x.stop();
    x.rebuildUndecided = true;
    return delayed.add(() -> {
      if (record().epoch() == read.epoch()) {
        require(seed.contains(acknowledged), "a rebuild lost an acknowledged entry");
        records.add(new ModelRecord(read.epoch() + 1, null, Set.of(), seed, floor));
      }
    });
  }

  // Pins without a leader.

  private PinAnswer pinAnswer(ModelNode x) {
    return new PinAnswer(x.name, x.log, x.commit, x.ignored, acknowledged.commands);
  }

  /// Every pair that could answer now, and an earlier answer with every present one.
  private void checkPins() {
    List<PinAnswer> answers =
        nodes.stream().filter(ModelNode::running).map(this::pinAnswer).toList();
    for (PinAnswer second : answers) {
      answers.forEach(first -> checkPin(first, second));
      if (pin != null) {
        checkPin(pin, second);
      }
    }
  }

  private void checkPin(PinAnswer first, PinAnswer second) {
    PinAnswer ahead = first.applied >= second.applied ? first : second;
    if (first.node == second.node || ahead.log.commands >= first.required) {
      return;
    }
    Set<NodeName> members = first.log.members;
    boolean accepted =
        members.equals(second.log.members)
            && first.log.previous.isEmpty()
            && second.log.previous.isEmpty()
            && ahead.applied >= Math.max(first.log.length, second.log.length)
            && (members.size() == 3
                || (members.size() == 4 && is(Weakening.PIN_ACCEPTS_FOUR_MEMBERS)))
            && (members.containsAll(List.of(first.node, second.node))
                || is(Weakening.PIN_ACCEPTS_NON_MEMBER))
            && ((first.ignored != second.node && second.ignored != first.node)
                || is(Weakening.PIN_IGNORES_PROMISES));
    require(!accepted, "a pin omitted an acknowledged entry");
  }
}
