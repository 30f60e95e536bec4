package depot.raft;

import static depot.raft.Schedule.reach;
import static depot.raft.Stalls.running;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.RunningReplica;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.ratis.server.DivisionInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// a adds c, and b elects a again without having seen that entry. a and c are a majority of the new
/// list. If a's disk is then put back, the whole old list agrees, and knows nothing of c.
@Execution(ExecutionMode.CONCURRENT)
class ListOfTwoTest {
  private static final Duration SEVERAL_ELECTIONS = Duration.ofSeconds(6);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneOldMemberAndANewcomerAcknowledgeNothing(boolean witnessed, @TempDir Path root)
      throws Exception {
    Schedule.play(root, directory -> growAndRollBack(directory, witnessed));
  }

  private static void growAndRollBack(Path root, boolean witnessed) throws Exception {
    var registry = new MemoryFenceRegistry();
    registry.mayFence = false;
    try (var group = new TestGroup(root, 2, 3, Optional.of(registry))) {
      Node a = group.node("a"), b = group.node("b"), c = group.node("c");
      if (witnessed) {
        group.switchToThreeDisks();
        TestGroup.eventually(() -> registry.record().adopted());
      }
      c.start();
      group.makeLeader(a);
      group.assertNothingLost(List.of(a, b));
      Callable<Path> oldDisk = a.backUp();

      RunningReplica leader = running(a);
      long listIndex = leader.log().getNextIndex();
      DivisionInfo role = Stalls.division(a).getInfo();
      long term = role.getCurrentTerm();
      b.replication()
          .ignorePeers((_, _) -> role.isLeader() && leader.log().getNextIndex() > listIndex);
      var _ = a.replica().changeMembers(TestGroup.peers(group.nodes()), TestGroup.TIMEOUT);
      reach(() -> c.phase().running() && running(c).members().includes("c"));
      leader.adapter().resign();
      reach(() -> running(c).peerState().last().term() > term);
      if (running(b).members().includes("c")) {
        throw new Schedule.MissedException();
      }
      b.stop();
      boolean acknowledged = Stalls.happensWithin(SEVERAL_ELECTIONS, () -> saves(a) || saves(c));

      group.stopAll();
      oldDisk.call();
      a.start();
      b.start();

      group.assertNothingLost(List.of(a, b));
      assertThat(a.machine.lines().contains("late")).as("it is kept").isEqualTo(acknowledged);
    }
  }

  private static boolean saves(Node node) {
    return node.replica().submit("late".getBytes(UTF_8), Duration.ofMillis(500)).join()
        instanceof RaftReply.Done;
  }
}
