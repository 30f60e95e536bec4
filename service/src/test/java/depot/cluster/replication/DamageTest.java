package depot.cluster.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.replication.ReplicaStatus.Phase;
import depot.cluster.replication.Trial.Node;
import depot.store.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class DamageTest {
  @TempDir Path root;

  private static void flip(Path file, long at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) at] ^= 4;
    Files.write(file, bytes);
  }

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
            .filter(p -> Disk.name(p).startsWith(prefix))
            .forEach(p -> newest.put(Disk.name(p), p));
        assertThat(newest).isNotEmpty();
        for (Path file : newest.values()) {
          flip(file, Files.size(file) / 2);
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
      flip(damaged.files().resolve("000000000"), 2);
      victim.replica().reportDamage("a scrub found it");
      Trial.eventually(() -> !Files.exists(damaged.directory()));
      trial.assertNothingLost(trial.nodes().subList(0, 2));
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
        Disk.deleteTree(requireNonNull(obstacle.getParent()));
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
      flip(last, Files.size(last) / 2);
      only.start();
      Trial.eventually(() -> only.phase() == Phase.FAILED);
      assertThat(only.replica().status().detail()).contains("corrupt");
      only.replication().declareLost("a");
      trial.leader();
      assertThat(only.diary.lines()).containsExactly("line1", "line2");
    }
  }
}
