package depot.cluster.purge;

import depot.cluster.archive.PlanArchive;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.raft.Replica;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/// Rids the catalog's files of the questions and the plans that it has forgotten. Its log is
/// trimmed by whole files, and only behind a checkpoint, which replaces the earlier ones.
final class CatalogPurge implements PlanPurge.CatalogLog {
  private static final RpcMethod<RpcMethod.Empty, Long> APPLIED_INDEX =
      RpcMethod.of("purge.catalog-index", Long.class);

  private final Topology topology;
  private final Peers peers;
  private final PlanArchive archive;
  private final Supplier<Optional<Replica>> own;

  /// @param own this node's replica of the catalog, while it has one
  CatalogPurge(
      Topology topology, Peers peers, PlanArchive archive, Supplier<Optional<Replica>> own) {
    this.topology = topology;
    this.peers = peers;
    this.archive = archive;
    this.own = own;
    peers.serve(
        APPLIED_INDEX, (_, _) -> own.get().map(it -> it.status().appliedIndex()).orElse(0L));
  }

  /// Every member is asked, so the one that applied the last command is among them.
  @Override
  public long closeFile() throws IOException {
    long index = 0;
    for (String member : members()) {
      long applied =
          peers
              .tryCall(member, APPLIED_INDEX, new RpcMethod.Empty(), Timeouts.SLOW_CALL)
              .orElseThrow(
                  () -> new IOException("%s, of the catalog, does not answer".formatted(member)));
      index = Math.max(index, applied);
    }
    archive.padLog();
    return index;
  }

  boolean runsHere() {
    return own.get().isPresent();
  }

  /// Takes the next step in this node's replica, and says what still holds an entry up to an index.
  Optional<String> step(long index) throws IOException {
    Replica replica = own.get().orElse(null);
    if (replica == null) {
      return Optional.of("a replica that has not started")
          .filter(_ -> members().contains(topology.self().id()));
    } else if (!replica.status().phase().running() || replica.status().appliedIndex() < index) {
      return Optional.of("a replica that is behind");
    }
    Optional<String> left = replica.oldFiles(index);
    if (left.isPresent()) {
      replica.requestCheckpoint();
      replica.requestTrim();
    }
    return left;
  }

  List<String> members() {
    return topology.map().replicas(GroupId.CATALOG).stream().map(Member::id).toList();
  }
}
