package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.cli.local.ClusterFile;
import depot.client.ClusterConnection;
import depot.client.PlanClient;
import depot.cluster.membership.ClusterStatus;
import depot.lab.benchmark.OpenLoopClient.Outcomes;
import depot.plan.Question;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run overload`: one partition, offered many times what it can save.
@Command(
    name = "overload",
    description = {
      "Finds how many small batches partition 0 saves in a closed loop, and then offers it a multiple",
      "of that in an open loop, alone and beside a plan. A batch's time runs from when it was due."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class OverloadBenchmark implements Callable<Integer> {
  private static final double CLOSED_LOOP = Double.POSITIVE_INFINITY;

  @Mixin private BenchmarkOptions options = new BenchmarkOptions(1_000_000, 3, 3, 0);

  @Option(
      names = "--url",
      description =
          "A running geo cluster without TLS, in place of a new one. It keeps the batches.")
  private Optional<URI> url = Optional.empty();

  @Option(names = "--times", description = "The offered rate, as a multiple of the capacity.")
  private double times = 10;

  @Option(names = "--trials")
  private int trials = 20;

  @Option(names = "--warm-up", description = "Seconds of the closed loop before the first trial.")
  private double warmUpSeconds = 40;

  @Option(names = "--in-flight", description = "Batches under way in the closed loop.")
  private int closedLoopBatches = 64;

  @Option(names = "--connections", description = "The most batches under way in the open loop.")
  private int connections = 3_000;

  // Gains a flood that is forwarded too; the difference was not measured. Off, to measure the
  // leader alone. Turn it on to imitate clients that do not know the leader. See
  // journal/decisions/overload.md.
  @Option(
      names = "--all-nodes",
      description = "Sends to every node in turn, not only to the leader.")
  private boolean allNodes;

  @Option(
      names = "--cores",
      arity = "3",
      paramLabel = "LIST",
      description = "For taskset: the cores of the leader, of the other nodes, and of this client.")
  private List<String> cores = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (url.isPresent()) {
      measure(url.get());
      return 0;
    }
    try (var bench = new BenchmarkCluster(options, options.seed)) {
      print("%s", options);
      bench.ingest();
      List<ClusterFile.Entry> nodes = bench.clusterFile().nodes();
      if (!cores.isEmpty()) {
        String leader = leaderOf(bench.status()).id();
        for (ClusterFile.Entry node : nodes) {
          confine(node.pid(), cores.get(node.id().equals(leader) ? 0 : 1));
        }
        confine(ProcessHandle.current().pid(), cores.get(2));
      }
      measure(URI.create(nodes.getFirst().url()));
    }
    return 0;
  }

  private void measure(URI anyNode) throws IOException {
    try (var cluster =
        new ClusterConnection(List.of(anyNode), Optional.empty(), Duration.ofSeconds(5))) {
      ClusterStatus status = ClusterStatus.fetch(cluster);
      List<ClusterStatus.Node> targets = allNodes ? status.nodes() : List.of(leaderOf(status));
      try (var client =
          new OpenLoopClient(targets.stream().map(it -> URI.create(it.url())).toList())) {
        client.run(CLOSED_LOOP, closedLoopBatches, warmUpSeconds);
        double worst = Double.POSITIVE_INFINITY;
        for (int trial = 1; trial <= trials; trial++) {
          print("trial %d", trial);
          worst = Math.min(worst, trial(client, new PlanClient(cluster)));
        }
        print("at worst, %.0f%% of the capacity was saved", 100 * worst);
      }
    }
  }

  /// Returns the share of the capacity that was saved while no plan ran.
  private double trial(OpenLoopClient client, PlanClient plans) throws IOException {
    double seconds = options.seconds;
    double capacity = client.run(CLOSED_LOOP, closedLoopBatches, seconds).saved / seconds;
    print("  capacity: %.0f batches a second", capacity);
    double saved = flood("alone", client, capacity);
    CompletableFuture<String> plan =
        CompletableFuture.supplyAsync(() -> askForPlan(plans), Thread::startVirtualThread);
    var _ = flood("beside a plan", client, capacity);
    while (!plan.isDone()) {
      client.run(times * capacity, connections, 0.1);
    }
    print("  %s", plan.join());
    // The capacity must not include this flood's backlog.
    client.run(0, 0, 3);
    // The compilers are still at work, so a capacity measured only beforehand would flatter.
    double after = client.run(CLOSED_LOOP, closedLoopBatches, seconds).saved / seconds;
    double share = saved / Math.max(capacity, after);
    print("  capacity afterwards: %.0f; %.0f%% of the higher was saved alone", after, 100 * share);
    return share;
  }

  /// Returns the batches saved in a second.
  private double flood(String name, OpenLoopClient client, double capacity) throws IOException {
    Outcomes outcomes = client.run(times * capacity, connections, options.seconds);
    double saved = outcomes.saved / options.seconds;
    print(
        "  %s: saved %.0f a second; %d refused, %d failed, %d found no free connection",
        name, saved, outcomes.refused, outcomes.failed, outcomes.unsent);
    MeasurementPrinter.spread("    saved", outcomes.savedSeconds.build());
    MeasurementPrinter.spread("    refused", outcomes.refusedSeconds.build());
    return saved;
  }

  private String askForPlan(PlanClient plans) {
    long startNanos = System.nanoTime();
    try {
      var _ = plans.plan(Question.of(options.k, options.seconds / 2));
      double late = (System.nanoTime() - startNanos) / 1e9 - options.seconds / 2;
      return "the plan was %.2f s late".formatted(late);
    } catch (IOException refused) {
      return "THE PLAN WAS REFUSED: " + refused.getMessage();
    }
  }

  private static ClusterStatus.Node leaderOf(ClusterStatus status) {
    String id = status.partitions().getFirst().leader().orElseThrow();
    return status.nodes().stream().filter(node -> node.id().equals(id)).findFirst().orElseThrow();
  }

  private static void confine(long pid, String cores) throws IOException, InterruptedException {
    var taskset = new ProcessBuilder("taskset", "-a", "-p", "-c", cores, "" + pid);
    if (taskset.redirectOutput(Redirect.DISCARD).start().waitFor() != 0) {
      throw new IOException(
          "taskset could not confine process %d to cores %s".formatted(pid, cores));
    }
  }
}
