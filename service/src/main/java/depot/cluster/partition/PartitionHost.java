package depot.cluster.partition;

import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.Peers;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.QueryWarmUp;
import depot.raft.Replica;
import depot.raft.StateMachine;
import depot.store.BackupReceipt;
import depot.store.Digest;
import depot.store.DurableFiles;
import depot.store.PartitionStore;
import depot.store.RemovedPlaces;
import depot.store.SnapshotHandle;
import depot.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/// One node's own replicas of shards. Commands go through its [#leaders].
public final class PartitionHost implements PartitionAccess, AutoCloseable {

  /// A record takes up to about 500 bytes, so the loads get a quarter of the heap.
  private static final long MAX_LOAD_RECORDS = Runtime.getRuntime().maxMemory() / 2000;

  private final Topology topology;
  private final Path scratch;
  private final InstantSource clock;
  private final DiskSpaceGuard disk;
  private final Map<ShardId, HostedPartition> hosted = new ConcurrentHashMap<>();
  private final PartitionLeaders leaders;
  private final DropExporter exporter;
  private final LoadRoom loadRoom;
  private final CompactionThrottle throttle =
      new CompactionThrottle(System::nanoTime, LockSupport::parkNanos);

  /// Merges yield to rehearsals and exports too.
  private final CompactionThrottle mergeThrottle =
      new CompactionThrottle(System::nanoTime, LockSupport::parkNanos);

  private final PartitionMaintenance maintenance;
  private volatile Optional<SummaryUpkeep> upkeep = Optional.empty();
  private volatile Optional<SummarySource> otherSummaries = Optional.empty();

  /// Starts with no replica.
  ///
  /// @param scratch a directory of its own, on the checkpoints' file system; it is emptied
  public PartitionHost(Topology topology, Peers peers, Path scratch, InstantSource clock)
      throws IOException {
    this(topology, peers, scratch, clock, DiskSpaceGuard.of(emptied(scratch)));
  }

  PartitionHost(
      Topology topology, Peers peers, Path scratch, InstantSource clock, DiskSpaceGuard disk) {
    this.topology = topology;
    this.scratch = scratch;
    this.clock = clock;
    this.disk = disk;
    this.leaders = new PartitionLeaders(topology, peers, this::find);
    this.exporter = new DropExporter(topology, peers, this);
    this.loadRoom = new LoadRoom(topology, peers, this::hasRoomForLoads);
    this.maintenance = new PartitionMaintenance(hosted.values(), mergeThrottle);
  }

  public PartitionLeaders leaders() {
    return leaders;
  }

  public DropExporter exporter() {
    return exporter;
  }

  public WalkKeeper walkKeeper() {
    return new WalkKeeper(hosted, leaders.walks(), WalkKeeper.LISTING);
  }

  /// From now on it keeps summaries of its large replicas, in a directory of their own.
  public void keepSummariesIn(Path directory) {
    upkeep = Optional.of(new SummaryUpkeep(topology, hosted, mergeThrottle, directory));
  }

  public void answerAlsoFrom(SummarySource source) {
    otherSummaries = Optional.of(source);
  }

  /// Starts a replica.
  ///
  /// @param replicate hosts the shard's group over the given state machine
  public Replica host(ShardId shard, Function<StateMachine, Replica> replicate) {
    var replica = new CompletableFuture<Replica>();
    var machine =
        new PartitionStateMachine(
            shard,
            topology.map().space(),
            scratch,
            StoreSettings.DEFAULT,
            clock,
            reason -> {
              var _ = replica.thenAccept(damaged -> damaged.reportDamage(reason));
            });
    replica.complete(replicate.apply(machine));
    hosted.put(
        shard,
        new HostedPartition(
            machine,
            replica.join(),
            disk,
            new WriteQueue(),
            () -> loadRoom.onEveryReplicaOf(shard),
            new BegunLoads(() -> topology.map().partitions()),
            new ErasureFence(),
            () -> topology.map().formatLevel()));
    return replica.join();
  }

  private boolean hasRoomForLoads() {
    return hosted.values().stream()
            .flatMap(here -> here.machine().store().stream())
            .mapToLong(PartitionStore::loadRecords)
            .sum()
        < MAX_LOAD_RECORDS;
  }

  /// Frees what a replica held, once its group has been discarded.
  public void release(ShardId shard) throws IOException {
    HostedPartition gone = hosted.remove(shard);
    if (gone != null) {
      gone.machine().close();
    }
  }

  public PartitionImages images() {
    return new PartitionImages(leaders, this::find);
  }

  public PartitionRestores restores() {
    return new PartitionRestores(topology, leaders);
  }

  /// Of this node's own replica, which may be behind.
  public Optional<PartitionStore.Statistics> statistics(ShardId shard) {
    return find(shard).flatMap(here -> here.machine().store()).map(PartitionStore::statistics);
  }

  /// The digest of a version, if this node's own replica has reached it.
  public OptionalLong digestAt(ShardId shard, long version) {
    return find(shard)
        .flatMap(here -> here.digestAt(version))
        .map(OptionalLong::of)
        .orElseGet(OptionalLong::empty);
  }

  /// In all of this node's replicas.
  public long dropsHeld() {
    return hosted.keySet().stream()
        .flatMap(shard -> statistics(shard).stream())
        .mapToLong(PartitionStore.Statistics::drops)
        .sum();
  }

  /// See [CompactionThrottle#yieldPoint].
  public Runnable yieldToPlans() {
    return throttle.yieldPoint();
  }

  /// Whether a question has just pinned or queried through this node.
  public boolean servesQuestion() {
    return throttle.isThrottling();
  }

