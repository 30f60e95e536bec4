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

/// Groups with a sound majority that wait, or are slow.
@Execution(ExecutionMode.CONCURRENT)
class KnownStallsTest {
  @TempDir Path root;

  @Test
  void twoReplicasOfThreeWriteWithoutTheCatalog() throws Exception {
    var catalog = new MemoryFenceRegistry();
    catalog.mayFence = false;
    try (var group = new TestGroup(root, 3, 3, Optional.of(catalog))) {
      group.switchToThreeDisks();
      eventually(() -> catalog.record().adopted());
      group.makeLeader(group.node("a"));
      group.assertNothingLost();

      catalog.down = true;
      group.node("c").stop();

      expectNoCommit("K46", group.nodes().subList(0, 2));
    }
  }

  /// Only the leaver has its removal, so it is the next leader. The others' disks are slow until
  /// its term has ended.
  @Test
  void aCatalogThatShrinksToThreeOutlivesItsLeader() throws Exception {
    try (var group = new TestGroup(root, 4, 4)) {
      group.switchToThreeDisks();
      group.assertNothingLost();
      Node leader = group.leader();
      List<Node> rest = group.nodes().stream().filter(node -> !node.equals(leader)).toList();
      Node leaver = rest.getFirst();
      List<Node> staying = rest.subList(1, 3);
      staying.forEach(node -> group.link(leader, node).cut(true));
      List<RaftMember> three = TestGroup.peers(List.of(leader, staying.get(0), staying.get(1)));
      var _ = running(leader).requests().setMembers(leader.knownMembers, three);
      eventually(() -> !running(leaver).members().previous().isEmpty());
      var quickAgain = new CompletableFuture<Void>();
      try {
        staying.forEach(node -> Stalls.holdSyncs(running(node), quickAgain));
        leader.stop();
        eventually(() -> !leaver.phase().running());
      } finally {
        quickAgain.complete(null);
      }

      expectNoCommit("K37", rest);
    }
  }

  private static void expectNoCommit(String id, List<Node> nodes) throws Exception {
    boolean committed =
        Stalls.happensWithin(
            Duration.ofSeconds(4),
            () ->
                nodes.stream()
                    .map(node -> node.replica().submit(new byte[0], Duration.ofMillis(300)).join())
                    .anyMatch(RaftReply.Done.class::isInstance));
    KnownBug.expectFailure(id, "to be true but was false", () -> assertThat(committed).isTrue());
  }
}
