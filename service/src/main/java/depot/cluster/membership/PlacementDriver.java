package depot.cluster.membership;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRecord;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.PartitionWeights;
import depot.cluster.catalog.PlacementPolicy;
import depot.cluster.catalog.ZoneSpread;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.RpcEndpoint;
import depot.raft.RaftMember;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// On the catalog's leader: commits the steps that [PlacementPolicy] asks for, and raises the
/// format level once every member supports a higher one.
final class PlacementDriver {
  private static final Logger log = LoggerFactory.getLogger(PlacementDriver.class);
  private static final int MAX_STEPS_PER_COMMAND = 1000;

  /// This many of the affected nodes are sent the new map directly. Gossip reaches the rest.
  private static final int MAX_NODES_NOTIFIED = 32;

  private final MapCache cache;
  private final CatalogClient catalog;
  private final LocalReplicas replicas;
  private final NodeReporter reports;
  private final ReplacementTimer replacementTimer;
  private final LongSupplier nanoClock;
  private final StuckNewcomers stuckNewcomers;
  private final FlappingNodes flappingNodes;
  private final ZoneOutages zoneOutages;
  private final RoomCheck room;
  private final SafeMode safeMode;
  private final Function<CatalogMap, PartitionWeights> sizes;
  private PartitionWeights weights = PartitionWeights.UNKNOWN;
  private long settledEpoch;
  private boolean inSafeMode;
  private final Duration repairDelay;

  /// On starved machines members are dropped all the time, and moves would add to the load.
  private long nextSubstitutionNanos;

  private long nextImprovementNanos;
  private Set<String> settledStuck = Set.of();
  private Set<String> settledAwaited = Set.of();

  /// The nodes that did not answer when they were last asked, and since when.
  private final Map<String, Long> silentSinceNanos = new HashMap<>();

  PlacementDriver(
      MapCache cache,
      CatalogClient catalog,
      LocalReplicas replicas,
      NodeReporter reports,
      StuckNewcomers stuckNewcomers,
      Function<CatalogMap, PartitionWeights> sizes,
      Duration repairDelay,
      Duration zoneRepairDelay,
      LongSupplier nanoClock) {
    this.cache = cache;
    this.catalog = catalog;
    this.replicas = replicas;
    this.reports = reports;
    this.stuckNewcomers = stuckNewcomers;
    this.replacementTimer = new ReplacementTimer(repairDelay, nanoClock);
    this.flappingNodes = new FlappingNodes(repairDelay, nanoClock);
    this.zoneOutages = new ZoneOutages(reports::silent, repairDelay, zoneRepairDelay, nanoClock);
    this.nanoClock = nanoClock;
    this.room = new RoomCheck(reports::of, nanoClock);
    this.safeMode = new SafeMode(repairDelay, nanoClock);
    this.sizes = sizes;
    this.repairDelay = repairDelay;
    this.nextSubstitutionNanos = nanoClock.getAsLong();
    this.nextImprovementNanos = nextSubstitutionNanos;
  }

  void place() {
    CatalogMap map = cache.map();
    boolean safe = safeMode.isOn(map);
    Optional<ReplicaStatus> leading =
        replicas
            .get(GroupId.CATALOG)
            .map(it -> it.status())
            .filter(it -> it.phase() == Phase.LEADING);
    if (leading.isEmpty()) {
      silentSinceNanos.clear();
      zoneOutages.forget();
      return;
    }
    PartitionWeights measured = sizes.apply(map);
    if (safe != inSafeMode) {
      log.warn(
          safe
              ? "many nodes that were reported silent are back: no replica is replaced or rebalanced for now"
              : "replicas are replaced and rebalanced again");
      inSafeMode = safe;
      settledEpoch = 0;
    }
    if (!measured.equals(weights)) {
      weights = measured;
      settledEpoch = 0;
    }
    Set<String> stuck = stuckNewcomers.nodes();
    if (!substituteInCatalog(map, leading.get(), stuck)) {
      placeNewGroups(map, stuck);
      if (isTimeToImprove(cache.map())) {
        improve(cache.map(), stuck);
      }
    }
  }

