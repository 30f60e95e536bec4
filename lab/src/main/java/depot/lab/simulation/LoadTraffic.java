package depot.lab.simulation;

import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.RowHasher;
import depot.geometry.Points;
import depot.lab.faults.history.Promise;
import depot.lab.faults.history.Violation;
import depot.lab.faults.traffic.RecordingClient;
import depot.lab.faults.traffic.RecordingClient.Request;
import depot.load.Load;
import depot.load.LoadManifest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Sends small loads. The batches go into the history like any others, in a random order. A load
/// must be open until its last batch, and then complete.
final class LoadTraffic {
  private static final int BATCH_ROWS = 5;
  private static final int MAX_BATCHES = 4;

  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

  private final RecordingClient clients;
  private final LoadClient loads;
  private final SimulatedCluster.Shape shape;
  private final SplittableRandom random;
  private final List<Request> sent = new ArrayList<>();
  private final List<Load> finished = new ArrayList<>();
  private final Consumer<Violation> report;

  LoadTraffic(
      RecordingClient clients,
      ClusterConnection connection,
      SimulatedCluster.Shape shape,
      SplittableRandom random,
      Consumer<Violation> report) {
    this.clients = clients;
    this.loads = new LoadClient(connection);
    this.shape = shape;
    this.random = random;
    this.report = report;
  }

  void sendLoad() throws IOException, InterruptedException {
    int partition = random.nextInt(shape.partitions());
    int batches = random.nextInt(1, MAX_BATCHES + 1);
    Points rows =
        new Points(
            shape.space(),
            random.doubles((long) batches * BATCH_ROWS * shape.space().axes()).toArray());
    var hasher = new RowHasher();
    hasher.add(rows);
    var manifest =
        new LoadManifest(
            "load-" + random.nextLong(), rows.size(), BATCH_ROWS, hasher.finish(), false);
    Load load = loads.open(partition, manifest);
    var order = new ArrayList<>(IntStream.range(0, batches).boxed().toList());
    Collections.shuffle(order, random);
    for (int done = 0; done < batches; done++) {
      expect(load, (long) done * BATCH_ROWS);
      int index = order.get(done);
      var request =
          new Request(
              "PUT",
              "/v1/partitions/%d/loads/%s/batches/%d".formatted(partition, load.id(), index),
              csv(rows, index * BATCH_ROWS),
              ATTEMPT_TIMEOUT);
      sent.add(request);
      clients.sendUntilAnswered(request, () -> clients.anyNode(random));
    }
    finished.add(load);
  }

  private void expect(Load load, long savedRows) throws IOException {
    Optional<Load> now = loads.find(load.partition(), load.id());
    if (now.filter(it -> it.savedRows() == savedRows && it.isOpen() != it.hasAllRows()).isEmpty()) {
      report.accept(
          Promise.SAVED_ONCE.broken("%s should have %d rows, and is %s", load, savedRows, now));
    }
  }

  /// Sends every batch again, to settle those in doubt and expose any that were lost.
  void finish() throws IOException, InterruptedException {

    for (Request request : List.copyOf(sent)) {
      clients.sendUntilAnswered(request, () -> clients.anyNode(random));
    }
    for (Load load : List.copyOf(finished)) {
      expect(load, load.manifest().rows());
    }
  }

  private static String csv(Points rows, int first) {
    return IntStream.range(first, first + BATCH_ROWS)
        .mapToObj(row ->
            Arrays.stream(rows.at(row)).mapToObj(Double::toString).collect(Collectors.joining(",")))
        .collect(Collectors.joining("\n", String.join(",", rows.space().axisNames()) + "\n", "\n"));
  }
}
