package depot.lab.benchmark;

import depot.workload.TrafficGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/// Small batches through depot's own client, each sent when it is due, without waiting for earlier
/// replies.
final class LiveTraffic implements AutoCloseable {
  /// Beyond this the schedule waits. That wait is counted, since times run from when a batch is
  /// due.
  private static final int MAX_IN_FLIGHT = 8_000;

  /// @param number in the [TrafficGenerator]
  record Write(long number, int partition, long version, long dueNanos, long savedNanos) {
    double seconds() {
      return (savedNanos - dueNanos) / 1e9;
    }
  }

  private final List<BatchSaver> clients;
  private final TrafficGenerator traffic;
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final Queue<IOException> failures = new ConcurrentLinkedQueue<>();
  private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT);
  private volatile double pace = 1;
  private volatile boolean stopping;
  private final Thread schedule;

  LiveTraffic(List<BatchSaver> clients, TrafficGenerator traffic) {
    this.clients = clients;
    this.traffic = traffic;
    schedule = Thread.ofPlatform().daemon().start(this::keepSchedule);
  }

  /// Sends no more, and returns every write once all are saved.
  ///
  /// @throws IOException if one failed for good
  List<Write> finish() throws IOException, InterruptedException {
    stopping = true;
    schedule.join();
    senders.close();
    if (!failures.isEmpty()) {
      throw new IOException(failures.size() + " writes failed permanently", failures.peek());
    }
    return List.copyOf(writes);
  }

  /// Sends no more, waits a while for the batches under way, and returns how many are not saved.
  int drain(Duration timeout) throws InterruptedException {
    stopping = true;
    schedule.interrupt();
    schedule.join();
    senders.shutdown();
    var _ = senders.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS);
    return failures.size() + MAX_IN_FLIGHT - permits.availablePermits();
  }

  /// The writes that have been saved so far.
  List<Write> saved() {
    return List.copyOf(writes);
  }

  /// Runs the schedule this many times as fast, from now. Overdue batches are postponed, not
  /// dropped.
  void setPace(double times) {
    pace = times;
  }

  /// Reaches the full pace in some seconds. Code that has never run is ten times slower, and the
  /// backlog of a sudden start would be all that is measured.
  void rampUp(int seconds) throws InterruptedException {
    for (int second = 1; second <= seconds; second++) {
      setPace(Math.pow((double) second / seconds, 2));
      Thread.sleep(1_000);
    }
  }

  TrafficGenerator.Batch batch(Write write) {
    return traffic.batch(write.number);
  }

  @Override
  public void close() {
    stopping = true;
    senders.shutdownNow();
  }

  private void keepSchedule() {
    double paceSoFar = pace;
    long originNanos = System.nanoTime();
    try {
      for (long next = 0; !stopping; next++) {
        long number = next;
        TrafficGenerator.Batch batch = traffic.batch(number);
        if (pace != paceSoFar) {
          paceSoFar = pace;
          originNanos = System.nanoTime() - (long) (batch.dueNanos() / paceSoFar);
        }
        long dueNanos = originNanos + (long) (batch.dueNanos() / paceSoFar);
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
        permits.acquire();
        senders.execute(() -> {
          send(number, batch, dueNanos);
          permits.release();
        });
      }
    } catch (InterruptedException | RejectedExecutionException abandoned) {
      // The measurement has failed, and says why itself.
    }
  }

  private void send(long number, TrafficGenerator.Batch batch, long dueNanos) {
    BatchSaver client = clients.get((int) (number % clients.size()));
    try {
      long version = client.save(batch.partition(), batch.id(), batch.drops()).version();
      writes.add(new Write(number, batch.partition(), version, dueNanos, System.nanoTime()));
      if (batch.sentTwice()) {
        client.save(batch.partition(), batch.id(), batch.drops());
      }
    } catch (IOException failure) {
      failures.add(failure);
    }
  }
}
