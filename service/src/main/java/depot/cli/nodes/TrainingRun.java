package depot.cli.nodes;

import depot.cli.local.FreePorts;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.FoundingClient;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.client.tls.TlsContexts;
import depot.cluster.membership.ClusterStatus;
import depot.cluster.tls.CertificateAuthority;
import depot.cluster.tls.HostNames;
import depot.cluster.tls.PrivateFiles;
import depot.cluster.tls.TlsFiles;
import depot.plan.Question;
import depot.server.Node;
import depot.workload.TrafficGenerator;
import depot.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;

/// What the AOT cache is recorded from: three nodes in this JVM form a cluster with TLS, take large
/// and small batches, plan, and lose and regain a node. The nodes end with the JVM.
final class TrainingRun {
  private static final String HOST = "127.0.0.1";
  private static final int NODES = 3;
  private static final int PARTITIONS = 3;
  private static final int DROPS = 400_000;
  private static final int SITES = 200;
  private static final int SENDERS = 6;
  private static final int BATCHES_PER_SENDER = 300;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private interface Task {
    void run(int index) throws IOException, InterruptedException;
  }

  private final Workload workload = Workload.named("courier", DROPS, PARTITIONS, 1);
  private final AtomicReferenceArray<Node> nodes = new AtomicReferenceArray<>(NODES);
  private final String cluster = UUID.randomUUID().toString();
  private final Path directory;
  private final int firstPort;
  private final TlsFiles tls;
  private final String secret = UUID.randomUUID().toString();
  private final Path secretFile;

  private TrainingRun(Path directory, int firstPort) throws IOException {
    this.directory = directory;
    this.firstPort = firstPort;
    this.tls =
        CertificateAuthority.in(directory.resolve("certs"), InstantSource.system())
            .issue(HostNames.parse(HOST), 1);
    this.secretFile = directory.resolve("secret");
    PrivateFiles.SECRET.create(secretFile, secret);
  }

  static void run(Path directory) throws IOException, InterruptedException {
    new TrainingRun(directory, FreePorts.freeRun(0, 2 * NODES, Set.of(), new Random())).run();
  }

  private void run() throws IOException, InterruptedException {
    List<URI> urls =
        IntStream.range(0, NODES).mapToObj(node -> URI.create("https://" + address(node))).toList();
    try (var connection =
        new ClusterConnection(
            urls,
            Optional.of(secret),
            Optional.of(TlsContexts.trusting(tls.authorities())),
            ClusterConnection.DEFAULT_RETRY_TIMEOUT)) {
      inParallel(
          NODES + 1,
          index -> {
            if (index < NODES) {
              start(index);
            } else {
              new FoundingClient(connection)
                  .found(ClusterConnection.DEFAULT_RETRY_TIMEOUT, _ -> {});
            }
          });
      awaitHealth(connection);
      var partitions = new PartitionClient(connection);
      inParallel(
          PARTITIONS,
          partition -> {
            for (int chunk = 0; chunk < workload.chunkCount(partition); chunk++) {
              partitions.save(partition, "large-" + chunk, workload.chunk(partition, chunk));
            }
          });
      sendSmallBatches(partitions, BATCHES_PER_SENDER);
      var plans = new PlanClient(connection);
      plans.plan(Question.of(SITES, 0));
      plans.plan(Question.of(SITES, 1));
      connection.send(ApiRequest.get("/metrics"));

      nodes.get(0).close();
      sendSmallBatches(partitions, BATCHES_PER_SENDER / 10);
      start(0);
      awaitHealth(connection);
    }
  }

  private void start(int index) throws IOException, InterruptedException {
    String seeds =
        IntStream.range(0, NODES).mapToObj(this::address).collect(Collectors.joining(","));
    String id = "node-" + index;
    NodeCommand command =
        CommandLine.populateCommand(
            new NodeCommand(),
            "--dir=" + directory.resolve(id),
            "--id=" + id,
            "--machine=" + id,
            "--port=" + port(index),
            "--cluster=" + cluster,
            "--seeds=" + seeds,
            "--secret-file=" + secretFile,
            "--tls-cert-file=" + tls.certificate(),
            "--tls-key-file=" + tls.key(),
            "--tls-ca-file=" + tls.authorities(),
            "--partitions=" + PARTITIONS);
    Node node = command.node();
    nodes.set(index, node);
    node.start();
  }

  private int port(int node) {
    return firstPort + 2 * node;
  }

  private String address(int node) {
    return HOST + ":" + port(node);
  }

  private void sendSmallBatches(PartitionClient client, int batchesPerSender)
      throws IOException, InterruptedException {
    var traffic = new TrafficGenerator(workload, 1_000, batchesPerSender);
    inParallel(
        SENDERS,
        sender -> {
          for (long number = 0; number < batchesPerSender; number++) {
            TrafficGenerator.Batch batch = traffic.batch(number * SENDERS + sender);
            client.save(batch.partition(), batch.id(), batch.drops());
          }
        });
  }

  private static void awaitHealth(ClusterConnection connection)
      throws IOException, InterruptedException {
    while (!ClusterStatus.fetch(connection).state().equals("healthy")) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static void inParallel(int count, Task task) throws IOException, InterruptedException {
    var results = new ArrayList<FutureTask<?>>();
    for (int i = 0; i < count; i++) {
      int index = i;
      results.add(
          new FutureTask<>(() -> {
            task.run(index);
            return index;
          }));
      Thread.startVirtualThread(results.getLast());
    }
    try {
      for (FutureTask<?> result : results) {
        result.get();
      }
    } catch (ExecutionException failure) {
      throw new IOException("the training run failed: " + failure.getCause(), failure);
    }
  }
}
