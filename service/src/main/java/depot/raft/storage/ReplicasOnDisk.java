package depot.raft.storage;

import depot.store.DurableFiles;
import depot.store.UnknownFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;

/// What other packages may ask of the directory that holds a node's replicas. It only reads.
public final class ReplicasOnDisk {
  private ReplicasOnDisk() {}

  /// The clusters that each group's directory has a log or a checkpoint of. A directory that was
  /// renamed from another group's seems to be of some other cluster.
  public static Map<Path, Set<UUID>> clusters(Path root) throws IOException {
    var found = new TreeMap<Path, Set<UUID>>();
    for (Path directory : DurableFiles.list(root)) {
      String group = DurableFiles.name(directory);
      if (ReplicaDirectory.NAME.matcher(group).matches() && Files.isDirectory(directory)) {
        found.put(
            directory,
            groupIds(directory).stream()
                .map(id -> ReplicaDirectory.xorWithName(id, group))
                .collect(Collectors.toCollection(TreeSet::new)));
      }
    }
    return found;
  }

  /// Where a replica of a group has files, whether or not it runs.
  public static Optional<Path> withFiles(Path root, String group) throws IOException {
    var directories = new ArrayList<>(List.of(root.resolve(group)));
    directories.addAll(ReplicaDirectory.trash(root, group + "."));
    for (Path directory : directories) {
      if (DurableFiles.list(directory).stream()
          .anyMatch(entry ->
              Files.isDirectory(entry)
                  || DurableFiles.name(entry).startsWith(ReplacedFiles.PREFIX))) {
        return Optional.of(directory);
      }
    }
    return Optional.empty();
  }

  /// The ids that a replica's log and checkpoints bear.
  private static List<UUID> groupIds(Path directory) throws IOException {
    var ids = new ArrayList<UUID>();
    DurableFiles.list(directory).stream()
        .map(DurableFiles::name)
        .filter(ReplicaDirectory.GROUP_ID.asMatchPredicate())
        .map(UUID::fromString)
        .forEach(ids::add);
    for (Checkpoint checkpoint : Checkpoint.all(directory)) {
      try {
        ids.add(checkpoint.manifest().group());
      } catch (IOException | UnknownFormatException _) {
        // That does not make it foreign. The replica deals with it when it starts.
      }
    }
    return ids;
  }

  /// The directories of replicas that were set aside because they differed in a committed entry.
  public static List<Path> differing(Path root) throws IOException {
    return DurableFiles.list(root).stream()
        .filter(it -> DurableFiles.name(it).endsWith(ReplicaDirectory.DIFFERS))
        .toList();
  }
}
