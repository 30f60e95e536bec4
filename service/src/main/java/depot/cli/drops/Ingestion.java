package depot.cli.drops;

import depot.cli.common.FileOptions;
import depot.cli.common.ParallelTasks;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.client.BatchUploader;
import depot.client.ClusterException;
import depot.client.LoadClient;
import depot.client.RowHasher;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.geometry.Points;
import depot.load.Load;
import depot.load.LoadManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/// One run of `depot ingest`. It reads every file to make its manifests, checks them against the
/// cluster, opens all the loads, and then reads again the files that have rows to send. So a bad
/// row is found before any row is saved, and whatever an interruption leaves undone is an open
/// load.
final class Ingestion {
  /// @param rows in the files that were not refused
  /// @param newRows those that this run was the first to save
  /// @param repeatedFiles those that had the id and rows of a complete load, or of another file
  /// @param refusals one for each file that was not sent
  record Result(int files, long rows, long newRows, int repeatedFiles, List<String> refusals) {}

  /// One file's rows in one partition.
  private record FilePart(DropFile file, int partition) {}

  private record LoadKey(int partition, String id) {}

  private interface PartSink {
    void accept(FilePart part, Points rows) throws IOException;
  }

  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final int CALLS_AT_ONCE = 32;

  private final DropFiles files;
  private final FileOptions reading;
  private final Function<DropFiles.Chunk, SortedMap<Integer, Points>> router;
  private final Optional<String> givenId;
  private final LoadClient client;
  private final Terminal terminal;
  private final Map<DropFile, FileScan> scans = new ConcurrentHashMap<>();
  private final Map<FilePart, LoadManifest> manifests = new HashMap<>();
  private final Map<DropFile, String> refusals = new ConcurrentHashMap<>();

  /// For each file that has the same rows and partitions as an earlier one of this run, that one.
  private final Map<DropFile, DropFile> copies = new HashMap<>();

  /// @param files to be read in order, and more than once
  /// @param router gives a chunk's rows by partition, or throws if the cluster cannot take them
  Ingestion(
      DropFiles files,
      FileOptions reading,
      Function<DropFiles.Chunk, SortedMap<Integer, Points>> router,
      Optional<String> givenId,
      LoadClient client,
      Terminal terminal) {
    this.files = files;
    this.reading = reading;
    this.router = router;
    this.givenId = givenId;
    this.client = client;
    this.terminal = terminal;
  }

  Result run(int batchesInFlight) throws IOException {
    List<FilePart> distinct = scan();
    check(distinct);
    Map<FilePart, Load> unfinished = open(distinct);
    copies.forEach((copy, original) -> {
      if (refusals.containsKey(original)) {
        refusals.put(copy, "%s has the same rows as %s".formatted(copy, original));
      }
    });
    long newRows = send(unfinished, batchesInFlight);
    long rows =
        manifests.entrySet().stream()
            .filter(part -> !refusals.containsKey(part.getKey().file()))
            .mapToLong(part -> part.getValue().rows())
            .sum();
    Set<DropFile> sent = filesOf(unfinished.keySet());
    long repeated =
        scans.keySet().stream()
            .filter(file -> !sent.contains(file) && !refusals.containsKey(file))
            .count();
    return new Result(
        files.byPartition().size() - refusals.size(),
        rows,
        newRows,
        (int) repeated,
        files.byPartition().values().stream().map(refusals::get).filter(Objects::nonNull).toList());
  }

  /// Makes the manifests, and returns one part for each load.
  private List<FilePart> scan() throws IOException {
    reading.read(
        files,
        THREADS,
        "Checking",
        terminal,
        chunk ->
            scans
                .computeIfAbsent(chunk.file(), FileScan::new)
                .add(chunk.number(), router.apply(chunk)));
    var byLoad = new HashMap<LoadKey, FilePart>();
    var distinct = new ArrayList<FilePart>();
    for (DropFile file : files.byPartition().values()) {
      Map<Integer, LoadManifest> ofFile =
          Optional.ofNullable(scans.get(file))
              .map(it -> it.finish(givenId))
              .orElseGet(TreeMap::new);
      ofFile.forEach((partition, manifest) -> {
        var part = new FilePart(file, partition);
        manifests.put(part, manifest);
        FilePart earlier = byLoad.putIfAbsent(new LoadKey(partition, manifest.id()), part);
        if (earlier == null) {
          distinct.add(part);
        } else if (givenId.isPresent()) {
          throw new IllegalArgumentException(
              "%s and %s both have rows for partition %s, and a load is one file's rows; ingest them one at a time, each with its own --load"
                  .formatted(earlier.file(), file, partition));
        } else {
          copies.put(file, earlier.file());
        }
      });
    }
    return distinct;
  }

