package depot.cli.drops;

import static depot.cli.drops.FileLoads.CALLS_AT_ONCE;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.ParallelTasks;
import depot.cli.common.PipeSpool;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.cli.drops.FileLoads.FilePart;
import depot.client.BatchAcknowledgment;
import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.client.LoadClient;
import depot.client.RemovalAcknowledgment;
import depot.client.RemovalClient;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.load.Load;
import depot.load.LoadManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot retract`.
@Command(
    name = "retract",
    mixinStandardHelpOptions = true,
    description = {
      "Takes back the loads of files, finished or not. It needs an administrator's token.",
      "Give the files and options that 'depot ingest' was given. No other load loses a drop. If the"
          + " command is interrupted, run it again."
    })
public final class RetractCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private LoadOptions loads;
  @Mixin private ClusterOptions cluster;

  // Gains a count before a removal that cannot be undone; its benefit was not measured. Off,
  // because it removes nothing. Turn it on before any removal that you have not tried. See
  // journal/bugs/misspelt-dry-run.md.
  @Option(names = "--dry-run", description = "Says how many drops would go, and changes nothing.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException {
    DropFiles given = loads.files();
    try (Terminal terminal = Terminal.of(spec);
        ClusterConnection connection = cluster.connect();
        var spool = new PipeSpool()) {
      FileLoads files = loads.scan(given, Optional.empty(), connection, spool, terminal);
      var client = new LoadClient(connection);
      checkEmptyFiles(files, client, terminal);
      Map<FilePart, Load> found = find(files, client);
      if (!dryRun) {
        requireRetractable(files, found, new RemovalClient(connection, true));
        openTheRest(files, found, client);
      }
      // An earlier run may have retracted a load, and not reached the backups.
      List<Integer> partitions =
          found.keySet().stream().map(FilePart::partition).distinct().toList();
      found.values().removeIf(RetractCommand::isGone);
      long removed =
          found.isEmpty() ? 0 : retract(files, found, new RemovalClient(connection, dryRun));
      if (!dryRun && !partitions.isEmpty()) {
        new BackupJobClient(connection, terminal).storeRemovals(partitions);
      }
      if (found.isEmpty()) {
        terminal.result("Nothing to do: 0 drops are left to retract");
        return ExitCode.DONE;
      }

      terminal.result(
          "%s %s, of %s%s"
              .formatted(
                  dryRun ? "Would retract" : "Retracted",
                  PlanSummaryText.count(removed, "drop"),
                  PlanSummaryText.count(found.size(), "load"),
                  dryRun ? "; nothing was changed" : ""));
      return ExitCode.DONE;
    } catch (UncheckedIOException failure) {
      throw Objects.requireNonNull(failure.getCause());
    }
  }

  private static boolean isGone(Load load) {
    return load.isRetracted() && load.savedRows() == 0;
  }

  /// A file that was ingested with no good row has no load, and passes. Only a given id can tell it
  /// from one that has lost its rows since.
  private void checkEmptyFiles(FileLoads files, LoadClient client, Terminal terminal)
      throws IOException {
    String advice = "Give the file and the options that were ingested; see 'depot loads --all'";
    for (DropFile file : files.empty()) {
      for (Load load : loads.loadsOfEmpty(file, files, client)) {
        if (!isGone(load)) {
          throw new IOException(
              "%s has no good row, but load '%s' of partition %s has rows, so nothing was retracted. %s"
                  .formatted(file, load.id(), load.partition(), advice));
        }
      }
      if (!loads.hasGivenId() && files.parts().isEmpty() && loads.hasSetRowsAside()) {
        throw new IOException(
            "every row was set aside, so no load is named, and nothing was retracted. " + advice);
      }
      terminal.warn("%s has no good row, so it retracts nothing".formatted(file));
    }
  }

  /// A partition refuses a load before it takes any of it, but others may have begun by then. A dry
  /// run of its first batch meets the same refusal.
  private void requireRetractable(FileLoads files, Map<FilePart, Load> found, RemovalClient dryRuns)
      throws IOException {
    if (files.parts().size() == 1) {
      return;
    }
    var whole = new HashMap<>(found);
    whole.values().removeIf(Load::isRetracted);
    files.send(
        whole,
        (load, index, drops) -> {
          if (index == 0) {
            var _ = dryRuns.retract(load, index, drops);
          }
          return new BatchAcknowledgment(load.partition(), 0, drops.size());
        },
        "Asking",
        loads.batchesInFlight());
  }

  /// Returns how many drops went.
  private long retract(FileLoads files, Map<FilePart, Load> found, RemovalClient client)
      throws IOException {
    var removed = new LongAdder();
    files.send(
        found,
        (load, index, drops) -> {
          RemovalAcknowledgment answer = client.retract(load, index, drops);
          removed.add(answer.removed());
          return new BatchAcknowledgment(answer.partition(), answer.version(), drops.size());
        },
        dryRun ? "Counting" : "Retracting",
        loads.batchesInFlight());
    return removed.sum();
  }

  /// An interrupted ingestion may have opened a file's loads in only some of its partitions.
  ///
  /// @throws IOException if a file has no load, or other rows than its load
  private static Map<FilePart, Load> find(FileLoads files, LoadClient client) throws IOException {
    var found = new ConcurrentHashMap<FilePart, Load>();
    ParallelTasks.forEach(
        files.parts(),
        CALLS_AT_ONCE,
        part ->
            client
                .find(part.partition(), files.manifestOf(part).id())
                .ifPresent(load -> found.put(part, load)));
    Set<DropFile> known = FileLoads.filesOf(found.keySet());
    // No row is sent until all are open, so such rows of an unnamed load may be another file's.
    Set<DropFile> begun =
        found.entrySet().stream()
            .filter(it -> it.getValue().id().equals(LoadManifest.UNNAMED))
            .filter(it -> it.getValue().savedRows() > 0 && !it.getValue().isRetracted())
            .map(it -> it.getKey().file())
            .collect(Collectors.toSet());
    for (FilePart part : files.parts()) {
      LoadManifest manifest = files.manifestOf(part);
      Load load = found.get(part);
      if (load == null && begun.contains(part.file())) {
        throw new IOException(
            "%s: partition %s has no load '%s', so nothing was retracted. Give the file and the options that were ingested; see 'depot loads --all'. If a restore or a loss has left a part of this file, first ingest it with --load %3$s"
                .formatted(part.file(), part.partition(), manifest.id()));
      } else if (!known.contains(part.file())) {
        throw refusal(part, "has no load '%s'".formatted(manifest.id()), manifest, client);
      } else if (load != null && load.manifest().lacksHashes() && !manifest.lacksHashes()) {
        if (!isGone(load)) {
          throw new IOException(
              "%s: a purge has forgotten the hash of load '%s' of partition %s, so its rows cannot be checked, and nothing was retracted. Use 'depot erase' instead"
                  .formatted(part.file(), load.id(), part.partition()));
        }
      } else if (load != null && !load.manifest().hasSameRowsAs(manifest)) {
        String other = load.manifest().hasSamePlacesAs(manifest) ? "weights or dates" : "rows";
        throw refusal(
            part, "has other %s in load '%s'".formatted(other, manifest.id()), manifest, client);
      }
    }
    return found;
  }

  /// The ingestion may still be running, and would save its rows wherever it finds no retracted
  /// load.
  private static void openTheRest(FileLoads files, Map<FilePart, Load> found, LoadClient client)
      throws IOException {
    ParallelTasks.forEach(
        files.parts().stream().filter(part -> !found.containsKey(part)).toList(),
        CALLS_AT_ONCE,
        part -> {
          try {
            found.put(
                part,
                client.openToRetract(part.partition(), files.manifestOf(part).withoutPeriod()));
          } catch (ClusterException problem) {
            // What refuses this opening refuses the ingestion's too.
            if (problem.status() != 409) {
              throw problem;
            }
          }
        });
  }

  private static IOException refusal(
      FilePart part, String fact, LoadManifest manifest, LoadClient client) throws IOException {
    String advice =
        client.withHash(part.partition(), manifest.sha256()).stream()
            .filter(load -> !load.isRetracted())
            .findFirst()
            .map(load ->
                "Its rows are those of load '%s': give that id with --load".formatted(load.id()))
            .orElse("Give the file and the options that were ingested; see 'depot loads --all'");
    return new IOException(
        "%s: partition %s %s, so nothing was retracted. %s"
            .formatted(part.file(), part.partition(), fact, advice));
  }
}
