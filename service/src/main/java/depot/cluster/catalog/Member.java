package depot.cluster.catalog;

import depot.cluster.rpc.RpcEndpoint;
import java.util.List;
import java.util.regex.Pattern;

/// A node, as it describes itself.
///
/// @param port serves the API and the calls between nodes
/// @param machine nodes with the same label fail together, so they never share a group
/// @param zone a group is spread over as many zones as possible, and traffic avoids crossing them
/// @param homes the partitions that are pinned to it: it holds them, and leads them when it can
/// @param formatLevels those that its program supports
public record Member(
    String id,
    String host,
    int port,
    int replicationPort,
    String machine,
    String zone,
    List<NodeRole> roles,
    List<Integer> homes,
    FormatLevels formatLevels) {
  /// The zone of a node that was given none.
  public static final String DEFAULT_ZONE = "default";

  private static final int MAX_NAME_LENGTH = 100;
  private static final Pattern NAME =
      Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0," + (MAX_NAME_LENGTH - 1) + "}");

  public Member {
    if (!NAME.matcher(id).matches()
        || !NAME.matcher(machine).matches()
        || !NAME.matcher(zone).matches()) {
      throw new IllegalArgumentException(
          "node '%s' on machine '%s' in zone '%s': names must match %s"
              .formatted(id, machine, zone, NAME));
    }
    var _ = new RpcEndpoint(id, host, port);
    roles = roles.stream().distinct().sorted().toList();
    homes = homes.stream().distinct().sorted().toList();
    if (!homes.isEmpty() && (homes.getFirst() < 0 || !roles.contains(NodeRole.DATA))) {
      throw new IllegalArgumentException(
          "node '%s' with roles %s cannot be home to %s".formatted(id, roles, homes));
    }
  }

  /// A node that runs this program, in the default zone.
  public Member(
      String id,
      String host,
      int port,
      int replicationPort,
      String machine,
      List<NodeRole> roles,
      List<Integer> homes) {
    this(
        id,
        host,
        port,
        replicationPort,
        machine,
        DEFAULT_ZONE,
        roles,
        homes,
        FormatLevels.supported());
  }

  public Member inZone(String name) {
    return new Member(id, host, port, replicationPort, machine, name, roles, homes, formatLevels);
  }

  /// This node under a label that says to which machine it is moving, and claims no machine.
  public Member inTransit() {
    String label = "moving-to-" + machine;
    label = label.substring(0, Math.min(label.length(), MAX_NAME_LENGTH));
    return new Member(id, host, port, replicationPort, label, zone, roles, homes, formatLevels);
  }

  public boolean has(NodeRole role) {
    return roles.contains(role);
  }

  /// Whether it offers to hold the catalog, and no partitions. Every partition may need the catalog
  /// at once, so that returns to such nodes, and is led by one.
  public boolean reservedForCatalog() {
    return has(NodeRole.CATALOG) && !has(NodeRole.DATA);
  }

  /// A hash of the name. Each salt puts the nodes in another order, unrelated to their names.
  public long saltedHash(int salt) {
    long mixed = (((long) salt << 32) + id.hashCode()) * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L;
  }

  public RpcEndpoint endpoint() {
    return new RpcEndpoint(id, host, port);
  }
}
