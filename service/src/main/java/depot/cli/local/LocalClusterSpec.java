package depot.cli.local;

import depot.cluster.catalog.ClusterConfig;
import depot.geometry.Space;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The specification of a local cluster, from which each node's command is built.
///
/// @param zones the nodes are dealt to this many in turn
/// @param firstPort preferred; 0 for any
/// @param nodeOptions more arguments for every `depot node`
public record LocalClusterSpec(
    int nodes,
    int partitions,
    int zones,
    Space space,
    boolean singleCopy,
    int firstPort,
    List<String> nodeOptions) {
  private static final String HOST = "127.0.0.1";
  private static final int MAX_NODES = 1000;

  public LocalClusterSpec {
    if (nodes < 1 || nodes > MAX_NODES) {
      throw new IllegalArgumentException(
          "--nodes must be 1 to %s, not %s".formatted(MAX_NODES, nodes));
    }
    if (nodes < 3 && !singleCopy) {
      throw new IllegalArgumentException(
          ("--nodes %s cannot keep three replicas on three machines. Use 3 or more; or add --single-copy,"
                  + " which gives up the promise that a saved batch is on two machines")
              .formatted(nodes));
    }
    if (zones < 1 || zones > nodes) {
      throw new IllegalArgumentException(
          "--zones must be from 1 to the number of nodes, %s, not %s".formatted(nodes, zones));
    }
    var _ = new ClusterConfig(space, partitions, singleCopy ? 1 : 3, nodes);
    nodeOptions = List.copyOf(nodeOptions);
  }

  public LocalClusterSpec withNodeOptions(List<String> more) {
    List<String> all = Stream.concat(nodeOptions.stream(), more.stream()).toList();
    return new LocalClusterSpec(nodes, partitions, zones, space, singleCopy, firstPort, all);
  }

  LocalClusterSpec onAnyPorts() {
    return new LocalClusterSpec(nodes, partitions, zones, space, singleCopy, 0, nodeOptions);
  }

  /// The last nodes are planners, and the first hold the catalog. With five or more nodes, both
  /// survive the loss of any two.
  ClusterFile clusterFile(Path directory, RandomGenerator random) throws IOException {
    int port = FreePorts.freeRun(firstPort, 2 * nodes, new HashSet<>(), random);
    int seeds = nodes >= 5 ? 5 : nodes >= 3 ? 3 : 1;
    int planners = nodes >= 5 ? 3 : 2;
    var shared = new ArrayList<String>();
    shared.addAll(List.of("--cluster", "local-%08x".formatted(random.nextInt())));
    shared.addAll(List.of("--seeds", seeds(port, seeds)));
    shared.addAll(
        List.of(
            "--space", space.toString(), "--partitions", "" + partitions, "--nodes", "" + nodes));
    if (singleCopy) {
      shared.add("--single-copy");
    }
    shared.addAll(optionsWithAbsolutePaths());
    var entries = new ArrayList<ClusterFile.Entry>();
    for (int i = 0; i < nodes; i++) {
      entries.add(entry(directory, i, port + 2 * i, i >= nodes - planners, shared));
    }
    return new ClusterFile(space.toString(), partitions, shared, entries);
  }

  /// A saved command may be run from any directory.
  private List<String> optionsWithAbsolutePaths() {
    var options = new ArrayList<String>();
    for (String word : nodeOptions) {
      String[] joined = word.split("=", 2);
      if (!options.isEmpty() && namesAFile(options.getLast(), word)) {
        options.add(Path.of(word).toAbsolutePath().toString());
      } else if (joined.length == 2 && namesAFile(joined[0], joined[1])) {
        options.add(joined[0] + "=" + Path.of(joined[1]).toAbsolutePath());
      } else {
        options.add(word);
      }
    }
    return options;
  }

  private static boolean namesAFile(String option, String value) {
    return option.matches("--(config|allowed-area|[a-z-]+-file)")
        || (option.equals("--nightly-question") && !value.startsWith("{"));
  }

  private static String seeds(int firstPort, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> HOST + ":" + (firstPort + 2 * i))
        .collect(Collectors.joining(","));
  }

  /// A stopped cluster, on other ports if any of its own has been taken.
  static ClusterFile onFreePorts(ClusterFile clusterFile, RandomGenerator random)
      throws IOException {
    if (clusterFile.nodes().stream()
        .flatMap(node -> node.ports().stream())
        .allMatch(FreePorts::isFree)) {
      return clusterFile;
    }
    int port = FreePorts.freeRun(0, 2 * clusterFile.nodes().size(), Set.of(), random);
    String oldSeeds = clusterFile.shared().get(clusterFile.shared().indexOf("--seeds") + 1);
    String seeds = seeds(port, oldSeeds.split(",", -1).length);
    var entries = new ArrayList<ClusterFile.Entry>();
    for (ClusterFile.Entry node : clusterFile.nodes()) {
      List<String> command =
          with(
              with(with(node.command(), "--seeds", seeds), "--port", "" + port),
              "--raft-port",
              "" + (port + 1));
      entries.add(
          new ClusterFile.Entry(
              node.id(), url(port, command), port + 1, 0, node.dir(), node.log(), command));
      port += 2;
    }
    return new ClusterFile(
        clusterFile.space(),
        clusterFile.partitions(),
        with(clusterFile.shared(), "--seeds", seeds),
        entries);
  }

  private static List<String> with(List<String> arguments, String option, String value) {
    var changed = new ArrayList<>(arguments);
    changed.set(arguments.indexOf(option) + 1, value);
    return changed;
  }

  private static String url(int port, List<String> command) {
    return "%s://%s:%s".formatted(ClusterFile.hasTls(command) ? "https" : "http", HOST, port);
  }

  /// An existing cluster, with data nodes added if this specification has more.
  ClusterFile grow(ClusterFile clusterFile, Path directory, RandomGenerator random)
      throws IOException {
    var entries = new ArrayList<>(clusterFile.nodes());
    if (!clusterFile.space().equals(space.toString())
        || clusterFile.partitions() != partitions
        || nodes < entries.size()) {
      throw new IllegalArgumentException(
          "%s holds a cluster of %s nodes and %s partitions in %s, not of %s and %s in %s"
              .formatted(
                  directory,
                  entries.size(),
                  clusterFile.partitions(),
                  clusterFile.space(),
                  nodes,
                  partitions,
                  space));
    }
    if (clusterFile.zoneCount() != zones) {
      throw new IllegalArgumentException(
          "%s holds a cluster in %s zones, not in %s"
              .formatted(directory, clusterFile.zoneCount(), zones));
    }
    // An earlier release saved the paths as they were given.
    if (Collections.indexOfSubList(clusterFile.shared(), optionsWithAbsolutePaths()) < 0
        && Collections.indexOfSubList(clusterFile.shared(), nodeOptions) < 0) {
      throw new IllegalArgumentException(
          ("the cluster in %s was not founded with the options %s. To change its options, stop it and"
                  + " edit 'shared' and each node's 'command' in cluster.json")
              .formatted(directory, String.join(" ", nodeOptions)));
    }
    var reserved = new HashSet<Integer>();
    entries.forEach(node -> reserved.addAll(node.ports()));
    int port =
        FreePorts.freeRun(
            entries.getLast().raftPort() + 1, 2 * (nodes - entries.size()), reserved, random);
    for (int i = entries.size(); i < nodes; i++, port += 2) {
      entries.add(entry(directory, i, port, false, clusterFile.shared()));
    }
    return clusterFile.withNodes(entries);
  }

  private ClusterFile.Entry entry(
      Path directory, int index, int port, boolean planner, List<String> shared)
      throws IOException {
    String id = String.format(Locale.ROOT, "node-%02d", index);
    String dir = directory.resolve(id).toString();
    var command = new ArrayList<>(program(planner));
    command.addAll(List.of("node", "--dir", dir, "--id", id, "--machine", id));
    command.addAll(List.of("--port", "" + port, "--raft-port", "" + (port + 1)));
    command.addAll(List.of("--roles", planner ? "data,planner" : "data,catalog"));
    if (zones > 1) {
      command.addAll(List.of("--zone", "zone-" + index % zones));
    }
    command.addAll(shared);
    String log = directory.resolve(id + ".log").toString();
    return new ClusterFile.Entry(id, url(port, command), port + 1, 0, dir, log, command);
  }

  /// A node of an existing cluster, run by this release and this JDK. Those that founded the
  /// cluster may be older, or gone.
  ClusterFile.Entry onThisRelease(ClusterFile.Entry node) throws IOException {
    List<String> saved = node.command();
    int at = Collections.indexOfSubList(saved, List.of("node", "--dir", node.dir()));
    if (at < 0) {
      throw new IllegalArgumentException(
          "the command of %s in cluster.json lacks 'node --dir %s'"
              .formatted(node.id(), node.dir()));
    }
    var command = new ArrayList<>(program(node.roles().contains("planner")));
    command.addAll(saved.subList(at, saved.size()));
    return node.withCommand(command);
  }

  /// The words of a node's command that come before `node`.
  private List<String> program(boolean planner) throws IOException {
    var command = new ArrayList<>(jvmCommand(planner));
    if (!planner) {
      command.add("-XX:ActiveProcessorCount=" + coresOfADataNode());
    }
    // Each JVM's second compiler would compile the same code, and take the cores that a restarted
    // cluster needs to recover. See journal/bugs/recovery-on-few-cores.md.
    if (nodes > Runtime.getRuntime().availableProcessors()) {
      command.add("-XX:TieredStopAtLevel=1");
    }
    command.addAll(List.of("-jar", jar().toString()));
    return command;
  }

  /// Four times its fair share. If each sized its pools for the whole machine, 200 nodes would need
  /// more threads than Linux allows by default.
  private int coresOfADataNode() {
    int cores = Runtime.getRuntime().availableProcessors();
    return Math.min(cores, Math.max(2, 4 * cores / nodes));
  }

  /// This JDK's `java`, with a node's options.
  static List<String> jvmCommand(boolean planner) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions("node"));
    command.addAll(jvmOptions(planner ? "planner" : "data"));
    return command;
  }

  /// From the files that the `depot` launcher also gives to a node.
  private static List<String> jvmOptions(String kind) throws IOException {
    try (InputStream file =
        Objects.requireNonNull(
            LocalClusterSpec.class.getResourceAsStream("/jvm/" + kind + ".options"))) {
      return new String(file.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }

  /// The jar that holds this class, or that was built beside its directory of classes.
  static Path jar() throws IOException {
    try {
      Path code =
          Path.of(
              LocalClusterSpec.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      return code.toString().endsWith(".jar") ? code : code.resolveSibling("depot.jar");
    } catch (URISyntaxException e) {
      throw new IOException("cannot tell where depot.jar is", e);
    }
  }
}