  /// Each split changes the map four times, and a look at 4,600 groups takes 35 ms. So while any is
  /// under way, they are looked at twice in each period at most, and not at every change.
  private boolean isTimeToImprove(CatalogMap map) {
    boolean splitting =
        map.splits().stream().anyMatch(it -> !map.tree(it.partition()).isSplit(it.shard()));
    if (splitting && nanoClock.getAsLong() - nextImprovementNanos < 0) {
      return false;
    }
    nextImprovementNanos = nanoClock.getAsLong() + Timing.Membership.RECONCILE_PERIOD.toNanos() / 2;
    return true;
  }

  private void improve(CatalogMap map, Set<String> stuck) {
    Set<String> awaited = zoneOutages.awaitedNodes(map);
    if (map.epoch() == settledEpoch
        && stuck.equals(settledStuck)
        && awaited.equals(settledAwaited)) {
      silentSinceNanos.clear();
      return;
    }
    for (int level = FormatLevels.newestCommonTo(map.members());
        level > map.formatLevel();
        level--) {
      var raise = new MapChange.RaiseFormatLevel(level);
      if (raise.isDue(map)) {
        log.info("every member supports format level {}: raising the cluster to it", level);
        catalog.change(raise, Timing.Membership.BACKGROUND_COMMIT);
        return;
      }
    }
    List<Step> steps =
        PlacementPolicy.next(map, Set.of(), stuck, flappingNodes.current(), awaited, weights);
    if (zoneOutages.discover(map, steps)) {
      awaited = zoneOutages.awaitedNodes(map);
      steps = PlacementPolicy.next(map, Set.of(), stuck, flappingNodes.current(), awaited, weights);
    }
    if (steps.isEmpty()) {
      settledEpoch = map.epoch();
      settledStuck = stuck;
      settledAwaited = awaited;
      return;
    }
    if (!map.formed() && !allNodesAnsweredOrAway(map)) {
      return;
    }
    if (map.formed() && new ZoneSpread(map.members()).zones().size() > 1) {
      steps = avoidingSilentZones(map, steps, stuck, awaited);
    }
    if (inSafeMode) {
      steps = steps.stream().filter(step -> addsNoCopyUnasked(map, step)).toList();
    }
    if (map.formed()) {
      Set<String> kept = awaited;
      steps =
          room.fitting(
              map,
              weights,
              steps,
              unfit ->
                  PlacementPolicy.next(map, unfit, stuck, flappingNodes.current(), kept, weights));
    }
    if (!steps.isEmpty()) {
      commit(map, steps);
    }
  }

  /// Returns whether it has taken a step.
  private boolean substituteInCatalog(CatalogMap map, ReplicaStatus leader, Set<String> stuck) {
    boolean moving = map.assignment(GroupId.CATALOG).orElseThrow().moving();
    if (!moving && nanoClock.getAsLong() - nextSubstitutionNanos < 0) {
      return false;
    }
    List<String> members = leader.members().stream().map(RaftMember::id).toList();
    Optional<Step> step =
        new CatalogSubstitution(
                map,
                members,
                leader.silentFor(Timing.Replicas.FENCE_AFTER),
                reports::silent,
                replicas::isAlive)
            .next(stuck);
    if (step.isPresent()) {
      nextSubstitutionNanos = nanoClock.getAsLong() + repairDelay.toNanos();
      commit(map, List.of(step.get()));
    }
    return step.isPresent();
  }

  /// Those of added partitions, and of splits. Repairs go on in the same round, since during a
  /// backfill every round has some.
  private void placeNewGroups(CatalogMap map, Set<String> stuck) {
    Function<Set<String>, List<Step>> plan =
        unfit -> PlacementPolicy.ofAdded(map, union(stuck, unfit), weights);
    List<Step> steps =
        map.formed() ? room.fitting(map, weights, plan.apply(Set.of()), plan) : List.of();
    if (!steps.isEmpty()) {
      commit(map, steps);
    }
  }

