package depot.lab.benchmark;

import depot.cli.common.ClusterOptions;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.cluster.membership.ClusterStatus;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.Timeouts;
import depot.formats.PlanFiles;
import depot.plan.Plan;
import depot.search.Deadline;
import depot.workload.TrafficGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;
import tools.jackson.databind.json.JsonMapper;

/// `lab/run fleet plans`.
@Command(
    name = "plans",
    description = "Asks for plans while small batches arrive, and records both.",
    mixinStandardHelpOptions = true)
final class FleetPlansCommand implements Callable<Integer> {
  /// What one run of this command sent and was told. The times of all runs must be of one clock.
  ///
  /// @param askedNanos by the id of the plan
  record TrafficRecord(
      long trafficSeed,
      List<LiveTraffic.Write> writes,
      List<NewPlaceTraffic.SavedBatch> newPlaces,
      Map<Long, Long> askedNanos) {
    static final String ENDING = ".trafficRecord";
  }

  /// Longer than any outage. A batch that is given up may be saved all the same, and no later plan
  /// could then be verified from the seed.
  private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration MAX_OUTAGE = Duration.ofMinutes(4);

  @ParentCommand private FleetCommand fleet = new FleetCommand();

  @Mixin private ClusterOptions nodes = new ClusterOptions();

  @Option(names = "--traffic", description = "Drops a second.")
  private double dropsPerSecond = 463;

  @Option(names = "--pause", description = "Seconds before each plan.")
  private double pauseSeconds = 1;

  @Parameters(
      paramLabel = "PLAN",
      description = {
        "Seconds, for a fresh plan; 10:partial allows a partial one, 1:warm is warm, and 60:cover=99.9%% adds a field.",
        "10:again asks until it has a plan. 'status' times the status, and 'at:T' waits for the Unix time T."
      })
  private List<String> plans = List.of("0", "10");

  private final Map<Long, Long> askedNanos = new HashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    long seed = new Random().nextLong();

    try (var reader = nodes.connect();
        var writer = nodes.connect(WRITE_TIMEOUT);
        var traffic =
            new LiveTraffic(
                List.of(new PartitionClient(writer)),
                new TrafficGenerator(fleet.workload(), dropsPerSecond, seed))) {
      var _ = new PartitionClient(reader).shape();
      // A connection that has never reached a node gives up early.
      var _ = new PartitionClient(writer).shape();
      var newPlaces =
          new NewPlaceTraffic(
              new PartitionClient(writer), fleet.workload(), fleet.workload().k(), seed);
      var events = new ArrayList<CompletableFuture<Void>>();
      for (String plan : plans) {
        if (plan.startsWith("at:")) {
          // The pause before the next plan ends then.
          long dueMillis = (long) (1e3 * (Double.parseDouble(plan.substring(3)) - pauseSeconds));
          Thread.sleep(Math.max(0, dueMillis - System.currentTimeMillis()));
        } else if (plan.equals("status")) {
          timeStatus(reader);
        } else {
          Thread.sleep((long) (pauseSeconds * 1e3));
          events.add(newPlaces.duringPlan(secondsOf(plan)));
          Deadline patience = Timeouts.after(plan.endsWith(":again") ? MAX_OUTAGE : Duration.ZERO);
          while (!ask(reader, plan) && !patience.passed()) {
            Thread.sleep(Duration.ofSeconds(1));
          }
        }
      }
      try {
        events.forEach(CompletableFuture::join);
      } catch (CompletionException failure) {
        System.out.println("a new place was not saved: " + failure.getCause());
      }
      try {
        var _ = traffic.finish();
      } catch (IOException failure) {
        System.out.println(failure.getMessage() + ": " + failure.getCause());
      }
      print(traffic.saved());
      Files.write(
          Files.createDirectories(fleet.record)
              .resolve("%x".formatted(seed) + TrafficRecord.ENDING),
          JsonCodec.encode(
              new TrafficRecord(seed, traffic.saved(), newPlaces.saved(), askedNanos)));
    }
    return 0;
  }

  private static void timeStatus(ClusterConnection cluster) {
    long startNanos = System.nanoTime();
    String state;
    try {
      state = ClusterStatus.fetch(cluster).state();
    } catch (IOException failure) {
      state = failure.toString();
    }
    System.out.printf(
        Locale.ROOT, "status: %s in %.2f s%n", state, (System.nanoTime() - startNanos) / 1e9);
  }

  /// Returns whether it got a plan.
  private boolean ask(ClusterConnection cluster, String asked) {
    double seconds = secondsOf(asked);
    var question =
        new HashMap<String, Object>(
            Map.of(
                "k", fleet.workload().k(),
                "seconds", seconds,
                "fresh", !asked.endsWith(":warm"),
                "allowPartial", asked.endsWith(":partial")));
    Stream.of(asked.split(":", -1))
        .map(word -> word.split("=", 2))
        .filter(field -> field.length == 2)
        .forEach(field -> question.put(field[0], field[1]));
    ApiRequest request =
        ApiRequest.of(
                "POST",
                "/v1/plans",
                "application/json",
                JsonMapper.shared().writeValueAsBytes(question))
            .withHeader("Idempotency-Key", UUID.randomUUID().toString())
            .withTimeout(Duration.ofMinutes(5).plusSeconds((long) seconds))
            .retryingOnly(_ -> false);
    System.out.printf(
        "%s %s: ", LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.SECONDS), asked);
    long startNanos = System.nanoTime();
    try {
      byte[] answer = cluster.send(request).body();
      double waited = (System.nanoTime() - startNanos) / 1e9;
      Plan plan =
          new PlanClient(cluster).get(JsonMapper.shared().readTree(answer).required("id").asLong());
      PlanFiles.write(plan, fleet.record.resolve("plan-" + plan.id()));
      askedNanos.put(plan.id(), startNanos);
      print(plan, waited);
      return true;
    } catch (IOException failure) {
      // The run goes on, since no later plan could be verified without its record of the traffic.
      System.out.printf(
          Locale.ROOT,
          "refused after %.2f s: %s%n",
          (System.nanoTime() - startNanos) / 1e9,
          failure instanceof ClusterException refusal ? refusal.problem() : failure);
      return false;
    }
  }

  private static double secondsOf(String asked) {
    return Double.parseDouble(asked.split(":", -1)[0]);
  }

  private static void print(Plan plan, double waited) {
    var steps = new ArrayList<String>();
    for (Plan.Step step : plan.steps()) {
      steps.add(
          step.seconds() == 0 && step.bytesMoved() == 0
              ? step.name()
              : String.format(
                  Locale.ROOT,
                  "%s %.2f s %.1f MB",
                  step.name(),
                  step.seconds(),
                  step.bytesMoved() / 1e6));
    }
    System.out.printf(
        Locale.ROOT,
        "plan %d in %.2f s, %.5g / %.5g = %.4f, missing %s; %s%n",
        plan.id(),
        waited,
        plan.radius(),
        plan.lowerBound(),
        plan.factor(),
        plan.missing(),
        String.join(", ", steps));
  }

  private static void print(List<LiveTraffic.Write> writes) {
    long[] millis =
        writes.stream()
            .mapToLong(write -> (write.savedNanos() - write.dueNanos()) / 1_000_000)
            .sorted()
            .toArray();
    if (millis.length > 0) {
      System.out.printf(
          "%d batches saved: median %d ms, p99 %d ms, worst %d ms%n",
          millis.length,
          millis[millis.length / 2],
          millis[millis.length * 99 / 100],
          millis[millis.length - 1]);
    }
  }
}
