package depot.cluster.membership;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.GossipPartners;
import depot.cluster.catalog.MapCache;
import depot.cluster.rpc.RpcTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/// A node's part in keeping the cluster's shape, from when it has found the cluster.
public final class MembershipService implements AutoCloseable {
  private static final Duration ROUND = Duration.ofSeconds(1);

  private static final int RECORDS_SAVED_A_SECOND = 100;

  /// What a node has by the time it has found its cluster.
  public record Parts(
      RpcTransport wire,
      MapCache cache,
      LocalReplicas replicas,
      CatalogState state,
      CatalogClient catalog,
      AddressAnnouncements relocations) {}

  private final NodeReporter reports;
  private final NodeAdministration administration;
  private final List<PeriodicTask> chores;

  /// Starts the replicas, and the work in the background.
  ///
  /// @param repairDelay how long a node may be silent before it is replaced
  public MembershipService(
      Parts parts, PartitionLifecycle tenant, Path directory, Duration repairDelay) {
    MapCache cache = parts.cache();
    CatalogClient catalog = parts.catalog();
    LocalReplicas replicas = parts.replicas();
    reports = new NodeReporter(parts.wire(), cache, replicas, tenant, directory);
    var lostNodes = new LostNodes(parts.wire(), cache, catalog, replicas);
    administration = new NodeAdministration(catalog, reports, lostNodes);
    var hosting = new ReplicaReconciler(parts, tenant, reports);
    var steward =
        new PlacementDriver(cache, catalog, replicas, reports, repairDelay, System::nanoTime);
    var attendance = new NodeRegistration(cache, catalog, replicas, repairDelay, System::nanoTime);
    var leadership =
        new LeaderReconciler(cache, catalog, replicas, reports, repairDelay, System::nanoTime);

    List<PeriodicTask> prompt =
        List.of(
            new PeriodicTask("hosting", ROUND, hosting::hostAll),
            new PeriodicTask("standing-down", ROUND, hosting::standDown),
            new PeriodicTask("leading", ROUND.dividedBy(2), leadership::tend),
            new PeriodicTask("placing", ROUND, steward::place),
            new PeriodicTask("confirming-losses", ROUND, lostNodes::confirmWithCatalog));
    List<PeriodicTask> steady =
        List.of(
            new PeriodicTask("joining", ROUND, attendance::check),
            new PeriodicTask("relocating", ROUND, parts.relocations()::announce),
            new PeriodicTask("gossip", ROUND, new GossipPartners(cache, new Random())::round),
            new PeriodicTask("saving-the-map", betweenSaves(cache.map().charter()), cache::save));
    cache.onChange(() -> prompt.forEach(PeriodicTask::wake));
    chores = Stream.concat(prompt.stream(), steady.stream()).toList();
  }

  /// A save costs in proportion to the map, and a large map changes more often. Saved every second,
  /// that of 3,000 nodes took half their time. An old map on disk costs only some gossip.
  private static Duration betweenSaves(ClusterConfig charter) {
    return ROUND.multipliedBy(
        1 + (charter.nodesToForm() + charter.partitions()) / RECORDS_SAVED_A_SECOND);
  }

  public NodeReporter reports() {
    return reports;
  }

  public NodeAdministration administration() {
    return administration;
  }

  @Override
  public void close() {
    chores.forEach(PeriodicTask::close);
  }
}
