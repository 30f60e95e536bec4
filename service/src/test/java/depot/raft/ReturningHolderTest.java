package depot.raft;

import static depot.raft.TestGroup.eventually;
import static depot.raft.TestGroup.holdsThroughout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.storage.RepairMarkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// After two faulty disks, a group has gone on without an acknowledged entry. Nothing that ran
/// could know that. Then the one replica that has the entry returns.
@Execution(ExecutionMode.CONCURRENT)
class ReturningHolderTest {
  private final MemoryFenceRegistry registry = new MemoryFenceRegistry();
  private TestGroup group;
  private Node a, b, c, d;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    registry.mayFence = false;
    group = new TestGroup(root, 3, 4, Optional.of(registry));
    a = group.node("a");
    b = group.node("b");
    c = group.node("c");
    d = group.node("d");
    group.assertNothingLost(List.of(a, b, c));
  }

  @AfterEach
  void stop() throws IOException {
    group.close();
  }

  @Test
  void aForgottenNewcomerRecordsTheLossBeforeItIsSetAside() throws Exception {
    forgetTheNewcomer();
    registry.down = true;

    d.start();

    eventually(() -> d.replica().status().detail().contains("to record that entries were lost"));
    d.stop();
    registry.down = false;
    group.isolate(d, true);
    d.start();
    awaitSetAside(d);
    assertThat(registry.lossIsRecorded).isTrue();
  }

  /// Its node has a map that does not list it, and the start has yet to find the members.
  @Test
  void norIsItDiscarded() throws Exception {
    forgetTheNewcomer();
    group.write(30);
    for (Node leader : List.of(a, b, c, a, b, c)) {
      group.makeLeader(leader);
    }
    d.listen();

    d.replication()
        .discardUnlessAhead(
            TestGroup.GROUP, TestGroup.peers(List.of(a, b, c)), group.leader().replica().status());

    assertThat(new RepairMarkers(d.replicaDir()).outvoted()).isTrue();
    d.stop();
    d.start();
    awaitSetAside(d);
    assertThat(registry.lossIsRecorded).isTrue();
  }

  @Test
  void aFormerMemberThatIsMerelyBehindRecordsNothing() throws Exception {
    c.stop();
    d.start();
    group.changeMembers(a, b, d);
    group.assertNothingLost(List.of(a, b, d));

    c.start();

    eventually(() -> c.phase() == ReplicaStatus.Phase.OUTSIDE);
    holdsThroughout(() -> !registry.lossIsRecorded);
  }

  @Test
  void theThirdMemberOfAWitnessedGroupRecordsTheLoss() throws Exception {
    goOnWithoutTheThirdMember();

    c.start();

    awaitSetAside(c);
    assertThat(registry.lossIsRecorded).isTrue();
  }

  /// The witness has shown what was given up with it, and an operator may have accepted that.
  @Test
  void butNotOnceItIsDeclaredLost() throws Exception {
    goOnWithoutTheThirdMember();
    registry.lost = Set.of("c");

    c.start();

    awaitSetAside(c);
    assertThat(registry.lossIsRecorded).isFalse();
  }

  private void forgetTheNewcomer() throws Exception {
    d.start();
    b.stop();
    Callable<Path> oldDiskOfA = a.backUp(), oldDiskOfC = c.backUp();
    group.changeMembers(a, b, d);
    saveAndStop(d);
    oldDiskOfA.call();
    oldDiskOfC.call();
    goOnWith(List.of(a, b, c));
  }

  private void goOnWithoutTheThirdMember() throws Exception {
    group.switchToThreeDisks();
    eventually(() -> registry.record().adopted());
    group.assertNothingLost(List.of(a, b, c));
    // As if no member were late from now on.
    FenceRecord unmarked = registry.record();
    group.assertNothingLost(List.of(a, b, c));
    Callable<Path> oldDisk = b.backUp();
    saveAndStop(c);
    Stalls.write(registry, "record", unmarked);
    a.wipe();
    oldDisk.call();
    goOnWith(List.of(a, b));
  }

  private void saveAndStop(Node holder) throws Exception {
    group.request(replica -> replica.submit("lost".getBytes(UTF_8), TestGroup.TIMEOUT));
    eventually(() -> holder.machine.lines().contains("lost"));
    group.stopAll();
  }

  private void goOnWith(List<Node> members) throws Exception {
    for (Node node : members) {
      node.start();
    }
    group.write(3);
    group.assertNothingLost(members);
    assertThat(a.machine.lines()).doesNotContain("lost");
    assertThat(registry.lossIsRecorded).as("a loss that no running disk shows").isFalse();
  }

  private static void awaitSetAside(Node node) {
    eventually(() -> Files.exists(node.replicaDir().differing()));
  }
}
