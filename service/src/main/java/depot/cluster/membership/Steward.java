package depot.cluster.membership;

import depot.cluster.catalog.Assignment;
import depot.cluster.catalog.Atlas;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.Change;
import depot.cluster.catalog.Change.Aim.Step;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Placement;
import depot.cluster.catalog.Role;
import depot.cluster.replication.ReplicaStatus.Phase;
import depot.cluster.wire.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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
  private final Reports reports;
  private final Watch watch;
  private final LongSupplier nanoClock;
  private long settledEpoch;

  /// Before the first placement: the data nodes that have not answered, and since when.
  private @Nullable List<Member> unheard;

  private long firstAskedNanos;

  Steward(
      MapCache cache,
      CatalogClient catalog,
      LocalReplicas replicas,
      Reports reports,
      Duration repairDelay,
      LongSupplier nanoClock) {
    this.cache = cache;
    this.catalog = catalog;
    this.replicas = replicas;
    this.reports = reports;
    this.watch = new Watch(repairDelay, nanoClock);
    this.nanoClock = nanoClock;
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
    if (!map.formed() && !everyNodeIsHeardOrAway(map)) {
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

  /// A partition is founded by all its first members together, and until then no leader is there to
  /// report one of them silent. So a node that died after it joined is found here, and given none.
  private boolean everyNodeIsHeardOrAway(Atlas map) {
    List<Member> usable = map.membersWith(Role.DATA);
    if (unheard == null) {
      firstAskedNanos = nanoClock.getAsLong();
    }
    List<Member> silent =
        reports.silent(
            unheard == null ? usable : unheard.stream().filter(usable::contains).toList());
    unheard = silent.isEmpty() ? null : silent;
    var silence = Duration.ofNanos(nanoClock.getAsLong() - firstAskedNanos);
    for (Change.Away report :
        watch.review(map, silent.stream().collect(Collectors.toMap(Member::id, _ -> silence)))) {
      log.warn("{} stays silent: forming the cluster without it", report.node());
      catalog.change(report, PATIENCE);
    }
    return silent.isEmpty();
  }

  private void tell(Endpoint node) {
    Thread.startVirtualThread(() -> cache.exchange(node));
  }
}
