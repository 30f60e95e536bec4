package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRecord;
import depot.cluster.catalog.NodeState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// On the catalog's leader: the zones in which no node answers. A zone usually returns with its
/// disks, and to rebuild it copies a third of all the data. So its repairs wait for longer than
/// those of one machine. A new leader counts that time afresh.
final class ZoneOutages {
  private static final Logger log = LoggerFactory.getLogger(ZoneOutages.class);

  /// So many nodes are asked first, since one answer shows that the zone is there.
  private static final int SAMPLE_NODES = 3;

  private record Outage(long sinceNanos, long lastSeenNanos) {}

  private final UnaryOperator<List<Member>> silentAmong;
  private final Duration repairDelay;
  private final Duration zoneRepairDelay;
  private final LongSupplier nanoClock;
  private final Map<String, Outage> byZone = new HashMap<>();

  /// @param silentAmong asks the nodes, and returns those that do not answer
  ZoneOutages(
      UnaryOperator<List<Member>> silentAmong,
      Duration repairDelay,
      Duration zoneRepairDelay,
      LongSupplier nanoClock) {
    this.silentAmong = silentAmong;
    this.repairDelay = repairDelay;
    this.zoneRepairDelay = zoneRepairDelay;
    this.nanoClock = nanoClock;
  }

  /// Looks at the zones of the absent nodes that these steps would replace, and returns whether it
  /// has found a new outage.
  boolean discover(CatalogMap map, List<MapChange.PlaceGroups.Step> steps) {
    List<String> found =
        steps.stream()
            .flatMap(step ->
                map.assignment(step.group()).stream()
                    .flatMap(group -> group.replicas().stream())
                    .filter(node -> !step.target().contains(node)))
            .map(map::requireNode)
            .filter(NodeRecord::away)
            .map(record -> record.member().zone())
            .distinct()
            .filter(zone -> !byZone.containsKey(zone) && isOut(map, zone))
            .toList();
    long now = nanoClock.getAsLong();
    for (String zone : found) {
      log.warn(
          "no node of zone {} answers: its partitions are rebuilt once it has been away for {} s",
          zone,
          zoneRepairDelay.toSeconds());
      byZone.put(zone, new Outage(now - repairDelay.toNanos(), now));
    }
    return !found.isEmpty();
  }

  /// The absent nodes that keep their partitions for now. Those of a zone that has just returned
  /// get the usual delay to join again.
  Set<String> awaitedNodes(CatalogMap map) {
    long now = nanoClock.getAsLong();
    byZone.replaceAll(
        (zone, outage) -> isOut(map, zone) ? new Outage(outage.sinceNanos, now) : outage);
    byZone.values().removeIf(outage -> now - outage.lastSeenNanos > repairDelay.toNanos());
    return byZone.entrySet().stream()
        .filter(outage -> now - outage.getValue().sinceNanos < zoneRepairDelay.toNanos())
        .flatMap(outage -> activeIn(map, outage.getKey()))
        .filter(NodeRecord::away)
        .map(record -> record.member().id())
        .collect(Collectors.toSet());
  }

  void forget() {
    byZone.clear();
  }

  /// The silence of a zone's only machine says nothing about the zone.
  private boolean isOut(CatalogMap map, String zone) {
    List<Member> usable =
        activeIn(map, zone).filter(NodeRecord::usable).map(NodeRecord::member).toList();
    return activeIn(map, zone).map(it -> it.member().machine()).distinct().count() > 1
        && allSilent(usable.stream().limit(SAMPLE_NODES).toList())
        && allSilent(usable.stream().skip(SAMPLE_NODES).toList());
  }

  private boolean allSilent(List<Member> nodes) {
    return silentAmong.apply(nodes).size() == nodes.size();
  }

  private static Stream<NodeRecord> activeIn(CatalogMap map, String zone) {
    return map.nodeRecords().stream()
        .filter(it -> it.standing() == NodeState.ACTIVE && it.member().zone().equals(zone));
  }
}
