package depot.cli.drops;

import depot.client.LoadClient;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.files.ReadOptions;
import depot.formats.BadInputException;
import depot.geometry.Drops;
import depot.load.LoadManifest;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/// Finds the files that are saved already as [RowRules#literal] reads them, which is how release
/// 0.1 did. Read in today's way, such a file would be refused, or have another hash and count
/// twice, and it could not be retracted.
///
/// @param planar whether the cluster is Euclidean
record LiteralLoads(
    DropFiles files,
    Function<DropFiles.Chunk, SortedMap<Integer, Drops>> router,
    Optional<String> givenId,
    boolean planar,
    LoadClient client) {
  Set<DropFile> savedAmong(Collection<DropFile> candidates, int threads) throws IOException {
    var saved = new HashSet<DropFile>();
    for (Map.Entry<Integer, DropFile> file : files.byPartition().entrySet()) {
      if (candidates.contains(file.getValue()) && isSaved(manifests(file, threads), client)) {
        saved.add(file.getValue());
      }
    }
    return saved;
  }

  /// Whether any of a file's loads has been opened with these rows, whatever their weights.
  static boolean isSaved(Map<Integer, LoadManifest> byPartition, LoadClient client)
      throws IOException {
    for (Map.Entry<Integer, LoadManifest> part : byPartition.entrySet()) {
      if (client
          .find(part.getKey(), part.getValue().id())
          .filter(load -> load.manifest().hasSamePlacesAs(part.getValue()))
          .isPresent()) {
        return true;
      }
    }
    return false;
  }

  /// Bad rows are passed over, since the load may have been made with `--rejects`.
  private Map<Integer, LoadManifest> manifests(Map.Entry<Integer, DropFile> file, int threads) {
    var scan = new FileScan(file.getValue());
    try {
      new DropFiles(new TreeMap<>(Map.ofEntries(file)), files.columns(), true)
          .read(
              threads,
              chunk -> scan.add(chunk.number(), router.apply(chunk)),
              new ReadOptions(true, _ -> true, () -> planar, _ -> {}, (_, _) -> {}));
    } catch (BadInputException _) {
      // So it cannot have been saved in that way.
      return Map.of();
    }
    return scan.finish(givenId);
  }
}
