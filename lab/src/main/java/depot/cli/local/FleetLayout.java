package depot.cli.local;

import depot.geometry.Space;
import depot.lab.DepotProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/// A secured local cluster laid out as lab/fleet lays out a real one. Each of three zones has one
/// planner, which also holds the catalog, and machines with several data nodes each.
///
/// @param plannerCores how many cores each planner's JVM sizes itself for; a data node's has one
/// @param fanIn the most children of a node in the aggregation tree
public record FleetLayout(
    int dataNodes, int machines, int partitions, int plannerCores, int fanIn) {
  public static final int ZONES = 3;

  public FleetLayout {
    if (machines < ZONES || machines % ZONES != 0 || dataNodes < machines) {
      throw new IllegalArgumentException(
          "%s machines cannot be dealt evenly to three zones and hold %s data nodes"
              .formatted(machines, dataNodes));
    }
  }

  /// The machine of a data node, given its place in `cluster.json`, where the planners come first.
  public int machineOf(int index) {
    return (index - ZONES) % machines;
  }

  /// Writes `cluster.json` for this build, and starts nothing. An existing cluster keeps its names
  /// and ports.
  public ClusterFile write(Path directory, Space space) throws IOException {
    var spec =
        new LocalClusterSpec(
            ZONES + dataNodes,
            partitions,
            ZONES,
            space,
            false,
            0,
            LocalCredentials.provide(directory));
    ClusterFile plain =
        Files.exists(ClusterFile.file(directory))
            ? ClusterFile.read(directory)
            : spec.clusterFile(directory, new Random());
    String seeds =
        plain.nodes().stream()
            .limit(ZONES)
            .map(node -> URI.create(node.url()).getAuthority())
            .collect(Collectors.joining(","));
    var nodes = new ArrayList<ClusterFile.Entry>();
    for (ClusterFile.Entry node : plain.nodes()) {
      boolean planner = nodes.size() < ZONES;
      var command = new ArrayList<>(LocalClusterSpec.jvmCommand(planner));
      command.add("-XX:ActiveProcessorCount=" + (planner ? plannerCores : 1));
      command.addAll(List.of("-Ddepot.fanIn=" + fanIn, "-jar", DepotProcess.jar().toString()));
      command.addAll(node.command().stream().dropWhile(word -> !word.equals("node")).toList());
      set(command, "--seeds", seeds);
      set(command, "--nodes", "" + dataNodes);
      set(command, "--roles", planner ? "planner,catalog" : "data");
      set(command, "--machine", planner ? node.id() : "machine-" + machineOf(nodes.size()));
      nodes.add(node.withCommand(command));
    }
    if (!Files.exists(ClusterFile.file(directory))) {
      LocalCluster.markAsNew(directory);
    }
    ClusterFile laidOut = AotCache.withCurrent(plain.withNodes(nodes));
    laidOut.write(directory);
    return laidOut;
  }

  private static void set(List<String> command, String option, String value) {
    command.set(command.indexOf(option) + 1, value);
  }
}
