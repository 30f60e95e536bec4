package depot.cli.drops;

import depot.client.LoadClient;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.files.ReadOptions;
import depot.formats.BadInputException;
import depot.geometry.Drops;
import depot.load.Load;
import depot.load.LoadManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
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
    for (DropFile file : candidates) {
      var scan = new FileScan(file);
      if (read(file, threads, scan::add)
          && isSaved(scan.finish(givenId, Optional.empty(), Map.of()), client)) {
        saved.add(file);
      }
    }
    return saved;
  }

  /// Whether a file's loads have been opened with these rows, whatever their weights. One of them
  /// does not show it, since two readings may agree in some partitions. All are opened before a row
  /// is sent, so some may be absent only while none has a row.
  static boolean isSaved(Map<Integer, LoadManifest> byPartition, LoadClient client)
      throws IOException {
    var opened = new ArrayList<Load>();
    for (Map.Entry<Integer, LoadManifest> part : byPartition.entrySet()) {
      Optional<Load> load = client.find(part.getKey(), part.getValue().id());
      if (load.isPresent() && !load.get().manifest().hasSamePlacesAs(part.getValue())) {
        return false;
      }
      load.ifPresent(opened::add);
    }
    return !opened.isEmpty()
        && (opened.size() == byPartition.size()
            || opened.stream().allMatch(load -> load.savedRows() == 0));
  }

  /// Passes a file's chunks to the sink in order, each with its rows by partition. Bad rows are
  /// passed over, since the load may have been made with `--rejects`.
  ///
  /// @return false if the file has no such reading, and so cannot have been saved in that way
  boolean read(DropFile file, int threads, BiConsumer<Long, SortedMap<Integer, Drops>> sink) {
    var only = new TreeMap<>(files.byPartition());
    only.values().retainAll(Set.of(file));
    try {
      new DropFiles(only, files.columns(), true)
          .read(
              threads,
              chunk -> sink.accept(chunk.number(), router.apply(chunk)),
              new ReadOptions(true, _ -> true, () -> planar, _ -> {}, (_, _) -> {}));
      return true;
    } catch (BadInputException _) {
      return false;
    }
  }
}
