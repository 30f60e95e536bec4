package depot.cluster.membership;

import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.RpcEndpoint;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/// What a node tells a starting node, whatever cluster that one's disk is from. Every later version
/// must keep these fields: they are how a node learns that it is too old.
///
/// @param charter the configuration with which it would found a cluster
/// @param cluster the identity on its disk
/// @param map from its map of that cluster, if it has one
/// @param leadsCatalog whether it is the elected leader of that cluster's catalog
/// @param declaredLost the nodes that an operator has told it not to wait for
record BootstrapMessage(
    Member member,
    Optional<ClusterConfig> charter,
    Optional<UUID> cluster,
    Optional<MapSummary> map,
    boolean leadsCatalog,
    List<String> declaredLost) {
  /// @param catalog the catalog's members
  /// @param listsCaller whether the node that asked is a member, at the address where it now is
  record MapSummary(long epoch, int formatLevel, List<RpcEndpoint> catalog, boolean listsCaller) {}

  boolean belongsTo(UUID identity) {
    return cluster.equals(Optional.of(identity));
  }

  /// The epoch of its map, or 0 if it has none.
  long epoch() {
    return map.map(MapSummary::epoch).orElse(0L);
  }
}
