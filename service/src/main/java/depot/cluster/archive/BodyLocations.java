package depot.cluster.archive;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Member;
import depot.cluster.membership.PlanCopies;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/// Which bodies are on which disks, by the nodes' own answers. Repair, the status and the removal
/// of a node all count a plan's copies here, and never from the chain's list of holders alone.
final class BodyLocations {
  /// One node's answer.
  ///
  /// @param keys of its sound copies
  /// @param complete false while it is still reading the files that it found at its start
  record Inventory(Set<String> keys, boolean complete) {}

  private final ClusterMap map;
  private final Map<String, Inventory> byNode;
  private final Set<String> members;

  BodyLocations(ClusterMap map, Map<String, Inventory> byNode) {
    this.map = map;
    this.byNode = byNode;
    this.members = map.members().stream().map(Member::id).collect(Collectors.toSet());
  }

  boolean answered(String node) {
    return byNode.containsKey(node);
  }

  private boolean answeredInFull(String node) {
    Inventory inventory = byNode.get(node);
    return inventory != null && inventory.complete();
  }

  /// The listed holders that have a sound copy, in the list's order.
  List<String> soundHolders(PlanListing plan) {
    return plan.holders().stream()
        .filter(node -> {
          Inventory inventory = byNode.get(node);
          return inventory != null && inventory.keys().contains(plan.header().body());
        })
        .toList();
  }

  /// The machines on which a member of the cluster has a sound copy.
  long count(PlanListing plan) {
    return count(plan, Member::machine);
  }

  private long count(PlanListing plan, Function<Member, String> label) {
    return soundHolders(plan).stream()
        .filter(members::contains)
        .flatMap(node -> map.member(node).stream())
        .map(label)
        .distinct()
        .count();
  }

  /// Whether every holder has said that it has no sound copy, or has left the cluster.
  boolean lost(PlanListing plan) {
    return soundHolders(plan).isEmpty()
        && plan.holders().stream()
            .allMatch(node ->
                answeredInFull(node) || (map.member(node).isPresent() && !members.contains(node)));
  }

  PlanCopies summarize(List<PlanListing> plans) {
    int promised = map.copiesToKeep();
    List<PlanListing> kept = plans.stream().filter(plan -> !lost(plan)).toList();
    List<PlanListing> lacking = kept.stream().filter(plan -> count(plan) < promised).toList();
    boolean zoned = promised > 1 && PlanBodyClient.zonesOf(map).size() > 1;
    return new PlanCopies(
        plans.size(),
        lacking.stream().mapToLong(plan -> promised - count(plan)).sum(),
        lacking.stream().map(PlanListing::id).toList(),
        plans.stream().filter(this::lost).map(PlanListing::id).toList(),
        kept.stream()
            .filter(plan -> zoned && count(plan, Member::zone) < 2)
            .map(PlanListing::id)
            .toList(),
        kept.stream()
            .flatMap(plan -> plan.holders().stream())
            .collect(Collectors.groupingBy(node -> node, TreeMap::new, Collectors.counting())),
        Optional.empty());
  }
}
