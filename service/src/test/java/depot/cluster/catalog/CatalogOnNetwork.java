package depot.cluster.catalog;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.PlanChain;
import depot.cluster.rpc.Peers;
import depot.geometry.Space;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// Real [CatalogClient]s on a [FakeNetwork]. One node always leads, and commits by itself.
public record CatalogOnNetwork(FakeNetwork network, String leader, Path directory) {
  static final ClusterConfig CONFIG = new ClusterConfig(Space.EUCLIDEAN_2, 1, 3, 3);

  public CatalogClient join(String node, Peers peers) {
    Member self = network.topologyOf(node).self();
    var cache = new MapCache(self, network.transportOf(node), directory.resolve(node + ".map"));
    var state =
        new CatalogState(
            Map.of(PlanChain.NAME, PlanChain::new, FenceTable.NAME, FenceTable::new), cache::adopt);
    try {
      state.restore(Files.createTempDirectory(directory, "no-checkpoint"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    state.apply(CatalogState.founding(new MapChange.Found("identity", CONFIG, network.members())));
    Phase phase = node.equals(leader) ? Phase.LEADING : Phase.FOLLOWING;
    var known = Optional.of(new RaftMember(leader, "nowhere:2"));
    var status = new ReplicaStatus(phase, "", known, List.of(), 1, 0, List.of());
    var replica =
        (Replica)
            Proxy.newProxyInstance(
                Replica.class.getClassLoader(),
                new Class<?>[] {Replica.class},
                (_, method, arguments) ->
                    method.getName().equals("status")
                        ? status
                        : CompletableFuture.completedFuture(
                            node.equals(leader)
                                ? commit(state, (byte[]) arguments[0])
                                : new RaftReply.NotLeader(known)));
    return new CatalogClient(peers, cache, Member::endpoint, state, () -> Optional.of(replica));
  }

  private synchronized RaftReply commit(CatalogState state, byte[] command) {
    return new RaftReply.Done(state.apply(command));
  }
}
