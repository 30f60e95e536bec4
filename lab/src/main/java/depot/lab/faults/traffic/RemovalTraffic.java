package depot.lab.faults.traffic;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.lab.faults.traffic.RecordingClient.Request;
import depot.workload.Workload;
import java.time.Duration;
import java.util.SplittableRandom;

/// Saves drops at a few remote places, and takes them back. While they are there, certificates rest
/// on them, so a plan that keeps anything from before a removal has a false bound. The places
/// repeat, so a retraction that ignores an erasure takes another batch's drops.
final class RemovalTraffic {
  private static final int PLACES = 8;
  private static final int USUAL_DROPS = 5;
  private static final Duration MAX_STAY = Duration.ofSeconds(2);

  private final RecordingClient clients;
  private final WriteTraffic writers;
  private final Workload workload;

  RemovalTraffic(RecordingClient clients, WriteTraffic writers, Workload workload) {
    this.clients = clients;
    this.writers = writers;
    this.workload = workload;
  }

  /// Saves a batch and retracts it. Half the time one of its places is erased in between, and
  /// another batch arrives there, which a second erasure takes in the end.
  void addAndRemove(long number, SplittableRandom random) throws InterruptedException {
    int partition = random.nextInt(workload.partitions());
    Points place = place(random.nextInt(PLACES));
    Points drops =
        place
            .concat(place(random.nextInt(PLACES)))
            .concat(writers.repeated(partition, USUAL_DROPS, random));
    Request batch = WriteTraffic.put(partition, "mistake-" + number, drops);
    send(batch, random);
    boolean erases = random.nextBoolean();
    if (erases) {
      send(erasure(partition, "first-" + number, place), random);
      send(WriteTraffic.put(partition, "again-" + number, place), random);
    }
    send(new Request("POST", batch.target() + "/retract", batch.body(), batch.timeout()), random);
    if (erases) {
      send(erasure(partition, "second-" + number, place), random);
    }
  }

  /// A late copy sometimes follows, to another node.
  private void send(Request request, SplittableRandom random) throws InterruptedException {
    writers.remember(request);
    clients.sendUntilAnswered(request, () -> clients.anyNode(random));
    Thread.sleep(random.nextLong(MAX_STAY.toMillis()));
    if (random.nextInt(4) == 0) {
      clients.send(clients.anyNode(random), request);
    }
  }

  /// Far from the usual drops, and from the [FarDrops].
  private Points place(int number) {
    if (workload.space() == Space.GEO) {
      return Points.of(Space.GEO, -72, -170 + 45 * number);
    }
    var coordinates = new double[workload.space().axes()];
    coordinates[0] = -20 - 10 * number;
    coordinates[1] = -20;
    return new Points(workload.space(), coordinates);
  }

  private Request erasure(int partition, String id, Points place) {
    int xAxis = workload.space() == Space.GEO ? 1 : 0;
    double x = place.coordinate(0, xAxis);
    double y = place.coordinate(0, 1 - xAxis);
    return new Request(
        "PUT",
        "/v1/partitions/%d/erasures/%s".formatted(partition, id),
        WhatIfGenerator.box(x - 1, y - 1, x + 1, y + 1).toString(),
        WriteTraffic.ATTEMPT_TIMEOUT);
  }
}
