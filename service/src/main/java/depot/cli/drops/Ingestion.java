package depot.cli.drops;

import static depot.cli.drops.FileLoads.CALLS_AT_ONCE;

import depot.cli.common.ParallelTasks;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.cli.drops.FileLoads.FilePart;
import depot.client.ClusterException;
import depot.client.LoadClient;
import depot.files.DropFile;
import depot.load.Load;
import depot.load.LoadManifest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/// One run of `depot ingest`. It reads every file to make its manifests, checks them against the
/// cluster, opens all the loads, and then reads again the files that have rows to send. So a bad
/// row is found before any row is saved, and whatever an interruption leaves undone is an open
/// load.
///
/// Files with no name are sent all or none: the command will be run again with a name, and under
/// that every row counts.
final class Ingestion {
  /// @param rows in the files that were not refused
  /// @param newRows those that this run was the first to save
  /// @param refusals one for each file that was at fault
  record Result(int files, long rows, long newRows, List<String> refusals) {}

  private final FileLoads files;
  private final LoadClient client;
  private final Terminal terminal;
  private final boolean sameRows;
  private final Map<DropFile, String> refusals = new ConcurrentHashMap<>();

  /// Files with a load that was saved, and cannot be compared. Their other loads are still sent.
  private final Map<DropFile, String> forgotten = new ConcurrentHashMap<>();

  /// @param sameRows whether the user vouches for the loads that can no longer be compared
  Ingestion(FileLoads files, LoadClient client, Terminal terminal, boolean sameRows) {
    this.sameRows = sameRows;
    this.files = files;
    this.client = client;
    this.terminal = terminal;
  }

  /// Call it before [#run].
  void refuseEmpty(DropFile file, Load underItsId) {
    refusals.put(
        files.nameOf(file),
        "%s has no good row, but load '%s' of partition %s was made of other rows"
            .formatted(file, underItsId.id(), underItsId.partition()));
  }

  Result run(int batchesInFlight) throws IOException {
    List<LoadCheck> checks = check();
    Map<FilePart, Load> unfinished = open(checks);
    List<DropFile> taken = files.all().stream().filter(file -> !isRefused(file)).toList();
    long newRows = send(unfinished, batchesInFlight);
    forgotten.forEach(refusals::putIfAbsent);
    long rows =
        files.parts().stream()
            .filter(part -> !refusals.containsKey(part.file()))
            .mapToLong(part -> files.manifestOf(part).rows())
            .sum();
    return new Result(
        (int) taken.stream().filter(file -> !refusals.containsKey(file)).count(),
        taken.isEmpty() ? 0 : rows,
        newRows,
        files.all().stream().map(refusals::get).filter(Objects::nonNull).toList());
  }

  private boolean isUnnamed() {
    return files.terms().name().isEmpty();
  }

  private boolean isRefused(DropFile file) {
    return isUnnamed() ? !refusals.isEmpty() : refusals.containsKey(file);
  }

  /// Refuses the files whose id or days are taken, or that need a name.
  private List<LoadCheck> check() throws IOException {
    var byPart = new ConcurrentHashMap<FilePart, LoadCheck>();
    ParallelTasks.forEach(
        files.parts(), CALLS_AT_ONCE, part -> byPart.put(part, LoadCheck.of(part, files, client)));
    List<LoadCheck> checks =
        files.parts().stream().map(part -> Objects.requireNonNull(byPart.get(part))).toList();
    for (LoadCheck check : checks) {
      check.refusal().ifPresent(reason -> refusals.putIfAbsent(check.part().file(), reason));
    }
    // This is another command, or the same after a restore or a loss. Only the user knows which.
    List<Integer> lacking =
        checks.stream()
            .filter(check -> check.sameId().isEmpty())
            .map(check -> check.part().partition())
            .distinct()
            .sorted()
            .toList();
    if (isUnnamed() && !lacking.isEmpty()) {
      checks.stream()
          .filter(LoadCheck::isComplete)
          .forEach(check -> refusePartRepeat(check, lacking));
    }
    warn(checks.stream().filter(check -> !isRefused(check.part().file())).toList());
    return checks;
  }

