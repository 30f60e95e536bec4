package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcTransport;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/// One node's parts on a [FakeNetwork], with no task running.
final class TestNode {
  final RpcTransport transport;
  final MapCache cache;
  final CatalogState state;
  final LocalReplicas replicas;
  final CatalogClient catalog;
  final NodeReporter reports;
  final MembershipTasks.Parts parts;
  final PartitionLifecycle partitions =
      fake(
          PartitionLifecycle.class,
          (_, method, _) -> method.getReturnType() == String.class ? "" : Optional.empty());

  /// @param leader the replica to which its changes of the map are submitted, if there is one
  TestNode(
      FakeNetwork network,
      Member self,
      CatalogMap map,
      Replication replication,
      Supplier<Optional<Replica>> leader,
      Path directory) {
    transport = network.transportOf(self.id());
    cache = new MapCache(self, transport, directory.resolve(self.id() + ".map"));
    cache.adopt(map);
    state = new CatalogState(Map.of(), cache::adopt);
    replicas = new LocalReplicas(replication);
    Peers peers = network.peersOf(self.id());
    catalog = new CatalogClient(peers, cache, Member::endpoint, state, leader);
    var announcements = new AddressAnnouncements(transport, cache, replicas, List.of());
    reports = new NodeReporter(transport, cache, announcements, replicas, partitions, directory);
    parts =
        new MembershipTasks.Parts(transport, peers, cache, replicas, state, catalog, announcements);
  }

  /// Whatever it hosts has this status.
  static Replication hosting(Supplier<ReplicaStatus> status) {
    Replica replica = fake(Replica.class, (_, _, _) -> status.get());
    return fake(Replication.class, (_, _, _) -> replica);
  }

  static ReplicaStatus leaderless(Phase phase) {
    return new ReplicaStatus(phase, "", Optional.empty(), List.of(), 1, 1, List.of());
  }
}
