package depot.raft;

import static depot.raft.TestGroup.eventually;
import static depot.raft.TestGroup.holdsThroughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import depot.raft.storage.LogPosition;
import depot.raft.storage.RepairMarkers;
import depot.raft.storage.ReplicasOnDisk;
import depot.raft.storage.StoredReplica;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// A group has moved from a, b and c to other members, while c was off. If a then returns with an
/// old disk, only b can keep the former members from going on without what was acknowledged since.
@Execution(ExecutionMode.CONCURRENT)
class FormerMemberTest {
  private TestGroup group;
  private Node a, b, c, d, e;
  private Callable<Path> rollBack;
  private List<Node> members = List.of();

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    group = new TestGroup(root, 3, 5);
    a = group.node("a");
    b = group.node("b");
    c = group.node("c");
    d = group.node("d");
    e = group.node("e");
    group.assertNothingLost(List.of(a, b, c));
    c.stop();
    rollBack = a.backUp();
    d.start();
    e.start();
  }

  /// B keeps no record of the entry at which it left, so only its map and its tombstone can help.
  private void moveTo(Node... nodes) throws IOException {
    moveWithRecordTo(nodes);
    deleteRecord(b);
  }

  private static void deleteRecord(Node node) throws IOException {
    Files.delete(recordOf(node));
  }

  private static Path recordOf(Node node) throws IOException {
    return node.replicaDir().discardedAt(new StoredReplica(node.replicaDir()).leftAt());
  }

  private void moveWithRecordTo(Node... nodes) throws IOException {
    members = List.of(nodes);
    group.changeMembers(nodes);
    b.knownMembers = TestGroup.peers(members);
    b.replication().discard(TestGroup.GROUP, b.knownMembers);
    b.stop();
    group.write(3);
  }

  @AfterEach
  void stop() throws IOException {
    group.close();
  }

  @Test
  void aReplicaThatIsSetAsideKeepsItsLogWhereAPurgeFindsIt() throws Exception {
    Path directory = b.replicaDir().directory();
    Path log = directory.relativize(b.replicaDir().log());

    b.replication().setAside(TestGroup.GROUP);

    assertThat(b.replication().stored()).isEmpty();
    assertThat(b.replicaDir().differing()).doesNotExist();
    assertThat(ReplicasOnDisk.differing(directory.resolveSibling("")))
        .singleElement()
        .satisfies(kept -> assertThat(kept.resolve(log)).isNotEmptyDirectory());
  }

  /// So it is after a crash in the middle of the deletion, or with a new disk.
  @Test
  void oneThatHasNoTombstoneDoesNotReviveTheOldList() throws Exception {
    moveTo(a, d, e);
    DurableFiles.deleteTree(b.replicaDir().directory());

    assertTheFormerMembersWait();
  }

  /// Two of the three members that it was told of answer, and neither knows of the move.
  @Test
  void oneThatHasNoTombstoneWaitsForTheOnlyMemberThatKnows() throws Exception {
    moveTo(a, c, d);
    DurableFiles.deleteTree(b.replicaDir().directory());

    assertTheFormerMembersWait();
  }

  @Test
  void oneThatHasBegunToCopyTheGroupAgainDoesNotReviveTheOldList() throws Exception {
    moveTo(a, d, e);
    beginToCopy();

    assertTheFormerMembersWait();
  }

  @Test
  void oneThatHasBegunToCopyOntoANewDiskDoesNotReviveTheOldList() throws Exception {
    moveTo(a, d, e);
    DurableFiles.deleteTree(b.replicaDir().directory());
    beginToCopy();

    assertTheFormerMembersWait();
  }

  /// The one that knew has left as well, and can only name its successors.
  @Test
  void oneThatHasNoTombstoneWaitsForTheSuccessorOfAMemberOnItsMap() throws Exception {
    moveTo(a, c, d);
    DurableFiles.deleteTree(b.replicaDir().directory());
    group.changeMembers(a, c, e);
    d.replication().discard(TestGroup.GROUP, TestGroup.peers(List.of(a, c, e)));
    group.write(3);
    group.stopAll();
    rollBack.call();

    d.listen();
    a.start();
    c.start();
    b.start();

    eventually(() -> b.phase().running() || b.replica().status().detail().contains("for [e]"));
    holdsThroughout(() -> Stream.of(a, b, c).map(Node::phase).noneMatch(Phase::running));
    e.start();
    group.assertNothingLost(List.of(a, c, e));
  }

  /// The one that knew was replaced, and declared lost afterwards. B's map is from before that.
  @Test
  void oneWaitsForTheSuccessorOfALostMemberOnItsMap() throws Exception {
    moveTo(a, c, d);
    group.changeMembers(a, c, e);
    group.write(3);
    group.stopAll();
    rollBack.call();
    List<RaftMember> present = TestGroup.peers(List.of(a, c, e));
    a.knownMembers = present;
    c.knownMembers = present;

    a.start();
    c.start();
    b.listen();
    b.replication().declareLost("d", System.nanoTime(), _ -> present);
    b.start();

    eventually(() -> b.phase().running() || b.replica().status().detail().contains("for [e]"));
    holdsThroughout(() -> Stream.of(a, b, c).map(Node::phase).noneMatch(Phase::running));
    e.start();
    group.assertNothingLost(List.of(a, c, e));
  }

  /// Its disk was too full for the map when it deleted its replica, and it stopped just after.
  @Test
  void oneThatCouldNotSaveTheMapDoesNotReviveTheOldList() throws Exception {
    moveWithRecordTo(a, d, e);
    b.knownMembers = TestGroup.peers(List.of(a, c));
    group.stopAll();
    rollBack.call();

    a.start();
    c.start();
    b.start();

    ReplicaStatus status =
        await()
            .atMost(TestGroup.TIMEOUT)
            .until(
                b.replica()::status, it -> it.phase().running() || it.detail().contains("for [d"));
    assertThat(status.phase().running()).as("the former member runs").isFalse();
    b.replica().updateKnownMembers(TestGroup.peers(members));
    d.start();
    e.start();
    group.assertNothingLost(members);
    group.changeMembers(b, d, e);
    group.assertNothingLost(List.of(b, d, e));
    assertThat(b.replicaDir().directory().resolveSibling(""))
        .isDirectoryNotContaining("glob:**.discarded");
  }

  /// It had only renamed the replica. An operator can still give the later entries up.
  @Test
  void oneThatStoppedBeforeItHadFreedAnySpaceDoesNotReviveTheOldList() throws Exception {
    moveWithRecordTo(a, d, e);
    Path record = recordOf(b);
    Files.move(b.replicaDir().directory(), record.resolve("left-over"));
    assertThat(ReplicasOnDisk.withFiles(b.directory, TestGroup.GROUP)).contains(record);
    b.knownMembers = TestGroup.peers(List.of(a, c));
    group.stopAll();
    rollBack.call();

    a.start();
    c.start();
    b.start();

    eventually(
        () -> b.phase().running() || b.replica().status().detail().contains("delete " + record));
    holdsThroughout(() -> Stream.of(a, b, c).map(Node::phase).noneMatch(Phase::running));
    assertThat(ReplicasOnDisk.withFiles(b.directory, TestGroup.GROUP)).isEmpty();
    Files.delete(record);
    eventually(() -> Stream.of(a, b, c).map(Node::phase).allMatch(Phase::running));
  }

  /// Its map is from before the founding, as are those of a and c, which have nothing.
  @Test
  void oneThatCouldNotSaveTheMapDoesNotFoundTheGroupAgain() throws Exception {
    moveWithRecordTo(a, d, e);
    b.knownMembers = a.knownMembers;
    group.stopAll();
    a.wipe();
    c.wipe();

    a.start();
    c.start();
    b.start();

    holdsThroughout(() -> Stream.of(a, b, c).map(Node::phase).noneMatch(Phase::running));
  }

  /// A's disk is from before the founding, and the other founders are gone.
  @Test
  void aFounderWithNothingAsksTheMembersOnALaterMap() throws Exception {
    moveTo(a, d, e);
    a.stop();
    a.wipe();
    a.start();

    a.replica().updateKnownMembers(TestGroup.peers(List.of(d, e)));

    group.assertNothingLost(members);
  }

  /// B was declared lost while the map listed d, which has since given its place to e.
  @Test
  void oneThatStandsInForALostMemberAndHasLeftIsNoAnswer() throws Exception {
    moveTo(a, c, d);
    group.changeMembers(a, c, e);
    d.replication().discard(TestGroup.GROUP, TestGroup.peers(List.of(a, c, e)));
    group.write(3);
    group.stopAll();
    rollBack.call();

    d.listen();
    for (Node node : List.of(a, c)) {
      node.start();
      node.replication().declareLost("b", System.nanoTime(), _ -> TestGroup.peers(members));
    }

    eventually(() -> a.phase().running() || a.replica().status().detail().contains("for [e]"));
    holdsThroughout(() -> Stream.of(a, c).map(Node::phase).noneMatch(Phase::running));
    e.start();
    group.assertNothingLost(List.of(a, c, e));
  }

  /// With a copy of the first list, d would have let e go on with the second.
  @Test
  void aLateInvitationDoesNotReplaceATombstoneWithAnOldLog() throws Exception {
    moveTo(a, d, e);
    eventually(() -> e.machine.lines().equals(group.leader().machine.lines()));
    e.stop();
    b.start();
    group.changeMembers(a, b, e);
    d.knownMembers = TestGroup.peers(List.of(a, b, e));
    d.replication().discard(TestGroup.GROUP, d.knownMembers);
    deleteRecord(d);
    group.write(3);
    group.stopAll();
    rollBack.call();
    a.start();
    c.start();
    d.start();

    eventually(() -> {
      ReplicationProbe.invite(d, a);
      return d.phase().running() || d.replica().status().detail().contains("for [b, e]");
    });
    d.stop();
    d.start();
    e.start();

    holdsThroughout(() -> Stream.of(a, d, e).map(Node::phase).noneMatch(Phase::running));
    b.start();
    group.assertNothingLost(List.of(a, b, e));
  }

  /// The group is moving back to b, whose copy gets no further than its first step.
  private void beginToCopy() throws IOException {
    Files.createDirectories(b.replicaDir().directory());
    Path obstacle = Files.createFile(b.replicaDir().incoming());
    b.start();
    eventually(() -> {
      group
          .leader()
          .replica()
          .changeMembers(TestGroup.peers(List.of(a, b, d, e)), Duration.ofMillis(300))
          .join();
      return !new RepairMarkers(b.replicaDir()).mustReach().equals(LogPosition.NONE);
    });
    b.stop();
    Files.delete(obstacle);
  }

  private void assertTheFormerMembersWait() throws Exception {
    group.stopAll();
    rollBack.call();
    a.start();
    c.start();
    b.start();

    eventually(() -> b.phase().running() || b.replica().status().detail().contains("for [d"));
    holdsThroughout(() -> Stream.of(a, b, c).map(Node::phase).noneMatch(Phase::running));
    d.start();
    e.start();
    group.assertNothingLost(members);
    group.changeMembers(b, d, e);
    group.assertNothingLost(List.of(b, d, e));
  }
}
