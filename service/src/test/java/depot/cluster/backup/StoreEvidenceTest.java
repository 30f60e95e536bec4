package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.OutsideVersions.UnreadException;
import depot.cluster.catalog.BackupStoreMark;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.Marks;
import depot.geometry.Space;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreEvidenceTest {
  private static final BackupStoreMark STORE = new BackupStoreMark("/backups at 7", 4);
  private static final Set<String> ALL = Set.of("n0", "n1", "n2");
  private static final Set<String> ALL_BUT_ONE = Set.of("n0", "n1");

  @TempDir Path directory;

  @Test
  void onceEveryMemberHasHadNoStoreNoPlanWaitsForASilentOne() throws Exception {
    Leader leader = leaderThatHadAStore();
    assertThat(leader.startedBeside(ALL).get()).isEqualTo(Marks.NONE);

    assertThat(leader.startedBeside(ALL_BUT_ONE).get()).isEqualTo(Marks.NONE);
  }

  @Test
  void untilThenTheSilentOneMayHaveIt() {
    Leader leader = leaderThatHadAStore();

    assertThatThrownBy(leader.startedBeside(ALL_BUT_ONE)::get).isInstanceOf(UnreadException.class);
    assertThat(leader.map().backupStore()).isEqualTo(STORE);
  }

  @Test
  void aStoreThatIsGivenAgainHasItsMarkAndIsWaitedFor() throws Exception {
    Leader leader = leaderThatHadAStore();
    assertThat(leader.startedBeside(ALL).get()).isEqualTo(Marks.NONE);

    leader.commit(leader.map().backupStore().resumed());

    assertThat(leader.map().backupStore()).isEqualTo(STORE);
    assertThatThrownBy(leader.startedBeside(ALL_BUT_ONE)::get).isInstanceOf(UnreadException.class);
  }

  private Leader leaderThatHadAStore() {
    var network = new FakeNetwork(3, 1);
    Member self = network.topologyOf("n0").self();
    var cache = new MapCache(self, network.transportOf("n0"), directory.resolve("map"));
    var state = new CatalogState(Map.of(), cache::adopt);
    var config = new ClusterConfig(Space.GEO, 1, 3, 3);
    state.apply(CatalogState.founding(new MapChange.Found("identity", config, network.members())));
    var status = new ReplicaStatus(Phase.LEADING, "", Optional.empty(), List.of(), 1, 0, List.of());
    var replica =
        (Replica)
            Proxy.newProxyInstance(
                Replica.class.getClassLoader(),
                new Class<?>[] {Replica.class},
                (_, method, arguments) ->
                    method.getName().equals("status")
                        ? status
                        : CompletableFuture.completedFuture(
                            new RaftReply.Done(state.apply((byte[]) arguments[0]))));
    var catalog =
        new CatalogClient(
            network.peersOf("n0"), cache, Member::endpoint, state, () -> Optional.of(replica));
    var leader = new Leader(self, cache, catalog);
    leader.commit(STORE);
    return leader;
  }

  private record Leader(Member self, MapCache cache, CatalogClient catalog) implements Topology {
    @Override
    public ClusterMap map() {
      return cache.map();
    }

    @Override
    public void doubt() {}

    void commit(BackupStoreMark mark) {
      var change = new MapChange.RecordBackupStore(mark);
      assertThat(catalog.confirmAndRefresh(change, Duration.ofMinutes(1))).isTrue();
    }

    /// A new process with no store. Any other member is silent.
    VersionsAtStart startedBeside(Set<String> withoutStore) {
      var network = new FakeNetwork(3, 1);
      return new StoreEvidence(
              this, catalog, network.peersOf("n0"), Optional.empty(), withoutStore::contains)
          .serve();
    }
  }
}
