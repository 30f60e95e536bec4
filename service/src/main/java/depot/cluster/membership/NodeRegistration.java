package depot.cluster.membership;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRecord;
import depot.raft.FailureStreak;
import depot.raft.ReplicaStatus.Phase;
import depot.runtime.Timing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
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
  private final Map<Integer, FailureStreak> failures = new HashMap<>();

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
    if (record.isPresent() && failing && !record.get().away()) {
      log.error(
          "this node's disk has been failing for {} s: asking to be replaced",
          repairDelay.toSeconds());
      catalog.change(
          new MapChange.MarkAway(cache.self().id(), record.get().epoch()),
          Timing.Membership.NODE_STATE_COMMIT);
    } else if (!failing
        && (cache.isMoving()
            || record.filter(it -> !it.away() && it.member().equals(cache.self())).isEmpty())) {
      try {
        register();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    DiskLevel level = disk.get();
    if (record.isPresent() && record.get().disk() != level) {
      log.warn("this node's disk space is now {}", ClusterStatus.word(level));
      catalog.change(
          new MapChange.ReportDisk(cache.self().id(), level), Timing.Membership.NODE_STATE_COMMIT);
    }
  }

  private void register() throws IOException {
    CatalogClient.Outcome outcome = join(cache.self());
    if (outcome instanceof CatalogClient.Outcome.Accepted) {
      log.info("joined the cluster at epoch {}", cache.map().epoch());
      if (!isRecordedElsewhere()) {
        cache.endMove();
      }
    } else if (outcome instanceof CatalogClient.Outcome.Refused) {
      releaseFormerMachine();
    }
  }

  private boolean isRecordedElsewhere() {
    Member self = cache.self();
    return cache
        .map()
        .member(self.id())
        .filter(it -> !it.machine().equals(self.machine()))
        .isPresent();
  }

  private CatalogClient.Outcome join(Member member) throws IOException {
    if (isRecordedElsewhere()) {
      cache.beginMove();
    }
    return catalog.change(new MapChange.Join(member), Timing.Membership.NODE_STATE_COMMIT);
  }

  /// Nodes that have exchanged machines would each wait for the other's old label. So one that is
  /// refused gives its own up. It still runs no partition, since the map's label is not its own.
  /// That is said only once: it must not keep returning if its groups report it away.
  private void releaseFormerMachine() throws IOException {
    Member self = cache.self();
    Member inTransit = self.inTransit();
    if (cache
        .map()
        .member(self.id())
        .filter(it -> !it.machine().equals(self.machine()) && !it.equals(inTransit))
        .isPresent()) {
      var _ = join(inTransit);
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
