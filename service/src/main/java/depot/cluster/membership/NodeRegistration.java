package depot.cluster.membership;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRecord;
import depot.cluster.rpc.GroupId;
import depot.raft.FailureStreak;
import depot.raft.ReplicaStatus.Phase;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps the catalog's record of this node up to date. It sends nothing while the record is
/// correct.
final class NodeRegistration {
  private static final Logger log = LoggerFactory.getLogger(NodeRegistration.class);

  private final MapCache cache;
  private final CatalogClient catalog;
  private final LocalReplicas replicas;
  private final Supplier<DiskLevel> disk;
  private final Duration repairDelay;
  private final LongSupplier nanoClock;
  private final Map<GroupId, FailureStreak> failures = new HashMap<>();

  /// Since when the catalog has refused this node's machine.
  private OptionalLong refusedAtNanos = OptionalLong.empty();

  NodeRegistration(
      MapCache cache,
      CatalogClient catalog,
      LocalReplicas replicas,
      Supplier<DiskLevel> disk,
      Duration repairDelay,
      LongSupplier nanoClock) {
    this.cache = cache;
    this.catalog = catalog;
    this.replicas = replicas;
    this.disk = disk;
    this.repairDelay = repairDelay;
    this.nanoClock = nanoClock;
  }

  void check() {
    Optional<NodeRecord> record = cache.map().nodeRecord(cache.self().id());
    if (record.isPresent() && !record.get().standing().member()) {
      return;
    }
    boolean failing = failing();
    if (record.isPresent() && failing) {
      askToBeReplaced(record.get(), "this node's disk has been failing");
    } else if (record.filter(it -> !it.away() && it.member().equals(cache.self())).isPresent()) {
      refusedAtNanos = OptionalLong.empty();
    } else if (!failing) {
      register();
    }
    DiskLevel level = disk.get();
    if (record.isPresent() && record.get().disk() != level) {
      log.warn("this node's disk space is now {}", ClusterStatus.word(level));
      catalog.change(
          new MapChange.ReportDisk(cache.self().id(), level), Timing.Membership.NODE_STATE_COMMIT);
    }
  }

  private void askToBeReplaced(NodeRecord record, String reason) {
    if (!record.away()) {
      log.error("{} for {} s: asking to be replaced", reason, repairDelay.toSeconds());
      catalog.change(
          new MapChange.MarkAway(cache.self().id(), record.epoch()),
          Timing.Membership.NODE_STATE_COMMIT);
    }
  }

  private void register() {
    CatalogClient.Outcome outcome = join(cache.self());
    if (outcome instanceof CatalogClient.Outcome.Accepted) {
      log.info("joined the cluster at epoch {}", cache.map().epoch());
    } else if (outcome instanceof CatalogClient.Outcome.Refused) {
      cache
          .map()
          .nodeRecord(cache.self().id())
          .filter(it -> !it.member().machine().equals(cache.self().machine()))
          .ifPresent(this::noteMachineRefused);
    }
  }

  private CatalogClient.Outcome join(Member member) {
    return catalog.change(new MapChange.Join(member), Timing.Membership.NODE_STATE_COMMIT);
  }

  /// Nodes that have exchanged machines would each wait for the other's old label. So one that is
  /// refused gives its own up. That is said only once: it must not keep returning once it is away.
  ///
  /// If it is still refused after the repair delay, it shares a machine with a peer. A replica that
  /// runs there answers its leader, so nobody else would have it moved.
  private void noteMachineRefused(NodeRecord record) {
    long now = nanoClock.getAsLong();
    refusedAtNanos = OptionalLong.of(refusedAtNanos.orElse(now));
    Member inTransit = cache.self().inTransit();
    if (!record.member().equals(inTransit)) {
      var _ = join(inTransit);
    } else if (now - refusedAtNanos.getAsLong() > repairDelay.toNanos()) {
      askToBeReplaced(record, "this node has been on the machine of a peer");
    }
  }

  /// Whether a replica has failed over a whole repair delay, and not recovered since. Such a
  /// replica still answers its leader, so nobody else would notice. One failure may only have been
  /// a slow peer.
  private boolean failing() {
    long now = nanoClock.getAsLong();
    failures.keySet().retainAll(replicas.all().keySet());
    replicas
        .all()
        .forEach((group, replica) -> {
          Phase phase = replica.status().phase();
          if (phase == Phase.FAILED) {
            failures.computeIfAbsent(group, _ -> new FailureStreak()).noteFailed(now);
          } else if (phase == Phase.OUTSIDE) {
            failures.remove(group);
          } else if (phase.running() && failures.containsKey(group)) {
            failures.get(group).noteRunning(now);
          }
        });
    return failures.values().stream().anyMatch(it -> it.length().compareTo(repairDelay) > 0);
  }
}
