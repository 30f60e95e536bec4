package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.plan.ShardId;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupManifestTest {
  @TempDir private Path directory;
  private BackupManifest.Part part;

  @BeforeEach
  void writeFiles() throws IOException {
    Path drops = Files.writeString(BackupManifest.fileOf(directory, 0), "x,y\n1.0,2.0\n3.0,4.0\n");
    Path receipts =
        Files.write(BackupManifest.receiptsOf(directory, ShardId.root(0)), new byte[36]);
    Path loads = Files.createFile(BackupManifest.loadsOf(directory, 0));
    part =
        new BackupManifest.Part(
            0,
            1,
            2,
            BackupManifest.sha256(drops),
            BackupManifest.sha256(receipts),
            BackupManifest.sha256(loads));
  }

  @Test
  void noFlippedBitChangesWhatIsRestored() throws IOException {
    for (BackupManifest written :
        List.of(
            new BackupManifest("euclidean:2", List.of(part)),
            new BackupManifest("euclidean:2", List.of(part), null))) {
      written.write(directory);
      Path file = directory.resolve(BackupManifest.NAME);
      byte[] intact = Files.readAllBytes(file);
      assertThat(checked()).isEqualTo(written);
      for (int bit = 0; bit < 8 * intact.length; bit++) {
        byte[] damaged = intact.clone();
        damaged[bit / 8] = (byte) (damaged[bit / 8] ^ (1 << (bit % 8)));
        Files.write(file, damaged);
        BackupManifest read;
        try {
          read = checked();
        } catch (IllegalArgumentException _) {
          continue;
        }
        assertThat(read.space()).as("bit %s", bit).isEqualTo("euclidean:2");
        assertThat(read.partitions())
            .as("bit %s", bit)
            .singleElement()
            .returns(part.load(), BackupManifest.Part::load)
            .returns(true, BackupManifest.Part::hasHistory);
      }
    }
  }

  @Test
  void aManifestThatHasLostAPartitionFailsItsChecksum() {
    var second = new BackupManifest.Part(1, 1, 2, part.sha256(), null, null);
    String checksum = new BackupManifest("geo", List.of(part, second)).sha256();

    assertThatThrownBy(() -> new BackupManifest("geo", List.of(part), checksum))
        .hasMessageContaining("checksum");
  }

  @Test
  void theNameOfANewBackupDirectoryIsSynced() throws IOException {
    Path events = directory.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      DurableFiles.createPrivately(directory.resolve("backups/monday"));
      recording.stop();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> event.getString("path"))
        .contains(directory.toString(), directory.resolve("backups").toString());
  }

  private BackupManifest checked() throws IOException {
    BackupManifest backup = BackupManifest.read(directory);
    for (BackupManifest.Part each : backup.partitions()) {
      backup.requireIntact(directory, each);
    }
    return backup;
  }
}
