package depot.cluster.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.archive.ArchiveBackup;
import depot.cluster.archive.RecordCheck;
import depot.cluster.catalog.BackupStoreMark;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.jobs.ClusterCalendar;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.partition.Marks;
import depot.cluster.partition.PartitionHost;
import depot.cluster.roads.ClusterRoads;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import depot.runtime.Timing;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/// The cluster's backups, from any node. The first member of the catalog that answers, and has a
/// store, *coordinates*. If nodes disagree on which that is, a [Claim] stops all but one of them.
public final class Backups implements AutoCloseable {
  private static final RpcMethod<Request, TaskState> JOB =
      RpcMethod.of("backup.job", Request.class, TaskState.class);

  /// Whether the node's schedule works.
  private static final RpcMethod<RpcMethod.Empty, TaskState> SCHEDULE =
      RpcMethod.of("backup.schedule", TaskState.class);

  /// See [RollbackCheck#uncompared]. A node without a store has none.
  private static final RpcMethod<RpcMethod.Empty, Marks> UNCOMPARED =
      RpcMethod.of("backup.uncompared", Marks.class);

  /// @param revision the job does not start unless this is the [highest id][BackupIndex#lastId]
  record Request(String id, BackupJob job, Optional<Long> revision) {
    /// What a job is remembered by. Another cluster, or another job, may use the same id.
    String keyIn(String cluster) {
      return StoredFile.digestOf(
          JsonCodec.encode(new Request(cluster + " " + id, job, Optional.empty())));
    }
  }

  /// @param activity what it is doing; empty once it is done
  /// @param backup the one that it took or restored
  public record JobStatus(
      boolean done,
      String activity,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<BackupSummary> backup,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> warning) {}

  /// @param owned whether this cluster may write to the store
  /// @param backups the oldest first
  /// @param problem why the scheduled work fails, if it does
  public record Listing(
      String store,
      boolean owned,
      List<BackupSummary> backups,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> problem) {}

  /// A job has ended without doing its work.
  public static final class JobFailedException extends Exception {
    JobFailedException(String reason) {
      super(reason);
    }
  }

  private final String identity;
  private final Topology topology;
  private final Peers peers;
  private final Optional<ObjectStore> store;
  private final Optional<ImageAudit> audit;
  private final Optional<BackupCoordinator> coordinator;
  private final Optional<BackupSchedule> schedule;
  private final PeriodicTask rounds;

  /// @param identity the cluster's
  /// @param settings empty if this node has no store
  public Backups(
      String identity,
      Topology topology,
      CatalogClient catalog,
      Peers peers,
      PartitionHost partitions,
      ArchiveBackup archive,
      RecordCheck records,
      ClusterRoads roads,
      Optional<BackupSettings> settings,
      ClusterCalendar calendar) {
    this.identity = identity;
    this.topology = topology;
    this.peers = peers;
    store = settings.map(BackupSettings::store);
    audit = store.map(ImageAudit::new);
    var transfers = new PartitionTransfers(identity, topology, peers, partitions, store);
    var senders = new RemoteFileCheck(topology, peers, store);
    Callable<Marks> uncompared;
    if (settings.isPresent()) {
      BackupSettings given = settings.get();
      var cluster =
          new BackupSources(
              identity,
              topology,
              catalog,
              given.store(),
              partitions,
              transfers,
              senders,
              audit.orElseThrow(),
              archive,
              records,
              roads,
              calendar);
      var rollbacks = new RollbackCheck(cluster);
      uncompared = rollbacks::uncompared;
      var jobs = new BackupCoordinator(cluster, rollbacks, given);
      var own =
          new BackupSchedule(
              List.of(
                  rollbacks,
                  new UnstoredRemovals(cluster),
                  new StrayFiles(given.store(), cluster::ownIndex),
                  () -> cluster.dueBackup(given.interval())),
              jobs::runToEnd);
      coordinator = Optional.of(jobs);
      schedule = Optional.of(own);
      rounds =
          PeriodicTask.withFixedDelay(
              Threads.daemon("backup-schedule"),
              BackupTiming.CHECK_DELAY,
              BackupTiming.CHECK_DELAY,
              topology.onceServed(() -> keepSchedule(cluster, own)));
    } else {
      uncompared = this::uncomparedElsewhere;
      coordinator = Optional.empty();
      schedule = Optional.empty();
      rounds =
          PeriodicTask.withFixedDelay(
              Threads.virtual("backup-store-survey"),
              BackupTiming.CHECK_DELAY,
              BackupTiming.CHECK_DELAY,
              topology.onceServed(() -> recordIfThereIsNoStore(catalog)));
    }
    records.alsoHoldPlansTo(new VersionsAtStart(uncompared, () -> leaderOf(catalog)));
    peers.serve(
        UNCOMPARED,
        (_, _) -> coordinator.isEmpty() ? Marks.NONE : coordinator.get().rollbacks().uncompared());
    peers.serve(
        JOB,
        (request, _) ->
            coordinator.isEmpty() ? TaskState.noStore() : coordinator.get().poll(request));
    peers.serve(
        SCHEDULE,
        (_, _) ->
            coordinator.isEmpty()
                ? TaskState.noStore()
                : problem()
                    .map(it -> TaskState.of(TaskState.Phase.FAILED, it))
                    .orElse(TaskState.DONE));
  }

  /// Without a store it does not matter, and is not asked.
  private Optional<String> leaderOf(CatalogClient catalog) {
    return store.isPresent() || topology.map().backupStore().hasReached(BackupStoreMark.UNREAD)
        ? catalog.leaderTime(Timeouts.CALL).map(LeaderTime::process)
        : Optional.of("");
  }

