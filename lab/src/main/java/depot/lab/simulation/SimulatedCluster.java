package depot.lab.simulation;

import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.rpc.Crowd;
import depot.cluster.rpc.RpcEndpoint;
import depot.geometry.Space;
import depot.lab.faults.history.Violation;
import depot.plan.Question;
import depot.raft.Replication;
import depot.server.DataPolicy;
import depot.server.Node;
import depot.server.NodeSettings;
import depot.server.http.AllowedHosts;
import depot.server.http.Credentials;
import depot.server.http.Router;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Real [Node]s on simulated machines.
final class SimulatedCluster {
  private static final Logger log = LoggerFactory.getLogger(SimulatedCluster.class);
  private static final int PORT = 7400;

  /// A cluster's size and settings, which each seed draws anew.
  ///
  /// @param seeds the first nodes, which found the cluster
  /// @param planners the last nodes
  record Shape(
      int nodes,
      int seeds,
      int planners,
      int zones,
      int partitions,
      Space space,
      Duration repairDelay,
      long splitAtBytes) {
    /// A few dozen batches, so that a trial has about a dozen splits.
    private static final long SMALL_SHARD_BYTES = 6_000;

    /// In a crowd, the seeds hold the catalog, the first of them plan, and the others hold the
    /// data.
    List<NodeRole> rolesOf(int node) {
      if (Crowd.isCrowd(nodes)) {
        return node < planners
            ? List.of(NodeRole.CATALOG, NodeRole.PLANNER)
            : List.of(node < seeds ? NodeRole.CATALOG : NodeRole.DATA);
      }
      boolean plans = node >= nodes - planners;
      return Arrays.stream(NodeRole.values())
          .filter(it -> plans || it != NodeRole.PLANNER)
          .toList();
    }

    int dataNodes() {
      return Crowd.isCrowd(nodes) ? nodes - seeds : nodes;
    }

    static Shape draw(RandomGenerator random, boolean splits) {
      int nodes = random.nextInt(4, 9);
      return new Shape(
          nodes,
          nodes >= 5 && random.nextBoolean() ? 5 : 3,
          random.nextInt(2, nodes + 1),
          random.nextInt(3) == 0 ? 3 : 1,
          random.nextInt(2, 7),
          Space.values()[random.nextInt(Space.values().length)],
          Duration.ofSeconds(random.nextBoolean() ? 4 : 30),
          splits ? SMALL_SHARD_BYTES : DataPolicy.DEFAULT_SPLIT_AT_BYTES);
    }
  }

  private final Shape shape;
  private final SimulatedNetwork network;
  private final Consumer<Violation> report;
  private final List<SimulatedMachine> machines;
  private final Map<String, SimulatedGroup> groups = new TreeMap<>();

  SimulatedCluster(Shape shape, SimulatedNetwork network, Consumer<Violation> report) {
    this.shape = shape;
    this.network = network;
    this.report = report;
    machines =
        IntStream.range(0, shape.nodes)
            .mapToObj(index -> network.add("n" + index, index % shape.zones))
            .toList();
  }

  SimulatedNetwork network() {
    return network;
  }

  List<SimulatedMachine> machines() {
    return machines;
  }

  List<SimulatedGroup> groups() {
    return List.copyOf(groups.values());
  }

  List<URI> urls() {
    return machines.stream().map(it -> URI.create("http://%s:%d".formatted(it, PORT))).toList();
  }

  /// Starts a node in a new process, and returns at once.
  void start(SimulatedMachine machine) {
    SimulatedProcess process = machine.boot();
    process.start(() -> {
      try {
        new Node(settingsOf(machine), environmentOf(process)).start();
      } catch (IOException | InterruptedException e) {
        log.error("{} did not start", machine, e);
      }
    });
  }

  private NodeSettings settingsOf(SimulatedMachine machine) {
    String name = machine.name();
    List<NodeRole> roles = shape.rolesOf(machines.indexOf(machine));
    return new NodeSettings(
        "simulated",
        new Member(name, name, PORT, PORT + 1, name, roles, List.of())
            .inZone("zone-" + machine.zone()),
        machine.disk().directory(),
        "127.0.0.1",
        machines.stream()
            .limit(shape.seeds)
            .map(seed -> new RpcEndpoint(RpcEndpoint.ANY_NODE, seed.name(), PORT))
            .toList(),
        Optional.of(new ClusterConfig(shape.space, shape.partitions, 3, shape.dataNodes())),
        new Credentials(Optional.empty(), Map.of()),
        AllowedHosts.LOCAL,
        Optional.empty(),
        shape.repairDelay,
        shape.repairDelay,
        Optional.empty(),
        Question.MAX_SECONDS,
        DataPolicy.NONE.splittingAt(shape.splitAtBytes),
        Optional.empty());
  }

  private Node.Environment environmentOf(SimulatedProcess process) {
    return new Node.Environment() {
      @Override
      public AutoCloseable listen(
          NodeSettings settings,
          Optional<SSLContext> tls,
          Router router,
          Supplier<Crowd> crowd,
          BooleanSupplier catalogIsStarting,
          PrometheusRegistry metrics) {
        process.machine().listener = new SimulatedHttpServer(process, router, crowd, report);
        return () -> {};
      }

      @Override
      public Replication replicate(Replication.Settings settings) {
        var replication = new SimulatedReplication(process, settings.self(), groups, report);
        process.machine().replication = replication;
        return replication;
      }

      @Override
      public AutoCloseable trimHeap(boolean whileBusy) {
        return () -> {};
      }
    };
  }
}
