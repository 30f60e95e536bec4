package depot.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.Trial.Node;
import depot.raft.storage.Checkpoint;
import depot.raft.storage.LogFile;
import depot.raft.storage.LogPosition;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.storage.StoredLog;
import depot.raft.storage.StoredReplica;
import depot.store.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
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
class DamageTest {
  @TempDir Path root;

  private static Checkpoint checkpoint(Node node) throws IOException {
    Trial.eventually(() -> {
      node.replica().requestCheckpoint();
      return !Checkpoint.latest(node.home().directory()).orElseThrow().manifest().items().isEmpty();
    });
    return Checkpoint.latest(node.home().directory()).orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log_", "raft-meta", "manifest", "000000000"})
  void aFlippedBitIsRepairedFromAPeer(String prefix) throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.write(5);
      Node victim = trial.node("b");
      checkpoint(victim);
      trial.assertNothingLost();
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
          Trial.flipBit(file, Files.size(file) / 2);
        }
      }
      victim.start();
      trial.assertNothingLost();
    }
  }

  @Test
  void reportedDamageIsRepairedWithTheThirdMemberDead() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.write(5);
      Node victim = trial.node("a");
      Checkpoint damaged = checkpoint(victim);
      trial.assertNothingLost();
      trial.node("c").stop();
      Trial.flipBit(damaged.files().resolve("000000000"), 2);
      victim.replica().reportDamage("a scrub found it");
      Trial.eventually(() -> !Files.exists(damaged.directory()));
      trial.assertNothingLost(trial.nodes().subList(0, 2));
    }
  }

  @Test
  void aBitThatFlipsBeforeTheFirstCheckpointIsNeitherKeptNorCopied() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.write(5);
      trial.assertNothingLost();
      Node victim = trial.node("a");
      victim.diary.flipNextFile = true;
      checkpoint(victim);
      Node borrower = trial.node("b");
      borrower.stop();
      borrower.wipe();
      borrower.start();
      trial.assertNothingLost();
    }
  }

  @Test
  void aBitThatFlipsInTheNetworkIsNotStored() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.assertNothingLost();
      trial.link(trial.leader(), trial.followers().getFirst()).damageNext("line2");
      trial.write(2);
      trial.assertNothingLost();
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
    try (var trial = new Trial(root, 3, 3)) {
      trial.write(5);
      Node victim = trial.node("a");
      Checkpoint checkpoint = checkpoint(victim);
      trial.assertNothingLost();
      ReplicaDirectory home = victim.home();
      LogPosition held = new StoredLog(home.log(), checkpoint.position()).last();
      Path file =
          switch (target) {
            case OPEN_LOG_FILE -> LogFile.all(home.log()).getLast().path();
            case TERM_FILE -> home.log().resolve("raft-meta");
            case MANIFEST ->
                Checkpoint.latest(home.directory()).orElseThrow().directory().resolve("manifest");
            case CHECKPOINT_FILE -> checkpoint.files().resolve("000000000");
            case WHOLE_DIRECTORY -> home.directory();
          };
      if (deleted) {
        DurableFiles.deleteTree(file);
      } else {
        Trial.flipBit(file, target == Target.OPEN_LOG_FILE ? 20 : 2);
      }
      Trial.eventually(() -> isGoodCopy(home, held));
      trial.assertNothingLost();
    }
  }

  private static boolean isGoodCopy(ReplicaDirectory home, LogPosition held) {
    try {
      Optional<Checkpoint> checkpoint = Checkpoint.latest(home.directory());
      if (checkpoint.isEmpty()) {
        return false;
      }
      checkpoint.get().verify(true);
      return Files.exists(home.log().resolve("raft-meta"))
          && !new StoredLog(home.log(), checkpoint.get().position()).last().precedes(held);
    } catch (IOException damaged) {
      return false;
    }
  }

  @Test
  void entriesAreNotAcknowledgedIntoADeletedFile() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.assertNothingLost();
      Node leader = trial.leader();
      Node victim = trial.followers().getFirst();
      trial.isolate(trial.followers().getLast(), true);
      Files.delete(LogFile.all(victim.home().log()).getLast().path());
      trial.write(1);
      trial.stopAll();
      leader.wipe();
      for (Node node : trial.nodes()) {
        trial.isolate(node, false);
        node.start();
      }
      trial.assertNothingLost();
    }
  }

  @Test
  void aLogFileThatCannotBeReadIsReplaced() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.write(5);
      Node victim = trial.node("b");
      trial.assertNothingLost();
      victim.stop();
      // Reading a directory fails, as reading a bad sector does.
      Path file = LogFile.all(victim.home().log()).getLast().path();
      Files.delete(file);
      Files.createDirectories(file.resolve("unreadable"));
      victim.start();
      trial.assertNothingLost();
    }
  }

  @Test
  void aFaultInAMappedFileDoesNotEndTheReplica() throws Exception {
    try (var trial = new Trial(root, 1, 1)) {
      Node only = trial.node("a");
      trial.write(2);
      only.stop();
      only.diary.faultInNextRestore = true;
      only.start();
      trial.assertNothingLost();
    }
  }

  @Test
  void theOnlyCopyDoesNotGoOnPastAClosedFileThatIsCutShort() throws Exception {
    try (var trial = new Trial(root, 1, 1)) {
      Node only = trial.node("a");
      trial.write(5, 1000);
      only.stop();
      new StoredReplica(only.home()).log().tidy();
      try (var file =
          new RandomAccessFile(LogFile.all(only.home().log()).getLast().path().toFile(), "rw")) {
        file.setLength(file.length() / 2);
      }
      only.start();
      Trial.eventually(() -> only.phase() != Phase.WAITING);
      assertThat(only.phase()).isEqualTo(Phase.FAILED);
      assertThat(only.replica().status().detail()).contains("corrupt");
    }
  }

  @Test
  void theOnlyCopyDoesNotGoOnWithoutItsOpenFile() throws Exception {
    try (var trial = new Trial(root, 1, 1)) {
      Node only = trial.node("a");
      trial.write(5);
      only.stop();
      Files.delete(LogFile.all(only.home().log()).getLast().path());
      only.start();
      Trial.eventually(() -> only.phase() != Phase.WAITING);
      assertThat(only.phase()).isEqualTo(Phase.FAILED);
      assertThat(only.replica().status().detail()).contains("missing");
    }
  }

  @Test
  void aReplicaWithReportedDamageStopsCountingAtOnce() throws Exception {
    try (var trial = new Trial(root, 1, 1)) {
      Node only = trial.node("a");
      trial.write(1);
      // The replica's own thread is held up in a checkpoint, and so can't stop it.
      synchronized (only.diary) {
        only.requestCheckpoint();
        Trial.eventually(() -> Files.exists(only.home().directory().resolve("unfinished")));
        only.replica().reportDamage("a bad sector");
        assertThat(only.phase().running()).isFalse();
      }
      trial.assertNothingLost();
    }
  }

  @Test
  void aReplicaThatCannotWriteSaysSoAndRecovers() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      Node victim = trial.leader();
      victim.diary.failing = true;
      trial.write(3);
      Trial.eventually(() -> victim.replica().status().detail().contains("No space left"));
      victim.diary.failing = false;
      trial.assertNothingLost();
    }
  }

  @Test
  void candidatesThatCouldNotWriteTheirTermTryAgain() throws Exception {
    try (var trial = new Trial(root, 3, 3)) {
      trial.write(2);
      trial.assertNothingLost();
      List<Node> followers = trial.followers();
      Node leader = trial.leader();
      // Ratis writes its term through a file of this name, so this fails as a full disk does.
      var obstacles = new ArrayList<Path>();
      for (Node node : followers) {
        obstacles.add(Files.createDirectories(node.home().log().resolve("raft-meta.tmp/full")));
      }
      leader.stop();
      Trial.forAWhile(() -> followers.stream().noneMatch(node -> node.phase() == Phase.LEADING));
      for (Path obstacle : obstacles) {
        DurableFiles.deleteTree(requireNonNull(obstacle.getParent()));
      }
      trial.assertNothingLost(followers);
    }
  }

  @Test
  void theOnlyCopySurvivesATornTail() throws Exception {
    try (var trial = new Trial(root, 1, 1)) {
      Node only = trial.node("a");
      trial.write(5);
      only.stop();
      Path last = LogFile.all(only.home().log()).getLast().path();
      Files.write(last, new byte[] {40, 8, 2, 16, 0, 0, 0}, StandardOpenOption.APPEND);
      only.start();
      trial.assertNothingLost();
    }
  }

  @Test
  void theOnlyCopyDoesNotGoOnPastACorruptEntry() throws Exception {
    try (var trial = new Trial(root, 1, 1)) {
      Node only = trial.node("a");
      trial.write(5, 1000);
      only.stop();
      Path last = LogFile.all(only.home().log()).getLast().path();
      Trial.flipBit(last, Files.size(last) / 2);
      only.start();
      Trial.eventually(() -> only.phase() == Phase.FAILED);
      assertThat(only.replica().status().detail()).contains("corrupt");
      only.replication().declareLost("a");
      trial.leader();
      assertThat(only.diary.lines()).containsExactly("line1", "line2");
    }
  }
}
