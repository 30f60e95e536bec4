package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.Shell;
import depot.cluster.catalog.FormatLevels;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupPartitionTest {
  @TempDir private Path directory;

  /// At level 7 the numbers are those of release 0.4.0, whose command may have begun the restore.
  @Test
  void onlyFromLevel8DoesAMiddleShardsImageHaveAVersionThatNotesItsChildren()
      throws IOException, InterruptedException {
    new Shell(directory, Map.of())
        .run("tar -xJf \"$ROOT/service/src/test/resources/stored/level-7.tar.xz\" backup");

    assertThat(versionsOfImages(FormatLevels.RELEASE_0_4).values())
        .containsExactly(3L, 4L, 2L, 1L, 3L, 1L, 2L);
    assertThat(versionsOfImages(FormatLevels.RELEASE_0_5).values())
        .containsExactly(3L, 5L, 3L, 1L, 3L, 1L, 2L);
  }

  /// By shard. The files are named for the versions that they hold.
  private Map<Integer, Long> versionsOfImages(int level) throws IOException, InterruptedException {
    Path backup = directory.resolve("backup");
    BackupManifest manifest = BackupManifest.read(backup);
    BackupManifest.Part part = manifest.partitions().get(1);
    var versions = new TreeMap<Integer, Long>();
    new BackupPartition(backup, part, manifest.requireIntact(backup, part))
        .atFormatLevel(level)
        .sendImages(
            directory,
            _ -> {},
            shard ->
                chunk -> {
                  String[] fields = chunk.file().split("[-.]", -1);
                  if (fields.length > 1) {
                    versions.merge(shard, Long.parseLong(fields[1]), Math::max);
                  }
                  return chunk.fileBytes();
                });
    return versions;
  }
}
