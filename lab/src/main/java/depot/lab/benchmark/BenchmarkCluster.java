package depot.lab.benchmark;

import depot.cli.local.ClusterFile;
import depot.cli.local.LocalCluster;
import depot.cli.local.LocalCredentials;
import depot.cli.local.NodeProcesses;
import depot.client.ApiRequest;
import depot.client.BatchAcknowledgment;
import depot.client.BatchUploader;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.cluster.membership.ClusterStatus;
import depot.formats.QuestionJson;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.lab.DepotProcess;
import depot.lab.benchmark.NewPlaceTraffic.SavedBatch;
import depot.lab.faults.rig.FaultyCluster;
import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork.Ports;
import depot.lab.faults.rig.HardwareControls;
import depot.lab.faults.rig.SlowDisks;
import depot.plan.Plan;
import depot.plan.Question;
import depot.store.DurableFiles;
import depot.verify.VerificationResult;
import depot.verify.Verifier;
import depot.workload.TrafficGenerator;
import depot.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/// A fresh cluster of the shipped program with new data, used only as its users could.
final class BenchmarkCluster implements AutoCloseable {
  private static final int REPLICAS = 3;
  private static final Duration MAX_PLAN_LATENESS = Duration.ofMinutes(10);

  /// A client reads its replies on one thread, which must not be what is measured.
  private static final int MAX_DROPS_PER_SECOND_PER_CLIENT = 20_000;

  /// @param seconds from the request to the last byte of the answer
  record Timed(Plan plan, double seconds) {}

  /// Makes a chunk of the workload, perhaps with dates or without some of its drops.
  interface Chunks {
    Drops get(int partition, int chunk);
  }

  private final List<SavedBatch> days = new CopyOnWriteArrayList<>();
  private final List<ClusterConnection> senders = new ArrayList<>();
  private final BenchmarkOptions options;
  private final long seed;
  private final Workload workload;
  private final Path directory;
  private final ClusterFile clusterFile;
  private ClusterConnection connection;
  private NewPlaceTraffic newPlaces;
  private Optional<FaultyCluster> relayed = Optional.empty();

  /// The nodes have sessions of their own, so a signal that ends this process does not reach them.
  private final Thread shutdownHook = new Thread(this::removeOnShutdown);

  private boolean removed;

  /// Starts the nodes of a cluster in a directory, and returns once it is healthy.
  @FunctionalInterface
  interface Starter {
    ClusterFile start(Path directory, Space space) throws IOException, InterruptedException;
  }

  BenchmarkCluster(BenchmarkOptions options, long seed) throws IOException, InterruptedException {
    this(
        options,
        seed,
        options.newDirectory(),
        (directory, space) ->
            DepotProcess.up(directory, options.nodes, options.zones, options.partitions, space));
  }

  BenchmarkCluster(BenchmarkOptions options, long seed, Path directory, Starter starter)
      throws IOException, InterruptedException {
    this.options = options;
    this.seed = seed;
    workload = Workload.named(options.workload, options.drops, options.partitions, seed);
    this.directory = directory;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    clusterFile = starter.start(directory, workload.space());
    connect();
  }

  /// For a cluster that has been founded anew, and has none of the drops in new places.
  void reconnect() throws IOException {
    connection.close();
    connect();
  }

  private void connect() throws IOException {
    connection = clusterFile.connect(ClusterConnection.DEFAULT_RETRY_TIMEOUT);
    newPlaces =
        new NewPlaceTraffic(new PartitionClient(connection)::save, workload, options.k, seed);
  }

