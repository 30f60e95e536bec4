package depot.cli.drops;

import depot.cli.common.ParallelTasks;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.cli.drops.FileLoads.FilePart;
import depot.client.ClusterException;
import depot.client.LoadClient;
import depot.client.RowHasher;
import depot.files.DropFile;
import depot.geometry.Drops;
import depot.load.Load;
import depot.load.LoadManifest;
import java.io.IOException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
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

  private static final int CALLS_AT_ONCE = 32;

  private final FileLoads files;
  private final LoadClient client;
  private final Terminal terminal;
  private final Map<DropFile, String> refusals = new ConcurrentHashMap<>();

  Ingestion(FileLoads files, LoadClient client, Terminal terminal) {
    this.files = files;
    this.client = client;
    this.terminal = terminal;
  }

  /// Call it before [#run].
  void refuseEmpty(DropFile file, Load underItsId) {
    refusals.put(
        file,
        "%s has no good row, but load '%s' of partition %s was made of other rows"
            .formatted(file, underItsId.id(), underItsId.partition()));
  }

  Result run(int batchesInFlight) throws IOException {
    List<FilePart> distinct = files.distinct();
    check(distinct);
    Map<FilePart, Load> unfinished = open(distinct);
    files
        .copies()
        .forEach((copy, original) -> {
          if (refusals.containsKey(original)) {
            refusals.put(copy, "%s has the same rows as %s".formatted(copy, original));
          }
        });
    long newRows = send(unfinished, batchesInFlight);
    long rows =
        files.manifests().entrySet().stream()
            .filter(part -> !refusals.containsKey(part.getKey().file()))
            .mapToLong(part -> part.getValue().rows())
            .sum();
    Set<DropFile> sent = FileLoads.filesOf(unfinished.keySet());
    long repeated =
        FileLoads.filesOf(files.manifests().keySet()).stream()
            .filter(file -> !sent.contains(file) && !refusals.containsKey(file))
            .count();
    return new Result(
        files.all().size() - refusals.size(),
        rows,
        newRows,
        (int) repeated,
        files.all().stream().map(refusals::get).filter(Objects::nonNull).toList());
  }

  /// Refuses the files whose id is taken, or that would repeat the rows of an unfinished load.
  private void check(List<FilePart> parts) throws IOException {
    var checks = new ConcurrentHashMap<FilePart, LoadCheck>();
    ParallelTasks.forEach(
        parts,
        CALLS_AT_ONCE,
        part -> {
          LoadCheck check =
              LoadCheck.of(part.file(), part.partition(), files.manifestOf(part), client);
          checks.put(part, check);
          if (check.sameId().isEmpty()) {
            objectionToOtherReadings(part)
                .ifPresent(
                    reason -> refusals.putIfAbsent(part.file(), part.file() + ": " + reason));
            objectionToDates(part)
                .ifPresent(
                    reason -> refusals.putIfAbsent(part.file(), part.file() + ": " + reason));
          }
        });
    Map<FilePart, Load> prefixes = findPrefixes(checks, files::readAsBefore);
    prefixes.putAll(findPrefixes(checks, (wanted, sink) -> files.readAgain(wanted, sink::accept)));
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

  /// The partition compares only a few fingerprints, and none below format level 6.
  private Optional<String> objectionToOtherReadings(FilePart part) throws IOException {
    for (String id : files.otherIdsOf(part)) {
      LoadManifest manifest = files.manifestOf(part).withFingerprints(List.of(id));
      Optional<String> reason =
          client.find(part.partition(), id).flatMap(load -> load.overlapWith(manifest));
      if (reason.isPresent()) {
        return reason;
      }
    }
    return Optional.empty();
  }

  /// The partition would refuse these too, but by then the file's other loads might be open.
  private Optional<String> objectionToDates(FilePart part) throws IOException {
    Optional<LocalDate> first = files.firstDateOf(part);
    Optional<YearMonth> expired =
        first.isEmpty() ? Optional.empty() : client.expiredBefore(part.partition());
    if (expired.isPresent() && first.orElseThrow().isBefore(expired.get().atDay(1))) {
      return Optional.of(
          "it has a row of %s, and the drops of partition %s before %s have expired. Leave those rows out"
              .formatted(first.get(), part.partition(), expired.get()));
    }
    LoadManifest manifest = files.manifestOf(part);
    return manifest.period().isEmpty()
        ? Optional.empty()
        : client.listAll(OptionalInt.of(part.partition())).stream()
            .flatMap(load -> load.overlapWith(manifest).stream())
            .findFirst();
  }

  private void warnOfCopy(DropFile file, List<LoadCheck> checks) {
    if (checks.stream().noneMatch(check -> check.sameRows().isEmpty())) {
      terminal.warn(
          "%s has exactly the rows of load '%s'. They count again, because the id is new"
              .formatted(file, checks.getFirst().sameRows().getFirst().id()));
    }
  }

  /// For each part that begins with all the rows of an earlier load, whatever their weights, the
  /// longest such load. This takes another reading, but only of files that may overlap an open load
  /// or a used id.
  private Map<FilePart, Load> findPrefixes(
      Map<FilePart, LoadCheck> checks,
      BiConsumer<Set<FilePart>, BiConsumer<FilePart, Drops>> reading)
      throws IOException {
    var candidates = new HashMap<FilePart, Map<Load, RowHasher>>();
    checks.forEach((part, check) -> {
      for (Load load : check.possiblePrefixes(files.hasGivenId())) {
        candidates.computeIfAbsent(part, _ -> new HashMap<>()).put(load, new RowHasher());
      }
    });
    reading.accept(
        candidates.keySet(),
        (part, rows) ->
            candidates
                .getOrDefault(part, Map.of())
                .forEach((load, hasher) -> hasher.addUpTo(rows, load.manifest().rows())));
    var prefixes = new HashMap<FilePart, Load>();
    for (Map.Entry<FilePart, Map<Load, RowHasher>> part : candidates.entrySet()) {
      for (Map.Entry<Load, RowHasher> candidate : part.getValue().entrySet()) {
        String hash = candidate.getValue().finish();
        Load load = client.comparedWith(candidate.getKey(), hash);
        // Another sender may have opened this same load since, and an alias does not show that.
        boolean itself =
            !load.id().equals(candidate.getKey().id())
                && load.id().equals(files.manifestOf(part.getKey()).id());
        if (load.manifest().hasPlacesOf(hash) && !itself) {
          prefixes.merge(
              part.getKey(),
              load,
              BinaryOperator.maxBy(Comparator.comparingLong(it -> it.manifest().rows())));
        }
      }
    }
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
            Load load = files.open(part, client);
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
    // A file that one partition refuses leaves no empty load open in the others.
    for (Map.Entry<FilePart, Load> opened : unfinished.entrySet()) {
      if (refusals.containsKey(opened.getKey().file()) && opened.getValue().savedRows() == 0) {
        client.close(opened.getKey().partition(), opened.getValue().id());
      }
    }
    unfinished.keySet().removeIf(part -> refusals.containsKey(part.file()));
    return unfinished;
  }

  /// Returns how many rows were new.
  private long send(Map<FilePart, Load> loads, int batchesInFlight) throws IOException {
    files.send(
        loads,
        (load, index, drops) -> client.save(load.partition(), load.id(), index, drops),
        "Ingesting",
        batchesInFlight);
    var newRows = new LongAdder();
    ParallelTasks.forEach(
        List.copyOf(loads.entrySet()),
        CALLS_AT_ONCE,
        sent -> {
          Load load = client.find(sent.getValue().partition(), sent.getValue().id()).orElseThrow();
          newRows.add(client.rowsSavedByThisClient(load));
          if (!load.hasAllRows()) {
            DropFile file = sent.getKey().file();
            refusals.putIfAbsent(
                file,
                "%s: every batch was acknowledged, but load '%s' of partition %s is %s with %s saved; see 'depot loads --all'"
                    .formatted(
                        file,
                        load.id(),
                        load.partition(),
                        load.state(),
                        PlanSummaryText.progress(load.asOpenLoad())));
          }
        });
    return newRows.sum();
  }
}