  private void refuseRepeat(FilePart part, Load load) {
    refusals.putIfAbsent(
        part.file(),
        "%s has the rows of %s. If it is the same file, they are saved already. If they are new deliveries to the same places, give a new id with --load"
            .formatted(part.file(), LoadCheck.describe(load)));
  }

  private void refusePartRepeat(LoadCheck check, List<Integer> lacking) {
    refusals.putIfAbsent(
        check.part().file(),
        "%s has the rows of %s, but %s of these files, such as partition %s, %s no such load. If some of the rows are saved already, as after a restore or a loss, give --load %s to save only the rest. If all are new deliveries to the same places, give a new id with --load"
            .formatted(
                check.part().file(),
                LoadCheck.describe(check.sameId().orElseThrow()),
                PlanSummaryText.count(lacking.size(), "partition"),
                lacking.getFirst(),
                lacking.size() == 1 ? "has" : "have",
                LoadManifest.UNNAMED));
  }

  private void warn(List<LoadCheck> checks) {
    checks.stream()
        .collect(Collectors.groupingBy(check -> check.part().file()))
        .forEach((file, ofFile) -> {
          if (ofFile.stream().allMatch(check -> check.sameRows().isPresent())) {
            terminal.warn(
                "%s has exactly the rows of load '%s'. They count again, because the id is new"
                    .formatted(file, ofFile.getFirst().sameRows().orElseThrow().id()));
          }
        });
    checks.stream()
        .flatMap(check -> check.otherOpen().stream())
        .map(Load::asOpenLoad)
        .distinct()
        .forEach(load ->
            terminal.warn(
                "load '%s' of partition %s is unfinished, with %s saved; see 'depot loads'"
                    .formatted(load.id(), load.partition(), PlanSummaryText.progress(load))));
  }

  /// Returns the loads that still lack rows.
  private Map<FilePart, Load> open(List<LoadCheck> checks) throws IOException {
    var opened = new ConcurrentHashMap<FilePart, Load>();
    ParallelTasks.forEach(
        checks,
        CALLS_AT_ONCE,
        check -> {
          FilePart part = check.part();
          if (isRefused(part.file())) {
            return;
          }
          LoadManifest manifest =
              check.sameId().isEmpty()
                  ? check.manifest()
                  : files.terms().resuming(check.manifest());
          if (sameRows && check.sameId().filter(check::mayBeForgotten).isPresent()) {
            manifest = manifest.withoutHashes(manifest.id());
          }
          try {
            opened.put(
                part, client.open(part.partition(), manifest, files.shareOf(part).thousandths()));
          } catch (ClusterException problem) {
            if (problem.status() != 409 && problem.status() != 410) {
              throw problem;
            }
            (problem.status() == 410 ? forgotten : refusals)
                .putIfAbsent(part.file(), part.file() + ": " + problem.getMessage());
          }
        });
    if (isUnnamed() && opened.values().stream().allMatch(Load::hasAllRows)) {
      opened.forEach(this::refuseRepeat);
    }
    opened.values().removeIf(Load::hasAllRows);
    // A file that one partition refuses leaves no empty load open in the others. One that was open
    // before is another command's, and must go on showing as unfinished.
    for (LoadCheck check : checks) {
      Load load = opened.get(check.part());
      if (load != null
          && isRefused(check.part().file())
          && load.savedRows() == 0
          && check.sameId().filter(Load::isOpen).isEmpty()) {
        client.close(load.partition(), load.id());
      }
    }
    opened.keySet().removeIf(part -> isRefused(part.file()));
    return opened;
  }

  /// Returns how many rows were new.
  private long send(Map<FilePart, Load> loads, int batchesInFlight) throws IOException {
    files.send(loads, client::saveChecked, "Ingesting", batchesInFlight);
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
