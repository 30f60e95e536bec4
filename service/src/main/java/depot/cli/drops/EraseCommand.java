package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.ParallelTasks;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.PolygonFiles;
import depot.cli.common.TargetSpace;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.RemovalAcknowledgment;
import depot.client.RemovalClient;
import depot.geometry.Polygon;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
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
  private static final int PARTITIONS_AT_ONCE = 16;

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Option(
      names = "--within",
      required = true,
      paramLabel = "GEOJSON",
      description = "The drops in these polygons, or on their edges, are removed.")
  private List<Path> within;

  @Mixin private PolygonFiles polygonFiles;

  // Gains a count before a removal that cannot be undone; its benefit was not measured. Off,
  // because it removes nothing. Turn it on before any removal that you have not tried. See
  // journal/bugs/misspelt-dry-run.md.
  @Option(names = "--dry-run", description = "Says how many drops would go, and changes nothing.")
  private boolean dryRun;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "Under an id that was used before, a partition erases nothing more (default: a new id).")
  private String id = UUID.randomUUID().toString();

  @Override
  public Integer call() throws IOException {
    List<Polygon> polygons = polygonFiles.read(within, TargetSpace.of(cluster));
    if (id.matches("\\.{0,2}")) {
      throw new IllegalArgumentException("--id cannot be empty, '.' or '..'");
    }
    try (Terminal terminal = Terminal.of(spec);
        ClusterConnection connection = cluster.connect()) {
      int partitions = new PartitionClient(connection).shape().partitions();
      var client = new RemovalClient(connection, dryRun);
      var answers = new ConcurrentLinkedQueue<RemovalAcknowledgment>();
      try {
        ParallelTasks.forEach(
            IntStream.range(0, partitions).boxed().toList(),
            PARTITIONS_AT_ONCE,
            partition -> {
              answers.add(client.erase(partition, id, polygons));
              terminal.progress("%s of %s partitions".formatted(answers.size(), partitions));
            });
      } catch (IOException failure) {
        if (!dryRun && !answers.isEmpty()) {
          terminal.warn(
              "only %s of %s partitions have confirmed the erasure; run it again with --id %s"
                  .formatted(answers.size(), partitions, id));
        }
        throw failure;
      }
      terminal.result(describe(answers));
    }
    return ExitCode.DONE;
  }

  private String describe(Collection<RemovalAcknowledgment> answers) {
    String what =
        "%s in %s"
            .formatted(
                PlanSummaryText.count(
                    answers.stream().mapToLong(RemovalAcknowledgment::removed).sum(), "drop"),
                PlanSummaryText.count(
                    answers.stream().filter(it -> it.removed() > 0).count(), "partition"));
    return dryRun ? "Would erase %s; nothing was changed".formatted(what) : "Erased " + what;
  }
}
