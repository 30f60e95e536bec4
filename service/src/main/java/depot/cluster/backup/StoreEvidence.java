package depot.cluster.backup;

import depot.cluster.catalog.BackupStoreMark;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.partition.Marks;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/// Connects a node's [VersionsAtStart] with the store, or with the nodes that have it, and with the
/// catalog's members.
///
/// @param own empty if this node has no store
/// @param lacksStore whether a node answers that it has none
record StoreEvidence(
    Topology topology,
    CatalogClient catalog,
    Peers peers,
    Optional<RollbackCheck> own,
    Predicate<String> lacksStore)
    implements VersionsAtStart.Catalog {
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(4);

  /// See [RollbackCheck#uncompared]. A node without a store has none.
  private static final RpcMethod<RpcMethod.Empty, Marks> UNCOMPARED =
      RpcMethod.of("backup.uncompared", Marks.class);

  /// See [VersionsAtStart#vouches]. A node of release 0.4.0 does not answer.
  private static final RpcMethod<RpcMethod.Empty, Boolean> VOUCHES =
      RpcMethod.of("backup.vouches", Boolean.class);

  /// Call it once.
  VersionsAtStart serve() {
    var versions =
        new VersionsAtStart(
            () -> own.isPresent() ? own.get().uncompared() : uncomparedElsewhere(),
            this,
            STORE_TIMEOUT);
    peers.serve(UNCOMPARED, (_, _) -> own.isEmpty() ? Marks.NONE : own.get().uncompared());
    peers.serve(VOUCHES, (_, _) -> versions.vouches());
    return versions;
  }

  /// Without a store it does not matter, and is not asked.
  @Override
  public Optional<String> leader() {
    return own.isPresent() || hasHadStore()
        ? catalog.leaderTime(Timeouts.CALL).map(LeaderTime::process)
        : Optional.of(VersionsAtStart.NO_STORE);
  }

  @Override
  public boolean includesThisNode() {
    return members().contains(topology.self().id());
  }

  @Override
  public boolean anyMemberVouches() {
    return BoundedFanOut.map(
            peers.detector().unsuspected(members()),
            node -> peers.tryCall(node, VOUCHES, new RpcMethod.Empty(), Timeouts.CALL))
        .contains(Optional.of(true));
  }

  /// A member that is silent may be the only one with the store. So once all have said that they
  /// have none, the catalog records it, until a node with a store
  /// [objects][BackupSources#recordStore].
  private Marks uncomparedElsewhere() throws IOException {
    BackupStoreMark mark = topology.map().backupStore();
    if (!mark.hasReached(BackupStoreMark.UNREAD)) {
      return Marks.NONE;
    }
    List<String> members = members();
    List<String> asked = peers.detector().unsuspected(members);
    List<Answer> answers = BoundedFanOut.map(asked, this::ask);
    List<Marks> read = answers.stream().flatMap(it -> it.read().stream()).toList();
    if (answers.stream().filter(Answer::lacksStore).count() == members.size()) {
      var _ =
          catalog.confirmAndRefresh(
              new MapChange.RecordBackupStore(mark.setAside()), Timing.CLIENT_COMMIT);
    } else if (read.isEmpty()) {
      throw new IOException("none of %s could read it".formatted(members));
    }
    return read.stream().filter(it -> !it.list().isEmpty()).findFirst().orElse(Marks.NONE);
  }

  private record Answer(boolean lacksStore, Optional<Marks> read) {}

  private Answer ask(String node) {
    return lacksStore.test(node)
        ? new Answer(true, Optional.empty())
        : new Answer(
            false, peers.tryCall(node, UNCOMPARED, new RpcMethod.Empty(), Timing.CLIENT_READ));
  }

  private boolean hasHadStore() {
    return topology.map().backupStore().hasReached(BackupStoreMark.UNREAD);
  }

  private List<String> members() {
    return topology.map().replicas(GroupId.CATALOG).stream().map(Member::id).toList();
  }
}
