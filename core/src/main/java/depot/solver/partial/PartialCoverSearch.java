package depot.solver.partial;

import depot.search.cells.Allowance;
import java.util.Arrays;
import depot.search.cells.CellBalls;
import depot.search.cells.CellRefiner;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.DoubleConsumer;
import depot.search.IntList;
import java.util.stream.IntStream;
import depot.spatial.KdTree;
import depot.search.schedule.ParallelLoop;
import depot.geometry.Points;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import depot.search.Solution;
import java.util.function.Supplier;
import depot.search.Tune;
import depot.spatial.Vectors;
/// Finds sites that cover enough of some counted cells. It knows the drops only as those cells, so
/// whatever it returns has yet to be audited.
public final class PartialCoverSearch {
  /// The share of a run that cools; the rest freezes.
  private static final double COOLING_SHARE = Tune.d("cool", 0.7);

  /// Sites that are good already begin this far into the cooling.
  private static final double WARM_PROGRESS = 0.7;

  /// How often the cells on the sites' rims are split while freezing, and how many that adds.
  private static final int REFINEMENTS = (int) Tune.d("refs", 3);

  private static final double CELL_GROWTH_PER_REFINEMENT = Tune.d("refg", 1.3);

  /// With fewer sites for each thread, the threads cool copies of their own.
  private static final int MIN_SITES_PER_THREAD = 24;

  private final Problem problem;
  private final Allowance allowance;
  private final CellRefiner refiner;
  private final CellBalls cells;
  private final AllowedPlaces places;

  /// @param problem its k is not used
  public PartialCoverSearch(Problem problem, Allowance allowance, CellRefiner refiner, CellBalls cells) {
    this.problem = problem;
    this.allowance = allowance;
    this.refiner = refiner;
    this.cells = cells;
    this.places = AllowedPlaces.of(problem.siting(), cells, refiner);
  }

  /// At most `count` allowed sites: the most useful of some given ones, and then greedy ones.
  public Solution resized(Points given, int count, ParallelLoop loop) {
    Points kept = places.snap(given.size() > count ? busiest(given, count) : given);
    Points sites = kept.size() == count
        ? kept
        : kept.concat(new GreedyCover(cells, places, problem.withFixed(kept), loop).forCount(count - kept.size(), allowance)); return new Solution(sites, estimateRadius(sites, loop));
  }

  /// Few sites that bring a further weight within a radius, or as much of it as they can.
  public Points additions(Points sites, long weight, double radius, ParallelLoop loop) {
    return new GreedyCover(cells, places, problem.withFixed(sites), loop).forWeight(weight, problem.space().toChord(radius));
  }

  /// About the radius of some new sites, with the fixed depots.
  private double estimateRadius(Points sites, ParallelLoop loop) {
    double[] chords = cells.chordsTo(problem.withFixed(sites), loop);
    return problem.space().toDistance(allowance.quantile(cells, cell -> chords[cell]));
  }

  /// One run of annealing, with its estimate of the radius. It ends after some rounds or with its
  /// time, whichever is sooner.
  ///
  /// @param start at most `count` sites, with a radius above 0
  /// @param warm whether they are good already
  public Solution anneal(Solution start, int count, boolean warm, int rounds, Scheduler scheduler) {
    return scheduler.compute(loop -> {
      double[] toFixed = cells.chordsTo(problem.fixed(), loop);
      var all = new Points.Builder(problem.space()).addAll(start.sites());
      while (all.size() < count) {
        places.addNearest(cells, loop.random().nextInt(cells.size()), all);
      }
      double chord = problem.space().toChord(start.radius());
      Supplier<CoverAnnealer> fresh = () -> new CoverAnnealer(cells, toFixed, places, allowance, all.build(), chord);
      int copies = count < MIN_SITES_PER_THREAD * scheduler.threads() ? scheduler.threads() : 1;
      CoverAnnealer best = cooled(fresh, copies, warm ? WARM_PROGRESS : 0, COOLING_SHARE * rounds, scheduler.share(COOLING_SHARE));
      if (Tune.LOG) System.err.println("cooled " + best.radius());
      for (int stage = 0; stage < REFINEMENTS && !scheduler.isOver(); stage++) {
        CellBalls finer = refiner.alongRims(best.cells(), problem.withFixed(best.sites()), best.radius(), allowance.stake(), CELL_GROWTH_PER_REFINEMENT, loop);
        best.refineTo(finer, finer.chordsTo(problem.fixed(), loop));
        int done = stage;
        repeat((1 - COOLING_SHARE) * rounds / REFINEMENTS, scheduler.share(1.0 / (REFINEMENTS - stage)),
            progress -> best.freeze((done + progress) / REFINEMENTS, loop));
        if (Tune.LOG) System.err.println("frozen " + best.radius() + " cells " + finer.size());
      }
      return new Solution(best.sites(), problem.space().toDistance(best.radius()));
    });
  }

  private static CoverAnnealer cooled(Supplier<CoverAnnealer> fresh, int copies, double from, double rounds, Scheduler scheduler) {
    var cooled = new ConcurrentLinkedQueue<CoverAnnealer>();
    scheduler.runPortfolio(copies, (own, loop) -> {
      CoverAnnealer annealer = fresh.get();
      repeat(rounds, own, progress -> annealer.cool(from + (1 - from) * progress, loop));
      cooled.add(annealer);
    });
    return Collections.min(cooled, Comparator.comparingDouble(CoverAnnealer::radius));
  }

  private static void repeat(double rounds, Scheduler scheduler, DoubleConsumer round) {
    int done = 0;
    for (; done < rounds && !scheduler.isOver(); done++) {
      round.accept(Math.max(done / rounds, scheduler.progress()));
    }
    if (Tune.LOG) System.err.println("rounds " + done);
  }

  private Points busiest(Points sites, int count) {
    var tree = new KdTree(Vectors.of(sites));
    var served = new double[sites.size()];
    for (int cell = 0; cell < cells.size(); cell++) {
      served[tree.nearest(cells.centre(cell), 0)] += Math.min((double) cells.weight(cell), allowance.stake() / count);
    }
    var order = new IntList();
    IntStream.range(0, sites.size()).forEach(order::add);
    order.sortBy(site -> served[site]);
    return sites.select(Arrays.copyOfRange(order.toArray(), sites.size() - count, sites.size()));
  }
}
