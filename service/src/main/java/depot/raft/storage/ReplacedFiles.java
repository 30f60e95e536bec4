package depot.raft.storage;

import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/// Recovery rule 1: a repair renames what it replaces to `replaced-RANDOM-NAME`, and never deletes
/// it. Nothing reads such a file again. It is kept for an operator until every member has caught
/// up.
public final class ReplacedFiles {
  static final String PREFIX = "replaced-";

  private ReplacedFiles() {}

  /// Does nothing if there is no such file or directory. The caller syncs its parent.
  static void move(Path path) throws IOException {
    if (Files.exists(path)) {
      Path aside = path.resolveSibling(PREFIX + UUID.randomUUID() + "-" + DurableFiles.name(path));
      Files.move(path, aside, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  public static List<Path> list(ReplicaDirectory replicaDir) throws IOException {
    return Stream.concat(
            DurableFiles.list(replicaDir.directory()).stream(),
            DurableFiles.list(replicaDir.log()).stream())
        .filter(path -> DurableFiles.name(path).startsWith(PREFIX))
        .toList();
  }

  /// Only for a replica that holds a verified copy of everything.
  public static void delete(List<Path> setAside) throws IOException {
    for (Path path : setAside) {
      DurableFiles.deleteTree(path);
    }
  }
}
