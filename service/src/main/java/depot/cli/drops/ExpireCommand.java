package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.RemovalClient;
import depot.formats.ExpectedDrops;
import depot.geometry.Days;
import java.io.IOException;
import java.time.YearMonth;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot expire`.
@Command(
    name = "expire",
    mixinStandardHelpOptions = true,
    description = {
      "Removes the drops that are dated before a month. It needs an administrator's token.",
      "Drops of those months are refused from then on, and undated drops stay. Existing backups are not changed. If the command is interrupted, run it again."
    })
public final class ExpireCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Mixin private ClusterOptions cluster;
  @Mixin private ExpectOption expect;

  @Option(
      names = "--before",
      required = true,
      paramLabel = "MONTH",
      description = "The first month that is kept, such as 2026-01; at most the current one.")
  private String before;

  // Gains a count before a removal that cannot be undone; its benefit was not measured. Off,
  // because it removes nothing. Turn it on before the first expiry. See
  // journal/bugs/misspelt-dry-run.md.
  @Option(names = "--dry-run", description = "Says how many drops would go, and changes nothing.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException {
    YearMonth month = Days.parseMonth(before);
    Optional<ExpectedDrops> expected = expect.parse();
    try (Terminal terminal = Terminal.of(spec);
        ClusterConnection connection = cluster.connect()) {
      if (!dryRun && !new RemovalClient(connection, true).isGuarded()) {
        throw new IOException(RemovalClient.EXPIRY_AWAITS_UPGRADE);
      }
      var expiry =
          new RemovalEverywhere(
              connection,
              terminal,
              new RemovalEverywhere.Request(
                  "expiry",
                  "run it again",
                  PartitionClient.Counts::planned,
                  (client, partition) -> client.expire(partition, month)));
      terminal.result(
          dryRun
              ? "Would expire %s; nothing was changed".formatted(expiry.dryRun())
              : "Expired " + expiry.run(expected));
    }
    return ExitCode.DONE;
  }
}
