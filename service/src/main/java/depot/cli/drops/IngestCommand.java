package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.PipeSpool;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.files.DropFile;
import depot.files.DropFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot ingest`: files of drops into a cluster.
@Command(
    name = "ingest",
    mixinStandardHelpOptions = true,
    description = {
      "Saves the drops of files in a cluster.",
      "Each file is a load, which counts once: if the command is interrupted, run it again. Every"
          + " load but a partition's first needs --load. The same id with other rows is refused,"
          + " and under a new id every row counts."
    })
public final class IngestCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private LoadOptions loads;
  @Mixin private ClusterOptions cluster;

  // Gains the rest of a load whose hash a purge has forgotten. Off, because nothing can check it:
  // another file's rows would be mixed in. Turn it on when a refusal names it, and the file is the
  // same. See journal/decisions/resuming-without-a-hash.md.
  @Option(
      names = "--same-rows",
      description =
          "Takes your word that a file has the rows of its load, in the same order, where a purge"
              + " has forgotten that load's hash. Only the missing rows are saved.")
  private boolean sameRows;

  @Override
  public Integer call() throws IOException {
    DropFiles given = loads.files();
    try (Terminal terminal = Terminal.of(spec);
        ClusterConnection connection = cluster.connect();
        var spool = new PipeSpool()) {
      FileLoads files =
          loads.scan(
              given, new PartitionClient(connection).allowedArea(), connection, spool, terminal);
      var client = new LoadClient(connection);
      loads.requireFewRejects(files, client);
      var ingestion = new Ingestion(files, client, terminal, sameRows);
      // Otherwise an empty file is in no partition, and its id may well serve other files.
      if (!loads.hasPartitionColumn()) {
        for (DropFile file : files.empty()) {
          loads
              .loadsOfEmpty(file, files, client)
              .forEach(load -> ingestion.refuseEmpty(file, load));
        }
      }
      return report(ingestion.run(loads.batchesInFlight()), terminal);
    } catch (UncheckedIOException failure) {
      throw Objects.requireNonNull(failure.getCause());
    }
  }

  private int report(Ingestion.Result result, Terminal terminal) {
    String files = PlanSummaryText.count(result.files(), "file");
    if (result.newRows() == 0 && result.rows() > 0) {
      terminal.result(
          "No row was new: 0 new rows, and %,d saved before, in %s"
              .formatted(result.rows(), files));
    } else if (result.files() > 0) {
      long old = result.rows() - result.newRows();
      terminal.result(
          "Saved %s from %s%s"
              .formatted(
                  PlanSummaryText.count(result.newRows(), "new row"),
                  files,
                  old == 0 ? "" : "; the other %,d were saved before".formatted(old)));
    }
    result.refusals().forEach(reason -> terminal.note("depot: not saved: " + reason));
    if (!result.refusals().isEmpty() && result.files() == 0 && result.newRows() == 0) {
      terminal.result("Nothing was saved");
    }
    return result.refusals().isEmpty() ? ExitCode.DONE : ExitCode.FAILED;
  }
}
