package depot.lab.benchmark;

import depot.cli.common.ClusterOptions;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.PlanClient;
import depot.cluster.membership.ClusterStatus;
import depot.cluster.rpc.Timeouts;
import depot.formats.PlanFiles;
import depot.plan.Plan;
import depot.search.Deadline;
import depot.workload.TrafficGenerator;
import depot.workload.Workload;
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
  private static final int MAX_REFUSALS_IN_A_ROW = 3;

  /// How long the batches that are under way at the end may take. `settle` sends the rest again.
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration MAX_OUTAGE = Duration.ofMinutes(4);

  /// Beyond its seconds. The cluster promises a plan or a refusal well before that.
  private static final Duration MAX_PLAN_DELAY = Duration.ofSeconds(30);

  @ParentCommand private FleetCommand fleet = new FleetCommand();

  @Mixin private ClusterOptions nodes = new ClusterOptions();

  @Option(names = "--traffic", description = "Drops a second.")
  private double dropsPerSecond = 463;

  @Option(names = "--ramp", description = "Seconds in which the traffic reaches its rate, untimed.")
  private int rampSeconds;

  @Option(names = "--pause", description = "Seconds before each plan.")
  private double pauseSeconds = 1;

  @Parameters(
      paramLabel = "PLAN",
      description = {
        "Seconds, for a fresh plan; 10:partial allows a partial one, 1:warm is warm, and 60:cover=99.9%% adds a field.",
        "10:again asks until it has a plan. 'status' times the status, and 'at:T' waits for the Unix time T."
      })
  private List<String> plans = List.of("0", "10");

  @Override
  public Integer call() throws IOException, InterruptedException {
    long seed = new Random().nextLong(Long.MAX_VALUE);
    Workload workload = fleet.drops().workload();
    try (var reader = nodes.connect(MAX_PLAN_DELAY);
        var writer = nodes.connect(MAX_OUTAGE);
        TrafficLog log = fleet.openLog(seed, writer)) {
      var newPlaces = new NewPlaceTraffic(log, workload, workload.k(), seed);
      try (var traffic =
          new LiveTraffic(List.of(log), new TrafficGenerator(workload, dropsPerSecond, seed))) {
        traffic.rampUp(rampSeconds);
        long startNanos = System.nanoTime();
        boolean answered = askAll(reader, workload.k(), newPlaces);
        long endNanos = System.nanoTime();
        int unsaved = traffic.drain(DRAIN_TIMEOUT);
        print(traffic, startNanos, endNanos, unsaved);
        return answered ? 0 : 1;
      }
    }
  }

  /// Returns false if it gave up, since the rest could teach nothing.
  private boolean askAll(ClusterConnection cluster, int k, NewPlaceTraffic newPlaces)
      throws IOException, InterruptedException {
    int refusals = 0;
    for (String plan : plans) {
      if (plan.startsWith("at:")) {
        // The pause before the next plan ends then.
        long dueMillis = (long) (1e3 * (Double.parseDouble(plan.substring(3)) - pauseSeconds));
        Thread.sleep(Math.max(0, dueMillis - System.currentTimeMillis()));
      } else if (plan.equals("status")) {
        timeStatus(cluster);
      } else {
        Thread.sleep((long) (pauseSeconds * 1e3));
        var _ = newPlaces.duringPlan(secondsOf(plan));
        Deadline patience = Timeouts.after(plan.endsWith(":again") ? MAX_OUTAGE : Duration.ZERO);
        boolean answered = ask(cluster, k, plan);
        while (!answered && !patience.passed()) {
          Thread.sleep(Duration.ofSeconds(3));
          answered = ask(cluster, k, plan);
        }
        refusals = answered ? 0 : refusals + 1;
        if (refusals == MAX_REFUSALS_IN_A_ROW || (!answered && plan.endsWith(":again"))) {
          return false;
        }
      }
    }
    return true;
  }

  private static void timeStatus(ClusterConnection cluster) {
    long startNanos = System.nanoTime();
    try {
      ClusterStatus status = ClusterStatus.fetch(cluster);
      System.out.printf(
          Locale.ROOT,
          "status: %s in %.2f s, %,d drops %s%n",
          status.state(),
          (System.nanoTime() - startNanos) / 1e9,
          status.drops(),
          status.problems().stream().limit(2).toList());
    } catch (IOException failure) {
      System.out.println("status: " + failure.getMessage());
    }
  }

  /// Returns whether it got a plan.
  private boolean ask(ClusterConnection cluster, int k, String asked) throws IOException {
    double seconds = secondsOf(asked);
    var question =
        new HashMap<String, Object>(
            Map.of(
                "k",
                k,
                "seconds",
                seconds,
                "fresh",
                !asked.endsWith(":warm"),
                "allowPartial",
                asked.endsWith(":partial")));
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
            .withTimeout(MAX_PLAN_DELAY.plusSeconds((long) seconds))
            .retryingOnly(_ -> false);
    System.out.printf(
        "%s %s: ", LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.SECONDS), asked);
    long askedMillis = System.currentTimeMillis();
    long startNanos = System.nanoTime();
    try {
      byte[] answer = cluster.send(request).body();
      double waited = (System.nanoTime() - startNanos) / 1e9;
      Plan plan =
          new PlanClient(cluster).get(JsonMapper.shared().readTree(answer).required("id").asLong());
      Files.writeString(fleet.askedFile(plan), Long.toString(askedMillis));
      PlanFiles.write(plan, fleet.record.resolve("plan-" + plan.id()));
      print(plan, waited);
      return true;
    } catch (IOException refusal) {
      System.out.printf(
          Locale.ROOT,
          "refused after %.2f s: %s%n",
          (System.nanoTime() - startNanos) / 1e9,
          refusal.getMessage());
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

  /// A batch's wait counts from when it was due.
  private static void print(LiveTraffic traffic, long startNanos, long endNanos, int unsaved) {
    List<LiveTraffic.Write> writes = traffic.saved();
    long drops =
        writes.stream()
            .filter(write -> write.savedNanos() >= startNanos && write.savedNanos() < endNanos)
            .mapToLong(write -> traffic.batch(write).drops().size())
            .sum();
    System.out.printf(
        "%.0f drops a second were saved, and %d batches were not%n",
        drops * 1e9 / (endNanos - startNanos), unsaved);
    long[] millis =
        writes.stream()
            .filter(write -> write.dueNanos() >= startNanos)
            .mapToLong(write -> (write.savedNanos() - write.dueNanos()) / 1_000_000)
            .sorted()
            .toArray();
    if (millis.length > 0) {
      System.out.printf(
          "%d batches: median %d ms, p99 %d ms, worst %d ms%n",
          millis.length,
          millis[millis.length / 2],
          millis[millis.length * 99 / 100],
          millis[millis.length - 1]);
    }
  }
}
