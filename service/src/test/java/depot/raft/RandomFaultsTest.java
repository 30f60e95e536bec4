package depot.raft;

import depot.raft.TestGroup.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// Seeded faults in quick succession, under concurrent writes and constant checkpoints.
/// `-Dreplication.rounds=N -Dreplication.seed=S` makes a long run.
@Execution(ExecutionMode.CONCURRENT)
class RandomFaultsTest {
  private static final int ROUNDS = Integer.getInteger("replication.rounds", 6);
  private static final long SEED = Long.getLong("replication.seed", 1);

  private enum Fault {
    RESTART,
    WIPE,
    ROLL_BACK,
    ALL_STOP_AND_ONE_ROLLS_BACK,
    ISOLATE,
    CUT_ONE_WAY,
    REPORT_DAMAGE,
    REPLACE
  }

  @TempDir Path root;
  private final Random random = new Random(SEED);
  private final List<Node> members = new ArrayList<>();

  @Test
  void nothingAcknowledgedIsLost() throws Exception {
    var writing = new AtomicBoolean(true);
    try (var testGroup = new TestGroup(root, 3, 5);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      members.addAll(testGroup.nodes().subList(0, 3));
      List<Future<?>> writers = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        writers.add(threads.submit(() -> write(testGroup, writing)));
      }
      try {
        for (int round = 0; round < ROUNDS; round++) {
          Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
          inject(testGroup, fault, members.get(random.nextInt(members.size())));
          // One disk may be damaged only once the last has been repaired.
          TestGroup.eventually(() -> members.stream().allMatch(node -> node.phase().running()));
        }
      } finally {
        writing.set(false);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
      testGroup.assertNothingLost(members);
    }
  }

  private static boolean write(TestGroup testGroup, AtomicBoolean writing)
      throws InterruptedException {
    for (int count = 1; writing.get(); count++) {
      testGroup.write(1, count % 8 == 0 ? 500_000 : 0);
      if (count % 50 == 0) {
        testGroup.nodes().forEach(Node::requestCheckpoint);
      }
      Thread.sleep(10);
    }
    return true;
  }

  private void inject(TestGroup testGroup, Fault fault, Node victim) throws Exception {
    switch (fault) {
      case RESTART -> restart(victim, () -> root);
      case WIPE -> restart(victim, victim::wipe);
      case ROLL_BACK -> restart(victim, backUpAndGoOn(victim));
      case ALL_STOP_AND_ONE_ROLLS_BACK -> {
        Callable<Path> rollBack = backUpAndGoOn(victim);
        testGroup.stopAll();
        rollBack.call();
        for (Node member : members) {
          member.start();
        }
      }
      case ISOLATE -> {
        testGroup.isolate(victim, true);
        pause();
        testGroup.isolate(victim, false);
      }
      case CUT_ONE_WAY -> {
        TcpRelay link = testGroup.link(victim, members.get(random.nextInt(members.size())));
        link.cut(true);
        pause();
        link.cut(false);
      }
      case REPORT_DAMAGE -> {
        victim.replica().reportDamage("injected");
        pause();
      }
      case REPLACE -> replace(testGroup, victim);
    }
  }

  private void restart(Node victim, Callable<Path> meanwhile) throws Exception {
    victim.stop();
    meanwhile.call();
    pause();
    victim.start();
  }

  private Callable<Path> backUpAndGoOn(Node victim) throws Exception {
    Callable<Path> rollBack = victim.backUp();
    pause();
    return rollBack;
  }

  private void replace(TestGroup testGroup, Node leaver) throws Exception {
    List<Node> spares = testGroup.nodes().stream().filter(node -> !members.contains(node)).toList();
    Node newcomer = spares.get(random.nextInt(spares.size()));
    newcomer.knownMembers = TestGroup.peers(members);
    newcomer.start();
    members.set(members.indexOf(leaver), newcomer);
    testGroup.changeMembers(members.toArray(Node[]::new));
    members.forEach(member -> member.knownMembers = TestGroup.peers(members));
    leaver.replication().discard(TestGroup.GROUP, TestGroup.peers(members));
    leaver.stop();
  }

  private void pause() throws InterruptedException {
    Thread.sleep(random.nextInt(2500));
  }
}