  /// Runs `depot generate`, and returns the drops acknowledged for each second that it took.
  double ingest() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    var arguments =
        new ArrayList<>(
            List.of(
                "generate",
                options.workload,
                "--points=" + options.drops,
                "--partitions=" + options.partitions,
                "--seed=" + seed,
                "--url=" + clusterFile.nodes().getFirst().url()));
    arguments.addAll(credentialOptions());
    DepotProcess.run(arguments.toArray());
    double dropsPerSecond = workload.drops() / secondsSince(startNanos);
    // Otherwise the first plan's wait would include this client's own start-up.
    connection.send(ApiRequest.get("/healthz"));
    return dropsPerSecond;
  }

  /// What a command needs to reach this cluster, beside a URL.
  List<String> credentialOptions() {
    Path secrets = LocalCredentials.directory(directory);
    return clusterFile.hasTls()
        ? List.of(
            "--ca-file=" + secrets.resolve("ca.crt"), "--token-file=" + secrets.resolve("secret"))
        : List.of();
  }

  /// The same from this process. Each partition's chunks are spread over the whole time.
  double ingest(Chunks chunks) throws IOException {
    var client = new PartitionClient(connection);
    var saved = new LongAdder();
    long startNanos = System.nanoTime();
    try (var uploader =
        new BatchUploader(
            2 * Runtime.getRuntime().availableProcessors(), batch -> saved.add(batch.drops()))) {
      for (int[] chunk :
          chunkIds()
              .sorted(Comparator.comparingDouble(id -> (double) id[1] / workload.chunkCount(id[0])))
              .toList()) {
        uploader.add(() -> {
          Drops drops = chunks.get(chunk[0], chunk[1]);
          return drops.size() == 0
              ? new BatchAcknowledgment(chunk[0], 0, 0)
              : client.save(chunk[0], "chunk-" + chunk[1], drops);
        });
      }
      uploader.finish();
    }
    return saved.sum() / secondsSince(startNanos);
  }

  /// Each is a partition, and the number of a chunk in it.
  private Stream<int[]> chunkIds() {
    return IntStream.range(0, workload.partitions())
        .boxed()
        .flatMap(partition ->
            IntStream.range(0, workload.chunkCount(partition))
                .mapToObj(i -> new int[] {partition, i}));
  }

  /// Saves a three-hundredth more, as one batch for each partition, and opens new areas.
  void ingestOneMoreDay() {
    if (!options.calm) {
      newPlaces.openAreas();
    }
    var day =
        Workload.named(
            options.workload, options.drops / 300, options.partitions, seed + 1 + days.size());
    var client = new PartitionClient(connection);
    IntStream.range(0, day.partitions())
        .parallel()
        .filter(partition -> day.drops(partition) > 0)
        .forEach(partition -> {
          Points drops = day.partition(partition);
          try {
            days.add(
                new SavedBatch(
                    partition,
                    client.save(partition, UUID.randomUUID().toString(), drops).version(),
                    drops.coordinates()));
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  LiveTraffic startTraffic() throws IOException {
    var traffic = new TrafficGenerator(workload, options.trafficDropsPerSecond, seed);
    var clients = new ArrayList<PartitionClient>();
    do {
      senders.add(clusterFile.connect(ClusterConnection.DEFAULT_RETRY_TIMEOUT));
      clients.add(new PartitionClient(senders.getLast()));
    } while (clients.size() * MAX_DROPS_PER_SECOND_PER_CLIENT < options.trafficDropsPerSecond);
    return new LiveTraffic(clients.stream().<BatchSaver>map(it -> it::save).toList(), traffic);
  }

  /// A plan that starts from no earlier one. If the node that was asked dies, another is.
  Timed plan(double seconds) throws IOException {
    return measure(fresh(seconds));
  }

  /// The same through depot's own client, which also leaves a node that falls silent. The time then
  /// includes fetching the certificate.
  Timed planThroughClient(double seconds) throws IOException {
    CompletableFuture<Void> events = newPlacesDuring(seconds);
    long startNanos = System.nanoTime();
    Plan plan = new PlanClient(connection).plan(fresh(seconds));
    var timed = new Timed(plan, secondsSince(startNanos));
    events.join();
    return timed;
  }

  /// Asks while drops fall in new places.
  Timed measure(Question question) throws IOException {
    CompletableFuture<Void> events = newPlacesDuring(question.seconds());
    Timed timed = ask(question);
    events.join();
    return timed;
  }

  private CompletableFuture<Void> newPlacesDuring(double seconds) {
    return options.calm ? CompletableFuture.allOf() : newPlaces.duringPlan(seconds);
  }

  Timed ask(Question question) throws IOException {
    ApiRequest request =
        ApiRequest.of("POST", "/v1/plans", "application/json", QuestionJson.write(question))
            .withHeader("Idempotency-Key", UUID.randomUUID().toString())
            .withTimeout(MAX_PLAN_LATENESS.plusSeconds((long) question.seconds()));
    long startNanos = System.nanoTime();
    byte[] answer = connection.send(request).body();
    double waited = secondsSince(startNanos);
    long id = JsonMapper.shared().readTree(answer).required("id").asLong();
    return new Timed(new PlanClient(connection).get(id), waited);
  }

  ClusterFile clusterFile() {
    return clusterFile;
  }

  /// How many requests the nodes have answered with a status, by their own metrics.
  long answered(int status) throws IOException {
    long count = 0;
    for (ClusterFile.Entry node : clusterFile.nodes()) {
      byte[] page =
          connection.send(ApiRequest.get("/metrics").preferring(URI.create(node.url()))).body();
      count +=
          new String(page, StandardCharsets.UTF_8)
              .lines()
              .filter(line ->
                  line.startsWith("depot_http_requests_total")
                      && line.contains("\"%d\"".formatted(status)))
              .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
              .sum();
    }
    return count;
  }

  ClusterStatus status() throws IOException {
    return ClusterStatus.fetch(connection);
  }

  /// The planner that runs the one open request.
  String busyPlanner() throws IOException {
    return connection.getJson("/v1/requests").findValues("planner").getFirst().asString();
  }

  /// Sends a node a signal, such as `KILL`, and returns the moment at which it was sent.
  long signalAt(long dueNanos, String signal, String node)
      throws IOException, InterruptedException {
    long pid =
        Optional.ofNullable(NodeProcesses.running(clusterFile).get(node)).orElseThrow().pid();
    // The shell starts ahead of time, since on a busy machine that takes a while.
    Process kill =
        new ProcessBuilder("sh", "-c", "read go; kill -%s %d".formatted(signal, pid)).start();
    TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
    long atNanos = System.nanoTime();
    kill.getOutputStream().close();
    kill.waitFor();
    return atNanos;
  }

  /// The same in the background.
  CompletableFuture<Long> signalAfter(double seconds, String signal, String node) {
    long dueNanos = System.nanoTime() + (long) (seconds * 1e9);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return signalAt(dueNanos, signal, node);
          } catch (IOException | InterruptedException failure) {
            throw new CompletionException(failure);
          }
        },
        Thread::startVirtualThread);
  }

  /// Returns the controls of each node's disk, once all is healthy.
  Map<String, HardwareControls> restartOnSlowDisks() throws IOException, InterruptedException {
    Map<String, HardwareControls> disks = SlowDisks.restartAll(directory);
    startStoppedNodes();
    return disks;
  }

  /// The same, with relays between the zones that hold each packet for half the round trip. Packets
  /// wait for each other, so a busy connection sees up to twice that.
  Map<String, HardwareControls> restartFarApart(Duration roundTrip)
      throws IOException, InterruptedException {
    NodeProcesses.kill(processes());
    var rig = new FaultyCluster(directory, UnaryOperator.identity(), seed);
    relayed = Optional.of(rig);
    List<FaultyMachine> machines = rig.machines();
    FaultyLink far = FaultyLink.slow(roundTrip.dividedBy(2));
    for (int i = 0; i < machines.size(); i++) {
      int zone = i % options.zones;
      List<FaultyMachine> elsewhere =
          machines.stream()
              .filter(other -> machines.indexOf(other) % options.zones != zone)
              .toList();
      var _ = rig.network().impair(List.of(machines.get(i)), elsewhere, Ports.ALL, far);
    }
    startStoppedNodes();
    return machines.stream().collect(Collectors.toMap(FaultyMachine::id, FaultyMachine::controls));
  }

  /// Starts the nodes that are down, and returns once all is healthy.
  void startStoppedNodes() throws IOException, InterruptedException {
    for (FaultyMachine machine : relayed.map(FaultyCluster::machines).orElse(List.of())) {
      machine.start();
    }
    DepotProcess.run("up", "--dir", directory);
  }

  /// Kills every node, and returns the seconds until all is healthy again.
  double restart() throws IOException, InterruptedException {
    NodeProcesses.kill(processes());
    long startNanos = System.nanoTime();
    startStoppedNodes();
    return secondsSince(startNanos);
  }

  Collection<ProcessHandle> processes() throws IOException {
    return NodeProcesses.running(ClusterFile.read(directory)).values();
  }

  /// On each replica: all of the nodes' directories, with a file of several names counted once.
  double diskBytesPerDrop() throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of("du", "-skc"));
    clusterFile.nodes().forEach(node -> command.add(node.dir()));
    Process du = new ProcessBuilder(command).redirectError(Redirect.DISCARD).start();
    try (var lines = du.inputReader()) {
      String total = lines.lines().toList().getLast();
      du.waitFor();
      return 1_024.0 * Long.parseLong(total.split("\t", -1)[0]) / REPLICAS / options.drops;
    }
  }

  /// Reads the latest plan, without its certificate, and returns the seconds that it took.
  double readLatest() throws IOException {
    long startNanos = System.nanoTime();
    connection.send(ApiRequest.get("/v1/plans/latest"));
    return secondsSince(startNanos);
  }

  /// Checks a plan against drops made again from the seed, not against those that were stored.
  ///
  /// @throws IllegalStateException if it is wrong in any way
  void verify(Plan plan, LiveTraffic traffic) throws IOException, InterruptedException {
    verify(plan, traffic, (partition, chunk) -> Drops.of(workload.chunk(partition, chunk)));
  }

  /// @param held the workload's drops as the cluster had them
  void verify(Plan plan, LiveTraffic traffic, Chunks held)
      throws IOException, InterruptedException {
    var verifier = new Verifier(plan);
    chunkIds().toList().parallelStream()
        .forEach(chunk -> verifier.accept(chunk[0], held.get(chunk[0], chunk[1])));
    var versions = new HashMap<Integer, Long>();
    plan.coverage()
        .entries()
        .forEach(entry -> versions.merge(entry.partition(), entry.version(), Long::sum));
    traffic.finish().parallelStream()
        .filter(write -> write.version() <= versions.getOrDefault(write.partition(), 0L))
        .forEach(write -> verifier.accept(write.partition(), traffic.batch(write).drops()));
    Stream.concat(days.stream(), newPlaces.saved().stream())
        .filter(saved -> saved.version() <= versions.getOrDefault(saved.partition(), 0L))
        .forEach(saved ->
            verifier.accept(saved.partition(), new Points(workload.space(), saved.coordinates())));
    VerificationResult verdict =
        verifier.finish(
            IntStream.range(0, workload.partitions()).boxed().collect(Collectors.toSet()),
            Runtime.getRuntime().availableProcessors());
    if (!verdict.accepted() || !plan.complete()) {
      throw new IllegalStateException(
          "plan %d of seed %d misses %s, or is wrong: %s"
              .formatted(plan.id(), seed, plan.missing(), verdict.faults()));
    }
  }

  /// The nodes' logs stay, in case the measurement failed.
  @Override
  public void close() throws IOException {
    connection.close();
    senders.forEach(ClusterConnection::close);
    if (relayed.isPresent()) {
      relayed.get().close();
    }
    remove();
  }

  /// Also ends a `depot up` or `depot generate` that is under way.
  private void removeOnShutdown() {
    List<ProcessHandle> commands = ProcessHandle.current().descendants().toList();
    commands.forEach(ProcessHandle::destroyForcibly);
    try {
      remove();
    } catch (IOException failure) {
      System.err.printf("Run 'depot down --dir %s': %s%n", directory, failure);
    }
  }

  private synchronized void remove() throws IOException {
    if (removed) {
      return;
    }
    removed = true;
    try {
      LocalCluster.down(directory);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
    for (ClusterFile.Entry node : ClusterFile.read(directory).nodes()) {
      DurableFiles.deleteTree(Path.of(node.dir()));
      DurableFiles.deleteTree(Path.of(node.dir() + ".hardware"));
    }
  }

  private Question fresh(double seconds) {
    return Question.of(options.k, seconds).withFresh(true);
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
