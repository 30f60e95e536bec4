package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.Run;
import depot.client.Connection;
import depot.client.PartitionClient;
import depot.cluster.TestCluster;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class BackupIT {
  /// More than one page, and than one batch.
  private static final Points MANY =
      Points.of(Space.GEO, new SplittableRandom(1).doubles(140_000, -90, 90).toArray());

  private static final Points REPEATED = Points.of(Space.GEO, 1e-7, -179.5, 40.7128, -74.006);

  @TempDir private Path directory;

  @Test
  void aNewClusterGetsExactlyTheDropsOfTheOld() throws IOException {
    Path backup = directory.resolve("backup");
    try (var old = TestCluster.up(directory.resolve("old"), 1, 3, "--single-copy");
        Connection connection = old.connect()) {
      var client = new PartitionClient(connection);
      client.save(0, "many", MANY);
      client.save(2, "once", REPEATED);
      client.save(2, "twice", REPEATED);
      Run.depot("backup", "--url", old.url(), "--out", backup).exits(0);
      Run.depot("backup", "--url", old.url(), "--out", backup).complains("not empty");
      Run.depot("restore", backup, "--url", old.url()).complains("has drops already");
      Run.depot("restore", backup, "--url", old.url(), "--resume").complains("nothing to resume");
      assertThat(old.status().partitions())
          .map(group -> group.version().orElseThrow())
          .containsExactly(1L, 0L, 2L);
    }
    assertThat(Backup.read(backup).partitions())
        .extracting(Backup.Part::version)
        .containsExactly(1L, 0L, 2L);

    try (var fresh = TestCluster.up(directory.resolve("new"), 1, 3, "--single-copy")) {
      Path last = Backup.fileOf(backup, 2);
      String intact = Files.readString(last);
      Files.writeString(last, intact.replace("40.7", "41.7"));
      Run.depot("restore", backup, "--url", fresh.url()).complains("2.csv has changed");
      Files.writeString(last, intact);
      Run.depot("restore", directory, "--url", fresh.url())
          .complains("backup.json", "no such file");

      Run.depot("restore", backup, "--url", fresh.url()).exits(0);
      Run.depot("restore", backup, "--url", fresh.url(), "--resume").exits(0);

      Path again = directory.resolve("again");
      Run.depot("backup", "--url", fresh.url(), "--out", again).exits(0);
      assertThat(rows(again, 0)).isEqualTo(rows(MANY));
      assertThat(rows(again, 1)).isEmpty();
      assertThat(rows(again, 2)).isEqualTo(rows(REPEATED.concat(REPEATED)));
    }
  }

  private static List<String> rows(Path backup, int partition) throws IOException {
    return Files.readAllLines(Backup.fileOf(backup, partition)).stream().skip(1).sorted().toList();
  }

  private static List<String> rows(Points drops) {
    return IntStream.range(0, drops.size())
        .mapToObj(drop -> Arrays.toString(drops.at(drop)).replaceAll("[\\[\\] ]", ""))
        .sorted()
        .toList();
  }
}
