package depot.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.cluster.TestCluster;
import depot.formats.PlanFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddPartitionsIT {
  private static final String SOUTH =
      "{\"type\": \"Polygon\", \"coordinates\": [[[0, -90], [180, -90], [180, -60], [0, -60], [0, -90]]]}";

  @TempDir private Path directory;

  @Test
  void everyCommandCoversPartitionsThatWereAddedWhileItsNodeWasPaused() throws IOException {
    Path old = write("0.csv", "lat,lon\n10,10\n20,20\n-80,40\n");
    Path added = write("3.csv", "lat,lon\n30,30\n-80,50\n");
    Path before = directory.resolve("before");
    Path after = directory.resolve("after");
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 4, 2)) {
      URI first = cluster.url("node-00");
      URI stale = cluster.url("node-03");
      depot(first, "ingest", old).exits(0);
      depot(first, "expire", "--before=2024-02").exits(0);
      depot(first, "plan", "-k=2", "--seconds=0", "--out", before).exits(0);
      assertThat(depot(first, "ingest", added).exits(2).err()).contains("no partition 3");
      assertThat(depot(first, "admin", "add-partitions", "0").exits(2).err()).contains("how many");

      cluster.signal("node-03", "STOP");
      assertThat(depot(first, "admin", "add-partitions", "2").exits(0).out())
          .contains("partitions 2 to 3");
      assertThat(depot(first, "ingest", added, "--date=2024-01-31").err()).contains("expired");
      depot(first, "ingest", added).exits(0);
      cluster.signal("node-03", "CONT");

      assertThat(depot(stale, "erase", "--within", write("south.json", SOUTH)).exits(0).out())
          .contains("2 drops in 2 partitions");
      assertThat(depot(stale, "ingest", old, added).exits(1).err()).contains("saved already");
      depot(stale, "verify", before).exits(0);
      assertThat(depot(stale, "backup", "--out", directory.resolve("backup")).exits(0).out())
          .contains("3 drops");

      cluster.killAll();
      cluster.upAgain();
      depot(stale, "plan", "-k=2", "--seconds=0", "--out", after).exits(0);
      depot(stale, "verify", after).exits(0);
      assertThat(PlanFiles.read(after).coverage().partitions()).containsExactly(0, 1, 2, 3);
      assertThat(depot(stale, "retract", added).exits(0).out()).contains("Retracted 1 drop");
      assertThat(depot(stale, "purge").exits(0).out()).contains("4 partitions");
    }
  }

  private static CommandRun depot(URI url, Object... arguments) {
    return CommandRun.depot(Stream.concat(Stream.of(arguments), Stream.of("--url", url)).toArray());
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
