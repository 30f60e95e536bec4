package depot.raft;

import static depot.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// Groups that hold all that they acknowledged, on sound disks, and so should need no operator.
@Execution(ExecutionMode.CONCURRENT)
class StalledGroupsTest {
  private static final String SYMPTOM = "to be true but was false";
  private static final int ATTEMPTS = 10;

  @TempDir Path root;

  /// As in a repair, between adding the newcomer and removing the dead member.
  @Test
  void aLeaderRestartsInTheMiddleOfARepair() throws Exception {
    var registry = new MemoryFenceRegistry();
    try (var group = new TestGroup(root, 3, 4, Optional.of(registry))) {
      group.switchToThreeDisks();
      eventually(() -> registry.record().adopted());
      Node a = group.node("a"), b = group.node("b"), c = group.node("c"), d = group.node("d");
      d.start();
      group.changeMembers(a, b, c, d);
      c.stop();
      group.write(2);

      restartBeside(a, c);

      group.assertNothingLost(List.of(a, b, d));
    }
  }

  /// Nothing is fenced on fewer than five machines.
  @Test
  void aReplicaRestartsBesideADeadOneThatIsNotFenced() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c");
      c.stop();
      group.write(2);

      restartBeside(a, c);

      KnownBug.expectFailure("KL21", SYMPTOM, () -> assertCommits(List.of(a, b)));
    }
  }

  /// No third party records the founding of the catalog itself.
  @Test
  void aMemberDiesBeforeTheCatalogIsFounded() throws Exception {
    try (var group = new TestGroup(root, 0, 3)) {
      List<Node> living = group.nodes().subList(0, 2);
      for (Node node : living) {
        node.knownMembers = TestGroup.peers(group.nodes());
        node.start();
      }

      KnownBug.expectFailure("KL24", SYMPTOM, () -> assertCommits(living));
    }
  }

  private static void restartBeside(Node node, Node dead) throws Exception {
    node.stop();
    node.start();
    eventually(() ->
        node.phase().running() || node.replica().status().detail().contains("[" + dead.id() + "]"));
  }

  private static void assertCommits(List<Node> nodes) throws InterruptedException {
    boolean committed = false;
    for (int attempt = 0; attempt < ATTEMPTS && !committed; attempt++) {
      Thread.sleep(Duration.ofMillis(300));
      committed =
          nodes.stream()
              .map(node -> node.replica().submit(new byte[0], Duration.ofMillis(300)).join())
              .anyMatch(RaftReply.Done.class::isInstance);
    }
    assertThat(committed).as("the group takes a write again").isTrue();
  }
}
