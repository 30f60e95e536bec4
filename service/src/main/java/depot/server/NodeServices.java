package depot.server;

import depot.cluster.archive.LostErasureIds;
import depot.cluster.archive.PlanChain;
import depot.cluster.archive.PlannedCuts;
import depot.cluster.archive.RecordAdministration;
import depot.cluster.backup.Backups;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogTable;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.FenceTable;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Topology;
import depot.cluster.jobs.NightlySchedule;
import depot.cluster.jobs.NightlyScheduler;
import depot.cluster.membership.MissingPartitions;
import depot.cluster.membership.PartitionLifecycle;
import depot.cluster.membership.PartitionLifecycle.Contents;
import depot.cluster.membership.PlanCopies;
import depot.cluster.membership.StoredLoads;
import depot.cluster.partition.DropExporter;
import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PartitionOpener;
import depot.cluster.partition.ReplayedPartition;
import depot.cluster.partition.ShardSplitter;
import depot.cluster.purge.NodePurge;
import depot.cluster.roads.ClusterRoads;
import depot.cluster.roads.RoadMapTable;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcEndpoint;
import depot.plan.ShardId;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.StateMachine;
import depot.raft.WitnessRecord;
import depot.runtime.PeriodicTask;
import depot.runtime.Timing;
import depot.server.api.ApiDescription;
import depot.server.api.BackupRoutes;
import depot.server.api.ExpiryRoutes;
import depot.server.api.ExportRoutes;
import depot.server.api.GrowthRoutes;
import depot.server.api.LoadRoutes;
import depot.server.api.PartitionRoutes;
import depot.server.api.ProbeRoutes;
import depot.server.api.RecordRoutes;
import depot.server.api.RemovalRoutes;
import depot.server.api.RestoreRoutes;
import depot.server.api.RoadRoutes;
import depot.server.api.ShardRoutes;
import depot.server.http.Router;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// A node's partition and plan services. Created once the node has a map, which may be before the
/// partitions have been placed.
final class NodeServices implements PartitionLifecycle, AutoCloseable {
  /// The tables that the catalog keeps in addition to the map.
  static final Map<String, Supplier<CatalogTable>> CATALOG_TABLES =
      Map.of(
          PlanChain.NAME,
          PlanChain::new,
          FenceTable.NAME,
          FenceTable::new,
          RoadMapTable.NAME,
          RoadMapTable::new);

  private static final long ARCHIVE_LIMIT_BYTES = 2L << 30;

  private final PartitionHost partitions;
  private final PartitionRoutes partitionRoutes;
  private final ExportRoutes exportRoutes;
  private final LoadRoutes loadRoutes;
  private final RemovalRoutes removalRoutes;
  private final ExpiryRoutes expiryRoutes;
  private final ClusterRoads roads;
  private final PlanningServices planning;
  private final RecordRoutes recordRoutes;
  private final RestoreRoutes restoreRoutes;
  private final GrowthRoutes growthRoutes;
  private final ShardRoutes shardRoutes;
  private final ShardSplitter splitter;
  private final PeriodicTask opening;
  private final PeriodicTask migration;
  private final PeriodicTask walks;
  private final Backups backups;
  private final JitWarmUp warmUp;
  private final String allowedAreaDigest;
  private final Topology topology;
  private final Path scratch;

  NodeServices(
      MapCache topology,
      Peers peers,
      Function<RpcEndpoint, String> urls,
      CatalogClient catalog,
      Supplier<Optional<Replica>> catalogReplica,
      Path directory,
      DataPolicy policy)
      throws IOException {
    this.topology = topology;
    scratch = directory.resolve("partitions");
    partitions = new PartitionHost(topology, peers, scratch, steadyClock());
    partitions.keepSummariesIn(directory.resolve(NodeDirectory.SUMMARIES));
    roads =
        new ClusterRoads(
            topology, peers, catalog, partitions, directory.resolve(NodeDirectory.ROADS));
    planning =
        new PlanningServices(
            topology,
            peers,
            catalog,
            partitions,
            roads,
            directory.resolve("plans"),
            ARCHIVE_LIMIT_BYTES);
    var administration = new RecordAdministration(planning.records(), partitions);
    recordRoutes = new RecordRoutes(topology, administration);
    DropExporter exporter = partitions.exporter();
    partitionRoutes =
        new PartitionRoutes(
            topology,
            partitions.leaders(),
            exporter,
            urls,
            policy.allowedArea(),
            planning.calendar()::atLatest);
    exportRoutes =
        new ExportRoutes(
            topology,
            partitions.leaders(),
            partitionRoutes,
            exporter,
            planning.records(),
            new PlannedCuts(planning.archive()));
    restoreRoutes =
        new RestoreRoutes(topology, catalog, partitions, partitionRoutes, administration);
    allowedAreaDigest = policy.allowedAreaDigest();
    loadRoutes = new LoadRoutes(topology, partitions.leaders(), partitionRoutes, exportRoutes);
    policy.planRetention().ifPresent(retention -> planning.expireNamedPlans(topology, retention));
    policy
        .dropRetentionMonths()
        .ifPresent(months -> planning.expireOldDrops(topology, partitions.leaders(), months));
    var purge =
        new NodePurge(
            topology,
            peers,
            partitions,
            planning,
            catalogReplica,
            directory.resolve(NodeDirectory.GROUPS),
            directory.resolve(NodeDirectory.FOREIGN),
            List.of(directory.resolve("partitions"), directory.resolve("plans")));
    removalRoutes = new RemovalRoutes(topology, partitions.leaders(), partitionRoutes, purge);
    expiryRoutes = new ExpiryRoutes(partitions.leaders(), partitionRoutes, planning::agreedTime);
    growthRoutes = new GrowthRoutes(catalog);
    // No node has room for leaves of a size that was given to turn splits off.
    long leafBytes = Math.min(policy.splitAtBytes(), DataPolicy.DEFAULT_SPLIT_AT_BYTES);
    shardRoutes =
        new ShardRoutes(topology, catalog, partitions.leaders(), partitionRoutes, leafBytes);
    splitter = new ShardSplitter(topology, catalog, peers, partitions, policy.splitAtBytes());
    opening =
        new PeriodicTask(
            "opening-partitions",
            Timing.Membership.RECONCILE_PERIOD,
            new PartitionOpener(topology, catalog, catalogReplica, partitions.leaders())
                ::openIfDue);
    walks =
        new PeriodicTask(
            "finishing-walks", Timing.Membership.RECONCILE_PERIOD, partitions.walkKeeper()::run);
    var lostErasureIds = new LostErasureIds(planning.records(), partitions);
    migration =
        new PeriodicTask(
            "noting-lost-erasures",
            Timing.Membership.RECONCILE_PERIOD,
            () -> {
              if (catalogReplica
                  .get()
                  .filter(it -> it.status().phase() == Phase.LEADING)
                  .isPresent()) {
                lostErasureIds.migrate();
              }
            });
    backups =
        new Backups(
            topology.map().identity(),
            topology,
            catalog,
            peers,
            partitions,
            planning.archive().backup(),
            planning.records(),
            roads,
            policy.backups(),
            planning.calendar());
    warmUp = new JitWarmUp(topology, partitions, planning);
  }

