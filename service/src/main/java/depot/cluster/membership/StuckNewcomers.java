package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRecord;
import depot.cluster.rpc.GroupId;
import depot.raft.ReplicaStatus.Phase;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/// Finds the nodes to which no move can finish, because their API answers and their replicas do
/// not. Every leader looks at its own groups, and the catalog's calls the moves off. To mark such a
/// node away would not do, since it joins again at once.
final class StuckNewcomers {
  /// @param portSilent whether its replication port was silent too. If not, its disk may hang
  private record Verdict(long atNanos, boolean portSilent) {}

  private final MapCache cache;
  private final LocalReplicas replicas;
  private final NodeReporter reports;
  private final Duration repairDelay;
  private final LongSupplier nanoClock;
  private final Map<String, Long> silentSinceNanos = new ConcurrentHashMap<>();
  private final Map<GroupAssignment, Long> movingSinceNanos = new HashMap<>();
  private final Map<String, Verdict> stuck = new ConcurrentHashMap<>();

  StuckNewcomers(
      MapCache cache,
      LocalReplicas replicas,
      NodeReporter reports,
      Duration repairDelay,
      LongSupplier nanoClock) {
    this.cache = cache;
    this.replicas = replicas;
    this.reports = reports;
    this.repairDelay = repairDelay;
    this.nanoClock = nanoClock;
  }

  Set<String> nodes() {
    return new TreeSet<>(stuck.keySet());
  }

  void review() {
    CatalogMap map = cache.map();
    List<GroupAssignment> led =
        replicas.all().entrySet().stream()
            .filter(it -> it.getValue().status().phase() == Phase.LEADING)
            .flatMap(it -> map.assignment(it.getKey()).stream())
            .toList();
    boolean leadsCatalog = led.stream().anyMatch(it -> it.group().isCatalog());
    var joining = new TreeMap<String, GroupId>();
    (leadsCatalog ? map.assignments() : led)
        .forEach(group -> group.joining().forEach(node -> joining.put(node, group.group())));
    joining.remove(cache.self().id());
    stuck
        .keySet()
        .removeIf(
            node -> led.isEmpty() || map.nodeRecord(node).filter(NodeRecord::usable).isEmpty());
    silentSinceNanos.keySet().retainAll(joining.keySet());
    joining.keySet().removeAll(stuck.keySet());
    BoundedFanOut.map(
        map.requireMembers(List.copyOf(stuck.keySet())),
        node -> mayTryAgain(node) && stuck.remove(node.id()) != null);
    BoundedFanOut.map(
        List.copyOf(joining.entrySet()),
        move -> probe(map.requireNode(move.getKey()).member(), move.getValue()));
    askLeadersOfLongMoves(map, leadsCatalog ? map.assignments() : List.of());
    reports.noteStuckNewcomers(nodes());
  }

  /// A newcomer may answer the catalog's leader, or be that leader, and not answer its own group.
  private void askLeadersOfLongMoves(CatalogMap map, Collection<GroupAssignment> groups) {
    long now = nanoClock.getAsLong();
    List<GroupAssignment> moving = groups.stream().filter(it -> !it.joining().isEmpty()).toList();
    movingSinceNanos.keySet().retainAll(Set.copyOf(moving));
    List<GroupAssignment> overdue =
        moving.stream()
            .filter(
                it -> now - movingSinceNanos.computeIfAbsent(it, _ -> now) >= repairDelay.toNanos())
            .toList();
    List<String> hosts = overdue.stream().flatMap(it -> it.replicas().stream()).distinct().toList();
    List<Optional<NodeReport>> answers = BoundedFanOut.map(map.requireMembers(hosts), reports::of);
    for (GroupAssignment group : overdue) {
      group.replicas().stream()
          .flatMap(host -> answers.get(hosts.indexOf(host)).stream())
          .filter(report ->
              report
                  .replica(group.group())
                  .filter(held -> held.status().phase() == Phase.LEADING)
                  .isPresent())
          .flatMap(report -> report.stuckNewcomers().orElse(List.of()).stream())
          .filter(group.joining()::contains)
          .forEach(node -> stuck.putIfAbsent(node, new Verdict(now, false)));
    }
  }

  /// A node whose API is silent too is left to the leaders, who report it.
  private boolean probe(Member node, GroupId group) {
    long askedNanos = nanoClock.getAsLong();
    if (replicas.answers(node, List.of(group)) || reports.of(node).isEmpty()) {
      silentSinceNanos.remove(node.id());
      return true;
    }
    long since = silentSinceNanos.computeIfAbsent(node.id(), _ -> askedNanos);
    // A port that drops packets takes a whole timeout for each call, so no verdict waits for one.
    if (since != askedNanos && nanoClock.getAsLong() - since >= repairDelay.toNanos()) {
      silentSinceNanos.remove(node.id());
      stuck.put(node.id(), new Verdict(nanoClock.getAsLong(), false));
      reports.noteStuckNewcomers(nodes());
      stuck.put(node.id(), new Verdict(nanoClock.getAsLong(), !replicas.answers(node, List.of())));
    }
    return false;
  }

  /// Only another move shows whether a disk still hangs, so the repairs get some time first.
  private boolean mayTryAgain(Member node) {
    Verdict verdict = stuck.get(node.id());
    return verdict == null
        || ((verdict.portSilent()
                || nanoClock.getAsLong() - verdict.atNanos() >= repairDelay.toNanos())
            && (node.id().equals(cache.self().id()) || replicas.answers(node, List.of())));
  }
}
