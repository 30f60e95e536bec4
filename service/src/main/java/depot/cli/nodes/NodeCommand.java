package depot.cli.nodes;

import depot.cli.common.PartitionRanges;
import depot.cli.local.AotCache;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.rpc.RpcEndpoint;
import depot.geometry.Space;
import depot.plan.Question;
import depot.runtime.BackgroundOutput;
import depot.runtime.CarrierWatchdog;
import depot.runtime.Threads;
import depot.server.Logging;
import depot.server.Node;
import depot.server.NodeSettings;
import depot.server.http.AllowedHosts;
import depot.server.http.Credentials;
import depot.web.Basemap;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `depot node`.
@Command(
    name = "node",
    description = {
      "Runs one node, in the foreground.",
      "The same command joins the cluster and rejoins it, even on an emptied disk."
    },
    mixinStandardHelpOptions = true,
    defaultValueProvider = ConfigFile.class,
    sortOptions = false)
public final class NodeCommand implements Callable<Integer> {
  static final int DEFAULT_PORT = 7400;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration LAST_LINES_TIMEOUT = Duration.ofSeconds(1);

  @Option(
      names = ConfigFile.OPTION,
      paramLabel = "FILE",
      description = "Lines of 'option = value', for any option not given here.")
  @Nullable Path configFile;

  @Option(names = "--dir", required = true, description = "Holds all of this node's state.")
  private Path directory;

