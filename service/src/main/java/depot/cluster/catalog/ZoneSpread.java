package depot.cluster.catalog;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/// Measures how evenly copies are spread over zones, and how evenly they could be.
public final class ZoneSpread {
  private final Map<String, Set<String>> machinesByZone;

  /// @param nodes those that could hold a copy
  public ZoneSpread(Collection<Member> nodes) {
    machinesByZone =
        nodes.stream().collect(groupingBy(Member::zone, mapping(Member::machine, toSet())));
  }

  /// Over the nodes that the operator wants in use, including those that are away.
  public static ZoneSpread ofActive(CatalogMap map, Predicate<Member> eligible) {
    return new ZoneSpread(
        map.nodeRecords().stream()
            .filter(record -> record.standing() == NodeState.ACTIVE)
            .map(NodeRecord::member)
            .filter(eligible)
            .toList());
  }

  public Set<String> zones() {
    return machinesByZone.keySet();
  }

  /// How many copies fit, each on a machine of its own, with at most `perZone` in any zone.
  int capacity(int perZone) {
    return machinesByZone.values().stream().mapToInt(it -> Math.min(perZone, it.size())).sum();
  }

  /// Whether moving one copy to another machine would lower the [#crowding].
  public boolean canImprove(List<Member> holders) {
    long most = holders.stream().mapToLong(it -> countIn(it.zone(), holders)).max().orElse(0);
    Set<String> taken = holders.stream().map(Member::machine).collect(toSet());
    return most > 1
        && machinesByZone.entrySet().stream()
            .anyMatch(zone ->
                countIn(zone.getKey(), holders) + 1 < most && !taken.containsAll(zone.getValue()));
  }

  /// The number of pairs of copies that share a zone. The most even spread has the fewest.
  static long crowding(List<Member> holders) {
    return holders.stream().mapToLong(it -> countIn(it.zone(), holders) - 1).sum() / 2;
  }

  public static int countIn(String zone, List<Member> nodes) {
    int count = 0;
    for (Member node : nodes) {
      count += node.zone().equals(zone) ? 1 : 0;
    }
    return count;
  }

  /// The nodes, taken from each zone in turn and otherwise in the order given. So every prefix,
  /// together with `holders`, is spread as evenly as these nodes allow.
  public static List<Member> interleave(List<Member> nodes, List<Member> holders) {
    record Turn(int number, Member node) {}
    var taken = new HashMap<String, Integer>();
    holders.forEach(node -> taken.merge(node.zone(), 1, Integer::sum));
    var turns = new ArrayList<Turn>();
    nodes.forEach(node -> turns.add(new Turn(taken.merge(node.zone(), 1, Integer::sum), node)));
    turns.sort((a, b) -> Integer.compare(a.number(), b.number()));
    return turns.stream().map(Turn::node).toList();
  }
}
