package depot.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import depot.raft.storage.Checkpoint;
import depot.raft.storage.CheckpointManifest;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.storage.ReplicasOnDisk;
import depot.raft.storage.StoredReplica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ForeignReplicaTest {
  private static final UUID OTHER = new UUID(7, 7);

  @TempDir Path root;

  @Test
  void aNodeOfAnotherClusterGetsNothingThoughItsNameAndSecretAreRight() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(3);
      Node foreign = testGroup.node("b");
      foreign.stop();
      foreign.wipe();
      foreign.cluster = OTHER;
      foreign.start();

      TestGroup.holdsThroughout(() -> foreign.phase() == Phase.WAITING);
      testGroup.assertNothingLost(List.of(testGroup.node("a"), testGroup.node("c")));
    }
  }

  @Test
  void aForeignCheckpointInAGoodReplicaIsNoticed() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(3);
      Node victim = testGroup.node("b");
      victim.stop();
      plantCheckpoint(victim, ReplicaDirectory.of(root, OTHER, TestGroup.GROUP));

      assertThat(ReplicasOnDisk.clusters(victim.directory).get(victim.replicaDir().directory()))
          .containsOnly(victim.cluster, OTHER);
      assertThat(new StoredReplica(victim.replicaDir()).damage().orElseThrow())
          .contains("another cluster");
    }
  }

  @Test
  void aCheckpointOfAnUnknownFormatStopsTheReplicaAndIsKept() throws Exception {
    try (var testGroup = new TestGroup(root, 3, 3)) {
      testGroup.write(3);
      Node victim = testGroup.node("b");
      victim.stop();
      Path file =
          Checkpoint.latest(victim.replicaDir().directory())
              .orElseThrow()
              .directory()
              .resolve("manifest");
      String json = "{\"format\":99}";
      String later = new String(CheckpointManifest.digestOf(json.getBytes(UTF_8)), UTF_8) + json;
      Files.writeString(file, later);
      victim.start();

      TestGroup.eventually(() -> victim.replica().status().detail().contains("cannot read"));
      testGroup.assertNothingLost(List.of(testGroup.node("a"), testGroup.node("c")));
      assertThat(file).hasContent(later);
    }
  }

  private static void plantCheckpoint(Node victim, ReplicaDirectory of) throws IOException {
    Checkpoint.begin(victim.replicaDir().directory());
    Checkpoint.finish(
        victim.replicaDir().directory(),
        new CheckpointManifest(
            CheckpointManifest.FORMAT,
            of.id().getUuid(),
            new LogPosition(99, 999),
            GroupMembers.of(victim.knownMembers),
            List.of()));
  }
}
