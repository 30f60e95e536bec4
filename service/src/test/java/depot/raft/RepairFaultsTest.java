package depot.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.Trial.Node;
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
    try (var trial = new Trial(root, 3, 3)) {
      Node a = trial.node("a");
      Node b = trial.node("b");
      leaveBehind(trial, b, List.of(a));
      LogPosition acknowledged = lastOnDisk(a);
      trial.node("c").stop();
      damageCheckpoint(a);
      Trial.eventually(() -> a.phase() != Phase.LEADING && a.phase() != Phase.FOLLOWING);
      trial.isolate(b, false);
      Trial.eventually(() -> a.phase().running() || a.phase() == Phase.FAILED);
      assertThat(lastOnDisk(a)).isGreaterThanOrEqualTo(acknowledged);
      trial.assertNothingLost(List.of(a, b));
    }
  }

  /// Two faulty disks. The third has an older checkpoint, and both logs are intact.
  @Test
  void twoDamagedCheckpointsAreRepairedFromALaggingPeer() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      List<Node> holders = List.of(trial.node("a"), trial.node("c"));
      leaveBehind(trial, trial.node("b"), holders);
      holders.forEach(node -> trial.isolate(node, true));
      for (Node node : holders) {
        damageCheckpoint(node);
        Trial.eventually(() -> !node.phase().running());
      }
      trial.nodes().forEach(node -> trial.isolate(node, false));
      trial.assertNothingLost();
    }
  }

  /// Two faulty disks, which were the only ones to hold three entries.
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoCorruptLogsWaitForAnOperatorAndSaySo(boolean diskRestored) throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node a = trial.node("a"), b = trial.node("b"), c = trial.node("c");
      trial.makeLeader(a);
      trial.assertNothingLost();
      trial.isolate(b, true);
      trial.write(3, 1000);
      trial.stopAll();
      trial.isolate(b, false);
      Path file = LogFile.all(a.home().log()).getLast().path();
      long offset = Files.size(file) - 1500;
      Trial.flipBit(file, offset);
      Trial.flipBit(LogFile.all(c.home().log()).getLast().path(), offset);
      for (Node node : trial.nodes()) {
        node.start();
      }
      Trial.forAWhile(() -> !a.phase().running() && !c.phase().running());
      Trial.eventually(() -> a.replica().status().detail().contains("operator: [a, c]"));

      a.stop();
      if (diskRestored) {
        Trial.flipBit(file, offset);
        a.start();
        trial.assertNothingLost();
      } else {
        c.replication().declareLost("a");
        trial.write(1);
        Trial.eventually(() -> c.diary.lines().equals(List.of("line1", "line2", "line5")));
      }
    }
  }

  @Test
  void whatARepairReplacesIsKeptUntilEveryMemberRuns() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node a = trial.node("a");
      leaveBehind(trial, trial.node("b"), List.of(a));
      damageCheckpoint(a);
      trial.assertNothingLost(List.of(a, trial.node("c")));
      // The replica has asked its peers once by then.
      Thread.sleep(Duration.ofSeconds(12));
      assertThat(hasFilesSetAside(a)).isTrue();
      trial.isolate(trial.node("b"), false);
      Trial.eventually(() -> !hasFilesSetAside(a));
    }
  }

  private static boolean hasFilesSetAside(Node node) throws IOException {
    return DurableFiles.list(node.home().directory()).stream()
        .anyMatch(path -> DurableFiles.name(path).startsWith("replaced-"));
  }

  @Test
  void aDonorWithASlowDiskDoesNotLendReplacedEntries() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node donor = trial.node("a");
      trial.makeLeader(donor);
      trial.write(2);
      trial.assertNothingLost();
      trial.isolate(donor, true);
      donor.replica().submit("uncommitted".getBytes(UTF_8), BRIEFLY).join();
      trial.write(3);
      Node leader = trial.leader();
      Node restarted = trial.node(leader.id().equals("b") ? "c" : "b");
      restarted.stop();
      LogPosition acknowledged = lastOnDisk(restarted);
      leader.replica().submit("under-way".getBytes(UTF_8), BRIEFLY).join();

      // The donor takes the leader's entries into memory, while its files still hold the old ones.
      CompletableFuture<Void> slowDisk = delayNextTruncation(donor);
      trial.isolate(donor, false);
      Trial.eventually(
          () -> acknowledged.precedes(standing(donor)) && standing(donor).equals(standing(leader)));
      Callable<Path> powerLoss = donor.backUp();
      restarted.start();
      Trial.eventually(
          () -> restarted.phase().running() || lastOnDisk(restarted).precedes(acknowledged));
      trial.isolate(leader, true);

      // Power fails, and one disk, the leader's, does not come back.
      slowDisk.complete(null);
      trial.stopAll();
      powerLoss.call();
      leader.wipe();
      trial.isolate(leader, false);
      for (Node node : trial.nodes()) {
        node.start();
      }
      trial.assertNothingLost();
    }
  }

  /// The old log ends at a higher index than the one that it replaces, but in an earlier term.
  @Test
  void anOldDiskWithALongerLogIsNoticedByARunningReplica() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node a = trial.node("a");
      trial.makeLeader(a);
      trial.assertNothingLost();
      trial.isolate(a, true);
      for (int i = 0; i < 40; i++) {
        var _ = a.replica().submit("uncommitted".getBytes(UTF_8), BRIEFLY);
      }
      Trial.eventually(() -> lastOnDisk(a).index() > 40);
      Callable<Path> oldDisk = a.backUp();
      trial.write(1);
      trial.isolate(a, false);
      trial.assertNothingLost();

      assertWaitsForTheOtherHolder(
          trial,
          () -> {
            oldDisk.call();
            a.replica().reportDamage("a scrub found it");
            return true;
          });
    }
  }

  @Test
  void aLogFileThatIsLostBetweenTheLastCheckAndTheStartIsNoticed() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node a = trial.node("a");
      trial.assertNothingLost();

      assertWaitsForTheOtherHolder(
          trial,
          () -> {
            var deleted = new CompletableFuture<Boolean>();
            Path directory = a.home().log();
            a.diary.duringNextRestore =
                () ->
                    deleted.complete(Files.deleteIfExists(LogFile.all(directory).getLast().path()));
            a.replica().reportDamage("a false alarm");
            return deleted.get();
          });
    }
  }

  /// Only `a` and `c` hold the last entries when `a`'s disk fails, and only `b` can be reached.
  private static void assertWaitsForTheOtherHolder(Trial trial, Callable<Boolean> fault)
      throws Exception {
    Node a = trial.node("a"), b = trial.node("b"), c = trial.node("c");
    trial.makeLeader(c);
    trial.assertNothingLost();
    trial.isolate(b, true);
    trial.write(3);
    trial.isolate(c, true);

    assertThat(fault.call()).isTrue();
    trial.link(a, b).cut(false);
    trial.link(b, a).cut(false);

    Trial.eventually(() -> {
      assertThat(List.of(a.phase(), b.phase())).doesNotContain(Phase.LEADING);
      return a.replica().status().detail().startsWith("waiting for [c]");
    });
    trial.isolate(c, false);
    trial.assertNothingLost();
  }

  /// Ends with three entries that `behind` lacks, and with the given logs trimmed past its
  /// checkpoint.
  private static void leaveBehind(Trial trial, Node behind, List<Node> trimmed) throws Exception {
    trial.makeLeader(trial.node("c"));
    trial.write(2);
    trial.makeLeader(trial.node("a"));
    trial.write(2);
    trial.assertNothingLost();
    trimmed.forEach(Node::requestCheckpoint);
    for (Node node : trimmed) {
      Trial.eventually(() -> LogFile.all(node.home().log()).getFirst().first() > 1);
    }
    trial.isolate(behind, true);
    trial.write(3);
  }

  private static void damageCheckpoint(Node node) throws IOException {
    Checkpoint checkpoint = Checkpoint.latest(node.home().directory()).orElseThrow();
    Trial.flipBit(checkpoint.files().resolve("000000000"), 2);
    node.replica().reportDamage("a scrub found it");
  }

  private static LogPosition lastOnDisk(Node node) {
    while (true) {
      try {
        LogPosition checkpoint =
            Checkpoint.latest(node.home().directory()).orElseThrow().position();
        return new StoredLog(node.home().log(), checkpoint).last();
      } catch (IOException renamedMeanwhile) {
        Thread.onSpinWait();
      }
    }
  }

  private static LogPosition standing(Node node) {
    return ((ReplicaLifecycle) node.replica()).facade().standing().orElseThrow().last();
  }

  /// Ratis waits for this future as it closes the open file, the first step of a truncation.
  @SuppressWarnings("unchecked")
  private static CompletableFuture<Void> delayNextTruncation(Node node) throws Exception {
    Object owner = ((ReplicaLifecycle) node.replica()).facade().running().orElseThrow().log();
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
