package depot.cli.drops;

import depot.cli.common.ParallelTasks;
import depot.client.LoadClient;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.files.ReadOptions;
import depot.formats.BadInputException;
import depot.formats.ColumnMapping;
import depot.formats.DateSource;
import depot.formats.RowRules.Edition;
import depot.geometry.Drops;
import depot.load.Load;
import depot.load.LoadManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/// Reads files as an earlier command may have: by the rules of an earlier release, or with fewer
/// options. Read in today's way alone, such a file would be refused, or have another hash and count
/// twice, and it could not be retracted.
///
/// @param planar whether the cluster is Euclidean
record OtherReadings(
    DropFiles files,
    Function<DropFiles.Chunk, SortedMap<Integer, Drops>> router,
    Optional<String> givenId,
    boolean planar,
    LoadClient client) {
  /// The files that the cluster has as an earlier release read them, and whose rules those were.
  Map<DropFile, Edition> savedAmong(Collection<DropFile> candidates, Edition edition, int threads)
      throws IOException {
    var saved = new ConcurrentHashMap<DropFile, Edition>();
    ParallelTasks.forEach(
        List.copyOf(candidates),
        threads,
        file -> {
          var scan = new FileScan(file);
          int share = Math.ceilDiv(threads, candidates.size());
          if (read(file, files.columns(), edition, share, chunk -> add(chunk, scan))
              && isSaved(scan.finish(givenId, Optional.empty(), Map.of()), client)) {
            saved.put(file, edition);
          }
        });
    return saved;
  }

  /// The finished scans of a file without some of its counts, weights, dates and period, which
  /// decide what rows a load has. The first is of its places alone. There are none if that gives
  /// the id that the file has now.
  ///
  /// @param hasRejects if not, only counts can have changed its rows
  List<FileScan> withFewerOptions(DropFile file, String id, boolean hasRejects, int threads) {
    var scans = new ArrayList<FileScan>();
    List<ColumnMapping> choices = fewerOptions();
    int wanted = hasRejects ? choices.size() : files.columns().count().isPresent() ? 1 : 0;
    for (ColumnMapping columns : choices.subList(0, wanted)) {
      var scan = new FileScan(file);
      if (read(file, columns, Edition.CURRENT, threads, chunk -> add(chunk, scan))
          && !scan.finish(Optional.empty(), Optional.empty(), Map.of()).isEmpty()) {
        if (scans.isEmpty() && scan.defaultId().equals(id)) {
          break;
        }
        scans.add(scan);
      }
    }
    return scans;
  }

  private List<ColumnMapping> fewerOptions() {
    ColumnMapping all = files.columns();
    Optional<String> none = Optional.empty();
    var choices = new LinkedHashSet<ColumnMapping>();
    for (Optional<String> count : List.of(none, all.count())) {
      for (Optional<String> weight : List.of(none, all.weight())) {
        for (DateSource dates :
            List.of(DateSource.NONE, all.dates().within(Optional.empty()), all.dates())) {
          choices.add(all.withCount(count).withWeight(weight).withDates(dates));
        }
      }
    }
    choices.remove(all);
    return List.copyOf(choices);
  }

  private void add(DropFiles.Chunk chunk, FileScan scan) {
    scan.add(chunk.number(), chunk, router.apply(chunk));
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

  /// Passes a file's chunks to the sink in order. Bad rows are passed over, since the load may have
  /// been made with `--rejects`.
  ///
  /// @return false if the file has no such reading, and so cannot have been saved in that way
  boolean read(
      DropFile file,
      ColumnMapping columns,
      Edition edition,
      int threads,
      Consumer<DropFiles.Chunk> sink) {
    var only = new TreeMap<>(files.byPartition());
    only.values().retainAll(Set.of(file));
    try {
      new DropFiles(only, columns, true)
          .read(
              threads,
              sink,
              new ReadOptions(true, _ -> edition, () -> planar, _ -> {}, (_, _) -> {}));
      return true;
    } catch (BadInputException _) {
      return false;
    }
  }
}
