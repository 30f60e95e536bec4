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
      "Drops that arrive there later are kept. If the command is interrupted, run it again."
    })
public final class EraseCommand implements Callable<Integer> {
  private record Erasure(String id, RemovalEverywhere everywhere) {}

  private interface Erasures {
    Erasure under(String id) throws IOException;
  }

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
      String identity = identityOf(connection);
      Erasures erasures = id -> new Erasure(id, everywhere(connection, terminal, id, polygons));
      Optional<Erasure> resumable =
          givenId.isEmpty() && expected.isPresent() && !dryRun
              ? resumable(erasures, identity, polygons, expected.get())
              : Optional.empty();
      Erasure chosen =
          resumable.isPresent()
              ? resumable.get()
              : erasures.under(givenId.orElseGet(() -> ErasureScope.newId(identity)));
      String id = chosen.id();
      RemovalEverywhere erasure = chosen.everywhere();
      if (dryRun) {
        terminal.result("Would erase %s; nothing was changed".formatted(erasure.dryRun()));
        return ExitCode.DONE;
      }
      terminal.note("To send this erasure again after a restore, give --id " + id);
      String erased = erasure.run(expected);
      // Every run takes what the area has when it begins, also where an earlier one has been.
      if (resumable.isPresent() && erasure.remaining() > 0) {
        terminal.note("Erased %s. More have arrived since that began".formatted(erased));
        Erasure rest = erasures.under(ErasureScope.newId(identity));
        terminal.note("To send their erasure again after a restore, give --id " + rest.id());
        erased += ", and then " + rest.everywhere().run(Optional.empty());
      }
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

  /// Only under the same id does a run count what an interrupted one has taken. So the ids of a
  /// confirmed erasure follow from its area and its count, and from how many such have been made.
  /// Empty if its count is wrong, or if that id has been used in vain.
  private static Optional<Erasure> resumable(
      Erasures erasures, String identity, List<Polygon> polygons, ExpectedDrops expected)
      throws IOException {
    for (int earlier = 0; ; earlier++) {
      Erasure erasure =
          erasures.under(ErasureScope.derivedId(identity, polygons, expected.drops(), earlier));
      if (erasure.everywhere().wouldGoOnTo(expected)) {
        return Optional.of(erasure);
      } else if (erasure.everywhere().takenBefore() == 0) {
        return Optional.empty();
      }
    }
  }

  private static RemovalEverywhere everywhere(
      ClusterConnection connection, Terminal terminal, String id, List<Polygon> polygons)
      throws IOException {
    return new RemovalEverywhere(
        connection,
        terminal,
        new RemovalEverywhere.Request(
            "erasure",
            "run it again with --id " + id,
            PartitionClient.Counts::open,
            (client, partition) -> client.erase(partition, id, polygons)));
  }

  private static String identityOf(ClusterConnection connection) throws IOException {
    return connection
        .send(ApiRequest.get("/v1/partitions"))
        .headers()
        .firstValue(RequestIntegrity.IDENTITY_HEADER)
        .orElseThrow();
  }
}
