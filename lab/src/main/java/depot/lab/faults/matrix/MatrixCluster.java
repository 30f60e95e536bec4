package depot.lab.faults.matrix;

import depot.lab.faults.history.HttpExchangeRecord;
import depot.lab.faults.rig.FaultyCluster;
import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork.Ports;
import depot.lab.faults.sabotage.SmallFileBuild;
import depot.lab.faults.traffic.RecordingClient;
import depot.lab.faults.traffic.RecordingClient.Request;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/// Three nodes on faulty hardware, each with a replica of every group, and their only client.
final class MatrixCluster implements AutoCloseable {
  /// For the steps that prepare a fault. It is no limit on recovery.
  static final Duration SETUP_TIMEOUT = Duration.ofSeconds(90);

  private static final Duration POLL = Duration.ofMillis(200);

  interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  interface Task<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  final FaultyCluster rig;
  final TrackedCatalog catalog;
  final List<TrackedPartition> partitions;
  private final RecordingClient clients;
  private final PrintWriter log;

  /// Starts a new cluster, and does not wait for it.
  MatrixCluster(Path directory, int partitionCount, SmallFileBuild build, boolean traced)
      throws IOException, InterruptedException {
    rig = build.startCluster(directory, partitionCount, traced);
    rig.foundInBackground();
    log = new PrintWriter(Files.newBufferedWriter(directory.resolve("faults.log")), true);
    clients = RecordingClient.onRealClocks(rig::urls, Optional.empty());
    catalog = new TrackedCatalog(clients, rig.machines());
    partitions =
        IntStream.range(0, partitionCount).mapToObj(p -> new TrackedPartition(clients, p)).toList();
  }

  /// Also gives partition 0 the drops that plans need.
  void awaitHealthy() throws IOException, InterruptedException {
    FaultyMachine via = rig.machines().getFirst();
    require("a healthy cluster", () -> isHealthy(via));
    require("a batch in partition 0", () -> partitions.getFirst().save(via));
  }

  boolean isHealthy(FaultyMachine via) {
    return status(via).path("state").asString("").equals("healthy");
  }

  /// The cluster's status, or a JSON missing node if the machine gives none.
  JsonNode status(FaultyMachine via) {
    HttpExchangeRecord reply =
        clients.send(via.url(), new Request("GET", "/v1/status", "", Duration.ofSeconds(10)));
    return reply.succeeded()
        ? JsonMapper.shared().readTree(reply.response())
        : MissingNode.getInstance();
  }

  /// Refuses connections both ways, until the network is healed.
  void disconnect(FaultyMachine one, FaultyMachine... others) {
    rig.network().impair(List.of(one), List.of(others), Ports.ALL, FaultyLink.FIREWALLED);
    rig.network()
        .impair(List.of(others), List.of(one), Ports.ALL, FaultyLink.FIREWALLED)
        .breakConnections();
  }

  /// Logs a remark, with a timestamp like those of the nodes' logs.
  void note(Object remark) {
    log.printf("%tT.%<tL %s%n", LocalTime.now(ZoneOffset.UTC), remark);
  }

  /// Whether the condition came to hold in time.
  static boolean await(Duration timeout, Condition condition) throws InterruptedException {
    for (long endNanos = System.nanoTime() + timeout.toNanos();
        !holds(condition);
        Thread.sleep(POLL)) {
      if (System.nanoTime() > endNanos) {
        return false;
      }
    }
    return true;
  }

  static void require(String what, Condition condition) throws IOException, InterruptedException {
    if (!await(SETUP_TIMEOUT, condition)) {
      throw new IOException("gave up waiting for " + what);
    }
  }

  /// A file that is renamed while the condition reads it makes the condition false.
  static boolean holds(Condition condition) throws InterruptedException {
    try {
      return condition.holds();
    } catch (IOException renamedMeanwhile) {
      return false;
    }
  }

  static <T> void inParallel(Collection<T> items, Task<T> task)
      throws IOException, InterruptedException {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<T>> calls =
          items.stream()
              .<Callable<T>>map(item ->
                  () -> {
                    task.run(item);
                    return item;
                  })
              .toList();
      for (Future<T> call : threads.invokeAll(calls)) {
        call.get();
      }
    } catch (ExecutionException failure) {
      throw new IOException(String.valueOf(failure.getCause()), failure.getCause());
    }
  }

  @Override
  public void close() throws IOException {
    clients.close();
    rig.close();
    log.close();
  }
}
