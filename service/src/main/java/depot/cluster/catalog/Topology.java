package depot.cluster.catalog;

import depot.cluster.rpc.Crowd;
import depot.runtime.PeriodicTask;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/// This node, and its cached map of the cluster. Only confirming the number of partitions needs the
/// network.
public interface Topology {
  int MAX_CLOCK_WATCHERS = 32;

  Member self();

  /// The newest map that this node has seen. Cheap: call it for each request.
  ClusterMap map();

  /// Reports that the map looks out of date, as when no replica that it names holds the partition.
  /// Returns at once; a newer map is fetched in the background, at a bounded rate.
  void doubt();

  /// Leaves this node and another with the newer of their maps, if that one answers.
  default void exchangeWith(String node) {}

  /// Brings the map up to the catalog's. Whatever acts on *every* partition calls this first.
  ///
  /// @return whether the map now has every partition and shard that was planned or opened before
  ///   the call
  default boolean confirmPartitions() {
    return true;
  }

  /// The same, once the catalog has [noted an erasure][PartitionGrowth#erasures].
  default boolean recordErasure(long erasure) {
    return confirmPartitions();
  }

  /// The same for work that goes on without a catalog. It does not wait for one that has just
  /// failed to answer.
  default void refreshPartitions() {}

  /// How often other nodes have called this one to exchange maps. In an idle cluster too, one does
  /// so every few seconds.
  default long exchangesAnswered() {
    return 0;
  }

  /// Why something that needs this format level is refused, if the cluster has not reached it. The
  /// map may only be old, so a newer one is then asked for.
  default Optional<String> objectionToFormatLevel(int needed) {
    int level = map().formatLevel();
    if (level >= needed) {
      return Optional.empty();
    }
    doubt();
    return Optional.of(FormatLevels.notReached(needed, level));
  }

  /// Whether the cluster has reached [FormatLevels#OLDEST_SERVED].
  default boolean isServed() {
    return FormatLevels.notServed(map().formatLevel()).isEmpty();
  }

  /// Background work on the cluster's data, which like a request waits until that [is
  /// served][#isServed].
  default PeriodicTask.Round onceServed(PeriodicTask.Round round) {
    return () -> {
      if (isServed()) {
        round.run();
      }
    };
  }

  /// The zone of a node, or this node's own if the map does not know it.
  default String zoneOf(String node) {
    return map().member(node).orElse(self()).zone();
  }

  /// This node, then those in its zone, then the others; otherwise in the order given.
  default List<String> nearestFirst(List<String> nodes) {
    return nodes.stream()
        .sorted(
            Comparator.<String, Boolean>comparing(node -> !node.equals(self().id()))
                .thenComparing(node -> !isNear(node)))
        .toList();
  }

  /// Whether a node is in this node's zone.
  default boolean isNear(String node) {
    return zoneOf(node).equals(self().zone());
  }

  /// Whether this node reads the clock of the catalog's leader with no request for it. In a [Crowd]
  /// only the first planners do, and other nodes ask them about a leader that has died.
  default boolean watchesCatalogClock() {
    return !Crowd.isCrowd(map().members().size())
        || map().membersWith(NodeRole.PLANNER).stream()
            .limit(MAX_CLOCK_WATCHERS)
            .anyMatch(planner -> planner.id().equals(self().id()));
  }

  /// Whether this node is the first choice for every question while it is idle. The first planner
  /// may be dead for good, so only speed may depend on this.
  default boolean isFirstPlanner() {
    return map().membersWith(NodeRole.PLANNER).stream()
        .limit(1)
        .anyMatch(first -> first.id().equals(self().id()));
  }
}
