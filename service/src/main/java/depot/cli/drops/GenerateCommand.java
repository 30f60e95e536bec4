package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.PartitionRanges;
import depot.cli.common.Terminal;
import depot.cli.common.ThreadsOption;
import depot.client.ClusterConnection;
import depot.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot generate`.
@Command(
    name = "generate",
    description = "Makes synthetic drops: the same ones for the same arguments, on any machine.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    sortSynopsis = false)
public final class GenerateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "WORKLOAD",
      description =
          "courier, courier-dense, courier-junk, courier-mixed or courier-repeat; uniform-2d, -3d or -4d; planted-2d, -3d or -4d; or drift, which has a size of its own.")
  private String name;

  @Option(
      names = "--points",
      paramLabel = "N",
      description = "The total number of drops (default: ${DEFAULT-VALUE}).")
  private long points = 1_000_000;

  @Option(
      names = "--partitions",
      required = true,
      paramLabel = "P",
      description = "How many partitions; they are numbered from 0.")
  private int partitions;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "-k",
      paramLabel = "K",
      description = "The k whose optimum is known, for planted (default: 2000) and drift (11).")
  private @Nullable Integer k;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "P[-Q]",
      description =
          "Makes just these partitions, such as 3,10-19, so that machines can share the work.")
  private List<String> only = List.of();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Writes 0.csv, 1.csv and so on to this directory.")
  private @Nullable Path out;

  @ArgGroup(exclusive = false)
  private @Nullable ClusterOptions cluster;

  @Mixin private ThreadsOption threads;

  @Override
  public Integer call() throws IOException {
    Workload workload =
        k == null
            ? Workload.named(name, points, partitions, seed)
            : Workload.named(name, points, partitions, seed, k);
    try (Terminal terminal = Terminal.of(spec)) {
      var generator =
          only.isEmpty()
              ? WorkloadWriter.ofAll(workload, threads.here(), terminal)
              : new WorkloadWriter(
                  workload,
                  PartitionRanges.parse("--only", only, partitions),
                  threads.here(),
                  terminal);
      if (out != null && cluster == null) {
        generator.writeTo(out);
      } else if (out == null && cluster != null) {
        try (ClusterConnection connection = cluster.connect()) {
          generator.sendTo(connection);
        }
      } else {
        throw new IllegalArgumentException("give either --out or --url");
      }
      workload
          .optimum()
          .ifPresent(best ->
              terminal.result("The best radius for k = %s is %s".formatted(workload.k(), best)));
    }
    return ExitCode.DONE;
  }
}
