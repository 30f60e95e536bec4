package depot.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import depot.raft.replica.ReplicaLifecycle;
import depot.raft.storage.Checkpoint;
import depot.raft.storage.LogFile;
import depot.raft.storage.LogPosition;
import depot.raft.storage.StoredLog;
import depot.store.DurableFiles;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Schedules in which a careless repair would give up acknowledged entries.
@Execution(ExecutionMode.CONCURRENT)
class RepairFaultsTest {
  private static final Duration BRIEFLY = Duration.ofMillis(300);

  @TempDir Path root;

  @Test
  void repairingACheckpointKeepsTheLog() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node a = testGroup.node("a");
      Node b = testGroup.node("b");
      leaveBehind(testGroup, b, List.of(a));
      LogPosition acknowledged = lastOnDisk(a);
      testGroup.node("c").stop();
      damageCheckpoint(a);
      TestGroup.eventually(() -> a.phase() != Phase.LEADING && a.phase() != Phase.FOLLOWING);
      testGroup.isolate(b, false);
      TestGroup.eventually(() -> a.phase().running() || a.phase() == Phase.FAILED);
      assertThat(lastOnDisk(a)).isGreaterThanOrEqualTo(acknowledged);
      testGroup.assertNothingLost(List.of(a, b));
    }
  }

  /// Two faulty disks. The third has an older checkpoint, and both logs are intact.
  @Test
  void twoDamagedCheckpointsAreRepairedFromALaggingPeer() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      List<Node> holders = List.of(testGroup.node("a"), testGroup.node("c"));
      leaveBehind(testGroup, testGroup.node("b"), holders);
      holders.forEach(node -> testGroup.isolate(node, true));
      for (Node node : holders) {
        damageCheckpoint(node);
        TestGroup.eventually(() -> !node.phase().running());
      }
      testGroup.nodes().forEach(node -> testGroup.isolate(node, false));
      testGroup.assertNothingLost();
    }
  }

  /// Two faulty disks, which were the only ones to hold three entries.
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoCorruptLogsWaitForAnOperatorAndSaySo(boolean diskRestored) throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.waitForSlowWrites();
      Node a = testGroup.node("a"), b = testGroup.node("b"), c = testGroup.node("c");
      testGroup.makeLeader(a);
      testGroup.assertNothingLost();
      testGroup.isolate(b, true);
      testGroup.write(3, 1000);
      testGroup.stopAll();
      testGroup.isolate(b, false);
      Path file = LogFile.all(a.replicaDir().log()).getLast().path();
      long offset = Files.size(file) - 1500;
      TestGroup.flipBit(file, offset);
      TestGroup.flipBit(LogFile.all(c.replicaDir().log()).getLast().path(), offset);
      for (Node node : testGroup.nodes()) {
        node.start();
      }
      TestGroup.holdsThroughout(() -> !a.phase().running() && !c.phase().running());
      TestGroup.eventually(() -> a.replica().status().detail().contains("operator: [a, c]"));

      a.stop();
      if (diskRestored) {
        TestGroup.flipBit(file, offset);
        a.start();
        testGroup.assertNothingLost();
      } else {
        c.replication().declareLost("a");
        testGroup.write(1);
        TestGroup.eventually(() -> c.machine.lines().equals(List.of("line1", "line2", "line5")));
      }
    }
  }

  @Test
  void whatARepairReplacesIsKeptUntilEveryMemberRuns() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node a = testGroup.node("a");
      Node b = testGroup.node("b");
      leaveBehind(testGroup, b, List.of(a));
      damageCheckpoint(a);
      testGroup.assertNothingLost(List.of(a, testGroup.node("c")));

      // Without its replica, the node notes each question. The second shows the first one's
      // outcome.
      b.stop();
      b.listen();
      testGroup.link(a, b).cut(false);
      for (int question = 0; question < 2; question++) {
        TestGroup.eventually(() -> {
          assertThat(hasFilesSetAside(a)).isTrue();
          return b.replication().takeAskedAbout().contains(TestGroup.GROUP);
        });
      }
      assertThat(hasFilesSetAside(a)).isTrue();

      testGroup.isolate(b, false);
      b.start();
      TestGroup.eventually(() -> !hasFilesSetAside(a));
    }
  }

  private static boolean hasFilesSetAside(Node node) throws IOException {
    return DurableFiles.list(node.replicaDir().directory()).stream()
        .anyMatch(path -> DurableFiles.name(path).startsWith("replaced-"));
  }

  @Test
  void aSourceWithASlowDiskDoesNotServeReplacedEntries() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node source = testGroup.node("a");
      testGroup.makeLeader(source);
      testGroup.write(2);
      testGroup.assertNothingLost();
      testGroup.isolate(source, true);
      source.replica().submit("uncommitted".getBytes(UTF_8), BRIEFLY).join();
      testGroup.write(3);
      Node leader = testGroup.leader();
      Node restarted = testGroup.node(leader.id().equals("b") ? "c" : "b");
      restarted.stop();
      LogPosition acknowledged = lastOnDisk(restarted);
      leader.replica().submit("under-way".getBytes(UTF_8), BRIEFLY).join();

      // The source takes the leader's entries into memory, while its files still hold the old ones.
      CompletableFuture<Void> slowDisk = delayNextTruncation(source);
      testGroup.isolate(source, false);
      TestGroup.eventually(() ->
          acknowledged.precedes(peerState(source)) && peerState(source).equals(peerState(leader)));
      Callable<Path> powerLoss = source.backUp();
      restarted.start();
      TestGroup.eventually(
          () -> restarted.phase().running() || lastOnDisk(restarted).precedes(acknowledged));
      testGroup.isolate(leader, true);

      // Power fails, and one disk, the leader's, does not come back.
      slowDisk.complete(null);
      testGroup.stopAll();
      powerLoss.call();
      leader.wipe();
      testGroup.isolate(leader, false);
      for (Node node : testGroup.nodes()) {
        node.start();
      }
      testGroup.assertNothingLost();
    }
  }

  /// The old log ends at a higher index than the one that it replaces, but in an earlier term.
  @Test
  void anOldDiskWithALongerLogIsNoticedByARunningReplica() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node a = testGroup.node("a");
      testGroup.makeLeader(a);
      testGroup.assertNothingLost();
      testGroup.isolate(a, true);
      for (int i = 0; i < 40; i++) {
        var _ = a.replica().submit("uncommitted".getBytes(UTF_8), BRIEFLY);
      }
      TestGroup.eventually(() -> lastOnDisk(a).index() > 40);
      Callable<Path> oldDisk = a.backUp();
      testGroup.write(1);
      testGroup.isolate(a, false);
      testGroup.assertNothingLost();

      assertWaitsForTheOtherHolder(
          testGroup,
          () -> {
            oldDisk.call();
            a.replica().reportDamage("a scrub found it");
            return true;
          });
    }
  }

  @Test
  void aLogFileThatIsLostBetweenTheLastCheckAndTheStartIsNoticed() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node a = testGroup.node("a");
      testGroup.assertNothingLost();

      assertWaitsForTheOtherHolder(
          testGroup,
          () -> {
            var deleted = new CompletableFuture<Boolean>();
            Path directory = a.replicaDir().log();
            a.machine.duringNextRestore =
                () ->
                    deleted.complete(Files.deleteIfExists(LogFile.all(directory).getLast().path()));
            a.replica().reportDamage("a false alarm");
            return deleted.get();
          });
    }
  }

  /// Only `a` and `c` hold the last entries when `a`'s disk fails, and only `b` can be reached.
  private static void assertWaitsForTheOtherHolder(TestGroup testGroup, Callable<Boolean> fault)
      throws Exception {
    Node a = testGroup.node("a"), b = testGroup.node("b"), c = testGroup.node("c");
    testGroup.makeLeader(c);
    testGroup.assertNothingLost();
    testGroup.isolate(b, true);
    testGroup.write(3);
    testGroup.isolate(c, true);

    assertThat(fault.call()).isTrue();
    testGroup.link(a, b).cut(false);
    testGroup.link(b, a).cut(false);

    TestGroup.eventually(() -> {
      assertThat(List.of(a.phase(), b.phase())).doesNotContain(Phase.LEADING);
      return a.replica().status().detail().startsWith("waiting for [c]");
    });
    testGroup.isolate(c, false);
    testGroup.assertNothingLost();
  }

  /// Ends with three entries that `behind` lacks, and with the given logs trimmed past its
  /// checkpoint.
  private static void leaveBehind(TestGroup testGroup, Node behind, List<Node> trimmed)
      throws Exception {
    testGroup.makeLeader(testGroup.node("c"));
    testGroup.write(2);
    testGroup.makeLeader(testGroup.node("a"));
    testGroup.write(2);
    testGroup.assertNothingLost();
    trimmed.forEach(Node::requestCheckpoint);
    for (Node node : trimmed) {
      TestGroup.eventually(() -> LogFile.all(node.replicaDir().log()).getFirst().first() > 1);
    }
    testGroup.isolate(behind, true);
    testGroup.write(3);
  }

  private static void damageCheckpoint(Node node) throws IOException {
    Checkpoint checkpoint = Checkpoint.latest(node.replicaDir().directory()).orElseThrow();
    TestGroup.flipBit(checkpoint.files().resolve("000000000"), 2);
    node.replica().reportDamage("a scrub found it");
  }

  private static LogPosition lastOnDisk(Node node) {
    while (true) {
      try {
        LogPosition checkpoint =
            Checkpoint.latest(node.replicaDir().directory()).orElseThrow().position();
        return new StoredLog(node.replicaDir().log(), checkpoint).last();
      } catch (IOException renamedMeanwhile) {
        Thread.onSpinWait();
      }
    }
  }

  private static LogPosition peerState(Node node) {
    return ((ReplicaLifecycle) node.replica()).handle().peerState().orElseThrow().last();
  }

  /// Ratis waits for this future as it closes the open file, the first step of a truncation.
  @SuppressWarnings("unchecked")
  private static CompletableFuture<Void> delayNextTruncation(Node node) throws Exception {
    Object owner = ((ReplicaLifecycle) node.replica()).handle().running().orElseThrow().log();
    for (String name : List.of("fileLogWorker", "out", "out", "flushFuture")) {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      owner = field.get(owner);
    }
    var delay = new CompletableFuture<Void>();
    ((AtomicReference<CompletableFuture<Void>>) owner).set(delay);
    return delay;
  }
}
