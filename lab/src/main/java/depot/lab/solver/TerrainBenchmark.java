package depot.lab.solver;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.index.PlaceCursor;
import depot.index.Segment;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.DropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.verify.VerificationResult;
import depot.verify.Verifier;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// Whole plans on distributions that the search was not tuned to.
@Command(
    name = "shapes",
    description = "Plans and verifies on terrains ('all' names every one), a line for each plan.",
    mixinStandardHelpOptions = true)
public final class TerrainBenchmark implements Runnable {
  @Mixin private SearchBenchmarkOptions options;

  // Gains figures for sites at drops. Off, because sites anywhere are the default, and better:
  // 0.1237 against 0.136 in the 4-cube. Turn it on after changing that search. See
  // journal/decisions/sites-at-drops.md.
  @Option(names = "--at-drops", description = "Also plans with sites at drops.")
  private boolean atDrops;

  // Gains a comparison of the two kinds of question. Off, because it adds a plan for each, at a
  // cost that was not measured. Turn it on after changing the search for the fewest sites. See
  // journal/decisions/fewest-sites.md.
  @Option(names = "--fewest", description = "Also asks for the fewest sites at each plan's radius.")
  private boolean fewest;

  @Override
  public void run() {
    for (String name : names()) {
      List<PartitionSnapshot> holdings = options.holdingsOf(name);
      for (int k : options.ks) {
        for (double seconds : options.timeLimits) {
          String label = "%s, k %s, %s s".formatted(name, k, seconds);
          double radius = plan(label, holdings, k, 0, seconds, Siting.ANYWHERE).radius();
          if (atDrops) {
            plan(label + ", at drops", holdings, k, 0, seconds, Siting.AT_DROPS);
          }
          if (fewest && radius > 0) {
            plan(label + ", fewest", holdings, 0, radius, seconds, Siting.ANYWHERE);
          }
        }
      }
    }
  }

  private List<String> names() {
    return options.workloads.equals(List.of("all"))
        ? Arrays.stream(Terrain.values())
            .map(terrain -> terrain.name().toLowerCase(Locale.ROOT).replace('_', '-'))
            .toList()
        : options.workloads;
  }

  private Plan plan(
      String label,
      List<PartitionSnapshot> holdings,
      int k,
      double radius,
      double seconds,
      Siting siting) {
    var question =
        (radius > 0 ? Question.fewestSites(radius) : Question.sites(k))
            .withSeconds(seconds)
            .withSiting(siting)
            .withFresh(true)
            .withThreads(options.threads);
    DropSource drops = SearchBenchmarkOptions.dropsOf(holdings);
    var deadline = Deadline.after(seconds, System::nanoTime);
    PlanOutcome outcome =
        new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), options.seed++)
            .answer(question, deadline, null, _ -> {});
    double took = deadline.secondsElapsed();
    if (!(outcome instanceof PlanOutcome.Issued(Plan plan))) {
      throw new IllegalStateException("%s: %s".formatted(label, outcome));
    }
    System.out.printf(Locale.ROOT, "%s: %.2f s, %s", label, took, figures(plan));
    VerificationResult verdict = verify(plan, holdings, drops);
    System.out.printf(
        Locale.ROOT,
        ", %s in %.1f s%n",
        verdict.accepted() ? "verified" : "REJECTED " + verdict.faults(),
        deadline.secondsElapsed() - took);
    return plan;
  }

  private static String figures(Plan plan) {
    return plan.question().kind() == Question.Kind.FEWEST
        ? "%s sites, at least %s".formatted(plan.sites().size(), plan.leastSites())
        : String.format(
            Locale.ROOT, "%.5g / %.5g = %.3f", plan.radius(), plan.lowerBound(), plan.factor());
  }

  private VerificationResult verify(Plan plan, List<PartitionSnapshot> holdings, DropSource drops) {
    var verifier = new Verifier(plan);
    holdings.parallelStream()
        .forEach(holding -> holding.segments().forEach(part -> show(verifier, holding, part)));
    return verifier.finish(drops.partitions(), options.threads);
  }

  private static void show(Verifier verifier, PartitionSnapshot holding, Segment segment) {
    var points = new Points.Builder(segment.space());
    LongStream.Builder counts = LongStream.builder();
    for (PlaceCursor places = segment.places(); places.next(); ) {
      points.add(places.coordinates(), places.offset());
      counts.add(places.count());
    }
    verifier.accept(holding.partition(), new Drops(points.build(), counts.build().toArray(), null));
  }
}
