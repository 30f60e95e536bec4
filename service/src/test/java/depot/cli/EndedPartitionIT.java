package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The sample has the disks of a cluster of 0.2.0 in which overlapping purges committed an entry
/// that threw at every start (SR1). Each of its two partitions had acknowledged 2,000 drops.
class EndedPartitionIT {
  @TempDir private Path directory;

  @Test
  void aPartitionThatPurgesEndedComesBackWithEveryDrop() throws IOException, InterruptedException {
    StoredSamplesIT.unpack("level-5-ended-by-purges", directory);
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 2)) {
      cluster.awaitHealthy();
      String url = "--url=" + cluster.url();
      String plan = directory.resolve("plan").toString();

      TestCluster.succeed("plan", url, "-k=5", "--seconds=0", "--out=" + plan);

      assertThat(TestCluster.succeed("verify", plan, url)).contains("4,000 drops");
    }
  }
}
