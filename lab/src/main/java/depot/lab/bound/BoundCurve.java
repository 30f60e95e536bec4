package depot.lab.bound;

import depot.bound.BoundSearch;
import depot.bound.Witnesses;
import depot.cut.Cut;
import depot.cut.HoleFetcher;
import depot.cut.NetCache;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.index.PlaceCursor;
import depot.index.Segment;
import depot.lab.solver.SearchBenchmarkOptions;
import depot.plan.Certificate;
import depot.plan.Siting;
import depot.query.DropSource;
import depot.query.NetQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.search.HoleSource;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import depot.search.workingset.NetSizes;
import depot.search.workingset.WorkingSet;
import depot.solver.greedy.FarthestFirst;
import depot.verify.CertificateCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// Runs the search for bounds alone, and has `depot verify`'s check confirm what it ends with.
@Command(
    name = "bound",
    description = "Prints the lower bound against time, for standard workloads or terrains.",
    mixinStandardHelpOptions = true)
public final class BoundCurve implements Runnable {
  private static final int DROPS_PER_CHUNK = 1 << 16;

  @Mixin private SearchBenchmarkOptions options;

  // Gains the bound of a warm plan: starting from earlier rows proved 35.275 km against 35.222.
  // Off, so that each search stands alone. Turn it on to imitate successive nights. See
  // journal/decisions/warm-plans.md.
  @Option(names = "--warm", description = "Starts each search from the one before.")
  private boolean warm;

  // Gains a baseline. Off, because the bound is weaker: 32.87 km against 34.28 in 2 s on dense
  // drops. Turn it on to see what discs add. See journal/decisions/finding-discs.md.
  @Option(names = "--no-discs", description = "Weighs drops alone.")
  private boolean noDiscs;

  /// As on a planner, searches after the first find the nets and the bitmap remembered.
  private NetCache cache = new NetCache();

  private List<PartitionSnapshot> partitions = List.of();

  @Override
  public void run() {
    for (String workload : options.workloads) {
      partitions = options.holdingsOf(workload);
      cache = new NetCache();
      DropSource drops = SearchBenchmarkOptions.dropsOf(partitions);
      Deadline clock = Deadline.after(600, System::nanoTime);
      var cut = new Cut(drops, drops.pin(clock), clock, 600);
      for (int k : options.ks) {
        var problem = new Problem(drops.space(), k, Siting.ANYWHERE);
        Points net = new NetFetcher(cut).fetch(0, NetSizes.coarse(k)).points();
        Points picks = FarthestFirst.traverse(net, k + 1);
        Points sites = picks.select(IntStream.range(0, Math.min(k, picks.size())).toArray());
        double radius = cut.audit(sites, 0).radius();
        Certificate start = Witnesses.of(picks, k);
        for (double seconds : options.timeLimits) {
          System.out.printf("%s, k %s, %s s: %.6g", workload, k, seconds, start.lowerBound());
          Certificate best = search(problem, start, radius, cut, seconds);
          start = warm ? best : start;
        }
      }
    }
  }

  private Certificate search(
      Problem problem, Certificate start, double radius, Cut cut, double seconds) {
    var found = new ArrayList<>(List.of(start));
    Deadline deadline = Deadline.after(seconds, System::nanoTime);
    double[] shown = {0};
    BoundSearch.improve(
        problem,
        start,
        () -> radius,
        new WorkingSet(
            problem.space(),
            new NetFetcher(cut, cache, NetQuery.MAX_CELLS),
            noDiscs
                ? HoleSource.NONE
                : new HoleFetcher(cut, cache, Runtime.getRuntime().maxMemory())),
        new Scheduler(options.threads, deadline, options.seed++),
        better -> {
          found.set(0, better);
          if (deadline.secondsElapsed() > 1.5 * shown[0]) {
            shown[0] = deadline.secondsElapsed();
            System.out.printf(", %.6g at %.2f", better.lowerBound(), shown[0]);
          }
        });
    double took = deadline.secondsElapsed();
    Certificate best = found.getFirst();
    var check = new CertificateCheck(best, problem.k(), Siting.ANYWHERE, null);
    if (!best.discs().isEmpty()) {
      partitions.parallelStream()
          .flatMap(it -> it.segments().stream())
          .forEach(segment -> feed(segment, check));
    }
    String verdict = check.objections(options.threads).stream().findFirst().orElse("confirmed");
    System.out.printf(
        "; ends with %.6g at %.2f, %s rows, %s discs, %s in %.1f s%n",
        best.lowerBound(),
        took,
        best.rows().size(),
        best.discs().count(),
        verdict,
        deadline.secondsElapsed() - took);
    return best;
  }

  private static void feed(Segment segment, CertificateCheck check) {
    var drops = new Points.Builder(segment.space());
    for (PlaceCursor places = segment.places(); places.next(); ) {
      if (drops.add(places.coordinates(), places.offset()).size() == DROPS_PER_CHUNK) {
        check.accept(drops.build());
        drops.clear();
      }
    }
    check.accept(drops.build());
  }
}
