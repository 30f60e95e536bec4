package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.print;
import static depot.lab.benchmark.MeasurementPrinter.spread;

import depot.cli.local.ClusterFile;
import depot.cli.local.NodeProcesses;
import depot.cluster.membership.ClusterStatus;
import depot.lab.benchmark.LiveTraffic.Write;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `lab/run restart`: how soon writes resume after a restart beside a dead node.
@Command(
    name = "restart",
    description = {
      "Under traffic, kills or freezes one node, and some seconds later kills and starts a peer.",
      "The time runs from when the peer's port opens until the last of their common partitions has"
          + " saved a new write. The first node stays dead until then."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class RestartBenchmark implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(10);
  private static final Duration WRITES_POLL = Duration.ofMillis(500);
  private static final Duration GIVE_UP = Duration.ofSeconds(20);

  @Mixin private BenchmarkOptions options = new BenchmarkOptions(1_000_000, 5, 5, 5_000);

  @Option(names = "--trials", description = "In a row on one cluster. Every second one freezes.")
  private int trials = 20;

  @Option(names = "--dead", description = "Seconds from the first node's death to the restart.")
  private double deadSeconds = 3;

  @Option(names = "--ramp", description = "Seconds in which the traffic reaches its rate.")
  private int rampSeconds = 10;

  @Option(names = "--rest", description = "Seconds between trials, with no group moving.")
  private int restSeconds = 10;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var bench = new BenchmarkCluster(options, options.seed)) {
      bench.ingest();
      try (LiveTraffic traffic = bench.startTraffic()) {
        traffic.rampUp(rampSeconds);
        var times = new ArrayList<Double>();
        for (int number = 0; number < trials; number++) {
          times.add(runTrial(bench, traffic, number));
        }
        traffic.finish();
        bench.verify(bench.planThroughClient(1).plan(), traffic);
        print("%s; no write failed, and a last plan was verified", options);
        spread("writes resumed", times.stream().mapToDouble(Double::doubleValue));
      }
    }
    return 0;
  }

  /// Infinite if writes had to wait for the dead node.
  private double runTrial(BenchmarkCluster bench, LiveTraffic traffic, int number)
      throws IOException, InterruptedException {
    ClusterStatus status = awaitRest(bench);
    List<ClusterStatus.Copy> replicas =
        status.partitions().get(number / 2 % options.partitions).replicas();
    String dead = replicas.get(number % replicas.size()).node();
    String restarted = replicas.get((number + 1) % replicas.size()).node();
    List<Integer> common =
        status.groupsOf(dead).stream()
            .filter(status.groupsOf(restarted)::contains)
            .flatMap(group -> group.partition().stream())
            .toList();
    boolean freeze = number % 2 == 1;

    long diedNanos = bench.signalAt(System.nanoTime(), freeze ? "STOP" : "KILL", dead);
    bench.signalAt(diedNanos + (long) (deadSeconds * 1e9), "KILL", restarted);
    long upNanos = start(bench.clusterFile(), restarted);
    OptionalLong resumedNanos = awaitWrites(traffic, common, upNanos);
    if (resumedNanos.isEmpty()) {
      print("  still stalled: %s", bench.status().problems());
    }
    if (freeze) {
      bench.signalAt(System.nanoTime(), "CONT", dead);
    }
    bench.startStoppedNodes();

    double seconds =
        resumedNanos.isPresent()
            ? (resumedNanos.getAsLong() - upNanos) / 1e9
            : Double.POSITIVE_INFINITY;
    print(
        "  %s %s%s, %s restarted: %d partitions resumed after %.3f s",
        dead,
        freeze ? "frozen" : "killed",
        status.catalog().leader().orElseThrow().equals(dead) ? " (the catalog's leader)" : "",
        restarted,
        common.size(),
        seconds);
    return seconds;
  }

  /// Nodes that have just started are still compiling, and a group that is moving is never fenced.
  private ClusterStatus awaitRest(BenchmarkCluster bench) throws IOException, InterruptedException {
    ClusterStatus status;
    do {
      Thread.sleep(Duration.ofSeconds(restSeconds));
      status = bench.status();
    } while (!status.groups().allMatch(group -> group.state().equals("healthy")));
    return status;
  }

  /// Returns the moment at which the node's port opened.
  private static long start(ClusterFile cluster, String id)
      throws IOException, InterruptedException {
    ClusterFile.Entry node =
        cluster.nodes().stream().filter(entry -> entry.id().equals(id)).findFirst().orElseThrow();
    URI url = URI.create(node.url());
    while (NodeProcesses.running(cluster).containsKey(id) || isListening(url)) {
      Thread.sleep(POLL);
    }
    Process process = NodeProcesses.start(node);
    while (!isListening(url)) {
      if (process.waitFor(POLL) && process.exitValue() != 0) {
        throw new IOException("%s did not start: see %s".formatted(id, node.log()));
      }
    }
    return System.nanoTime();
  }

  private static boolean isListening(URI url) {
    try (var _ = new Socket(url.getHost(), url.getPort())) {
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  /// The moment by which each of the partitions had saved a write since `upNanos`.
  private static OptionalLong awaitWrites(
      LiveTraffic traffic, List<Integer> partitions, long upNanos) throws InterruptedException {
    while (System.nanoTime() - upNanos < GIVE_UP.toNanos()) {
      Thread.sleep(WRITES_POLL);
      Map<Integer, Long> firstSaved =
          traffic.saved().stream()
              .filter(write -> write.savedNanos() > upNanos)
              .collect(Collectors.toMap(Write::partition, Write::savedNanos, Math::min));
      if (firstSaved.keySet().containsAll(partitions)) {
        return partitions.stream().mapToLong(firstSaved::get).max();
      }
    }
    return OptionalLong.empty();
  }
}
