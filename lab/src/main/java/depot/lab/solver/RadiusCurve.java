package depot.lab.solver;

import depot.plan.Siting;
import depot.query.DropSource;
import depot.search.Deadline;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// Runs the search for sites alone. The time includes fetching the fine net, and all audits.
@Command(
    name = "radius",
    description = "Prints the true radius at 0, 10, 30, 50, 70, 90 and 100%% of the time allowed.",
    mixinStandardHelpOptions = true)
public final class RadiusCurve implements Runnable {
  @Mixin private SearchBenchmarkOptions options;

  // Gains figures for sites at drops. Off, because sites anywhere are the default, and better:
  // 0.1237 against 0.136 in the 4-cube. Turn it on after changing that search. See
  // journal/decisions/sites-at-drops.md.
  @Option(names = "--at-drops")
  private boolean atDrops;

  @Option(names = "--lag-millis", defaultValue = "0", description = "Added to every audit.")
  private int lagMillis;

  @Override
  public void run() {
    for (String workload : options.workloads) {
      DropSource drops = options.dropsOf(workload);
      for (int k : options.ks) {
        var problem = new Problem(drops.space(), k, atDrops ? Siting.AT_DROPS : Siting.ANYWHERE);
        for (double seconds : options.timeLimits) {
          String curve = curve(new SolverHarness(drops, problem, lagMillis), seconds);
          System.out.printf("%s, k %s, %s s: %s%n", workload, k, seconds, curve);
        }
      }
    }
  }

  private String curve(SolverHarness harness, double seconds) {
    var radiusByShare = new TreeMap<Double, Double>();
    radiusByShare.put(0.0, harness.start().radius());
    Deadline deadline = Deadline.after(seconds, System::nanoTime);
    harness.search(
        new Scheduler(options.threads, deadline, options.seed++),
        layout -> radiusByShare.put(deadline.fraction(), layout.radius()));
    String radii =
        DoubleStream.of(0, 0.1, 0.3, 0.5, 0.7, 0.9, 1)
            .mapToObj(share -> radiusByShare.headMap(share, true).sequencedValues().getLast())
            .map("%.5g"::formatted)
            .collect(Collectors.joining(" "));
    return "%s; took %.2f s".formatted(radii, deadline.secondsElapsed());
  }
}
