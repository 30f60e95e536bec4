package depot.raft;

import static depot.raft.Stalls.running;
import static depot.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

  /// The successor's first entry lists three, and reaches the leaver. Its term ends before that is
  /// committed, since the last member's disk is slow.
  @Test
  void aCatalogThatShrinksToThreeOutlivesItsLeader() throws Exception {
    Schedule.play(root, StalledGroupsTest::endTwoTermsDuringAShrink);
  }

  private static void endTwoTermsDuringAShrink(Path root) throws Exception {
    try (var group = new TestGroup(root, 4, 4)) {
      group.switchToThreeDisks();
      group.assertNothingLost();
      Node leader = group.leader();
      List<Node> rest = group.nodes().stream().filter(node -> !node.equals(leader)).toList();
      Node leaver = rest.get(0), successor = rest.get(1), slow = rest.get(2);
      var dead = new CompletableFuture<Void>();
      var quickAgain = new CompletableFuture<Void>();
      try {
        Stalls.keepLeading(running(leader), dead);
        List.of(leaver, slow).forEach(node -> group.link(leader, node).cut(true));
        List<RaftMember> three = TestGroup.peers(List.of(leader, successor, slow));
        var _ = running(leader).requests().setMembers(leader.knownMembers, three);
        Schedule.reach(() -> !running(successor).members().previous().isEmpty());
        Stalls.holdSyncs(running(slow), quickAgain);
        leader.stop();
        Schedule.reach(() -> leaver.replica().status().members().size() < 4);
        eventually(() -> {
          running(successor).adapter().resign();
          return !Stalls.division(successor).getInfo().isLeader();
        });
      } finally {
        dead.complete(null);
        quickAgain.complete(null);
      }

      group.assertNothingLost(List.of(successor, slow));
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

  /// A leader serves nothing until it has applied its log, and no peer knows how far it has.
  @Test
  void aFollowerThatIsBehindInApplyingDoesNotTakeTheLead() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node c = group.node("c");
      group.makeLeader(group.node("a"));
      var behind = new CompletableFuture<Void>();
      var released = new CompletableFuture<Void>();
      c.machine.beforeApply =
          () -> {
            behind.complete(null);
            released.join();
          };
      boolean elected;
      try {
        eventually(() -> {
          group
              .nodes()
              .forEach(node -> {
                var _ = node.replica().submit(new byte[] {'x'}, TestGroup.TIMEOUT);
              });
          return behind.isDone();
        });
        elected =
            Stalls.happensWithin(
                TestGroup.TIMEOUT,
                () -> {
                  for (String other : List.of("a", "b")) {
                    var _ =
                        group
                            .node(other)
                            .replica()
                            .transferLeadership("c", Duration.ofSeconds(2))
                            .join();
                  }
                  return Stalls.division(c).getInfo().isLeader();
                });
      } finally {
        released.complete(null);
      }

      KnownBug.expectFailure(
          "AP1", "to be false but was true", () -> assertThat(elected).isFalse());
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