  private Marks uncomparedElsewhere() {
    if (!topology.map().backupStore().hasReached(BackupStoreMark.UNREAD)) {
      return Marks.NONE;
    }
    return BoundedFanOut.map(
            peers.detector().unsuspected(candidates()),
            node -> peers.tryCall(node, UNCOMPARED, new RpcMethod.Empty(), Timing.CLIENT_READ))
        .stream()
        .flatMap(Optional::stream)
        .filter(versions -> !versions.list().isEmpty())
        .findFirst()
        .orElse(Marks.NONE);
  }

  private void recordIfThereIsNoStore(CatalogClient catalog) {
    if (topology.map().backupStore().equals(BackupStoreMark.UNKNOWN)
        && candidates().contains(topology.self().id())
        && everyMemberLacksAStore()) {
      var _ =
          catalog.confirmAndRefresh(
              new MapChange.RecordBackupStore(BackupStoreMark.NONE), Timing.CLIENT_COMMIT);
    }
  }

  private void keepSchedule(BackupSources cluster, BackupSchedule own) throws InterruptedException {
    var _ = cluster.recordStore();
    List<String> members = candidates();
    int rank = members.indexOf(topology.self().id());
    if (rank >= 0
        && members.subList(0, rank).stream()
            .noneMatch(node -> ask(node, SCHEDULE, new RpcMethod.Empty(), _ -> {}).isPresent())) {
      own.runIfDue();
    } else {
      own.standBy();
    }
  }

  /// Why this node fails to keep the schedule. Empty too if another keeps it.
  public Optional<String> problem() {
    return schedule.flatMap(BackupSchedule::problem);
  }

  /// Empty if this node has no store.
  public Optional<Listing> list() throws IOException {
    if (store.isEmpty()) {
      return Optional.empty();
    }
    BackupIndex index = Claim.readIndex(store.get());
    Optional<String> problem =
        askCoordinator(SCHEDULE, new RpcMethod.Empty(), _ -> {})
            .map(TaskState::detail)
            .or(() -> Optional.of(noCoordinator()))
            .filter(it -> !it.isEmpty());
    return Optional.of(
        new Listing(
            store.get().toString(),
            index.isWritableBy(identity),
            audit.orElseThrow().summariesOf(index),
            problem));
  }

  /// Starts a job unless it has been started under this id, and waits briefly for its end. Empty if
  /// the cluster keeps no backups.
  ///
  /// @throws IOException if no coordinator answers, though there may be one
  public Optional<JobStatus> poll(String id, BackupJob job, ExpectedRevision expected)
      throws IOException, JobFailedException {
    var withoutStore = new HashSet<String>();
    var request = new Request(id, job, Optional.of(expected.revision()));
    TaskState state = askCoordinator(JOB, request, withoutStore::add).orElse(null);
    if (state == null && !keepsNoBackups(withoutStore)) {
      throw new IOException(noCoordinator());
    } else if (state == null) {
      return Optional.empty();
    } else if (state.phase() == TaskState.Phase.STALE) {
      throw new ExpectedRevision.StaleException(Long.parseLong(state.detail()));
    } else if (state.phase() != TaskState.Phase.RUNNING && state.phase() != TaskState.Phase.DONE) {
      throw new JobFailedException(state.detail());
    }
    return Optional.of(
        state.phase() == TaskState.Phase.DONE
            ? new JobStatus(
                true, "", state.backup(), Optional.of(state.detail()).filter(it -> !it.isEmpty()))
            : new JobStatus(false, state.detail(), Optional.empty(), Optional.empty()));
  }

  /// Once the cluster has had a store, any node that is silent may still have it.
  ///
  /// @param withoutStore the members of the catalog that have said that they have none
  private boolean keepsNoBackups(Set<String> withoutStore) {
    if (store.isPresent()) {
      return false;
    } else if (2 * withoutStore.size() >= candidates().size()
        && topology.confirmPartitions()
        && topology.map().backupStore().equals(BackupStoreMark.NONE)) {
      return true;
    }
    return everyMemberLacksAStore();
  }

  private boolean everyMemberLacksAStore() {
    return !BoundedFanOut.map(
            topology.map().members(),
            node ->
                peers
                    .tryCall(node.id(), SCHEDULE, new RpcMethod.Empty(), BackupTiming.POLL_TIMEOUT)
                    .equals(Optional.of(TaskState.noStore())))
        .contains(false);
  }

  private String noCoordinator() {
    return "none of the catalog's members, %s, answers and has a backup store; see 'depot status'"
        .formatted(candidates());
  }

  private <Q> Optional<TaskState> askCoordinator(
      RpcMethod<Q, TaskState> method, Q request, Consumer<String> onNoStore) {
    return peers
        .select(this::candidates)
        .firstAnswer(node -> ask(node, method, request, onNoStore));
  }

  private <Q> Optional<TaskState> ask(
      String node, RpcMethod<Q, TaskState> method, Q request, Consumer<String> onNoStore) {
    Optional<TaskState> state = peers.tryCall(node, method, request, BackupTiming.POLL_TIMEOUT);
    if (state.isPresent() && state.get().phase() == TaskState.Phase.NO_STORE) {
      onNoStore.accept(node);
      return Optional.empty();
    }
    return state;
  }

  private List<String> candidates() {
    return topology.map().replicas(GroupId.CATALOG).stream().map(Member::id).sorted().toList();
  }

  @Override
  public void close() {
    rounds.closeNow();
  }
}
