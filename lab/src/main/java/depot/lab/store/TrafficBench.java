package depot.lab.store;

import depot.client.BatchAcknowledgment;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.workload.TrafficGenerator;
import depot.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// Small batches on a schedule. A wait counts from when the batch was due, not from when it left,
/// so a stall shows in every batch that it held up.
@Command(
    name = "small-batches",
    description = "Sends small, skewed batches to a running geo cluster, and prints their waits.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class TrafficBench implements Callable<Integer> {
  private static final int MAX_IN_FLIGHT = 8_000;

  @Option(names = "--url", required = true, split = ",")
  URI[] urls;

  @Option(names = "--rate", defaultValue = "100000", description = "Drops a second.")
  double rate;

  @Option(names = "--warm-up", defaultValue = "20", description = "Seconds that are not counted.")
  double warmUpSeconds;

  @Option(names = "--seconds", defaultValue = "20")
  double seconds;

  @Option(names = "--seed", defaultValue = "1", description = "Use a new one for each run.")
  long seed;

  private final Queue<Long> waitsNanos = new ConcurrentLinkedQueue<>();
  private final LongAdder failures = new LongAdder();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var token = Optional.ofNullable(System.getenv("DEPOT_TOKEN"));
    try (var connection =
            new ClusterConnection(List.of(urls), token, ClusterConnection.DEFAULT_RETRY_TIMEOUT);
        var senders = Executors.newVirtualThreadPerTaskExecutor()) {
      var client = new PartitionClient(connection);
      var workload = Workload.named("courier", 1_000_000_000, client.shape().partitions(), seed);
      var traffic = new TrafficGenerator(workload, rate, seed);
      var places = new Semaphore(MAX_IN_FLIGHT);
      long startNanos = System.nanoTime();
      for (long number = 0; ; number++) {
        TrafficGenerator.Batch batch = traffic.batch(number);
        if (batch.dueNanos() > (warmUpSeconds + seconds) * 1e9) {
          break;
        }
        LockSupport.parkNanos(startNanos + batch.dueNanos() - System.nanoTime());
        places.acquire();
        senders.execute(() -> {
          send(client, batch, startNanos);
          places.release();
        });
      }
    }
    report();
    return failures.sum() == 0 ? 0 : 1;
  }

  private void send(PartitionClient client, TrafficGenerator.Batch batch, long startNanos) {
    try {
      BatchAcknowledgment saved = client.save(batch.partition(), batch.id(), batch.drops());
      if (batch.dueNanos() >= warmUpSeconds * 1e9) {
        waitsNanos.add(System.nanoTime() - startNanos - batch.dueNanos());
      }
      if (batch.sentTwice()
          && !client.save(batch.partition(), batch.id(), batch.drops()).equals(saved)) {
        throw new IOException(batch.id() + " got two different answers");
      }
    } catch (IOException failure) {
      failures.increment();
      System.err.println(failure.getMessage());
    }
  }

  private void report() {
    double[] millis = waitsNanos.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
    if (millis.length > 0) {
      System.out.printf(
          "%d batches, %d failed; ms: p50 %.1f, p99 %.1f, worst %.1f%n",
          millis.length,
          failures.sum(),
          millis[millis.length / 2],
          millis[(int) (0.99 * millis.length)],
          millis[millis.length - 1]);
    }
  }
}
