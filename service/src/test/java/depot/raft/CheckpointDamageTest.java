package depot.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.raft.recovery.CatchUpSource;
import depot.raft.storage.Checkpoint;
import depot.raft.storage.CheckpointManifest;
import depot.raft.storage.LogPosition;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.storage.StoredReplica;
import depot.raft.transport.ReplicationMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A flipped bit in a file that is too large to be read at every start.
class CheckpointDamageTest {
  private static final int FILE_BYTES = 5 << 20;

  @TempDir Path root;
  private ReplicaDirectory replicaDir;
  private CheckpointManifest.Item item;

  @BeforeEach
  void makeDamagedCheckpoint() throws IOException {
    replicaDir = ReplicaDirectory.of(root, new UUID(0, 0), TestGroup.GROUP);
    var stored = new StoredReplica(replicaDir);
    stored.foundGroup(List.of(new RaftMember("a", "127.0.0.1:1")));
    Path file = Checkpoint.begin(replicaDir.directory()).resolve("large");
    item = CheckpointManifest.Item.describe(Files.write(file, new byte[FILE_BYTES]), _ -> {});
    TestGroup.flipBit(file, 100);
    stored.install(
        new CheckpointManifest(
            CheckpointManifest.FORMAT,
            replicaDir.id().getUuid(),
            new LogPosition(2, 9),
            stored.peerState().members(),
            List.of(item)));
  }

  @Test
  void aSourceWithholdsTheLastPieceAndReportsItsOwnDamage() throws IOException {
    var reports = new ArrayList<String>();
    var source = new CatchUpSource(replicaDir, reports::add);
    source.manifest();
    assertThatThrownBy(
            () -> {
              for (long lent = 0; lent < FILE_BYTES; ) {
                lent +=
                    source
                        .piece(
                            new ReplicationMethod.FileRange(TestGroup.GROUP, item.digest(), lent))
                        .size();
              }
            })
        .hasMessageContaining("fails its checksum");
    assertThat(reports).hasSize(1);
  }

  @Test
  void soItDoesIfThatPieceOvertakesTheOthers() throws IOException {
    var reports = new ArrayList<String>();
    var source = new CatchUpSource(replicaDir, reports::add);
    source.manifest();
    var last =
        new ReplicationMethod.FileRange(TestGroup.GROUP, item.digest(), FILE_BYTES - (1 << 20));

    assertThatThrownBy(() -> source.piece(last)).hasMessageContaining("fails its checksum");
    assertThat(reports).hasSize(1);
  }

  @Test
  void damageThatWasFoundIsNotForgottenInARestart() throws IOException {
    var first = new StoredReplica(replicaDir);
    assertThat(first.hasValidCheckpoint()).isTrue();
    first.verifyIfSuspect(true);
    assertThat(first.hasValidCheckpoint()).isFalse();

    var restarted = new StoredReplica(replicaDir);
    assertThat(restarted.canServeCheckpoint()).isFalse();
    restarted.verifyIfSuspect(false);
    assertThat(restarted.hasValidCheckpoint()).isFalse();
  }

  @Test
  void anEarlierCheckpointThatWouldCostEntriesIsRefused() throws IOException {
    var stored = new StoredReplica(replicaDir);
    Checkpoint.begin(replicaDir.directory());
    var earlier =
        new CheckpointManifest(
            CheckpointManifest.FORMAT,
            replicaDir.id().getUuid(),
            new LogPosition(2, 5),
            stored.peerState().members(),
            List.of());
    assertThatThrownBy(() -> stored.install(earlier)).hasMessageContaining("would give up");
    assertThat(new StoredReplica(replicaDir).log().last()).isEqualTo(new LogPosition(2, 9));
  }
}
