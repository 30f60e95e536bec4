package depot.cluster.membership;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.FenceClient;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRecord;
import depot.cluster.catalog.NodeState;
import depot.cluster.catalog.PlacementPolicy;
import depot.cluster.rpc.GroupId;
import depot.legacy.OldLevels;
import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import depot.raft.FenceRegistry;
import depot.raft.RaftMember;
import depot.raft.WitnessRecord;
import depot.runtime.Starvation;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The catalog as one partition's [FenceRegistry].
///
/// @param repairDelay how long a node may be silent before it is replaced
/// @param lossRecorder see [PartitionLifecycle#recordLoss]
record PartitionFences(
    GroupId id,
    FenceClient fences,
    MapCache cache,
    CatalogClient catalog,
    SecondOpinion others,
    Duration repairDelay,
    Predicate<WitnessRecord> lossRecorder)
    implements FenceRegistry {
  private static final Logger log = LoggerFactory.getLogger(PartitionFences.class);

  /// With fewer, the faults that fencing is for would stop the catalog as well.
  private static final int MIN_MACHINES = 5;

  /// A last copy waits only this part of the repair delay, if others miss its peers too.
  private static final int LAST_COPY_DELAY_DIVISOR = 10;

  private static final int MAX_DELAYS_IF_STARVED = 3;

  /// In one call. A starved node would otherwise call every other.
  private static final int MAX_TARGETS_TRIED = 8;

  @Override
  public boolean mayFence() {
    return hasMachinesEnough(cache.map());
  }

  /// Whether a group should switch to quorums of three disks. For the catalog that must stay true
  /// once it is, so former members count.
  static boolean switchIsDue(CatalogMap map, GroupId group) {
    return OldLevels.hasWitnesses(map.formatLevel())
        && (group.isCatalog()
            ? map.nodeRecords().size() >= MIN_MACHINES
            : map.config().replicas() > 1 && hasMachinesEnough(map));
  }

  /// Whether partitions should rely on the catalog, for fences or as their witness.
  static boolean hasMachinesEnough(CatalogMap map) {
    return map.members().stream().map(Member::machine).distinct().limit(MIN_MACHINES).count()
        == MIN_MACHINES;
  }

  @Override
  public Optional<FenceRecord> submit(FenceCommand command) {
    return fences.submit(id, OldLevels.asOf(cache.map().formatLevel(), command));
  }

  @Override
  public boolean isFounded() {
    return cache.map().assignment(id).filter(GroupAssignment::founded).isPresent();
  }

  /// Leaders of a lower format level take commands before they report the founding.
  @Override
  public boolean confirmsUnfounded(Duration waited) {
    CatalogMap map = cache.map();
    GroupAssignment group = map.assignment(id).orElseThrow();
    return !group.founded()
        && waited.compareTo(repairDelay) >= 0
        && OldLevels.recordsFoundings(map.formatLevel())
        && catalog.change(
                new MapChange.Confirm(id, group.epoch()), Timing.Membership.BACKGROUND_COMMIT)
            instanceof CatalogClient.Outcome.Accepted;
  }

  @Override
  public boolean confirmsLost(String node) {
    return cache.map().nodeRecord(node).filter(it -> it.standing() == NodeState.LOST).isPresent()
        && change(new MapChange.ConfirmLost(node));
  }

  @Override
  public Optional<List<RaftMember>> confirmedHosts() {
    CatalogMap map = cache.map();
    return map.assignment(id)
        .filter(group -> change(new MapChange.Confirm(id, group.epoch())))
        .map(group -> LocalReplicas.peers(map, group.hosts()));
  }

  @Override
  public boolean recordLoss(WitnessRecord witness) {
    return lossRecorder.test(witness);
  }

  /// Each call takes one step: it assigns the replacements, or it returns them. It also reports the
  /// silent nodes, which no leader is left to do, but no sooner than a leader would.
  @Override
  public Optional<List<RaftMember>> membersToRebuildWith(List<String> silent, Duration silence) {
    List<NodeRecord> records = silent.stream().map(cache.map()::requireNode).toList();
    boolean removed = records.stream().noneMatch(record -> record.standing().member());
    if (!removed && silence.compareTo(repairDelay.dividedBy(LAST_COPY_DELAY_DIVISOR)) < 0) {
      return Optional.empty();
    }
    // What a starved node hears proves little, so it relies on others for longer.
    Duration ownDelay =
        Collections.min(
            List.of(
                Starvation.OF_PROCESS.stretch(repairDelay),
                repairDelay.multipliedBy(MAX_DELAYS_IF_STARVED)));
    boolean isEarly = !removed && silence.compareTo(ownDelay) < 0;
    if (removed || silence.compareTo(repairDelay) >= 0) {
      records.stream()
          .filter(record -> !record.away())
          .filter(record -> !isEarly || others.confirmsGone(List.of(record.member().id()), id))
          .forEach(this::reportSilent);
    }
    CatalogMap map = cache.map();
    GroupAssignment group = map.assignment(id).orElseThrow();
    if (isEarly
        && silent.stream().anyMatch(group.target()::contains)
        && !others.confirmsGone(silent, id)) {
      return Optional.empty();
    }
    Optional<List<String>> target = answeringTarget(map, group, silent);
    if (target.isPresent() && !target.get().equals(group.target())) {
      log.warn(
          "only this node still holds partition {}: rebuilding it on {}",
          map.shardOf(id).orElseThrow(),
          target.get());
      var step = new MapChange.PlaceGroups.Step(id, group.epoch(), target.get());
      change(new MapChange.PlaceGroups(List.of(step)));
      return Optional.empty();
    }
    return target.map(it -> LocalReplicas.peers(map, it));
  }

  /// A target whose nodes all have the map. A node that does not answer is passed over, and so at
  /// first is the rest of its zone, which may be lost as a whole. No leader may be there to report
  /// such a node, so this does, if others miss it too. It joins again if it is alive.
  private Optional<List<String>> answeringTarget(
      CatalogMap map, GroupAssignment group, List<String> silentMembers) {
    String self = cache.self().id();
    var silent = new HashSet<>(silentMembers);
    var doubted = new HashSet<>(silentMembers);
    for (int pass = 0; pass < MAX_TARGETS_TRIED; pass++) {
      Optional<List<String>> target =
          PlacementPolicy.aroundSurvivor(map, group, self, doubted)
              .or(() -> PlacementPolicy.aroundSurvivor(map, group, self, silent));
      List<Member> absent =
          BoundedFanOut.map(
                  map.requireMembers(target.orElse(List.of())),
                  node ->
                      Optional.of(node)
                          .filter(it -> !it.id().equals(self) && !cache.exchange(it.endpoint())))
              .stream()
              .flatMap(Optional::stream)
              .toList();
      if (absent.isEmpty()) {
        return target;
      }
      for (Member node : absent) {
        silent.add(node.id());
        map.members().stream()
            .filter(it -> it.zone().equals(node.zone()))
            .forEach(it -> doubted.add(it.id()));
        if (others.confirmsSilent(node.id()) && !reportSilent(map.requireNode(node.id()))) {
          return Optional.empty();
        }
      }
    }
    return Optional.empty();
  }

  /// Returns whether the catalog has answered. If not, it may be this node that is cut off.
  private boolean reportSilent(NodeRecord record) {
    log.warn("{} stays silent: asking for its replacement", record.member().id());
    return change(new MapChange.MarkAway(record.member().id(), record.epoch()));
  }

  private boolean change(MapChange change) {
    return catalog.change(change, Timing.Membership.BACKGROUND_COMMIT)
        instanceof CatalogClient.Outcome.Accepted;
  }
}
