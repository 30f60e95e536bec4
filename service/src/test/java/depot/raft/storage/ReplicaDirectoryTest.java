package depot.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaDirectoryTest {
  private static final UUID CLUSTER = new UUID(0, 1);
  private static final LogPosition ENTRY = new LogPosition(5, 20);

  @TempDir private Path root;

  /// The second leader may have been deposed.
  @Test
  void aSecondDeletionKeepsTheLaterEntry() throws IOException {
    var replicaDir = ReplicaDirectory.of(root, CLUSTER, "partition-1");
    replicaDir.retire(List.of(), ENTRY);

    replicaDir.retire(List.of(), new LogPosition(4, 30));
    ReplicaDirectory.emptyTrash(root);
    assertThat(replicaDir.leftAt()).isEqualTo(ENTRY);

    replicaDir.retire(List.of(), new LogPosition(6, 21));
    assertThat(replicaDir.leftAt()).isEqualTo(new LogPosition(6, 21));
    assertThat(replicaDir.discardedAt(ENTRY)).doesNotExist();
  }

  @Test
  void theEntrySaysNothingOfAnotherGroupOrCluster() throws IOException {
    ReplicaDirectory.of(root, CLUSTER, "partition-10").retire(List.of(), ENTRY);
    ReplicaDirectory.of(root, new UUID(0, 2), "partition-1").retire(List.of(), ENTRY);

    assertThat(ReplicaDirectory.of(root, CLUSTER, "partition-1").leftAt())
        .isEqualTo(LogPosition.NONE);
  }
}
