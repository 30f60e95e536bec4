package depot.cluster.workers;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/// Chooses the nodes of a zone that work for its planners: one data node of each machine that has
/// no planner. Every node reaches the same choice from the same map.
///
/// @param ownCores whether machines with the same host have cores of their own, as in a test
public record WorkerPlacement(Topology topology, boolean enabled, boolean ownCores) {
  /// Lets searches use workers, which by estimate would lower a ten-second factor by 0.004. It is
  /// off because no measured run has gained, and short plans lost. Turn it on, on every node, only
  /// to measure on separate machines. See journal/decisions/search-on-workers.md.
  public static final String ENABLED_PROPERTY = "depot.workers";

  /// Lets nodes on one host work for each other. It is off because they normally share their cores.
  /// Turn it on where each is confined to its own. See journal/decisions/search-on-workers.md.
  public static final String OWN_CORES_PROPERTY = "depot.ownCores";

  private static final Pattern LOOPBACK = Pattern.compile("localhost|127\\.[0-9.]+|\\[?::1]?");

  public WorkerPlacement(Topology topology) {
    this(topology, Boolean.getBoolean(ENABLED_PROPERTY), Boolean.getBoolean(OWN_CORES_PROPERTY));
  }

  /// None while the cluster has nodes that may not know the calls, or no search that could use
  /// them.
  List<String> nodes() {
    ClusterMap map = topology.map();
    if (!enabled || map.formatLevel() < FormatLevels.RELEASE_0_2 || map.space().axes() != 2) {
      return List.of();
    }
    var taken = new HashSet<String>();
    map.membersWith(NodeRole.PLANNER).forEach(planner -> taken.addAll(coresOf(planner)));
    var nodes = new ArrayList<String>();
    for (Member node : map.membersWith(NodeRole.DATA)) {
      if (node.zone().equals(topology.self().zone())
          && coresOf(node).stream().noneMatch(taken::contains)) {
        taken.addAll(coresOf(node));
        nodes.add(node.id());
      }
    }
    return nodes;
  }

  /// Two nodes share their cores if they have one of these names in common.
  private Set<String> coresOf(Member node) {
    String machine = "machine " + node.machine();
    String host = LOOPBACK.matcher(node.host()).matches() ? "localhost" : node.host();
    return ownCores ? Set.of(machine) : Set.of(machine, "host " + host);
  }
}
