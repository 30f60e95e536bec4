package depot.lab.faults.traffic;

import static java.util.stream.Collectors.joining;

import depot.geometry.Points;
import depot.lab.faults.traffic.RecordingClient.Request;
import depot.workload.TrafficGenerator;
import depot.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Sends the skewed traffic, each batch until it is answered. Some batches go to two nodes at once,
/// some are later sent with other content, and some have a bad row.
final class WriteTraffic {
  private static final double MEAN_BATCH_DROPS = 25.5;
  private static final double FAR_DROPS_PER_SECOND = 2;
  private static final double SECONDS_PER_BULK = 50;
  private static final double INVALID_SHARE = 0.01;
  static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

  private final RecordingClient clients;
  private final Workload workload;
  private final TrafficGenerator traffic;
  private final FarDrops farDrops;
  private final TrafficRates rates;
  private final List<Semaphore> permitsByPartition;
  private final AtomicInteger extras = new AtomicInteger();
  private final List<Request> sent = Collections.synchronizedList(new ArrayList<>());

  WriteTraffic(
      RecordingClient clients,
      Workload workload,
      FarDrops farDrops,
      TrafficRates rates,
      long seed) {
    this.clients = clients;
    this.workload = workload;
    this.farDrops = farDrops;
    this.rates = rates;
    traffic = new TrafficGenerator(workload, rates.batchesPerSecond() * MEAN_BATCH_DROPS, seed);
    permitsByPartition =
        Stream.generate(() -> new Semaphore(rates.maxUnsaved()))
            .limit(workload.partitions())
            .toList();
  }

  /// Sends one batch of the schedule.
  void write(long number, SplittableRandom random, Executor senders) throws InterruptedException {
    TrafficGenerator.Batch batch = traffic.batch(number);
    Semaphore permits = permitsByPartition.get(batch.partition());
    if (!permits.tryAcquire()) {
      return;
    }
    try {
      Request request = put(batch.partition(), batch.id(), withExtraDrops(batch, random));
      sent.add(request);
      if (batch.sentTwice()) {
        var node = clients.anyNode(random);
        senders.execute(() -> clients.send(node, request));
      }
      clients.sendUntilAnswered(request, () -> clients.anyNode(random));
      if (random.nextDouble() < INVALID_SHARE) {
        sendInvalidVariants(request, batch.drops(), random);
      }
    } finally {
      permits.release();
    }
  }

  /// A new batch outside the schedule.
  Request extra(int partition, int drops, SplittableRandom random) {
    String id = "extra-" + extras.incrementAndGet();
    Request request = put(partition, id, repeated(partition, drops, random));
    sent.add(request);
    return request;
  }

  /// A new batch of one drop, far from all others.
  Request remote(int partition) {
    Request request = put(partition, "extra-" + extras.incrementAndGet(), farDrops.plant());
    sent.add(request);
    return request;
  }

  /// Adds another client's batch or removal to those that are [#sent].
  void remember(Request request) {
    sent.add(request);
  }

  /// Every valid batch and removal so far.
  List<Request> sent() {
    return List.copyOf(sent);
  }

  private Points withExtraDrops(TrafficGenerator.Batch batch, SplittableRandom random) {
    Points drops = batch.drops();
    if (random.nextDouble() * rates.batchesPerSecond() < FAR_DROPS_PER_SECOND) {
      drops = drops.concat(farDrops.plant());
    }
    if (random.nextDouble() * rates.batchesPerSecond() * SECONDS_PER_BULK < 1) {
      drops = drops.concat(repeated(batch.partition(), rates.bulkDrops(), random));
    }
    return drops;
  }

  /// Drops from the workload's own few, so that addresses repeat.
  Points repeated(int partition, int count, SplittableRandom random) {
    Points pool = workload.chunk(partition, 0);
    return pool.select(random.ints(count, 0, pool.size()).toArray());
  }

  private void sendInvalidVariants(Request saved, Points drops, SplittableRandom random) {
    String longer = saved.body() + row(drops.at(0));
    clients.send(
        clients.anyNode(random), new Request("PUT", saved.target(), longer, ATTEMPT_TIMEOUT));
    double[] bad = drops.at(0);
    bad[0] = Double.NaN;
    clients.send(
        clients.anyNode(random),
        new Request("PUT", saved.target() + "-bad", saved.body() + row(bad), ATTEMPT_TIMEOUT));
  }

  static Request put(int partition, String id, Points drops) {
    String header = String.join(",", drops.space().axisNames()) + "\n";
    String rows =
        IntStream.range(0, drops.size()).mapToObj(i -> row(drops.at(i))).collect(joining());
    return new Request(
        "PUT",
        "/v1/partitions/%d/batches/%s".formatted(partition, id),
        header + rows,
        ATTEMPT_TIMEOUT);
  }

  private static String row(double[] coordinates) {
    return Arrays.stream(coordinates).mapToObj(Double::toString).collect(joining(",", "", "\n"));
  }
}
