package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.cli.local.FleetLayout;
import depot.client.ClusterException;
import depot.formats.PlanFiles;
import depot.lab.DepotProcess;
import depot.lab.benchmark.BenchmarkCluster.Timed;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FileTrees;
import depot.plan.Plan;
import depot.plan.Question;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `lab/run regions`: the main job as a fleet in three regions runs it, on one machine.
@Command(
    name = "regions",
    description = {
      "Asks a cluster in three distant zones for a series of plans, and prints the steps of each.",
      "It has TLS, a deep tree, and several data nodes to a core. The defaults suit this machine's cores."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class RegionsBenchmark implements Callable<Integer> {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int MACHINES =
      FleetLayout.ZONES * Math.max(2, (CORES - 10) / FleetLayout.ZONES);

  /// Each JVM compiles the same code again, which a few cores cannot afford for many.
  private static final int NODES = CORES < 16 ? MACHINES : 2 * MACHINES;

  @Mixin
  private BenchmarkOptions options =
      new BenchmarkOptions(6_700_000L * MACHINES, NODES, MACHINES, 463);

  @Option(
      names = "--machines",
      description = "Of one core each. They share the data nodes, --nodes.")
  private int machines = MACHINES;

  @Option(names = "--threads", description = "The planners' cores.")
  private int threads = Math.min(8, CORES);

  @Option(names = "--fan-in", description = "The most children of a node in the tree.")
  private int fanIn = 4;

  @Option(
      names = "--round-trips",
      split = ",",
      description = "Milliseconds, for the three pairs of zones.")
  private List<Integer> roundTripMillis = List.of(40, 50, 60);

  @Option(names = "--java-option", description = "For every node's JVM.")
  private List<String> javaOptions = List.of();

  // Gains a check of every plan against drops made again from the seed. Off, because that takes
  // longer than the plans. Turn it on for any figure that is to be quoted. See
  // journal/decisions/last-step.md.
  @Option(names = "--verify", description = "Verifies every plan at the end.")
  private boolean verify;

  // Gains the backfill's time in every run but the first. Off, because the first plan then follows
  // a restart and not a backfill. Turn it on while you iterate. See journal/decisions/last-step.md.
  @Option(
      names = "--keep",
      description =
          "Keeps a copy of the filled cluster in --dir, for runs with the same sizes and --seed.")
  private boolean keep;

  // Gains figures for planners that help each other. Off, because it needs three times --threads
  // cores. Turn it on if there are that many. See journal/decisions/several-planners.md.
  @Option(names = "--own-cores", description = "Each planner has cores of its own, and helps.")
  private boolean ownCores;

  @Parameters(
      paramLabel = "PLAN",
      description = {
        "Seconds, for a fresh plan; or with a suffix. Midway, 10:kill kills a machine of the planner's zone,",
        "6:freeze stops one, and 10:planner kills the planner; all are back for the next plan.",
        "1:warm starts from the last plan, 10:cli runs 'depot plan --url', and 30:rest only waits."
      })
  private List<String> plans =
      List.of("0", "10", "10", "10", "0", "1", "2", "10:kill", "10:planner");

  public RegionsBenchmark() {
    options.workload = "courier-dense";
    options.zones = FleetLayout.ZONES;
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    var layout = new FleetLayout(options.nodes, machines, options.partitions, threads, fanIn);
    Path directory = keep ? keptDirectory() : options.newDirectory();
    Path copy = Path.of(directory + ".filled");
    if (keep) {
      DurableFiles.deleteTree(directory);
    }
    if (Files.exists(copy)) {
      FileTrees.copy(copy, directory);
    }
    print("%s, %d machines, seed %d; logs in %s", options, machines, options.seed, directory);
    try (var rig = new RegionsRig(layout, roundTripMillis, javaOptions, ownCores);
        var bench = new BenchmarkCluster(options, options.seed, directory, rig::start)) {
      if (!Files.exists(copy)) {
        print("backfill: %.1f million drops a second", bench.ingest() / 1e6);
        if (keep) {
          rig.nodes().forEach(FaultyMachine::kill);
          FileTrees.copy(directory, copy);
          rig.restore(directory);
        }
      }
      rig.confine(bench.clusterFile());
      return askAll(bench, rig, directory) ? 0 : 1;
    }
  }

  private Path keptDirectory() {
    return options
        .directory
        .toAbsolutePath()
        .resolve(
            "regions-%s-%s-%s-%s-%s-%s"
                .formatted(
                    options.workload,
                    options.drops,
                    options.partitions,
                    options.nodes,
                    machines,
                    options.seed));
  }

  /// Returns whether every question was answered.
  private boolean askAll(BenchmarkCluster bench, RegionsRig rig, Path directory)
      throws IOException, InterruptedException, ExecutionException {
    boolean allAnswered = true;
    var answers = new ArrayList<Plan>();
    try (LiveTraffic traffic = bench.startTraffic()) {
      for (String asked : plans) {
        double seconds = Double.parseDouble(asked.split(":", -1)[0]);
        String kind = asked.replaceFirst("[^:]*:?", "");
        if (kind.equals("rest")) {
          Thread.sleep((long) (1e3 * seconds));
          continue;
        }
        Question question =
            Question.of(options.k, seconds).withFresh(!kind.equals("warm")).withThreads(threads);
        try {
          Timed timed =
              switch (kind) {
                case "", "warm" -> bench.measure(question);
                case "cli" ->
                    throughCommand(bench, seconds, directory.resolve("plan-" + answers.size()));
                case "kill", "freeze", "planner" ->
                    withFault(bench, rig, question, kind, directory);
                default ->
                    throw new IllegalArgumentException(
                        "no plan is of the kind '%s'".formatted(kind));
              };
          answers.add(timed.plan());
          describe(asked, timed);
        } catch (ClusterException refusal) {
          allAnswered = false;
          print("%s: refused: %s", asked, String.valueOf(refusal.getMessage()));
        }
      }
      MeasurementPrinter.spread(
          "small batches", traffic.finish().stream().mapToDouble(LiveTraffic.Write::seconds));
      if (verify) {
        for (Plan plan : answers) {
          bench.verify(plan, traffic);
        }
        print("verified %d plans", answers.size());
      }
    }
    return allAnswered;
  }

  private Timed throughCommand(BenchmarkCluster bench, double seconds, Path out)
      throws IOException, InterruptedException {
    var arguments =
        new ArrayList<Object>(
            List.of("plan", "--fresh", "-k", options.k, "--seconds", seconds, "--out", out));
    arguments.addAll(
        List.of("--threads", threads, "--url", bench.clusterFile().nodes().getFirst().url()));
    arguments.addAll(bench.credentialOptions());
    long startNanos = System.nanoTime();
    DepotProcess.launch(arguments.toArray());
    double waited = (System.nanoTime() - startNanos) / 1e9;
    return new Timed(PlanFiles.read(out), waited);
  }

  private static Timed withFault(
      BenchmarkCluster bench, RegionsRig rig, Question question, String kind, Path directory)
      throws IOException, InterruptedException, ExecutionException {
    var fault =
        new FutureTask<>(() -> {
          Thread.sleep((long) (1e3 * question.seconds() / 2));
          FaultyMachine planner = rig.node(bench.busyPlanner());
          List<FaultyMachine> victims =
              kind.equals("planner") ? List.of(planner) : rig.machineNear(planner);
          if (kind.equals("freeze")) {
            FaultyMachine.pauseTogether(victims);
          } else {
            victims.forEach(FaultyMachine::kill);
          }
          return victims;
        });
    Thread.startVirtualThread(fault);
    try {
      return bench.measure(question);
    } finally {
      System.err.printf("%s: %s%n", kind, fault.get());
      rig.restore(directory);
      rig.confine(bench.clusterFile());
    }
  }

  private static void describe(String asked, Timed timed) {
    Plan plan = timed.plan();
    print(
        "%s: %.2f s, %.5g / %.5g = %.4f%s, outside the steps %.2f",
        asked,
        timed.seconds(),
        plan.radius(),
        plan.lowerBound(),
        plan.factor(),
        FactorBenchmark.steps(plan),
        timed.seconds() - plan.steps().stream().mapToDouble(Plan.Step::seconds).sum());
  }
}