  public DiskLevel diskLevel() {
    return disk.level(
        hosted.keySet().stream()
            .flatMap(shard -> statistics(shard).stream())
            .mapToLong(PartitionStore.Statistics::liveBytes)
            .max()
            .orElse(0));
  }

  /// Runs a [QueryWarmUp] on one of this node's replicas, chosen round robin by `turn`.
  public void warmUp(int turn) throws IOException {
    List<HostedPartition> replicas = List.copyOf(hosted.values());
    if (!replicas.isEmpty()) {
      replicas
          .get(turn % replicas.size())
          .machine()
          .use(store -> {
            try (SnapshotHandle handle = store.peek()) {
              QueryWarmUp.run(topology.map().space(), handle.snapshot());
            }
            return Optional.empty();
          });
    }
  }

  /// From this node's own replica, if it has reached the version.
  public Optional<RemovedPlaces> removedPlaces(ShardId shard, long version) {
    return find(shard).flatMap(here -> here.removedPlaces(version));
  }

  /// Whether this node has a replica that is yet to forget the places of a seal.
  public boolean remembersRemovedPlaces(ShardId shard, long seal) {
    return find(shard)
        .filter(here ->
            here.machine()
                .store()
                .filter(it -> it.purges().hasForgottenRemovedPlaces(seal))
                .isEmpty())
        .isPresent();
  }

  /// Takes the next step of a purge in this node's own replica, if it has one, and says what still
  /// holds removed drops.
  public Optional<String> purge(PurgePoint point) throws IOException {
    Optional<String> left = purgeReplica(point);
    // Afterwards: once the replica is done, no summary can be made from a removed drop.
    otherSummaries.ifPresent(source -> source.purge(point));
    if (upkeep.isPresent()) {
      upkeep
          .orElseThrow()
          .summaries()
          .purge(
              point.shard(),
              kept ->
                  kept.version() >= point.removal()
                      && digestAt(kept.shard(), kept.version())
                          .equals(OptionalLong.of(kept.digest())));
    }
    return left;
  }

  private Optional<String> purgeReplica(PurgePoint point) throws IOException {
    HostedPartition here = hosted.get(point.shard());
    if (here != null) {
      return here.purge(point);
    }
    boolean assigned =
        topology.map().replicasOf(point.shard()).stream()
            .anyMatch(node -> node.id().equals(topology.self().id()));
    return assigned ? Optional.of("a replica that has not started") : Optional.empty();
  }

  @Override
  public Optional<CoveredResult<Marks>> compare(
      ShardId shard, Optional<Marks.Mark> pinned, Marks marks, Duration timeout) {
    return find(shard)
        .flatMap(here -> new HistoryCheck(here, () -> pin(shard, timeout)).run(pinned, marks));
  }

  @Override
  public Optional<CoveredResult<ShardStates>> pinWithState(ShardId shard, Duration timeout) {
    return leaders.pinWithState(shard, timeout);
  }

  @Override
  public ShardStates localState(ShardId shard) {
    return find(shard)
        .flatMap(here -> here.machine().store())
        .map(store -> ShardStates.of(shard, store.shardState()))
        .orElse(ShardStates.NONE);
  }

  @Override
  public Optional<Coverage> pin(ShardId shard, Duration timeout) {
    return leaders.pin(shard, timeout);
  }

  @Override
  public boolean isLed(ShardId shard) {
    return leaders.isLed(shard);
  }

  @Override
  public <R> Optional<R> read(ShardId shard, long version, Function<PartitionSnapshot, R> reader) {
    mergeThrottle.noteQuery();
    return read(shard, version, () -> {}, reader);
  }

  @Override
  public <R> Optional<R> read(
      ShardId shard, long version, Runnable yieldPoint, Function<PartitionSnapshot, R> reader) {
    return find(shard).flatMap(here -> here.read(version, yieldPoint, reader));
  }

  @Override
  public void notePlan(boolean asked) {
    mergeThrottle.noteQuery();
    if (asked) {
      throttle.noteQuery();
    }
  }

  @Override
  public <R> Optional<R> answerFromSummary(PartitionQuery<R> query, PartitionSnapshot snapshot) {
    return upkeep
        .flatMap(kept -> kept.summaries().answer(query, snapshot))
        .or(() -> otherSummaries.flatMap(source -> source.answer(query, snapshot)));
  }

  /// Stops the background work. The working files are deleted at the next start.
  @Override
  public void close() {
    maintenance.close();
    upkeep.ifPresent(SummaryUpkeep::close);
  }

  /// From this node's own replica; empty if it cannot serve the version.
  Optional<List<BackupReceipt>> receipts(ShardId shard, long version, Optional<Digest> after) {
    return find(shard).flatMap(here -> here.receipts(version, after));
  }

  Optional<List<BackupReceipt>> erasures(ShardId shard, long version, Optional<Digest> after) {
    return find(shard).flatMap(here -> here.erasures(version, after));
  }

  @Override
  public boolean hearsPeers() {
    return hosted.values().stream()
        .map(here -> here.replica().status())
        .anyMatch(it -> it.phase().running() && it.leader().isPresent() && it.members().size() > 1);
  }

  @Override
  public boolean hasCompacted(ShardId shard, long version) {
    return find(shard)
        .filter(here -> here.replica().status().phase().running())
        .flatMap(here -> here.machine().store())
        .filter(store -> store.hasMergedAway(version))
        .isPresent();
  }

  List<ShardId> shards() {
    return hosted.keySet().stream().sorted().toList();
  }

  Optional<HostedPartition> find(ShardId shard) {
    return Optional.ofNullable(hosted.get(shard));
  }

  private static Path emptied(Path directory) throws IOException {
    DurableFiles.deleteTree(directory);
    return Files.createDirectories(directory);
  }
}
