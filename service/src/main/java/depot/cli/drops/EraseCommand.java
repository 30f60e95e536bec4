package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.PolygonFiles;
import depot.cli.common.TargetSpace;
import depot.cli.common.Terminal;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.formats.ExpectedDrops;
import depot.formats.RequestIntegrity;
import depot.geometry.Polygon;
import depot.store.ErasureScope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot erase`.
@Command(
    name = "erase",
    mixinStandardHelpOptions = true,
    description = {
      "Removes the drops in an area, from every partition. It needs an administrator's token.",
      "Drops that arrive there later are kept. If the command is interrupted, run it again with the --id that it printed."
    })
public final class EraseCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Option(
      names = "--within",
      required = true,
      paramLabel = "GEOJSON",
      description = "The drops in these polygons, or on their edges, are removed.")
  private List<Path> within;

  @Mixin private PolygonFiles polygonFiles;
  @Mixin private ExpectOption expect;

  // Gains a count before a removal that cannot be undone; its benefit was not measured. Off,
  // because it removes nothing. Turn it on before any removal that you have not tried. See
  // journal/bugs/misspelt-dry-run.md.
  @Option(names = "--dry-run", description = "Says how many drops would go, and changes nothing.")
  private boolean dryRun;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "Under an id that was used before, nothing more is erased, and the command fails if the area has drops (default: a new id).")
  private Optional<String> givenId = Optional.empty();

  @Override
  public Integer call() throws IOException {
    List<Polygon> polygons = polygonFiles.read(within, TargetSpace.of(cluster));
    if (givenId.filter(id -> id.matches("\\.{0,2}")).isPresent()) {
      throw new IllegalArgumentException("--id cannot be empty, '.' or '..'");
    }
    Optional<ExpectedDrops> expected = expect.parse();
    try (Terminal terminal = Terminal.of(spec);
        ClusterConnection connection = cluster.connect()) {
      String id = givenId.isPresent() ? givenId.get() : newId(connection);
      var erasure =
          new RemovalEverywhere(
              connection,
              terminal,
              new RemovalEverywhere.Request(
                  "erasure",
                  "run it again with --id " + id,
                  PartitionClient.Counts::open,
                  (client, partition) -> client.erase(partition, id, polygons)));
      if (dryRun) {
        terminal.result("Would erase %s; nothing was changed".formatted(erasure.dryRun()));
        return ExitCode.DONE;
      }
      // Only under this id does a second run count what the first has taken.
      terminal.note(
          "To send this erasure again, if it is interrupted or after a restore, give --id " + id);
      String erased = erasure.run(expected);
      new BackupJobClient(connection, terminal).storeRemovals(List.of());
      terminal.result("Erased " + erased);
      // Under a new id, only a retry is a repeat, and what it leaves came after the command began.
      if (givenId.isPresent() && erasure.remaining() > 0) {
        terminal.note(
            "depot: the area still has %s, which came after erasure '%s' was first made. A new run, without --id, takes them"
                .formatted(PlanSummaryText.count(erasure.remaining(), "drop"), id));
        return ExitCode.FAILED;
      }
    }
    return ExitCode.DONE;
  }

  private static String newId(ClusterConnection connection) throws IOException {
    return ErasureScope.newId(
        connection
            .send(ApiRequest.get("/v1/partitions"))
            .headers()
            .firstValue(RequestIntegrity.IDENTITY_HEADER)
            .orElseThrow());
  }
}
