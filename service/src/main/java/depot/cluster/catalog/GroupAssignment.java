package depot.cluster.catalog;

import depot.cluster.rpc.GroupId;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/// Which nodes hold a group.
///
/// @param replicas those known to hold it
/// @param target those that should, the preferred leader first; differs from `replicas` during a
///   move
/// @param founded the group has had a leader, so empty disks must never found it again
/// @param epoch when this record last changed
public record GroupAssignment(
    GroupId group, List<String> replicas, List<String> target, boolean founded, long epoch) {

  public GroupAssignment {
    replicas = List.copyOf(replicas);
    target = List.copyOf(target);
    boolean sized = group.isCatalog() ? !target.isEmpty() : target.size() == replicas.size();
    if (group.compareTo(GroupId.CATALOG) < 0
        || replicas.isEmpty()
        || !sized
        || Set.copyOf(target).size() < target.size()) {
      throw new IllegalArgumentException(
          "group %s cannot go from %s to %s".formatted(group, replicas, target));
    }
  }

  public boolean moving() {
    return !sameNodes(target);
  }

  public List<String> joining() {
    return target.stream().filter(node -> !replicas.contains(node)).toList();
  }

  public List<String> leaving() {
    return replicas.stream().filter(node -> !target.contains(node)).toList();
  }

  /// Every node that should host the group now: the replicas, then any node that is joining.
  public List<String> hosts() {
    return Stream.concat(replicas.stream(), target.stream()).distinct().toList();
  }

  /// This assignment with a new target. A change of order alone takes effect at once.
  GroupAssignment withTarget(List<String> nodes, long now) {
    return new GroupAssignment(group, sameNodes(nodes) ? nodes : replicas, nodes, founded, now);
  }

  private boolean sameNodes(List<String> nodes) {
    return replicas.size() == nodes.size() && replicas.containsAll(nodes);
  }
}
