package depot.raft.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/// What a starting node finds in a replica's directory, before it has heard from any peer.
///
/// @param lastIndex of the last entry that it finds, or 0
/// @param damage why it distrusts the directory, if it does
/// @param isBeingRepaired whether a marker names an entry that it has yet to copy
public record ReplicaReopening(long lastIndex, Optional<String> damage, boolean isBeingRepaired) {
  /// Runs the node's own code, which also removes what a crash left over.
  public static ReplicaReopening of(Path groups, String group) throws IOException {
    UUID cluster =
        ReplicasOnDisk.clusters(groups).getOrDefault(groups.resolve(group), Set.of()).stream()
            .findFirst()
            .orElse(new UUID(0, 0));
    var stored = new StoredReplica(ReplicaDirectory.of(groups, cluster, group));
    Optional<String> damage = stored.damage();
    boolean marked =
        stored.log().last().precedes(new RepairMarkers(stored.replicaDir()).mustReach());
    stored.cleanUp();
    return new ReplicaReopening(Math.max(0, stored.log().last().index()), damage, marked);
  }
}
