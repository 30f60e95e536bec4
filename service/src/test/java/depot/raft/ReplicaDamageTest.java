package depot.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import depot.raft.storage.Checkpoint;
import depot.raft.storage.LogFile;
import depot.raft.storage.LogPosition;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.storage.StoredLog;
import depot.raft.storage.StoredReplica;
import depot.store.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class ReplicaDamageTest {
  @TempDir Path root;

  private static Checkpoint checkpoint(Node node) throws IOException {
    TestGroup.eventually(() -> {
      node.replica().requestCheckpoint();
      return !Checkpoint.latest(node.replicaDir().directory())
          .orElseThrow()
          .manifest()
          .items()
          .isEmpty();
    });
    return Checkpoint.latest(node.replicaDir().directory()).orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log_", "raft-meta", "manifest", "000000000"})
  void aFlippedBitIsRepairedFromAPeer(String prefix) throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(5);
      Node victim = testGroup.node("b");
      checkpoint(victim);
      testGroup.assertNothingLost();
      victim.stop();
      try (var paths = Files.walk(victim.directory)) {
        // Hard links would be flipped back, so of each name only the newest is.
        var newest = new TreeMap<String, Path>();
        paths
            .sorted()
            .filter(p -> DurableFiles.name(p).startsWith(prefix))
            .forEach(p -> newest.put(DurableFiles.name(p), p));
        assertThat(newest).isNotEmpty();
        for (Path file : newest.values()) {
          TestGroup.flipBit(file, Files.size(file) / 2);
        }
      }
      victim.start();
      testGroup.assertNothingLost();
    }
  }

  @Test
  void reportedDamageIsRepairedWithTheThirdMemberDead() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(5);
      Node victim = testGroup.node("a");
      Checkpoint damaged = checkpoint(victim);
      testGroup.assertNothingLost();
      testGroup.node("c").stop();
      TestGroup.flipBit(damaged.files().resolve("000000000"), 2);
      victim.replica().reportDamage("a scrub found it");
      TestGroup.eventually(() -> !Files.exists(damaged.directory()));
      testGroup.assertNothingLost(testGroup.nodes().subList(0, 2));
    }
  }

  @Test
  void aBitThatFlipsBeforeTheFirstCheckpointIsNeitherKeptNorCopied() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(5);
      testGroup.assertNothingLost();
      Node victim = testGroup.node("a");
      victim.machine.flipNextFile = true;
      checkpoint(victim);
      Node borrower = testGroup.node("b");
      borrower.stop();
      borrower.wipe();
      borrower.start();
      testGroup.assertNothingLost();
    }
  }

  @Test
  void aBitThatFlipsInTheNetworkIsNotStored() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.assertNothingLost();
      testGroup.link(testGroup.leader(), testGroup.followers().getFirst()).damageNext("line2");
      testGroup.write(2);
      testGroup.assertNothingLost();
    }
  }

  enum Target {
    OPEN_LOG_FILE,
    TERM_FILE,
    MANIFEST,
    CHECKPOINT_FILE,
    WHOLE_DIRECTORY
  }

  /// Nothing is restarted or written, so only the scrub can notice.
  @ParameterizedTest
  @CsvSource({
    "OPEN_LOG_FILE, false",
    "CHECKPOINT_FILE, false",
    "MANIFEST, false",
    "OPEN_LOG_FILE, true",
    "TERM_FILE, true",
    "WHOLE_DIRECTORY, true"
  })
  void aRunningReplicaRepairsItsFiles(Target target, boolean deleted) throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(5);
      Node victim = testGroup.node("a");
      Checkpoint checkpoint = checkpoint(victim);
      testGroup.assertNothingLost();
      ReplicaDirectory replicaDir = victim.replicaDir();
      LogPosition held = new StoredLog(replicaDir.log(), checkpoint.position()).last();
      Path file =
          switch (target) {
            case OPEN_LOG_FILE -> LogFile.all(replicaDir.log()).getLast().path();
            case TERM_FILE -> replicaDir.log().resolve("raft-meta");
            case MANIFEST ->
                Checkpoint.latest(replicaDir.directory())
                    .orElseThrow()
                    .directory()
                    .resolve("manifest");
            case CHECKPOINT_FILE -> checkpoint.files().resolve("000000000");
            case WHOLE_DIRECTORY -> replicaDir.directory();
          };
      if (deleted) {
        try {
          DurableFiles.deleteTree(file);
        } catch (DirectoryNotEmptyException | NoSuchFileException _) {
          // The repair has begun in the half-deleted directory, and must succeed all the same.
        }
      } else {
        TestGroup.flipBit(file, target == Target.OPEN_LOG_FILE ? 20 : 2);
      }
      TestGroup.eventually(() -> isGoodCopy(replicaDir, held));
      testGroup.assertNothingLost();
    }
  }

  private static boolean isGoodCopy(ReplicaDirectory replicaDir, LogPosition held) {
    try {
      Optional<Checkpoint> checkpoint = Checkpoint.latest(replicaDir.directory());
      if (checkpoint.isEmpty()) {
        return false;
      }
      checkpoint.get().verify(true);
      return Files.exists(replicaDir.log().resolve("raft-meta"))
          && !new StoredLog(replicaDir.log(), checkpoint.get().position()).last().precedes(held);
    } catch (IOException damaged) {
      return false;
    }
  }

  @Test
  void entriesAreNotAcknowledgedIntoADeletedFile() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.assertNothingLost();
      Node leader = testGroup.leader();
      Node victim = testGroup.followers().getFirst();
      testGroup.isolate(testGroup.followers().getLast(), true);
      Files.delete(LogFile.all(victim.replicaDir().log()).getLast().path());
      testGroup.write(1);
      testGroup.stopAll();
      leader.wipe();
      for (Node node : testGroup.nodes()) {
        testGroup.isolate(node, false);
        node.start();
      }
      testGroup.assertNothingLost();
    }
  }

  @Test
  void aLogFileThatCannotBeReadIsReplaced() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(5);
      Node victim = testGroup.node("b");
      testGroup.assertNothingLost();
      victim.stop();
      // Reading a directory fails, as reading a bad sector does.
      Path file = LogFile.all(victim.replicaDir().log()).getLast().path();
      Files.delete(file);
      Files.createDirectories(file.resolve("unreadable"));
      victim.start();
      testGroup.assertNothingLost();
    }
  }

  @Test
  void aFaultInAMappedFileDoesNotEndTheReplica() throws Exception {
    try (var testGroup = new TestGroup(root, 1, 1)) {
      Node only = testGroup.node("a");
      testGroup.write(2);
      only.stop();
      only.machine.faultInNextRestore = true;
      only.start();
      testGroup.assertNothingLost();
    }
  }

  @Test
  void theOnlyCopyDoesNotGoOnPastAClosedFileThatIsCutShort() throws Exception {
    try (var testGroup = new TestGroup(root, 1, 1)) {
      Node only = testGroup.node("a");
      testGroup.write(5, 1000);
      only.stop();
      new StoredReplica(only.replicaDir()).log().normalize();
      try (var file =
          new RandomAccessFile(
              LogFile.all(only.replicaDir().log()).getLast().path().toFile(), "rw")) {
        file.setLength(file.length() / 2);
      }
      only.start();
      TestGroup.eventually(() -> only.phase() != Phase.WAITING);
      assertThat(only.phase()).isEqualTo(Phase.FAILED);
      assertThat(only.replica().status().detail()).contains("corrupt");
    }
  }

  @Test
  void theOnlyCopyDoesNotGoOnWithoutItsOpenFile() throws Exception {
    try (var testGroup = new TestGroup(root, 1, 1)) {
      Node only = testGroup.node("a");
      testGroup.write(5);
      only.stop();
      Files.delete(LogFile.all(only.replicaDir().log()).getLast().path());
      only.start();
      TestGroup.eventually(() -> only.phase() != Phase.WAITING);
      assertThat(only.phase()).isEqualTo(Phase.FAILED);
      assertThat(only.replica().status().detail()).contains("missing");
    }
  }

  @Test
  void aReplicaWithReportedDamageStopsCountingAtOnce() throws Exception {
    try (var testGroup = new TestGroup(root, 1, 1)) {
      Node only = testGroup.node("a");
      testGroup.write(1);
      // The replica's own thread is held up in a checkpoint, and so can't stop it.
      synchronized (only.machine) {
        only.requestCheckpoint();
        TestGroup.eventually(
            () -> Files.exists(only.replicaDir().directory().resolve("unfinished")));
        only.replica().reportDamage("a bad sector");
        assertThat(only.phase().running()).isFalse();
      }
      testGroup.assertNothingLost();
    }
  }

  @Test
  void aReplicaThatCannotWriteSaysSoAndRecovers() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      Node victim = testGroup.leader();
      victim.machine.failing = true;
      testGroup.write(3);
      TestGroup.eventually(() -> victim.replica().status().detail().contains("No space left"));
      victim.machine.failing = false;
      testGroup.assertNothingLost();
    }
  }

  @Test
  void candidatesThatCouldNotWriteTheirTermTryAgain() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(2);
      testGroup.assertNothingLost();
      List<Node> followers = testGroup.followers();
      Node leader = testGroup.leader();
      // Ratis writes its term through a file of this name, so this fails as a full disk does.
      var obstacles = new ArrayList<Path>();
      for (Node node : followers) {
        obstacles.add(
            Files.createDirectories(node.replicaDir().log().resolve("raft-meta.tmp/full")));
      }
      leader.stop();
      TestGroup.holdsThroughout(
          () -> followers.stream().noneMatch(node -> node.phase() == Phase.LEADING));
      for (Path obstacle : obstacles) {
        DurableFiles.deleteTree(requireNonNull(obstacle.getParent()));
      }
      testGroup.assertNothingLost(followers);
    }
  }

  @Test
  void theOnlyCopySurvivesATornTail() throws Exception {
    try (var testGroup = new TestGroup(root, 1, 1)) {
      Node only = testGroup.node("a");
      testGroup.write(5);
      only.stop();
      Path last = LogFile.all(only.replicaDir().log()).getLast().path();
      Files.write(last, new byte[] {40, 8, 2, 16, 0, 0, 0}, StandardOpenOption.APPEND);
      only.start();
      testGroup.assertNothingLost();
    }
  }

  @Test
  void theOnlyCopyDoesNotGoOnPastACorruptEntry() throws Exception {
    try (var testGroup = new TestGroup(root, 1, 1)) {
      testGroup.waitForSlowWrites();
      Node only = testGroup.node("a");
      testGroup.write(5, 1000);
      only.stop();
      Path last = LogFile.all(only.replicaDir().log()).getLast().path();
      TestGroup.flipBit(last, Files.size(last) / 2);
      only.start();
      TestGroup.eventually(() -> only.phase() == Phase.FAILED);
      assertThat(only.replica().status().detail()).contains("corrupt");
      only.replication().declareLost("a");
      testGroup.leader();
      assertThat(only.machine.lines()).containsExactly("line1", "line2");
    }
  }
}
