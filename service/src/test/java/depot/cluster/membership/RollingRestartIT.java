package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cli.local.ClusterFile;
import depot.cli.local.NodeProcesses;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.cluster.TestCluster;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.Question;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The upgrade that docs/operate/upgrades.md prescribes, seen by a client with the usual settings.
@Execution(ExecutionMode.CONCURRENT)
class RollingRestartIT {
  private static final int PARTITIONS = 3;
  private static final int BATCH_DROPS = 100;

  @TempDir private Path directory;
  private volatile boolean finished;

  @Test
  void noWriteFailsOrIsLostOrDoubled()
      throws IOException, InterruptedException, ExecutionException {
    try (var cluster = TestCluster.up(directory, 3, PARTITIONS);
        var connection =
            ClusterConnection.to(cluster.nodes().stream().map(cluster::url).toArray(URI[]::new))) {
      var client = new PartitionClient(connection);
      List<Writer> writers =
          IntStream.range(0, PARTITIONS).mapToObj(it -> new Writer(client, it)).toList();
      try {
        writers.forEach(writer -> Thread.startVirtualThread(writer.task));
        for (String node : cluster.nodes()) {
          writers.forEach(Writer::awaitProgress);
          cluster.signal(node, "TERM");
          await()
              .atMost(TestCluster.TIMEOUT)
              .until(() -> !NodeProcesses.running(ClusterFile.read(directory)).containsKey(node));
          writers.forEach(Writer::awaitProgress);
          cluster.start(node);
          cluster.awaitHealthy();
        }
      } finally {
        finished = true;
      }
      var acknowledged = new Coverage.Entry[PARTITIONS];
      for (int partition = 0; partition < PARTITIONS; partition++) {
        acknowledged[partition] = writers.get(partition).task.get();
      }
      assertThat(new PlanClient(connection).plan(Question.of(1, 0)).coverage().entries())
          .map(entry -> new Coverage.Entry(entry.partition(), entry.version(), entry.drops()))
          .containsExactly(acknowledged);
    }
  }

  /// Saves one batch after another, and ends at the first that fails.
  private final class Writer {
    private final AtomicLong saved = new AtomicLong();
    private final FutureTask<Coverage.Entry> task;

    Writer(PartitionClient client, int partition) {
      task = new FutureTask<>(() -> write(client, partition));
    }

    private Coverage.Entry write(PartitionClient client, int partition) throws IOException {
      var random = new SplittableRandom(partition);
      while (!finished) {
        Points drops = Points.of(Space.GEO, random.doubles(2 * BATCH_DROPS, -80, 80).toArray());
        long version = client.save(partition, "batch-" + saved, drops).version();
        assertThat(version).isEqualTo(saved.incrementAndGet());
      }
      return new Coverage.Entry(partition, saved.get(), saved.get() * BATCH_DROPS);
    }

    void awaitProgress() {
      long wanted = saved.get() + 10;
      await().atMost(TestCluster.TIMEOUT).until(() -> task.isDone() || saved.get() >= wanted);
    }
  }
}
