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
import depot.client.ClusterException;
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
import java.util.function.Consumer;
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
  private static final int MAX_QUESTIONS = 5;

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
      } catch (IOException failure) {
        // The logs go with the cluster.
        if (Files.exists(ClusterFile.file(directory))) {
          for (ClusterFile.Entry node : ClusterFile.read(directory).nodes()) {
            if (Files.exists(Path.of(node.log()))) {
              terminal.note(LocalCluster.logTail(node));
            }
          }
        }
        throw failure;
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
      PlanOutput.deliver(
          askUntilAnswered(question, asked -> cluster.answer(asked, _ -> {}), terminal::note),
          out,
          terminal);
      terminal.note("4. Verifying the plan against every drop, with none of the planner's code");
      int exit = VerifyCommand.verify(out, cluster, threads, terminal);
      terminal.result("See the map: " + out.resolve(MapPage.FILE_NAME).toUri());
      return exit;
    }
  }

  interface Asker<T> {
    T ask(Question question) throws IOException;
  }

  /// A cluster refuses a question that it cannot answer in time, as on a busy machine.
  static <T> T askUntilAnswered(Question first, Asker<T> cluster, Consumer<String> note)
      throws IOException {
    Question question = first;
    for (int asked = 1; ; asked++) {
      try {
        return cluster.ask(question);
      } catch (ClusterException refusal) {
        if (refusal.status() != 503 || asked == MAX_QUESTIONS) {
          throw refusal;
        }
        question = question.withSeconds(question.seconds() + Question.DEFAULT_SECONDS);
        note.accept(
            "Asking again with %.0f seconds, since the question was refused: %s"
                .formatted(question.seconds(), refusal.getMessage()));
      }
    }
  }

  private static synchronized void remove(Path directory) throws IOException, InterruptedException {
    if (Files.exists(ClusterFile.file(directory))) {
      LocalCluster.down(directory);
    }
    DurableFiles.deleteTree(directory);
  }
}
