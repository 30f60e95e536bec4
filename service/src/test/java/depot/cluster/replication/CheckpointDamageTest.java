package depot.cluster.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
  private Home home;
  private Manifest.Item item;

  @BeforeEach
  void makeDamagedCheckpoint() throws IOException {
    home = Home.of(root, new UUID(0, 0), Trial.GROUP);
    var stored = new StoredReplica(home);
    stored.found(List.of(new Peer("a", "127.0.0.1:1")));
    Path file = Checkpoint.begin(home.directory()).resolve("large");
    item = Manifest.Item.describe(Files.write(file, new byte[FILE_BYTES]), _ -> {});
    Trial.flipBit(file, 100);
    stored.install(
        new Manifest(
            Manifest.FORMAT,
            home.id().getUuid(),
            new Position(2, 9),
            stored.standing().members(),
            List.of(item)));
  }

  @Test
  void aDonorWithholdsTheLastPieceAndReportsItsOwnDamage() throws IOException {
    var reports = new ArrayList<String>();
    var donor = new Donor(home, reports::add);
    donor.manifest();
    assertThatThrownBy(
            () -> {
              for (long lent = 0; lent < FILE_BYTES; ) {
                lent += donor.piece(new Call.FileRange(Trial.GROUP, item.digest(), lent)).size();
              }
            })
        .hasMessageContaining("fails its checksum");
    assertThat(reports).hasSize(1);
  }

  @Test
  void damageThatWasFoundIsNotForgottenInARestart() throws IOException {
    var first = new StoredReplica(home);
    assertThat(first.whole()).isTrue();
    first.verifyIfSuspect(true);
    assertThat(first.whole()).isFalse();

    var restarted = new StoredReplica(home);
    assertThat(restarted.lendable()).isFalse();
    restarted.verifyIfSuspect(false);
    assertThat(restarted.whole()).isFalse();
  }

  @Test
  void anEarlierCheckpointThatWouldCostEntriesIsRefused() throws IOException {
    var stored = new StoredReplica(home);
    Checkpoint.begin(home.directory());
    var earlier =
        new Manifest(
            Manifest.FORMAT,
            home.id().getUuid(),
            new Position(2, 5),
            stored.standing().members(),
            List.of());
    assertThatThrownBy(() -> stored.install(earlier)).hasMessageContaining("would give up");
    assertThat(new StoredReplica(home).log().last()).isEqualTo(new Position(2, 9));
  }
}
