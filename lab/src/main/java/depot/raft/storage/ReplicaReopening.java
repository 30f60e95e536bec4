package depot.raft.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/// What a starting node finds in a replica's directory, before it has heard from any peer.
///
/// @param lastIndex of the last entry that it finds, or 0
/// @param damage why it distrusts the directory, if it does
/// @param neverRan whether it has no checkpoint, term or entry, as while its first copy is made
public record ReplicaReopening(long lastIndex, Optional<String> damage, boolean neverRan) {
  /// Runs the node's own code, which also removes what a crash left over.
  public static ReplicaReopening of(Path groups, String group) throws IOException {
    UUID cluster =
        ReplicasOnDisk.clusters(groups).getOrDefault(groups.resolve(group), Set.of()).stream()
            .findFirst()
            .orElse(new UUID(0, 0));
    ReplicaDirectory directory = ReplicaDirectory.of(groups, cluster, group);
    var stored = new StoredReplica(directory);
    boolean neverRan =
        stored.checkpoint().isEmpty()
            && Files.notExists(directory.termFile())
            && stored.log().written().equals(LogPosition.NONE);
    Optional<String> damage = stored.damage();
    stored.cleanUp();
    return new ReplicaReopening(Math.max(0, stored.log().last().index()), damage, neverRan);
  }
}