  /// Stores only measure intervals, and delete old versions by them, so their clock must not jump.
  private static InstantSource steadyClock() {
    Instant start = Instant.now();
    long startNanos = System.nanoTime();
    return () -> start.plusNanos(System.nanoTime() - startNanos);
  }

  void addTo(Router router, int maxSeconds) {
    partitionRoutes.addTo(router);
    exportRoutes.addTo(router);
    loadRoutes.addTo(router);
    recordRoutes.addTo(router);
    restoreRoutes.addTo(router);
    growthRoutes.addTo(router);
    shardRoutes.addTo(router);
    removalRoutes.addTo(router);
    expiryRoutes.addTo(router);
    new BackupRoutes(backups).addTo(router);
    planning.addTo(router, maxSeconds);
    new RoadRoutes(roads).addTo(router);
    ApiDescription.addTo(router);
  }

  /// Starts the nightly schedule, if there is one. Call it on every planner, so that one without a
  /// schedule releases its reserved name.
  void addMetricsTo(ProbeRoutes probes) {
    planning.addMetricsTo(probes);
    probes.measure(backups);
  }

  Optional<NightlyScheduler> startSchedule(Optional<NightlySchedule> schedule) {
    planning.reserveName(schedule);
    return schedule.map(it -> planning.startSchedule(it, partitions.leaders()));
  }

  @Override
  public String allowedAreaDigest() {
    return allowedAreaDigest;
  }

  @Override
  public Runnable yieldToPlans() {
    return partitions.yieldToPlans();
  }

  @Override
  public DiskLevel diskLevel() {
    return partitions.diskLevel();
  }

  @Override
  public Optional<String> planProblem() {
    return planning.problem();
  }

  @Override
  public Optional<String> clockProblem() {
    return planning.calendar().problem();
  }

  @Override
  public PlanCopies countPlanCopies(Set<String> nodes) throws IOException {
    PlanCopies copies = planning.archive().countCopies(nodes);
    return topology.isServed() ? copies.withRoadMapsLacking(roads.lackingCopies(nodes)) : copies;
  }

  @Override
  public List<MissingPartitions> missing(Predicate<ShardId> hasLeader) throws IOException {
    return planning
        .records()
        .missing(partition -> topology.map().shards(partition).stream().allMatch(hasLeader));
  }

  @Override
  public boolean recordLoss(ShardId shard, WitnessRecord witness) {
    return planning.records().recordLoss(shard, witness);
  }

  @Override
  public void host(ShardId shard, Function<StateMachine, Replica> replicate) {
    partitions.host(shard, replicate);
  }

  @Override
  public void release(ShardId shard) throws IOException {
    partitions.release(shard);
  }

  @Override
  public StoredLoads storedLoads(ShardId shard, Replica waiting) throws IOException {
    var end =
        ReplayedPartition.read(shard, waiting, topology.map().space(), scratch, steadyClock());
    return new StoredLoads(
        shard.partition(), end.contents().version(), end.lastIndex(), end.contents().openLoads());
  }

  @Override
  public Optional<Contents> contents(ShardId shard) {
    return partitions
        .statistics(shard)
        .map(it ->
            new Contents(
                it.version(), it.drops(), it.liveBytes() + it.retainedBytes(), it.openLoads()));
  }

  @Override
  public void close() {
    backups.close();
    warmUp.close();
    splitter.close();
    opening.close();
    migration.close();
    walks.close();
    planning.close();
    roads.close();
    partitions.close();
  }
}