  /// A move may still be called off. The catalog is still repaired, and so is a group on a node
  /// that an operator has drained or declared lost.
  private static boolean addsNoCopyUnasked(CatalogMap map, Step step) {
    return step.group().isCatalog()
        || map.assignment(step.group())
            .map(held ->
                held.hosts().containsAll(step.target())
                    || held.replicas().stream().anyMatch(map::isLeaving))
            .orElse(true);
  }

  private static Set<String> union(Set<String> some, Set<String> others) {
    var all = new HashSet<>(some);
    all.addAll(others);
    return all;
  }

  private void commit(CatalogMap map, List<Step> steps) {
    log.info("placing {} groups, among them {}", steps.size(), steps.getFirst());
    for (int from = 0; from < steps.size(); from += MAX_STEPS_PER_COMMAND) {
      int to = Math.min(from + MAX_STEPS_PER_COMMAND, steps.size());
      catalog.change(
          new MapChange.PlaceGroups(steps.subList(from, to)), Timing.Membership.BACKGROUND_COMMIT);
    }
    flappingNodes.noteCalledOff(map, cache.map());
    steps.stream()
        .flatMap(step -> step.target().stream())
        .distinct()
        .limit(MAX_NODES_NOTIFIED)
        .forEach(node -> tell(map.requireNode(node).member().endpoint()));
  }

  /// A partition is founded by all its first members together, and until then no leader is there to
  /// report one of them silent. So a node that died after it joined is detected here, and given no
  /// replicas.
  private boolean allNodesAnsweredOrAway(CatalogMap map) {
    List<Member> usable = map.membersWith(NodeRole.DATA);
    List<Member> stillSilent =
        usable.stream().filter(it -> silentSinceNanos.containsKey(it.id())).toList();
    return findSilent(map, stillSilent.isEmpty() ? usable : stillSilent).isEmpty();
  }

  /// When a zone is lost, no leader reports its nodes that hold no replica. Yet they look like the
  /// best place for every repair, and would be tried one after another, each for a whole repair
  /// delay. So if a chosen node is silent, its whole zone is asked.
  private List<Step> avoidingSilentZones(
      CatalogMap map, List<Step> steps, Set<String> stuck, Set<String> awaited) {
    List<String> joining =
        steps.stream()
            .flatMap(step ->
                step.target().stream()
                    .filter(
                        node -> !map.assignment(step.group()).orElseThrow().hosts().contains(node)))
            .distinct()
            .toList();
    var doubted = new ZoneSpread(reports.silent(map.requireMembers(joining)));
    List<Member> neighbours =
        map.nodeRecords().stream()
            .filter(record -> record.usable() && doubted.zones().contains(record.member().zone()))
            .map(NodeRecord::member)
            .toList();
    Set<String> silent = findSilent(map, neighbours);
    return silent.isEmpty()
        ? steps
        : PlacementPolicy.next(map, silent, stuck, flappingNodes.current(), awaited, weights);
  }

  /// Asks these nodes, and marks away those that have been silent for the repair delay.
  private Set<String> findSilent(CatalogMap map, List<Member> nodes) {
    long askedNanos = nanoClock.getAsLong();
    Set<String> silent = reports.silent(nodes).stream().map(Member::id).collect(Collectors.toSet());
    silentSinceNanos.keySet().retainAll(silent);
    var silences = new HashMap<String, Duration>();
    for (String node : silent) {
      long since = silentSinceNanos.computeIfAbsent(node, _ -> askedNanos);
      silences.put(node, Duration.ofNanos(nanoClock.getAsLong() - since));
    }
    for (MapChange.MarkAway report : replacementTimer.review(map, silences)) {
      log.warn("{} stays silent: placing replicas without it", report.node());
      catalog.change(report, Timing.Membership.BACKGROUND_COMMIT);
    }
    return silent;
  }

  private void tell(RpcEndpoint node) {
    Thread.startVirtualThread(() -> cache.exchange(node));
  }
}
