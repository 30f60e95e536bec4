package depot.cluster.membership;

import depot.cluster.catalog.Assignment;
import depot.cluster.catalog.Atlas;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.Change;
import depot.cluster.catalog.Change.Aim.Step;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Placement;
import depot.cluster.replication.ReplicaStatus.Phase;
import depot.cluster.wire.Endpoint;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// On the catalog's leader: commits the steps that [Placement] asks for, and raises the format
/// level once every member supports a higher one.
final class Steward {
  private static final Logger log = LoggerFactory.getLogger(Steward.class);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final int MOST_STEPS_IN_A_COMMAND = 1000;

  /// So many of the nodes concerned are told at once. Gossip reaches the rest.
  private static final int MOST_NODES_TOLD = 32;

  private final MapCache cache;
  private final CatalogClient catalog;
  private final LocalReplicas replicas;
  private long settledEpoch;

  Steward(MapCache cache, CatalogClient catalog, LocalReplicas replicas) {
    this.cache = cache;
    this.catalog = catalog;
    this.replicas = replicas;
  }

  void place() {
    Atlas map = cache.map();
    boolean leading =
        replicas
            .get(Assignment.CATALOG)
            .filter(it -> it.status().phase() == Phase.LEADING)
            .isPresent();
    if (!leading || map.epoch() == settledEpoch) {
      return;
    }
    int level = FormatLevels.newestCommonTo(map.members());
    if (level > map.formatLevel()) {
      log.info("every member supports format level {}: raising the cluster to it", level);
      catalog.change(new Change.RaiseFormatLevel(level), PATIENCE);
      return;
    }
    List<Step> steps = Placement.next(map);
    if (steps.isEmpty()) {
      settledEpoch = map.epoch();
      return;
    }
    log.info("placing {} groups, among them {}", steps.size(), steps.getFirst());
    for (int from = 0; from < steps.size(); from += MOST_STEPS_IN_A_COMMAND) {
      int to = Math.min(from + MOST_STEPS_IN_A_COMMAND, steps.size());
      catalog.change(new Change.Aim(steps.subList(from, to)), PATIENCE);
    }
    steps.stream()
        .flatMap(step -> step.target().stream())
        .distinct()
        .limit(MOST_NODES_TOLD)
        .forEach(node -> tell(map.enrolled(node).member().endpoint()));
  }

  private void tell(Endpoint node) {
    Thread.startVirtualThread(() -> cache.exchange(node));
  }
}
