package depot.lab.benchmark;

import depot.cluster.membership.ClusterStatus;
import depot.lab.benchmark.BenchmarkCluster.Timed;
import depot.lab.benchmark.LiveTraffic.Write;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run failover`: what the death of one machine costs at peak traffic.
@Command(
    name = "failover",
    description = {
      "Kills each node in turn, in mid-plan and under traffic, and times writes and plans.",
      "A write's time runs from when it was due, and a plan's lateness from its seconds."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class FailoverBenchmark implements Callable<Integer> {
  private static final int RAMP_SECONDS = 30;
  private static final double WARMING_SECONDS = 10;

  /// The node stays dead for at least this long, and writes due in that time are counted.
  private static final Duration MIN_DOWNTIME = Duration.ofSeconds(6);

  /// @param partitions those of which the node held a replica
  private record Death(String node, Set<Integer> partitions, long atNanos, Timed plan) {
    DoubleStream writeSeconds(List<Write> writes) {
      return writes.stream()
          .filter(write -> partitions.contains(write.partition()))
          .filter(write -> write.savedNanos() >= atNanos)
          .filter(write -> write.dueNanos() <= atNanos + MIN_DOWNTIME.toNanos())
          .mapToDouble(Write::seconds);
    }
  }

  @Mixin private BenchmarkOptions options = new BenchmarkOptions(10_000_000, 8, 24, 100_000);

  @Option(names = "--kills")
  private int kills = 16;

  @Option(
      names = "--pause",
      description = "Pauses the node instead: as in a power cut, no connection is closed.")
  private boolean pause;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var bench = new BenchmarkCluster(options, options.seed)) {
      bench.ingest();
      try (LiveTraffic traffic = bench.startTraffic()) {
        traffic.rampUp(RAMP_SECONDS);
        bench.planThroughClient(WARMING_SECONDS);
        long baselineNanos = System.nanoTime();
        Timed baseline = bench.planThroughClient(options.seconds);
        long firstKillNanos = System.nanoTime();
        List<Death> deaths = killInTurn(bench);
        List<Write> writes = traffic.finish();
        for (Death death : deaths) {
          bench.verify(death.plan.plan(), traffic);
        }
        System.out.printf("%s; no write failed, and every plan was verified%n", options);
        System.out.printf(
            "plan lateness with no death: %.3f s%n", baseline.seconds() - options.seconds);
        MeasurementPrinter.spread(
            "writes with no death",
            writes.stream()
                .filter(write ->
                    write.dueNanos() >= baselineNanos && write.savedNanos() < firstKillNanos)
                .mapToDouble(Write::seconds));
        report(deaths, writes);
      }
    }
    return 0;
  }

  private List<Death> killInTurn(BenchmarkCluster bench) throws IOException, InterruptedException {
    var random = new SplittableRandom(options.seed);
    var deaths = new ArrayList<Death>();
    for (int kill = 0; kill < kills; kill++) {
      ClusterStatus status = bench.status();
      String node = status.nodes().get(kill % status.nodes().size()).id();
      var killing =
          bench.signalAfter(random.nextDouble() * options.seconds, pause ? "STOP" : "KILL", node);
      Timed plan = bench.planThroughClient(options.seconds);
      long atNanos = killing.join();
      deaths.add(new Death(node, partitionsOf(node, status), atNanos, plan));
      Thread.sleep(MIN_DOWNTIME.minusNanos(System.nanoTime() - atNanos));
      if (pause) {
        bench.signalAfter(0, "CONT", node).join();
      }
      bench.startStoppedNodes();
    }
    return deaths;
  }

  private void report(List<Death> deaths, List<Write> writes) {
    for (Death death : deaths) {
      System.out.printf(
          "  %s: longest write %.3f s, plan %.3f s late%n",
          death.node,
          death.writeSeconds(writes).max().orElse(0),
          death.plan.seconds() - options.seconds);
    }
    MeasurementPrinter.spread(
        "writes to its partitions", deaths.stream().flatMapToDouble(it -> it.writeSeconds(writes)));
    MeasurementPrinter.spread(
        "write stall", deaths.stream().mapToDouble(it -> it.writeSeconds(writes).max().orElse(0)));
    MeasurementPrinter.spread(
        "plan lateness", deaths.stream().mapToDouble(it -> it.plan.seconds() - options.seconds));
  }

  private static Set<Integer> partitionsOf(String node, ClusterStatus status) {
    return status.partitions().stream()
        .filter(group -> group.replicas().stream().anyMatch(copy -> copy.node().equals(node)))
        .flatMap(group -> group.partition().stream())
        .collect(Collectors.toSet());
  }
}
