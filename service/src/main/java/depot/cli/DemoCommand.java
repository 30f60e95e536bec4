package depot.cli;

import depot.cli.common.ShutdownCleanup;
import depot.cli.common.Terminal;
import depot.cli.drops.WorkloadWriter;
import depot.cli.local.ClusterFile;
import depot.cli.local.LocalCluster;
import depot.cli.local.LocalClusterSpec;
import depot.cli.plans.ClusterPlanSource;
import depot.cli.plans.PlanOutput;
import depot.cli.plans.VerifyCommand;
import depot.client.ClusterConnection;
import depot.plan.Question;
import depot.store.DurableFiles;
import depot.web.MapPage;
import depot.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot demo`.
@Command(
    name = "demo",
    description =
        "Starts a small cluster, gives it a courier's drops, plans 2,000 sites, verifies the plan and stops.",
    mixinStandardHelpOptions = true,
    sortOptions = false)
final class DemoCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final int PARTITIONS = 12;
  private static final int SITES = 2_000;
  private static final long SEED = 1;

  @Spec private CommandSpec spec;

  @Option(names = "--points", paramLabel = "N", description = "Drops (default: ${DEFAULT-VALUE}).")
  private long points = 2_000_000;

  @Option(names = "--seconds", description = "The plan's time limit (default: 10).")
  private double seconds = Question.DEFAULT_SECONDS;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "The directory for the plan's files (default: ${DEFAULT-VALUE}).")
  private Path out = Path.of("demo-plan");

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = Workload.named("courier", points, PARTITIONS, SEED);
    Question question = Question.of(SITES, seconds);
    PlanOutput.requireWritable(spec, out);
    Path directory = Files.createTempDirectory("depot-demo-");
    try (Terminal terminal = Terminal.of(spec);
        var _ = new ShutdownCleanup(() -> remove(directory))) {
      // The hook stays until the nodes have stopped, since Ctrl-C may come while they do.
      try {
        terminal.note("1. Starting %s nodes in %s".formatted(NODES, directory));
        var shape =
            new LocalClusterSpec(NODES, PARTITIONS, 1, workload.space(), false, 0, List.of());
        ClusterFile clusterFile = LocalCluster.up(directory, shape, terminal::progress);
        int exit = show(clusterFile, workload, question, terminal);
        terminal.note("5. Stopping the cluster. 'depot up' starts one that stays.");
        return exit;
      } finally {
        remove(directory);
      }
    }
  }

  private int show(ClusterFile clusterFile, Workload workload, Question question, Terminal terminal)
      throws IOException {
    int threads = Runtime.getRuntime().availableProcessors();
    try (ClusterConnection connection =
        ClusterConnection.to(
            clusterFile.nodes().stream().map(node -> URI.create(node.url())).toArray(URI[]::new))) {
      var cluster = new ClusterPlanSource(connection, threads, terminal);
      terminal.note("2. Ingesting drops across the United States");
      WorkloadWriter.ofAll(workload, threads, terminal).sendTo(connection);
      terminal.note("3. Planning");
      PlanOutput.deliver(cluster.answer(question, _ -> {}), out, terminal);
      terminal.note("4. Verifying the plan against every drop, with none of the planner's code");
      int exit = VerifyCommand.verify(out, cluster, threads, terminal);
      terminal.result("See the map: " + out.resolve(MapPage.FILE_NAME).toUri());
      return exit;
    }
  }

  private static synchronized void remove(Path directory) throws IOException, InterruptedException {
    if (Files.exists(ClusterFile.file(directory))) {
      LocalCluster.down(directory);
    }
    DurableFiles.deleteTree(directory);
  }
}
