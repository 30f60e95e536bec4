package depot.lab.benchmark;

import depot.lab.benchmark.BenchmarkCluster.Timed;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `lab/run reach`: the factor that plans of several lengths and kinds reach on one fresh cluster.
@Command(
    name = "reach",
    description =
        "Asks a fresh cluster for a series of plans, verifies them, and prints a line for each.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class FactorBenchmark implements Callable<Integer> {
  @Mixin private BenchmarkOptions options = new BenchmarkOptions(100_000_000, 16, 96, 1);

  @Option(names = "--threads", description = "The planner's threads.")
  private int threads = 16;

  // Gains a breakdown of the time; there is nothing to measure. Off, to keep the table short. Turn
  // it on to trace a slow plan. No journal entry covers it.
  @Option(names = "--steps", description = "Also prints where each plan's time went.")
  private boolean showSteps;

  @Parameters(
      paramLabel = "PLAN",
      description = {
        "Seconds, for a fresh plan with sites anywhere; or with a suffix:",
        "10:drops has sites at drops, 80:two has two threads, 10:kill loses a data node midway,",
        "and 1:warm first ingests one more day, then starts from the last plan.",
        "30:pause asks nothing for that long."
      })
  private List<String> plans = List.of("1", "10", "60");

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var bench = new BenchmarkCluster(options, options.seed)) {
      bench.ingest();
      try (LiveTraffic traffic = bench.startTraffic()) {
        var answers = new ArrayList<Timed>();
        var asked = new ArrayList<String>();
        for (String plan : plans) {
          double seconds = Double.parseDouble(plan.split(":", -1)[0]);
          String kind = plan.replaceFirst("[^:]*:?", "");
          if (kind.equals("pause")) {
            Thread.sleep((long) (1e3 * seconds));
          } else {
            asked.add(plan);
            answers.add(ask(bench, seconds, kind));
          }
        }
        for (int i = 0; i < asked.size(); i++) {
          long startNanos = System.nanoTime();
          bench.verify(answers.get(i).plan(), traffic);
          print(asked.get(i), answers.get(i), (System.nanoTime() - startNanos) / 1e9);
        }
      }
    }
    return 0;
  }

  private Timed ask(BenchmarkCluster bench, double seconds, String kind)
      throws IOException, InterruptedException {
    switch (kind) {
      case "warm" -> bench.ingestOneMoreDay();
      case "kill" -> {
        var _ =
            bench.signalAfter(seconds / 2, "KILL", MainBenchmark.busiestDataNode(bench.status()));
      }
      case "", "drops", "two" -> {}
      default -> throw new IllegalArgumentException("no plan is of the kind '%s'".formatted(kind));
    }
    Siting siting = kind.equals("drops") ? Siting.AT_DROPS : Siting.ANYWHERE;
    return bench.measure(
        Question.of(options.k, seconds)
            .withSiting(siting)
            .withFresh(!kind.equals("warm"))
            .withThreads(kind.equals("two") ? 2 : threads));
  }

  private void print(String asked, Timed timed, double verifySeconds) {
    Plan plan = timed.plan();
    Plan.Movement movement = plan.movement();
    System.out.printf(
        Locale.ROOT,
        "%s %s: %.2f s, %.5g / %.5g = %.4f%s, verified in %.0f s%s%n",
        options.workload,
        asked,
        timed.seconds(),
        plan.radius(),
        plan.lowerBound(),
        plan.factor(),
        movement == null ? "" : ", " + movement.moved() + " moved",
        verifySeconds,
        showSteps ? steps(plan) : "");
  }

  static String steps(Plan plan) {
    return plan.steps().stream()
        .map(step -> String.format(Locale.ROOT, "%s %.2f", step.name(), step.seconds()))
        .collect(Collectors.joining(", ", " (", ")"));
  }
}
