package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.RpcEndpoint;
import depot.geometry.Space;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import depot.raft.TestGroup;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Three seeds have agreed on an identity, and found the catalog's group.
class DeathWhileFoundingTest {
  private final FakeNetwork network = new FakeNetwork(3, 1);
  private final UUID cluster = new UUID(1, 2);
  private final List<RpcEndpoint> seeds = network.members().stream().map(Member::endpoint).toList();

  @Test
  void twoSeedsMakeTheFirstMapThoughTheThirdDiesBeforeTheElection(@TempDir Path directory) {
    Member self = network.members().getFirst();
    var transport = network.transportOf(self.id());
    var cache = new MapCache(self, transport, directory.resolve("map"));
    var catalog = new CatalogState(Map.of(), cache::adopt);
    Replica replica = electedAfterTheDeathOf("n2", catalog);
    var replicas = new LocalReplicas(fake(Replication.class, (_, _, _) -> replica));
    var announcements = new AddressAnnouncements(transport, cache, replicas, seeds);
    Bootstrap bootstrap = network.members().stream().map(this::start).toList().getFirst();
    bootstrap.noteStoredCatalog();
    var founding =
        new FutureTask<>(() -> {
          bootstrap.findMap(cluster, cache, replicas, catalog, announcements);
          return true;
        });

    Thread.startVirtualThread(founding);
    TestGroup.eventually(() ->
        founding.isDone()
            || (network.dead.contains("n2") && bootstrap.waitingFor().contains("to answer")));
    founding.cancel(true);

    assertThat(cache.known()).as(bootstrap.waitingFor()).isPresent();
    assertThat(cache.map().members()).isEqualTo(network.members());
  }

  private Replica electedAfterTheDeathOf(String seed, CatalogState catalog) {
    return fake(
        Replica.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("submit")) {
            return TestNode.leaderless(Phase.FOLLOWING);
          }
          return completedFuture(
              network.dead.add(seed)
                  ? new RaftReply.NotLeader(Optional.empty())
                  : new RaftReply.Done(catalog.apply((byte[]) arguments[0])));
        });
  }

  private Bootstrap start(Member seed) {
    return new Bootstrap(
        network.transportOf(seed.id()),
        seed,
        seeds,
        Optional.of(new ClusterConfig(Space.GEO, 1, 3, 3)),
        Optional.of(cluster),
        Optional.empty(),
        false);
  }
}
