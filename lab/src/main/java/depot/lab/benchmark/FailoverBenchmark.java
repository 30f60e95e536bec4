package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.print;
import static depot.lab.benchmark.MeasurementPrinter.spread;
import static java.time.temporal.ChronoUnit.MILLIS;

import depot.cluster.membership.ClusterStatus;
import depot.lab.benchmark.BenchmarkCluster.Timed;
import depot.lab.benchmark.LiveTraffic.Write;
import depot.lab.faults.rig.HardwareControls;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run failover`: what the failure of one node costs writes and plans.
@Command(
    name = "failover",
    description = {
      "Fails one node after another, near a plan's end and under traffic, and times writes and"
          + " plans.",
      "A write's time runs from when it was due, and a plan's lateness from its seconds.",
      "The factor's cost is the excess over the median of the plans with no fault."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class FailoverBenchmark implements Callable<Integer> {
  /// `catalog` is the catalog's leader, and `planner` the node that runs the plan. A frozen node
  /// closes no connection, as in a power cut. The slow disks come last, because the nodes are
  /// restarted for them.
  enum NodeFault {
    DATA_KILLED,
    DATA_FROZEN,
    CATALOG_KILLED,
    CATALOG_FROZEN,
    PLANNER_KILLED,
    PLANNER_FROZEN,
    DATA_SLOW_DISK,
    CATALOG_SLOW_DISK;

    boolean is(String part) {
      return toString().contains(part);
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  private record Failure(String node, long atNanos) {}

  /// @param endNanos when the node was repaired
  private record Trial(NodeFault fault, Failure failure, long endNanos, Timed plan) {
    double longestWrite(List<Write> writes) {
      return writes.stream()
          .filter(write -> write.savedNanos() >= failure.atNanos && write.dueNanos() <= endNanos)
          .mapToDouble(Write::seconds)
          .max()
          .orElse(0);
    }
  }

  @Mixin private BenchmarkOptions options = new BenchmarkOptions(10_000_000, 8, 24, 100_000);

  @Option(names = "--faults", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<NodeFault> faults = List.of(NodeFault.values());

  @Option(names = "--trials", description = "Of each fault, in a row on one cluster.")
  private int trials = 20;

  @Option(
      names = "--before-end",
      split = ",",
      description = "Seconds from the fault to the plan's time limit. Trials take these in turn.")
  private double[] secondsBeforeEnd = {1, 0.3};

  @Option(names = "--down", description = "The fewest seconds for which a fault lasts.")
  private int downSeconds = 4;

  @Option(names = "--sync", description = "Milliseconds that a slow disk takes for each sync.")
  private int slowSyncMillis = 2_000;

  @Option(
      names = "--round-trip",
      description = "Milliseconds between zones, through relays. 0 for no relays.")
  private int roundTripMillis;

  @Option(names = "--ramp", description = "Seconds in which the traffic reaches its rate.")
  private int rampSeconds = 30;

  @Option(names = "--baselines", description = "Plans with no fault.")
  private int baselineCount = 5;

  private Map<String, HardwareControls> disks = Map.of();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    try (var bench = new BenchmarkCluster(options, options.seed)) {
      bench.ingest();
      if (roundTripMillis > 0) {
        disks = bench.restartFarApart(Duration.ofMillis(roundTripMillis));
      }
      try (LiveTraffic traffic = bench.startTraffic()) {
        warmUp(bench, traffic);
        long baselineNanos = System.nanoTime();
        var baselines = new ArrayList<Timed>();
        for (int i = 0; i < baselineCount; i++) {
          baselines.add(bench.planThroughClient(options.seconds));
        }
        long firstFaultNanos = System.nanoTime();
        List<Trial> done = runTrials(bench, traffic);
        List<Write> writes = traffic.finish();
        for (Timed timed : baselines) {
          bench.verify(timed.plan(), traffic);
        }
        for (Trial trial : done) {
          bench.verify(trial.plan.plan(), traffic);
        }
        print("%s; no write failed, and every plan was verified", options);
        spread("no fault, plan lateness", baselines.stream().mapToDouble(this::lateness));
        spread(
            "no fault, writes",
            writes.stream()
                .filter(it -> it.dueNanos() >= baselineNanos && it.savedNanos() < firstFaultNanos)
                .mapToDouble(Write::seconds));
        double[] factors =
            baselines.stream().mapToDouble(timed -> timed.plan().factor()).sorted().toArray();
        print("no fault, factors: %s", Arrays.toString(factors));
        report(done, writes, factors[factors.length / 2]);
      }
    }
    return 0;
  }

  private void warmUp(BenchmarkCluster bench, LiveTraffic traffic)
      throws IOException, InterruptedException {
    traffic.rampUp(rampSeconds);
    bench.planThroughClient(options.seconds);
  }

  private List<Trial> runTrials(BenchmarkCluster bench, LiveTraffic traffic)
      throws IOException, InterruptedException, ExecutionException {
    var done = new ArrayList<Trial>();
    for (NodeFault fault : faults.stream().sorted().toList()) {
      if (fault.is("slow-disk") && disks.isEmpty()) {
        traffic.setPace(1.0 / rampSeconds / rampSeconds);
        disks = bench.restartOnSlowDisks();
        warmUp(bench, traffic);
      }
      for (int number = 0; number < trials; number++) {
        Trial trial = runTrial(bench, fault, number);
        System.err.println(describe(trial, traffic.saved()));
        done.add(trial);
      }
    }
    return done;
  }

  private Trial runTrial(BenchmarkCluster bench, NodeFault fault, int number)
      throws IOException, InterruptedException, ExecutionException {
    ClusterStatus status = bench.status();
    double beforeEnd = secondsBeforeEnd[number % secondsBeforeEnd.length];
    long delayNanos = (long) (Math.max(0, options.seconds - beforeEnd) * 1e9);
    long dueNanos = System.nanoTime() + delayNanos;
    var failing =
        new FutureTask<>(() -> {
          TimeUnit.NANOSECONDS.sleep(delayNanos / 2);
          String node = fault.is("planner") ? bench.busyPlanner() : victim(fault, status, number);
          return new Failure(node, inflict(bench, fault, node, dueNanos));
        });
    Thread.ofPlatform().daemon().start(failing);
    Timed plan = bench.planThroughClient(options.seconds);
    Failure failure = failing.get();
    Thread.sleep(Duration.ofSeconds(downSeconds).minusNanos(System.nanoTime() - failure.atNanos));
    long endNanos = System.nanoTime();
    disks.values().forEach(HardwareControls::syncAsUsual);
    if (fault.is("frozen")) {
      bench.signalAt(endNanos, "CONT", failure.node);
    }
    bench.startStoppedNodes();
    return new Trial(fault, failure, endNanos, plan);
  }

  /// The data nodes take turns. Those that also plan, or lead the catalog, are left out if others
  /// remain.
  private static String victim(NodeFault fault, ClusterStatus status, int number) {
    String catalogLeader = status.catalog().leader().orElseThrow();
    if (fault.is("catalog")) {
      return catalogLeader;
    }
    List<ClusterStatus.Node> data =
        status.nodes().stream().filter(node -> node.roles().contains("data")).toList();
    List<ClusterStatus.Node> onlyData =
        data.stream()
            .filter(node -> !node.roles().contains("planner") && !node.id().equals(catalogLeader))
            .toList();
    List<ClusterStatus.Node> candidates = onlyData.isEmpty() ? data : onlyData;
    return candidates.get(number % candidates.size()).id();
  }

  /// Returns the moment at which the fault began.
  private long inflict(BenchmarkCluster bench, NodeFault fault, String node, long dueNanos)
      throws IOException, InterruptedException {
    if (!fault.is("slow-disk")) {
      return bench.signalAt(dueNanos, fault.is("frozen") ? "STOP" : "KILL", node);
    }
    TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
    Objects.requireNonNull(disks.get(node)).delaySyncs(Duration.ofMillis(slowSyncMillis));
    return System.nanoTime();
  }

  private void report(List<Trial> done, List<Write> writes, double usualFactor) {
    for (NodeFault fault : faults) {
      List<Trial> own = done.stream().filter(trial -> trial.fault == fault).toList();
      own.forEach(trial -> print("%s", describe(trial, writes)));
      spread(fault + ", longest write", own.stream().mapToDouble(it -> it.longestWrite(writes)));
      spread(fault + ", plan lateness", own.stream().mapToDouble(it -> lateness(it.plan)));
      double[] costs =
          own.stream().mapToDouble(it -> it.plan.plan().factor() - usualFactor).sorted().toArray();
      print(
          "%s, the factor's cost: p50 %.4f, worst %.4f",
          fault, costs[(costs.length - 1) / 2], costs[costs.length - 1]);
    }
  }

  private String describe(Trial trial, List<Write> writes) {
    return String.format(
        Locale.ROOT,
        "  %s, %s at %s: longest write %.3f s, plan %.3f s late, factor %.4f",
        trial.fault,
        trial.failure.node,
        Instant.now().minusNanos(System.nanoTime() - trial.failure.atNanos).truncatedTo(MILLIS),
        trial.longestWrite(writes),
        lateness(trial.plan),
        trial.plan.plan().factor());
  }

  private double lateness(Timed timed) {
    return timed.seconds() - options.seconds;
  }
}
