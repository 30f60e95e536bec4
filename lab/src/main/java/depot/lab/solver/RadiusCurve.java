package depot.lab.solver;

import depot.plan.Drops;
import depot.search.Deadline;
import depot.search.Effort;
import depot.search.Problem;
import depot.search.Siting;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// Runs the search for sites alone. The time includes fetching the fine net, and all audits.
@Command(
    name = "radius",
    description = "Prints the true radius at 0, 10, 30, 50, 70, 90 and 100%% of the time allowed.",
    mixinStandardHelpOptions = true)
public final class RadiusCurve implements Runnable {
  @Parameters(defaultValue = "courier", description = "Workloads, or terrains such as heavy-tail.")
  private List<String> workloads;

  @Option(names = "--points", defaultValue = "10000000")
  private int points;

  @Option(names = "-k", split = ",", defaultValue = "2000")
  private List<Integer> ks;

  @Option(names = "--seconds", split = ",", defaultValue = "1,10")
  private List<Double> waits;

  @Option(names = "--threads", defaultValue = "8")
  private int threads;

  @Option(names = "--seed", defaultValue = "1")
  private long seed;

  @Option(names = "--at-drops")
  private boolean atDrops;

  @Option(names = "--lag-millis", defaultValue = "0", description = "Added to every audit.")
  private int lagMillis;

  @Override
  public void run() {
    for (String workload : workloads) {
      Drops drops = Terrain.dropsOf(workload, points, seed, ks.getFirst());
      for (int k : ks) {
        var problem = new Problem(drops.space(), k, atDrops ? Siting.AT_DROPS : Siting.ANYWHERE);
        for (double seconds : waits) {
          String curve = curve(new Arena(drops, problem, lagMillis), seconds);
          System.out.printf("%s, k %s, %s s: %s%n", workload, k, seconds, curve);
        }
      }
    }
  }

  private String curve(Arena arena, double seconds) {
    var radiusByShare = new TreeMap<Double, Double>();
    radiusByShare.put(0.0, arena.start().radius());
    Deadline deadline = Deadline.after(seconds, System::nanoTime);
    arena.search(
        new Effort(threads, deadline, seed++),
        layout -> radiusByShare.put(deadline.fraction(), layout.radius()));
    String radii =
        DoubleStream.of(0, 0.1, 0.3, 0.5, 0.7, 0.9, 1)
            .mapToObj(share -> radiusByShare.headMap(share, true).sequencedValues().getLast())
            .map("%.5g"::formatted)
            .collect(Collectors.joining(" "));
    return "%s; took %.2f s".formatted(radii, deadline.secondsElapsed());
  }
}