  /// Refuses the files whose id is taken, or that would repeat the rows of an unfinished load.
  private void check(List<FilePart> parts) throws IOException {
    var checks = new ConcurrentHashMap<FilePart, LoadCheck>();
    ParallelTasks.forEach(
        parts,
        CALLS_AT_ONCE,
        part ->
            checks.put(
                part, LoadCheck.of(part.file(), part.partition(), manifestOf(part), client)));
    Map<FilePart, Load> prefixes = findPrefixes(checks);
    Set<DropFile> unfinished =
        checks.values().stream()
            .filter(LoadCheck::isUnfinished)
            .map(LoadCheck::file)
            .collect(Collectors.toSet());
    for (FilePart part : parts) {
      Objects.requireNonNull(checks.get(part))
          .refusal(Optional.ofNullable(prefixes.get(part)), unfinished.contains(part.file()))
          .ifPresent(reason -> refusals.putIfAbsent(part.file(), reason));
    }
    checks.values().stream()
        .filter(check -> !refusals.containsKey(check.file()))
        .collect(Collectors.groupingBy(LoadCheck::file))
        .forEach(this::warnOfCopy);
    checks.values().stream()
        .filter(check -> !refusals.containsKey(check.file()))
        .flatMap(check -> check.otherOpen().stream())
        .map(Load::asOpenLoad)
        .distinct()
        .forEach(load ->
            terminal.warn(
                "load '%s' of partition %s is unfinished, with %s saved; see 'depot loads'"
                    .formatted(load.id(), load.partition(), PlanSummaryText.progress(load))));
  }

  private void warnOfCopy(DropFile file, List<LoadCheck> checks) {
    if (checks.stream().noneMatch(check -> check.sameRows().isEmpty())) {
      terminal.warn(
          "%s has exactly the rows of load '%s'. They count again, because the id is new"
              .formatted(file, checks.getFirst().sameRows().getFirst().id()));
    }
  }

  /// For each part that begins with all the rows of an earlier load, the longest such load. This
  /// takes another reading, but only of files that may overlap an open load or a used id.
  private Map<FilePart, Load> findPrefixes(Map<FilePart, LoadCheck> checks) {
    var candidates = new HashMap<FilePart, Map<Load, RowHasher>>();
    checks.forEach((part, check) -> {
      for (Load load : check.possiblePrefixes(givenId.isPresent())) {
        candidates.computeIfAbsent(part, _ -> new HashMap<>()).put(load, new RowHasher());
      }
    });
    readAgain(
        candidates.keySet(),
        (part, rows) ->
            candidates
                .getOrDefault(part, Map.of())
                .forEach((load, hasher) ->
                    hasher.add(
                        rows, Math.clamp(load.manifest().rows() - hasher.rows(), 0, rows.size()))));
    var prefixes = new HashMap<FilePart, Load>();
    candidates.forEach((part, hashers) ->
        hashers.entrySet().stream()
            .filter(it -> it.getValue().finish().equals(it.getKey().manifest().sha256()))
            .map(Map.Entry::getKey)
            .max(Comparator.comparingLong(load -> load.manifest().rows()))
            .ifPresent(load -> prefixes.put(part, load)));
    return prefixes;
  }

  /// Returns the loads that still lack rows.
  private Map<FilePart, Load> open(List<FilePart> parts) throws IOException {
    var unfinished = new ConcurrentHashMap<FilePart, Load>();
    ParallelTasks.forEach(
        parts,
        CALLS_AT_ONCE,
        part -> {
          if (refusals.containsKey(part.file())) {
            return;
          }
          try {
            Load load = client.open(part.partition(), manifestOf(part));
            if (!load.hasAllRows()) {
              unfinished.put(part, load);
            }
          } catch (ClusterException problem) {
            if (problem.status() != 409) {
              throw problem;
            }
            refusals.putIfAbsent(part.file(), part.file() + ": " + problem.getMessage());
          }
        });
    unfinished.keySet().removeIf(part -> refusals.containsKey(part.file()));
    return unfinished;
  }

  /// Returns how many rows were new.
  private long send(Map<FilePart, Load> loads, int batchesInFlight) throws IOException {
    long rows = loads.values().stream().mapToLong(load -> load.manifest().rows()).sum();
    LongConsumer meter = terminal.meter("Ingesting", rows, "drops");
    var uploads = new HashMap<FilePart, LoadUpload>();
    try (var uploader = new BatchUploader(batchesInFlight, saved -> meter.accept(saved.drops()))) {
      loads.forEach((part, load) -> uploads.put(part, new LoadUpload(load, client, uploader)));
      readAgain(
          uploads.keySet(), (part, more) -> Objects.requireNonNull(uploads.get(part)).add(more));
      uploader.finish();
    }
    uploads.forEach((part, upload) -> {
      if (!upload.isFinished()) {
        throw FileScan.changed(part.file());
      }
    });
    var newRows = new LongAdder();
    ParallelTasks.forEach(
        List.copyOf(loads.values()),
        CALLS_AT_ONCE,
        load -> newRows.add(client.rowsSavedByThisClient(load.partition(), load.id())));
    return newRows.sum();
  }

  /// Reads the files again, and passes each of these parts' rows to the sink in order.
  private void readAgain(Set<FilePart> parts, PartSink sink) {
    var wanted = new TreeMap<>(files.byPartition());
    wanted.values().retainAll(filesOf(parts));
    if (wanted.isEmpty()) {
      return;
    }
    reading.readAgain(
        new DropFiles(wanted, files.columns(), true),
        THREADS,
        chunk -> {
          SortedMap<Integer, Points> byPartition = router.apply(chunk);
          Objects.requireNonNull(scans.get(chunk.file()))
              .requireUnchanged(chunk.number(), byPartition);
          try {
            for (Map.Entry<Integer, Points> rows : byPartition.entrySet()) {
              var part = new FilePart(chunk.file(), rows.getKey());
              if (parts.contains(part)) {
                sink.accept(part, rows.getValue());
              }
            }
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  private LoadManifest manifestOf(FilePart part) {
    return Objects.requireNonNull(manifests.get(part));
  }

  private static Set<DropFile> filesOf(Set<FilePart> parts) {
    return parts.stream().map(FilePart::file).collect(Collectors.toSet());
  }
}
