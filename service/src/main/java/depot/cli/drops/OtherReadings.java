package depot.cli.drops;

import depot.cli.common.ParallelTasks;
import depot.client.LoadClient;
import depot.files.ColumnSample;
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
import depot.load.LoadPeriod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/// Reads files as an earlier command may have: by the rules of an earlier release, or with other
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
  /// Each takes a reading of the file.
  private static final int MAX_GUESSES = 64;

  /// An earlier reading is taken to have set aside at most so many rows, beyond half of all.
  private static final int FEW_REJECTS = 10;

  /// The files that the cluster has as an earlier release read them, and whose rules those were.
  Map<DropFile, Edition> savedAmong(Collection<DropFile> candidates, Edition edition, int threads)
      throws IOException {
    return savedAmong(candidates, edition, LoadManifest::hasSamePlacesAs, threads);
  }

  Map<DropFile, Edition> savedAmong(
      Collection<DropFile> candidates,
      Edition edition,
      BiPredicate<LoadManifest, LoadManifest> same,
      int threads)
      throws IOException {
    var saved = new ConcurrentHashMap<DropFile, Edition>();
    ParallelTasks.forEach(
        List.copyOf(candidates),
        threads,
        file -> {
          var scan = new FileScan(file);
          int share = Math.ceilDiv(threads, candidates.size());
          if (read(file, files.columns(), edition, share, chunk -> add(chunk, scan))
              && isSaved(scan.finish(givenId, Optional.empty(), Map.of()), same, client)) {
            saved.put(file, edition);
          }
        });
    boolean mayBeParts =
        files.byPartition().size() > 1 && files.columns().dates().period().isPresent();
    if (mayBeParts
        && edition == Edition.RELEASE_0_2
        && saved.isEmpty()
        && !candidates.isEmpty()
        && isSavedAsOne(edition, threads)
        && !isSavedAsOne(Edition.CURRENT, threads)) {
      files.byPartition().values().forEach(file -> saved.put(file, edition));
    }
    return saved;
  }

  private boolean isSavedAsOne(Edition edition, int threads) throws IOException {
    var scan = new FileScan(files.byPartition().firstEntry().getValue());
    return files.byPartition().values().stream()
            .allMatch(
                file -> read(file, files.columns(), edition, threads, chunk -> add(chunk, scan)))
        && isSaved(
            scan.finish(givenId, Optional.empty(), Map.of()), LoadManifest::hasSameRowsAs, client);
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
      Optional<FileScan> scan = scan(file, columns, Edition.CURRENT, threads);
      if (scans.isEmpty() && scan.filter(it -> it.defaultId().equals(id)).isPresent()) {
        break;
      }
      scan.ifPresent(scans::add);
    }
    return scans;
  }

  /// The ids of a file under each choice of counts, weights, dates and period that changes its
  /// rows. A load that has no fingerprints can be found only so, since it does not say which
  /// columns it read.
  ///
  /// @param rows those of the file in this partition, as it is read now
  Set<String> idsWithMoreOptions(DropFile file, int partition, long rows, int threads)
      throws IOException {
    List<LoadManifest> saved = withoutFingerprints(partition);
    if (saved.isEmpty()) {
      return Set.of();
    }
    ColumnMapping plain = files.columns().withWeight(Optional.empty()).withDates(DateSource.NONE);
    ColumnSample sample =
        ColumnSample.of(
            file,
            plain.byAxis().entrySet().stream()
                .map(Object::toString)
                .collect(Collectors.joining(",")));
    var ids =
        new LinkedHashSet<>(
            idsWithRowsSetAside(file, sample, plain, periodsNear(rows, saved), threads));
    long mostSaved = saved.stream().mapToLong(LoadManifest::rows).max().orElseThrow();
    for (String name : sample.columnsOfCounts()) {
      ColumnMapping counted = plain.withCount(Optional.of(name));
      long drops = dropsOf(file, counted, partition, 2 * mostSaved + FEW_REJECTS, threads);
      ids.addAll(idsWithRowsSetAside(file, sample, counted, periodsNear(drops, saved), threads));
    }
    return ids;
  }

  /// A partition's loads that lack fingerprints, or whose fingerprints this token may not see.
  List<LoadManifest> withoutFingerprints(int partition) throws IOException {
    return client.listAll(OptionalInt.of(partition)).stream()
        .map(Load::manifest)
        .filter(it -> it.lacksHashes() || it.lacksFingerprints())
        .toList();
  }

  /// The periods of the loads that have so many rows, but for those that may have been set aside.
  private static Set<Optional<LoadPeriod>> periodsNear(long rows, List<LoadManifest> saved) {
    return saved.stream()
        .filter(other -> other.rows() <= rows && rows - other.rows() <= FEW_REJECTS + rows / 2)
        .map(LoadManifest::period)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /// 0 if there is no such reading, or as soon as it passes the limit, as a column of ids will.
  private long dropsOf(
      DropFile file, ColumnMapping columns, int partition, long limit, int threads) {
    var drops = new AtomicLong();
    Consumer<DropFiles.Chunk> count =
        chunk -> {
          Drops share = router.apply(chunk).get(partition);
          if (share != null && drops.addAndGet(share.count()) > limit) {
            throw new BadInputException(file.toString(), "no load has so many rows");
          }
        };
    return read(file, columns, Edition.RELEASE_0_2, threads, count) ? drops.get() : 0;
  }

  private Set<String> idsWithRowsSetAside(
      DropFile file,
      ColumnSample sample,
      ColumnMapping plain,
      Set<Optional<LoadPeriod>> periods,
      int threads) {
    if (periods.isEmpty()) {
      return Set.of();
    }
    var byId = new LinkedHashMap<String, ColumnMapping>();
    var attemptsLeft = new AtomicInteger(MAX_GUESSES);
    Consumer<ColumnMapping> attempt =
        columns -> {
          if (attemptsLeft.getAndDecrement() > 0) {
            scan(file, columns, Edition.RELEASE_0_2, threads)
                .ifPresent(scan -> byId.putIfAbsent(scan.defaultId(), columns));
          }
        };
    attempt.accept(plain);
    sample.columnsOfNumbers().forEach(name -> attempt.accept(plain.withWeight(Optional.of(name))));
    for (ColumnMapping weighted : List.copyOf(byId.values())) {
      for (DateSource dates : sample.possibleDates()) {
        periods.forEach(period -> attempt.accept(weighted.withDates(dates.within(period))));
      }
    }
    return byId.keySet();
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

  /// Empty if the file has no row in that reading.
  private Optional<FileScan> scan(
      DropFile file, ColumnMapping columns, Edition edition, int threads) {
    var scan = new FileScan(file);
    return read(file, columns, edition, threads, chunk -> add(chunk, scan))
            && !scan.finish(Optional.empty(), Optional.empty(), Map.of()).isEmpty()
        ? Optional.of(scan)
        : Optional.empty();
  }

  private void add(DropFiles.Chunk chunk, FileScan scan) {
    scan.add(chunk.number(), chunk, router.apply(chunk));
  }

  /// Whether a file's loads have been opened with the same rows. One of them does not show it,
  /// since two readings may agree in some partitions. All are opened before a row is sent, so some
  /// may be absent only while none has a row.
  static boolean isSaved(
      Map<Integer, LoadManifest> byPartition,
      BiPredicate<LoadManifest, LoadManifest> same,
      LoadClient client)
      throws IOException {
    var opened = new ArrayList<Load>();
    for (Map.Entry<Integer, LoadManifest> part : byPartition.entrySet()) {
      Optional<Load> load = client.find(part.getKey(), part.getValue());
      if (load.isPresent() && !same.test(load.get().manifest(), part.getValue())) {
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
