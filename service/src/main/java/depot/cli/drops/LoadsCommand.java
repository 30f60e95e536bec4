package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.load.Load;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot loads`.
@Command(
    name = "loads",
    description = "Lists the loads that are unfinished, or closes one whose file is gone.",
    mixinStandardHelpOptions = true)
public final class LoadsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Option(names = "--partition", paramLabel = "P", description = "Just this partition.")
  private @Nullable Integer partition;

  // Gains the whole history of loads; there is nothing to measure. Off, because the few that need
  // attention would be lost in it. Turn it on to find the id of a finished load.
  // journal/decisions/loads.md
  // describes loads, but not this switch.
  @Option(names = "--all", description = "Lists the complete and the retracted loads too.")
  private boolean all;

  @Option(
      names = "--close",
      paramLabel = "ID",
      description =
          "Ends the open loads with this id as they stand. Their saved rows stay; ingesting the file again would resume them.")
  private @Nullable String closing;

  @Override
  public Integer call() throws IOException {
    OptionalInt scope = partition == null ? OptionalInt.empty() : OptionalInt.of(partition);
    try (ClusterConnection connection = cluster.connect();
        Terminal terminal = Terminal.of(spec)) {
      var client = new LoadClient(connection);
      if (closing != null) {
        close(client.withId(scope, closing), closing, client, terminal);
        return ExitCode.DONE;
      }
      List<Load> loads = all ? client.listAll(scope) : client.listOpen(scope);
      loads.forEach(load -> terminal.result(describe(load)));
      if (loads.isEmpty()) {
        terminal.result(all ? "There are no loads" : "No load is open");
      }
    }
    return ExitCode.DONE;
  }

  private static void close(List<Load> loads, String id, LoadClient client, Terminal terminal)
      throws IOException {
    if (loads.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no load '%s'; 'depot loads' lists the open ones".formatted(id));
    }
    if (loads.stream().anyMatch(load -> load.isOpen() && load.manifest().restore())) {
      throw new IllegalArgumentException(
          "load '%s' is a restore, and until it is finished a batch that is sent again would count twice. Run 'depot restore --resume'; if the backup is gone, start a new cluster"
              .formatted(id));
    }
    for (Load load : loads) {
      terminal.result(describe(load.isUnfinished() ? client.close(load.partition(), id) : load));
    }
  }

  private static String describe(Load load) {
    if (load.isRetracted()) {
      return "partition %s, load '%s': retracted%s"
          .formatted(
              load.partition(),
              load.id(),
              load.savedRows() > 0
                  ? ", but %s are left; %s"
                      .formatted(
                          PlanSummaryText.progress(load.asOpenLoad()),
                          load.isUnfinished() ? "run 'depot retract' again" : "closed as it stood")
                  : "");
    }
    return "partition %s, load '%s': %s, %s saved"
        .formatted(
            load.partition(),
            load.id(),
            load.isOpen() || load.hasAllRows() ? load.state() : "closed as it stood",
            PlanSummaryText.progress(load.asOpenLoad()));
  }
}
