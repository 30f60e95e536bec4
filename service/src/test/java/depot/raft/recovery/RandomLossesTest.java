package depot.raft.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.RaftMember;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The real [RestartGate], in random histories with what [RandomMovesTest] omits: elections,
/// entries that are never committed, declared losses, and disks that are too full for the map. It
/// has no fences. No replica may run with less than the committed entries that it has held, and no
/// commit may undo another.
///
/// One disk is faulty at a time, and none while the map or the group still lists a lost node.
class RandomLossesTest {
  private static final int HISTORIES = Integer.getInteger("losses.histories", 2000);
  private static final int STEPS = 1500;
  private static final long TERMS_AFTER_LOSS = 1_000_000;

  @Test
  void noCommittedEntryIsLost() {
    assertThat(
            LongStream.range(0, HISTORIES)
                .mapToObj(seed -> new History(seed, Omission.NONE).play())
                .flatMap(Optional::stream)
                .findFirst())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"THE_ENTRY_AT_WHICH_IT_LEFT, 76", "THE_STAND_INS, 506"})
  void oneIsIfARuleIsOmitted(Omission omission, long seed) {
    assertThat(new History(seed, omission).play()).isPresent();
    assertThat(new History(seed, Omission.NONE).play()).isEmpty();
  }

  enum Omission {
    NONE,
    THE_ENTRY_AT_WHICH_IT_LEFT,
    THE_STAND_INS
  }

  private enum Step {
    ELECT(20),
    LEAD(80),
    RETARGET(8),
    ATTEMPT(80),
    DISCARD(30),
    GOSSIP(20),
    SAVE_MAP(4),
    RETURN(40),
    FALL_SILENT(6),
    STOP(6),
    FAULTY_DISK(2),
    DECLARE_LOST(2),
    CONFIRM_LOSSES(30);

    /// Each history draws its own weights, up to these.
    final int maxWeight;

    Step(int maxWeight) {
      this.maxWeight = maxWeight;
    }
  }

  /// An entry, and with it the log that it ends.
  private static final class Entry {
    final @Nullable Entry before;
    final LogPosition position;
    final List<RaftMember> members;
    final boolean command;

    Entry(@Nullable Entry before, long term, List<RaftMember> members, boolean command) {
      this.before = before;
      this.position = new LogPosition(term, before == null ? 0 : before.position.index() + 1);
      this.members = members;
      this.command = command;
    }

    /// The last entry that both logs have.
    Entry sharedWith(Entry other) {
      Entry longer = position.index() < other.position.index() ? other : this;
      Entry shorter = longer.equals(this) ? other : this;
      return longer.equals(shorter) ? this : requireNonNull(longer.before).sharedWith(shorter);
    }

    boolean continues(Entry other) {
      return sharedWith(other).equals(other);
    }

    PeerState state(long term, boolean running) {
      var changes = new ArrayDeque<GroupMembers>();
      Entry entry = this;
      for (; !entry.command; entry = requireNonNull(entry.before)) {
        changes.addFirst(new GroupMembers(entry.position.index(), entry.members, List.of()));
      }
      return PeerState.holding(
          term,
          position,
          position,
          GroupMembers.of(entry.members),
          List.copyOf(changes),
          entry.position.index(),
          running);
    }
  }

  private record Assignment(List<RaftMember> replicas, List<RaftMember> target) {
    List<RaftMember> hosts() {
      return Stream.concat(replicas.stream(), target.stream()).distinct().toList();
    }
  }

  /// @param map the number of the map that it has saved
  private record Disk(
      Optional<Entry> log,
      long term,
      Optional<List<RaftMember>> tombstone,
      LogPosition leftAt,
      int map) {
    static Disk empty(int map) {
      return new Disk(Optional.empty(), 0, Optional.empty(), LogPosition.NONE, map);
    }

    Disk withLog(Entry last, long inTerm) {
      return new Disk(Optional.of(last), inTerm, Optional.empty(), LogPosition.NONE, map);
    }

    LogPosition last() {
      return log.map(it -> it.position).orElse(LogPosition.NONE);
    }
  }

  private static final class Node {
    final RaftMember peer;
    final List<Disk> backups = new ArrayList<>();
    Disk disk = Disk.empty(0);
    int map;
    boolean up = true;
    boolean silent;
    boolean running;
    boolean hosting;
    boolean faulty;
    boolean lost;

    /// The losses that it has confirmed since it last ran.
    final Set<Node> losses = new HashSet<>();

    /// While it leads: who has acknowledged the end of its log.
    Optional<Set<Node>> acknowledgers = Optional.empty();

    /// While it leads: the last entry that it has committed in its term.
    Optional<Entry> applied = Optional.empty();

    /// It stays off until this entry is committed, or a disk fails.
    long offUntil;

    /// The last entry that was committed while it held it.
    Optional<Entry> promised = Optional.empty();

    Node(String id) {
      peer = new RaftMember(id, "127.0.0.1:1");
      backups.add(disk);
    }

    void write(Disk next) {
      if (!next.equals(disk)) {
        backups.add(next);
      }
      disk = next;
    }

    Entry log() {
      return disk.log.orElseThrow();
    }

    boolean answers() {
      return up && !silent;
    }

    boolean takesPart() {
      return running && !silent;
    }

    void stepDown() {
      acknowledgers = Optional.empty();
      applied = Optional.empty();
    }

    void stop() {
      stepDown();
      up = false;
      running = false;
      hosting = false;
      losses.clear();
      map = disk.map;
    }
  }

  private static final class History {
    private final long seed;
    private final Omission omission;
    private final Random random;
    private final List<Node> nodes;
    private final List<Assignment> maps = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private final List<String> story = new ArrayList<>();
    private Entry committed;
    private boolean broken;

    History(long seed, Omission omission) {
      this.seed = seed;
      this.omission = omission;
      this.random = new Random(new Random(seed).nextLong());
      int size = seed % 4 == 3 ? 5 : 3;
      this.nodes =
          IntStream.range(0, size + 2 + (int) (seed % 3))
              .mapToObj(i -> new Node(Character.toString('a' + i)))
              .toList();
      for (Step step : Step.values()) {
        steps.addAll(Collections.nCopies(1 + random.nextInt(step.maxWeight), step));
      }
      List<RaftMember> founders = nodes.stream().limit(size).map(it -> it.peer).toList();
      committed = new Entry(null, 1, founders, true);
      maps.add(new Assignment(founders, founders));
      for (Node founder : nodes.subList(0, size)) {
        founder.write(founder.disk.withLog(committed, 1));
        founder.running = true;
        founder.hosting = true;
      }
    }

    /// What led to a loss, if there was one.
    Optional<String> play() {
      for (int i = 0; i < STEPS && !broken; i++) {
        step(nodes.get(random.nextInt(nodes.size())));
      }
      return Optional.of(story).filter(_ -> broken).map(it -> "seed %d: %s".formatted(seed, it));
    }

    private void step(Node node) {
      switch (steps.get(random.nextInt(steps.size()))) {
        case ELECT -> elect(node);
        case LEAD -> leaders().forEach(this::lead);
        case RETARGET -> retarget(node);
        case ATTEMPT -> attempt(node);
        case DISCARD -> leaders().forEach(leader -> discard(node, leader));
        case GOSSIP -> node.map = node.answers() ? maps.size() - 1 : node.map;
        case SAVE_MAP -> {
          Disk disk = node.disk;
          node.write(new Disk(disk.log, disk.term, disk.tombstone, disk.leftAt, node.map));
        }
        case RETURN -> {
          node.up |= !node.lost && (committed.position.index() >= node.offUntil || hasFaultyDisk());
          node.silent = false;
        }
        case FALL_SILENT -> node.silent = true;
        case STOP -> {
          if (nodes.stream().allMatch(it -> it.offUntil <= committed.position.index())) {
            node.offUntil = committed.position.index() + random.nextInt(20);
          }
          node.stop();
        }
        case FAULTY_DISK -> damage(node);
        case DECLARE_LOST -> declareLost(node);
        case CONFIRM_LOSSES -> confirmLosses(node);
      }
    }

    private List<Node> leaders() {
      return nodes.stream().filter(it -> it.takesPart() && it.acknowledgers.isPresent()).toList();
    }

    private boolean hasFaultyDisk() {
      return nodes.stream().anyMatch(it -> it.faulty);
    }

    /// A candidate that fails has still raised its voters' terms.
    private void elect(Node node) {
      if (!node.takesPart()
          || !node.log().members.contains(node.peer)
          || (!leaders().isEmpty() && random.nextInt(10) > 0)) {
        return;
      }
      long term = node.disk.term + 1;
      List<Node> asked =
          node.log().members.stream()
              .map(this::node)
              .filter(it -> it.takesPart() && it.disk.term < term)
              .toList();
      for (Node voter : asked) {
        voter.stepDown();
        voter.write(voter.disk.withLog(voter.log(), term));
      }
      if (isMajority(
          node.log().members,
          it -> asked.contains(it) && !node.disk.last().precedes(it.disk.last()))) {
        append(node, node.log().members, false);
      }
    }

    private void append(Node leader, List<RaftMember> members, boolean command) {
      long term = leader.disk.term;
      leader.write(leader.disk.withLog(new Entry(leader.log(), term, members, command), term));
      leader.acknowledgers = Optional.of(new HashSet<>(Set.of(leader)));
      note(leader, "appends %s %s".formatted(leader.disk.last(), command ? "" : ids(members)));
    }

    private void lead(Node leader) {
      if (leader.applied.equals(leader.disk.log)) {
        moveOn(leader);
      }
      if (leader.acknowledgers.isEmpty()) {
        return;
      }
      Set<Node> acknowledgers = leader.acknowledgers.get();
      Entry last = leader.log();
      List<RaftMember> former = leader.applied.orElse(last).members;
      for (Node follower : nodes) {
        if (follower.equals(leader)
            || !follower.takesPart()
            || !(last.members.contains(follower.peer) || former.contains(follower.peer))
            || random.nextInt(5) == 0) {
          continue;
        }
        if (follower.disk.term > leader.disk.term) {
          leader.stepDown();
          return;
        }
        follower.stepDown();
        follower.write(follower.disk.withLog(last, leader.disk.term));
        acknowledgers.add(follower);
      }
      if (isMajority(last.members, acknowledgers::contains)
          && isMajority(former, acknowledgers::contains)) {
        commit(leader, acknowledgers);
      }
    }

    private void commit(Node leader, Set<Node> holders) {
      Entry last = leader.log();
      if (!leader.applied.equals(Optional.of(last))) {
        note(leader, "commits on " + ids(holders.stream().map(it -> it.peer).toList()));
      }
      leader.applied = Optional.of(last);
      if (last.continues(committed)) {
        committed = last;
        holders.forEach(it -> it.promised = Optional.of(last));
      } else {
        broken |= !committed.continues(last);
      }
    }

    /// One step towards the map's target, additions first, or the record that it is reached.
    private void moveOn(Node leader) {
      Assignment map = maps.getLast();
      List<RaftMember> members = leader.log().members;
      var next = new ArrayList<>(members);
      map.target.stream()
          .filter(it -> !members.contains(it) && node(it).takesPart())
          .findFirst()
          .ifPresent(next::add);
      if (members.containsAll(map.target)) {
        members.stream().filter(it -> !map.target.contains(it)).findFirst().ifPresent(next::remove);
      }
      if (!next.contains(leader.peer)) {
        leader.stepDown();
      } else if (!next.equals(members)) {
        append(leader, next, false);
      } else if (!leader.log().command || random.nextInt(8) == 0) {
        append(leader, members, true);
      } else if (members.containsAll(map.target) && !map.target.equals(map.replicas)) {
        maps.add(new Assignment(map.target, map.target));
        story.add("the map records " + ids(map.target));
      }
    }

    /// Calls the move off, or replaces a member with this node: a lost one, if there is one.
    private void retarget(Node node) {
      Assignment map = maps.getLast();
      var target = new ArrayList<>(map.replicas);
      if (!target.contains(node.peer) && !node.lost) {
        int place =
            IntStream.range(0, target.size())
                .filter(i -> node(target.get(i)).lost)
                .findFirst()
                .orElse(random.nextInt(target.size()));
        target.set(place, node.peer);
      }
      maps.add(new Assignment(map.replicas, target));
      story.add("the target is " + ids(target));
    }

    private void declareLost(Node node) {
      if (!node.up
          && nodes.stream().noneMatch(this::isLostAndListed)
          && nodes.stream().filter(it -> !it.lost).count() > maps.getLast().replicas.size() + 1
          && !(hasFaultyDisk() && isListed(node))) {
        node.lost = true;
        node.faulty = false;
        note(node, "is declared lost");
      }
    }

    private boolean isLostAndListed(Node node) {
      return node.lost && isListed(node);
    }

    private boolean isListed(Node node) {
      return maps.getLast().hosts().contains(node.peer)
          || nodes.stream()
              .flatMap(it -> it.disk.log.stream())
              .filter(log -> log.continues(committed))
              .anyMatch(log -> log.state(0, false).voters().contains(node.peer))
          || committed.members.contains(node.peer);
    }

    private void confirmLosses(Node node) {
      if (node.answers() && !node.running && nodes.stream().anyMatch(it -> it.lost)) {
        nodes.stream().filter(it -> it.lost).forEach(node.losses::add);
        node.map = maps.size() - 1;
      }
    }

    /// The worst old disk is one that agrees with a node that has been off. A power cut may follow,
    /// after which some nodes stay away.
    private void damage(Node node) {
      if (node.lost
          || hasFaultyDisk()
          || nodes.stream().anyMatch(this::isLostAndListed)
          || maps.getLast().replicas.equals(maps.getFirst().replicas)) {
        return;
      }
      List<Disk> agreeing =
          node.backups.stream()
              .filter(old -> old.log.isPresent() && old.last().precedes(node.disk.last()))
              .filter(old -> nodes.stream().anyMatch(it -> it.disk.log.equals(old.log)))
              .toList();
      List<Disk> choices = agreeing.isEmpty() || random.nextInt(4) == 0 ? node.backups : agreeing;
      node.disk =
          random.nextInt(8) == 0
              ? Disk.empty(node.map)
              : choices.get(random.nextInt(choices.size()));
      node.faulty = true;
      node.stop();
      note(node, "has a faulty disk, with " + node.disk.last());
      if (random.nextBoolean()) {
        nodes.forEach(Node::stop);
        nodes.stream()
            .filter(it -> !isListed(it) && random.nextBoolean())
            .forEach(this::declareLost);
        for (Node other : nodes) {
          other.silent = false;
          other.up =
              !other.lost
                  && (other.disk.last().precedes(committed.position) || random.nextInt(3) == 0);
          confirmLosses(other);
        }
        for (int i = 0; i < 2 * nodes.size(); i++) {
          attempt(nodes.get(random.nextInt(nodes.size())));
        }
      }
    }

    /// As `ReplicaReconciler.removeReleased`. A crash may leave neither a tombstone nor the map.
    private void discard(Node node, Node leader) {
      Assignment map = maps.getLast();
      if (!node.answers()
          || !node.hosting
          || map.hosts().contains(node.peer)
          || leader.applied.isEmpty()
          || !map.replicas.containsAll(leader.log().members)
          || leader.applied.get().position.precedes(node.disk.last())) {
        return;
      }
      boolean crashes = random.nextInt(3) == 0;
      node.map = maps.size() - 1;
      node.write(
          new Disk(
              Optional.empty(),
              0,
              crashes ? Optional.empty() : Optional.of(map.replicas),
              omission == Omission.THE_ENTRY_AT_WHICH_IT_LEFT
                  ? LogPosition.NONE
                  : leader.applied.get().position.max(node.disk.leftAt),
              crashes && random.nextBoolean() ? node.disk.map : node.map));
      node.stepDown();
      node.running = false;
      node.hosting = false;
      node.faulty = false;
      if (crashes) {
        node.stop();
      }
      note(node, "deletes its replica" + (crashes ? ", and crashes" : ""));
    }

    /// As `ReplicaRecovery.attempt`. A node may host the group at any time, since a peer asks.
    private void attempt(Node node) {
      if (!node.up || node.running) {
        return;
      }
      node.hosting = true;
      var standIns = new HashMap<String, List<RaftMember>>();
      node.losses.forEach(lost -> standIns.put(lost.peer.id(), standIns(node, lost)));
      PeerState own = state(node).orElseThrow();
      Map<String, PeerState> answers = ask(node, own, standIns);
      var gate =
          new RestartGate(
              node.peer.id(),
              known(node),
              own,
              answers,
              standIns::containsKey,
              Optional.empty(),
              standIns,
              true);
      boolean invited = random.nextBoolean() && !answers.isEmpty();
      if (!gate.awaitedInPlaceOfLost().isEmpty()
          || gate.members().current().isEmpty()
          || !gate.awaited().isEmpty()
          || (node.disk.tombstone.isPresent() && !gate.awaitedAfterLeaving().isEmpty())
          || (node.disk.log.isEmpty() && !gate.awaitedIfEmpty().isEmpty())
          || !gate.awaitedIfOutside().isEmpty()
          || gate.isOlderThan(node.disk.leftAt)
          || !(invited || gate.voters().contains(node.peer))) {
        return;
      }
      Entry target =
          nodes.stream()
              .filter(it -> it.equals(node) || answers.containsKey(it.peer.id()))
              .flatMap(it -> it.disk.log.stream())
              .filter(log -> log.position.equals(gate.target().entry()))
              .findFirst()
              .orElseThrow();
      long term = gate.target().term() + (gate.skipsLostMember() ? TERMS_AFTER_LOSS : 0);
      node.write(node.disk.withLog(target, term));
      node.running = invited || target.members.contains(node.peer);
      node.faulty = false;
      node.losses.clear();
      broken |= !node.promised.map(target::continues).orElse(true);
      note(
          node,
          "copies %s: it knew %s, and heard %s"
              .formatted(target.position, ids(known(node)), answers.keySet()));
    }

    /// As `LostNodes.witnesses`.
    private List<RaftMember> standIns(Node node, Node lost) {
      Assignment map = maps.get(node.map);
      return omission == Omission.THE_STAND_INS
          ? List.of()
          : map.hosts().contains(lost.peer) ? map.target : map.hosts();
    }

    private List<RaftMember> known(Node node) {
      return maps.get(node.map).replicas.stream().filter(it -> !it.equals(node.peer)).toList();
    }

    private Map<String, PeerState> ask(
        Node node, PeerState own, Map<String, List<RaftMember>> standIns) {
      var answers = new TreeMap<String, PeerState>();
      var toAsk = new ArrayDeque<>(known(node));
      toAsk.addAll(own.referrals());
      standIns.values().forEach(toAsk::addAll);
      while (!toAsk.isEmpty()) {
        Node peer = node(toAsk.remove());
        if (!peer.equals(node) && peer.answers() && !answers.containsKey(peer.peer.id())) {
          state(peer)
              .ifPresent(answer -> {
                answers.put(peer.peer.id(), answer);
                toAsk.addAll(answer.referrals());
              });
        }
      }
      return answers;
    }

    private Optional<PeerState> state(Node node) {
      if (node.disk.log.isPresent()) {
        return Optional.of(node.log().state(node.disk.term, node.running));
      }
      return (node.hosting ? Optional.of(known(node)) : node.disk.tombstone)
          .map(it -> PeerState.withNothing(PeerState.Kind.ELSEWHERE, it));
    }

    private boolean isMajority(List<RaftMember> members, Predicate<Node> test) {
      return GroupMembers.of(members).majority(it -> test.test(node(it)));
    }

    private Node node(RaftMember peer) {
      return nodes.get(peer.id().charAt(0) - 'a');
    }

    private void note(Node node, String event) {
      story.add(node.peer.id() + " " + event);
    }

    private static List<String> ids(List<RaftMember> members) {
      return members.stream().map(RaftMember::id).sorted().toList();
    }
  }
}
