package depot.lab.plans;

import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.plan.Siting;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.DropSource;
import depot.search.Deadline;
import depot.workload.Workload;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// Plans in one process, to show what the planner achieves without a network.
@Command(
    name = "curve",
    description = "Prints the factor against time for a workload, planned in one process.",
    mixinStandardHelpOptions = true)
public final class FactorCurve implements Runnable {
  @Parameters(defaultValue = "courier")
  private String workload;

  @Option(names = "--points", defaultValue = "100000000")
  private long points;

  @Option(names = "--partitions", defaultValue = "96")
  private int partitions;

  @Option(names = "--seed", defaultValue = "1")
  private long seed;

  @Option(names = "-k", defaultValue = "2000")
  private int k;

  @Option(
      names = "--seconds",
      split = ",",
      defaultValue = "0,1,10",
      description = "One fresh plan for each.")
  private List<Double> waits;

  @Option(names = "--epsilon", defaultValue = "0.1")
  private double epsilon;

  @Option(names = "--threads", defaultValue = "0")
  private int threads;

  // Gains figures for sites at drops. Off, because sites anywhere are the default, and better:
  // 0.1237 against 0.136 in the 4-cube. Turn it on after changing that search. See
  // journal/decisions/sites-at-drops.md.
  @Option(names = "--at-drops")
  private boolean atDrops;

  // Gains figures for the classic algorithm. Off, because it was five times slower on a map, and
  // gives only a bound. Turn it on to repeat the comparison in journal/decisions/rounds.md.
  @Option(names = "--one-round")
  private boolean oneRound;

  // Gains the course of a search; there is nothing to measure. Off, to keep the table short. Turn
  // it on to see where a search stalls. No journal entry covers it.
  @Option(names = "--progress", description = "Prints every improvement.")
  private boolean showProgress;

  @Override
  public void run() {
    DropSource drops = GeneratedDrops.drops(Workload.named(workload, points, partitions, seed, k));
    for (double seconds : waits) {
      var question =
          Question.of(k, seconds)
              .withEpsilon(epsilon)
              .withSiting(atDrops ? Siting.AT_DROPS : Siting.ANYWHERE)
              .withFresh(true)
              .withOneRound(oneRound)
              .withThreads(threads);
      var deadline = Deadline.after(seconds, System::nanoTime);
      PlanOutcome outcome =
          new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), seed++)
              .answer(question, deadline, null, this::show);
      System.out.printf(
          "asked %s s, took %.3f s: %s%n",
          seconds,
          deadline.secondsElapsed(),
          outcome instanceof PlanOutcome.Issued(Plan plan) ? describe(plan) : outcome);
    }
  }

  private void show(PlanProgress progress) {
    if (showProgress) {
      System.out.printf(
          "  %7.3f s  radius %.6g  bound %.6g  factor %.4f%n",
          progress.seconds(), progress.radius(), progress.lowerBound(), progress.factor());
    }
  }

  private static String describe(Plan plan) {
    String steps =
        plan.steps().stream()
            .map(step -> "%s %.3f".formatted(step.name(), step.seconds()))
            .collect(Collectors.joining(", "));
    return "radius %.6g, bound %.6g (%s rows), factor %.4f (%s)"
        .formatted(
            plan.radius(),
            plan.lowerBound(),
            plan.certificate().rows().size(),
            plan.factor(),
            steps);
  }
}