  @Option(
      names = "--seeds",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "Three or five nodes, the same for all. They found the catalog.")
  private List<String> seeds;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "The name by which others reach this node (default: ${DEFAULT-VALUE}).")
  private String host = "127.0.0.1";

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "Where to listen (default: the advertised name).")
  private @Nullable String bind;

  @Option(
      names = "--allow-host",
      split = ",",
      paramLabel = "NAME",
      description = "Further domain names under which clients reach this node, such as a proxy's.")
  private List<String> allowedHosts = List.of();

  @Option(names = "--port", description = "The port of the HTTP API (default: ${DEFAULT-VALUE}).")
  private int port = DEFAULT_PORT;

  @Option(
      names = "--raft-port",
      description = "The port for Raft replication (default: the next after --port).")
  private @Nullable Integer replicationPort;

  @Option(names = "--id", description = "This node's permanent name (default: HOST-PORT).")
  private @Nullable String id;

  @Option(
      names = "--machine",
      description =
          "This machine's label; nodes with the same label never share a group (default: the advertised name).")
  private @Nullable String machine;

  @Option(
      names = "--zone",
      description =
          "This machine's zone, region or rack; replicas are spread over zones (default: ${DEFAULT-VALUE}).")
  private String zone = Member.DEFAULT_ZONE;

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      description = "Any of data, planner and catalog (default: all).")
  private List<String> roles = List.of("data", "planner", "catalog");

  @Option(
      names = "--home",
      split = ",",
      paramLabel = "P[-Q]",
      description = "Partitions to hold, and to lead when possible.")
  private List<String> homes = List.of();

  @Option(
      names = "--cluster",
      paramLabel = "NAME",
      description =
          "The cluster's name; nodes with different names ignore each other (default: ${DEFAULT-VALUE}).")
  private String cluster = "depot";

  @Option(
      names = "--space",
      description =
          "To found a cluster: geo or euclidean:2 to euclidean:4 (default: ${DEFAULT-VALUE}).")
  private String space = "geo";

  @Option(
      names = "--partitions",
      description =
          "To found a cluster: how many partitions it has. 'depot admin add-partitions' adds more later.")
  private @Nullable Integer partitions;

  @Option(
      names = "--nodes",
      description =
          "To found a cluster: the data nodes to wait for before placing partitions (default: 3).")
  private @Nullable Integer nodesToForm;

  // Gains a cluster on one node; what that saves was not measured. Off, because one lost disk then
  // loses acknowledged drops. Turn it on for a trial, or for drops that you can send again. No
  // journal entry weighs it; journal/decisions/attack-reviews.md has a bug that it met.
  @Option(
      names = "--single-copy",
      // Or else picocli would make the flag the opposite of what the file says.
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description = "To found a cluster: keep one copy, giving up the two-machine promise.")
  private boolean singleCopy;

  @Option(
      names = "--repair-after",
      paramLabel = "SECONDS",
      description =
          "How long a node may be silent before it is replaced (default: ${DEFAULT-VALUE}).")
  private int repairSeconds = 30;

  @Option(
      names = "--zone-repair-after",
      paramLabel = "SECONDS",
      description =
          "How long a whole zone may be silent before its partitions are rebuilt in the others (default: ${DEFAULT-VALUE}).")
  private int zoneRepairSeconds = 600;

  @Mixin private NodeSecretOptions credentials;
  @Mixin private TlsOptions tls;

  @Option(
      names = "--max-seconds",
      paramLabel = "SECONDS",
      description =
          "The longest time limit that a question to this node may ask for; the nightly question is exempt (default: ${DEFAULT-VALUE}).")
  private int maxSeconds = 3_600;

  @Mixin private NightlyOptions nightly;
  @Mixin private DataPolicyOptions policy;

  @Option(
      names = "--basemap",
      paramLabel = "URL|FILE",
      description = "Streets for the map: a tile URL with {z}/{x}/{y}, or a PMTiles URL or file.")
  private @Nullable String basemap;

  @Option(
      names = "--basemap-credit",
      paramLabel = "TEXT",
      description = "The attribution that the basemap's licence asks for.")
  private String basemapCredit = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    AotCache.requireNotStale();
    Node node = node();
    BackgroundOutput stderr = Logging.detachStderr();
    Threads.addShutdownHook("shutdown", () -> stop(node, stderr));
    CarrierWatchdog.start();
    node.start();
    throw new IllegalArgumentException(node.awaitDisplacement());
  }

  Node node() throws IOException {
    // Virtual threads are not preempted: with one carrier, an audit would hold up every request.
    int carriers = Math.max(8, Runtime.getRuntime().availableProcessors());
    System.getProperties().putIfAbsent("jdk.virtualThreadScheduler.parallelism", "" + carriers);
    return new Node(settings());
  }

  private static void stop(Node node, BackgroundOutput stderr) {
    try {
      Threads.daemon("close-node").start(node::close).join(STOP_TIMEOUT.toMillis());
      stderr.drain(LAST_LINES_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  NodeSettings settings() throws IOException {
    if (repairSeconds < 1) {
      throw new IllegalArgumentException("--repair-after must be positive, not " + repairSeconds);
    }
    if (zoneRepairSeconds < 1) {
      throw new IllegalArgumentException(
          "--zone-repair-after must be positive, not " + zoneRepairSeconds);
    }
    String bindHost = Objects.requireNonNullElse(bind, host);
    List<RpcEndpoint> seedEndpoints = seeds.stream().map(NodeCommand::seed).distinct().toList();
    List<String> clusterHosts =
        Stream.concat(Stream.of(bindHost, host), seedEndpoints.stream().map(RpcEndpoint::host))
            .toList();
    Credentials access = credentials.read();
    boolean hasSecret = access.secret().isPresent();
    if (maxSeconds < 0 || maxSeconds > Question.MAX_SECONDS) {
      throw new IllegalArgumentException(
          "--max-seconds must be from 0 to %s, not %s".formatted(Question.MAX_SECONDS, maxSeconds));
    }
    return new NodeSettings(
        cluster,
        self(),
        directory.toAbsolutePath(),
        bindHost,
        seedEndpoints,
        config(),
        access,
        new AllowedHosts(
            Stream.concat(clusterHosts.stream(), allowedHosts.stream()).collect(Collectors.toSet()),
            !hasSecret || !allowedHosts.isEmpty()),
        tls.read(hasSecret ? clusterHosts : List.of()),
        Duration.ofSeconds(repairSeconds),
        Duration.ofSeconds(zoneRepairSeconds),
        nightly.read(Space.named(space)),
        maxSeconds,
        policy.read(Space.named(space)),
        basemap == null ? Optional.empty() : Optional.of(Basemap.checked(basemap, basemapCredit)));
  }

  private Member self() {
    String label = host.replaceAll("[^A-Za-z0-9.-]", "0");
    return new Member(
            Objects.requireNonNullElse(id, label + "-" + port),
            host,
            port,
            Objects.requireNonNullElse(replicationPort, port + 1),
            Objects.requireNonNullElse(machine, label),
            roles.stream().map(NodeCommand::role).toList(),
            PartitionRanges.parse("--home", homes, ClusterConfig.MAX_PARTITIONS))
        .inZone(zone);
  }

  private Optional<ClusterConfig> config() {
    int replicas = singleCopy ? 1 : 3;
    int nodes = Objects.requireNonNullElse(nodesToForm, replicas);
    return Optional.ofNullable(partitions)
        .map(count -> new ClusterConfig(Space.named(space), count, replicas, nodes));
  }

  private static NodeRole role(String name) {
    if (!name.matches("data|planner|catalog")) {
      throw new IllegalArgumentException(
          "unknown role '%s'; expected data, planner or catalog".formatted(name));
    }
    return NodeRole.valueOf(name.toUpperCase(Locale.ROOT));
  }

  private static RpcEndpoint seed(String address) {
    URI uri = URI.create(address.contains("://") ? address : "http://" + address);
    if (uri.getHost() == null) {
      throw new IllegalArgumentException(
          "a seed is HOST or HOST:PORT, not '%s'".formatted(address));
    }
    String name = uri.getHost().replaceAll("[\\[\\]]", "");
    return new RpcEndpoint(
        RpcEndpoint.ANY_NODE, name, uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort());
  }
}
