package depot.raft;

import static depot.raft.Stalls.running;
import static depot.raft.TestGroup.eventually;
import static depot.raft.TestGroup.holdsThroughout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A group of three whose registry is its witness. `a` leads at first, and `d` and `e` are spare.
@Execution(ExecutionMode.CONCURRENT)
class WitnessTest {
  private final MemoryFenceRegistry registry = new MemoryFenceRegistry();
  private TestGroup group;
  private Node a;
  private Node b;
  private Node c;
  private boolean losesEntries;

  @BeforeEach
  void adopt(@TempDir Path root) throws IOException {
    registry.mayFence = false;
    group = new TestGroup(root, 3, 5, Optional.of(registry));
    a = group.node("a");
    b = group.node("b");
    c = group.node("c");
    group.switchToThreeDisks();
    eventually(() -> registry.record().adopted());
    registry.mayFence = true;
    group.makeLeader(a);
    group.assertNothingLost(List.of(a, b, c));
  }

  @AfterEach
  void stop() throws IOException {
    group.close();
    assertThat(registry.lossIsRecorded).as("a loss is recorded").isEqualTo(losesEntries);
  }

  @ParameterizedTest
  @CsvSource({"a, sound", "b, sound", "c, old", "c, empty"})
  void aPowerCutThatReachesOneMemberFirstNeedsNoOperator(String gone, String disk)
      throws Exception {
    Callable<Path> oldDisk = b.backUp();
    c.stop();
    group.write(3);
    group.stopAll();
    switch (disk) {
      case "old" -> oldDisk.call();
      case "empty" -> b.wipe();
      default -> {}
    }

    List<Node> rest = Stream.of(a, b, c).filter(it -> !it.id().equals(gone)).toList();
    for (Node node : rest) {
      node.start();
    }

    group.assertNothingLost(rest);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDiskAndAMemberThatWasAwayWaitForTheThird(boolean omitted) throws Exception {
    c.stop();
    group.assertNothingLost(List.of(a, b));
    WitnessRecord before = witness();
    Callable<Path> oldDisk = b.backUp();
    group.write(3);
    group.stopAll();
    if (omitted) {
      omitSince(before, c);
    }
    oldDisk.call();

    b.start();
    c.start();

    eventually(() -> b.replica().status().detail().contains("[a]"));
    holdsThroughout(() -> !b.phase().running());
    a.start();
    group.assertNothingLost(List.of(a, b, c));
  }

  @Test
  void withNoWitnessWritesNeedEveryMember() throws Exception {
    registry.down = true;
    group.makeLeader(b);
    group.write(2);

    c.stop();
    CompletableFuture<RaftReply> reply = b.replica().submit(new byte[0], TestGroup.TIMEOUT);
    holdsThroughout(() -> !(reply.getNow(new RaftReply.Overloaded()) instanceof RaftReply.Done));

    c.start();
    registry.down = false;
    group.assertNothingLost(List.of(a, b, c));
  }

  @Test
  void besideAMemberThatHasLongBeenAwayEveryWriteWaitsForItsMark() throws Exception {
    stopForLong(c);
    assertWritesAreMarkedFirst();

    assertAWriteWaitsThroughAnOutage(group.leader());
    registry.delays = _ -> false;
    assertWritesAreMarkedFirst();
    assertThat(group.leader().replica().status().detail()).doesNotContain("wait for the catalog");
  }

  /// It outlasts the 2 s after which release 0.3.0 did without the witness.
  private void assertAWriteWaitsThroughAnOutage(Node leader) throws Exception {
    Duration outage = Duration.ofSeconds(6);
    registry.delays = FenceCommand.Mark.class::isInstance;
    CompletableFuture<RaftReply> reply =
        leader.replica().submit("unmarked".getBytes(UTF_8), outage.multipliedBy(2));

    assertThat(Stalls.happensWithin(outage, () -> leader.machine.lines().contains("unmarked")))
        .as("it is applied")
        .isFalse();
    assertThat(reply.getNow(new RaftReply.Overloaded())).isNotInstanceOf(RaftReply.Done.class);
    assertThat(leader.replica().status().detail()).contains("wait for the catalog");
  }

  private void assertWritesAreMarkedFirst() {
    for (int write = 0; write < 10; write++) {
      assertThat(commitOne()).isLessThanOrEqualTo(witness().markIndex());
    }
  }

  /// Returns the index that is then committed.
  private long commitOne() {
    Node leader =
        group.request(replica -> replica.submit("one".getBytes(UTF_8), TestGroup.TIMEOUT));
    return running(leader).log().getLastCommittedIndex();
  }

  @Test
  void aMemberThatReturnsBesideADeadOneIsNoLongerOmitted() throws Exception {
    stopForLong(c);
    Node leader = group.leader();
    var done = new CompletableFuture<Void>();
    Stalls.keepLeading(running(leader), done);
    Node dead = leader.equals(a) ? b : a;
    dead.stop();
    // A start that gets no further voids its last acknowledgment.
    dead.listen();
    var reachable = new RaftMember(leader.id(), group.link(dead, leader).address());
    eventually(() -> dead.replication().answers(reachable, List.of()));
    omitSince(witness(), c);

    c.start();
    var _ = leader.replica().submit(new byte[0], TestGroup.TIMEOUT);

    eventually(() -> !witness().omits("c"));
    done.complete(null);
    group.assertNothingLost(List.of(leader, c));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneSurvivorReadsAllThatWasAcknowledged(boolean leads) throws Exception {
    stopForLong(c);
    Node leader = group.leader();
    Node survivor = leads == leader.equals(a) ? a : b;
    group.request(replica -> replica.submit("last".getBytes(UTF_8), TestGroup.TIMEOUT));
    group.isolate(survivor, true);
    var _ = survivor.replica().submit("unshared".getBytes(UTF_8), TestGroup.TIMEOUT);

    eventually(() -> read(survivor).isPresent());

    Replica.Reading<List<String>> reading = read(survivor).orElseThrow();
    assertThat(reading.report().isConfirmedBy(reading.report())).isTrue();
    assertThat(reading.value()).contains("last").doesNotContain("unshared");
    registry.down = true;
    assertThat(read(survivor)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatWasLeftBehindNeitherReadsNorRebuilds(boolean omitted) throws Exception {
    WitnessRecord before = witness();
    group.isolate(c, true);
    group.write(1);
    if (omitted) {
      registry.delays = FenceCommand.Mark.class::isInstance;
      omitSince(before, c);
    }
    var asked = new AtomicBoolean();
    registry.successors =
        silent -> {
          asked.compareAndSet(false, !silent.contains("c"));
          return Optional.empty();
        };

    eventually(() -> c.replica().status().leader().isEmpty());
    holdsThroughout(() -> read(c).isEmpty() && !asked.get());
  }

  /// Then the survivor's disk is put back too, so that all three first members agree.
  @Test
  void twoMembersDieAtOnceAndNeverReviveTheirList() throws Exception {
    Node d = group.node("d"), e = group.node("e");
    Callable<Path> oldDisk = b.backUp();
    group.isolate(a, true);
    group.isolate(c, true);
    d.start();
    e.start();
    registry.successors =
        silent -> Optional.of(TestGroup.peers(List.of(b, d, e))).filter(_ -> !silent.contains("b"));
    group.assertNothingLost(List.of(b, d, e));
    registry.successors = _ -> Optional.empty();

    group.stopAll();
    oldDisk.call();
    for (Node node : List.of(a, b, c)) {
      group.isolate(node, false);
      node.start();
    }

    eventually(() ->
        b.replica().status().detail().contains("[d, e]")
            || b.replica().status().detail().contains("rebuilt"));
    holdsThroughout(() -> Stream.of(a, b, c).noneMatch(it -> it.phase().running()));
    d.start();
    group.assertNothingLost(List.of(b, d));
  }

  /// c is replaced while b is away. Neither old disk knows of d, and nor does b. While b is
  /// omitted, no commit needs a mark.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacedMemberAndAnOldDiskDoNotReviveTheirList(boolean omitted) throws Exception {
    Node d = group.node("d");
    d.start();
    b.stop();
    Callable<Path> oldDiskOfA = a.backUp(), oldDiskOfC = c.backUp();
    registry.hosts = TestGroup.peers(List.of(a, b, d));
    group.changeMembers(a, b, d);
    group.write(1);
    WitnessRecord afterTheChange = witness();
    group.write(3);
    group.stopAll();
    if (omitted) {
      omitSince(afterTheChange, b);
    }
    oldDiskOfA.call();
    oldDiskOfC.call();

    for (Node node : List.of(c, a, b)) {
      node.start();
    }
    eventually(() -> a.phase().running() || a.replica().status().detail().contains("[d]"));
    if (a.phase().running()) {
      group.write(1);
    }
    d.start();

    group.assertNothingLost(List.of(a, b, d));
  }

  @Test
  void twoOfFourSurviveInTheMiddleOfARepair() throws Exception {
    Node d = group.node("d"), e = group.node("e");
    d.start();
    e.start();
    c.stop();
    group.changeMembers(a, b, c, d);
    group.write(3);
    a.stop();

    registry.successors = _ -> Optional.of(TestGroup.peers(List.of(b, d, e)));

    group.assertNothingLost(List.of(b, d, e));
  }

  @Test
  void aMemberThatIsBehindGoesOnOnceTheOthersAreDeclaredLost() throws Exception {
    Node d = group.node("d"), e = group.node("e");
    c.stop();
    group.request(replica -> replica.submit("given-up".getBytes(UTF_8), TestGroup.TIMEOUT));
    group.stopAll();
    registry.successors = _ -> Optional.of(TestGroup.peers(List.of(c, d, e)));
    registry.lost = Set.of("a", "b");
    losesEntries = true;

    for (Node node : List.of(c, d, e)) {
      node.start();
      registry.lost.forEach(node.replication()::declareLost);
    }

    group.assertNothingLost(List.of(c, d, e));
  }

  @Test
  void aMemberThatNeverStoppedRecordsWhatItGivesUp() throws Exception {
    group.isolate(c, true);
    group.write(1);
    a.stop();
    b.stop();
    losesEntries = true;

    registry.lost = Set.of("a", "b");

    eventually(() -> read(c).isPresent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyDiskAndAnOldOneGoOnAndRecordTheirLoss(boolean longAway) throws Exception {
    if (longAway) {
      stopForLong(c);
    } else {
      c.stop();
    }
    group.assertNothingLost(List.of(a, b));
    Callable<Path> oldDisk = b.backUp();
    group.request(replica -> replica.submit("lost".getBytes(UTF_8), TestGroup.TIMEOUT));
    registry.down = true;
    group.stopAll();
    registry.down = false;
    a.wipe();
    oldDisk.call();
    losesEntries = true;

    for (Node node : List.of(a, b, c)) {
      node.start();
    }

    group.assertNothingLost(List.of(a, b, c));
  }

  /// The disks and the witness end up as if nothing had been sent, and only a were emptied.
  @Test
  void twoFaultyDisksLoseNothingSilentlyThoughTheWitnessWasDown() throws Exception {
    stopForLong(c);
    group.assertNothingLost(List.of(a, b));
    Node leader = group.leader();
    Callable<Path> oldDisk = b.backUp();
    assertAWriteWaitsThroughAnOutage(leader);
    group.stopAll();
    registry.delays = _ -> false;
    a.wipe();
    oldDisk.call();

    for (Node node : List.of(a, b, c)) {
      node.start();
    }

    group.assertNothingLost(List.of(a, b, c));
  }

  /// c still runs, and its log lists only the two that are lost.
  @Test
  void aFormerMemberGivesUpNothingThatItsSuccessorsHave() throws Exception {
    Node d = group.node("d"), e = group.node("e");
    group.isolate(c, true);
    d.start();
    e.start();
    group.changeMembers(a, b, d);
    group.changeMembers(a, d, e);
    group.assertNothingLost(List.of(a, d, e));
    group.makeLeader(d);
    a.stop();
    b.stop();
    group.write(1);
    WitnessRecord before = witness();

    registry.hosts = TestGroup.peers(List.of(a, d, e));
    registry.lost = Set.of("a", "b");
    registry.lossChecks.set(0);
    eventually(() -> registry.lossChecks.get() > 4 || witness().markIndex() < before.markIndex());
    assertThat(read(c).map(Replica.Reading::value)).isEmpty();
    assertThat(witness().markIndex()).isGreaterThanOrEqualTo(before.markIndex());

    c.replica().updateKnownMembers(registry.hosts);
    group.isolate(c, false);
    eventually(() -> c.phase() == ReplicaStatus.Phase.OUTSIDE);
    group.assertNothingLost(List.of(d, e));
  }

  /// Each time would raise the witness's term, faster than elections can follow.
  @Test
  void twoThatAreLevelGiveUpNothingThoughTheThirdIsLostBeforeTheAdoption() throws Exception {
    var gaveUp = new AtomicBoolean();
    registry.delays =
        command -> {
          gaveUp.compareAndSet(false, command instanceof FenceCommand.GiveUp);
          return command instanceof FenceCommand.Mark || command instanceof FenceCommand.Vote;
        };
    registry.mayFence = false;
    Node leader = group.leader();
    leader.stop();
    Stalls.write(registry, "record", registry.record().with(WitnessRecord.FIRST));
    registry.lost = Set.of(leader.id());

    Stalls.happensWithin(Duration.ofSeconds(6), gaveUp::get);
    assertThat(gaveUp).isFalse();
    registry.delays = _ -> false;
    group.assertNothingLost(Stream.of(a, b, c).filter(it -> !it.equals(leader)).toList());
  }

  private WitnessRecord witness() {
    return registry.record().witness().orElseThrow();
  }

  private static Optional<Replica.Reading<List<String>>> read(Node node) {
    return node.replica().readLocally(() -> Optional.of(node.machine.lines()));
  }

  /// Its leader takes it for silent for an hour.
  private void stopForLong(Node member) throws IOException {
    member.stop();
    group.write(1);
    long hourAgoNanos = System.nanoTime() - Duration.ofHours(1).toNanos();
    Optional.ofNullable(running(group.leader()).adapter().senders().get(member.id()))
        .ifPresent(it -> Stalls.write(it, "raftReplyAtNanos", hourAgoNanos));
    group.write(1);
  }

  /// Leaves the record of a leader of release 0.3.0 that has committed without a member and without
  /// the witness since that mark.
  private void omitSince(WitnessRecord mark, Node member) {
    WitnessRecord now = witness();
    var omitting =
        new WitnessRecord(
            true,
            now.term(),
            now.serial(),
            mark.markTerm(),
            mark.markIndex(),
            Optional.of(member.id()));
    Stalls.write(registry, "record", registry.record().with(omitting));
  }
}
