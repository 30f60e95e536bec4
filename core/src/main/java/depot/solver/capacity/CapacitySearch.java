package depot.solver.capacity;

import depot.geometry.Points;
import depot.search.Solution;
import depot.search.cells.CellBalls;
import depot.search.cells.Openings;
import depot.search.cells.Openings.Opening;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.ReportSchedule;
import depot.search.schedule.Scheduler;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Finds sites that can serve counted cells within their capacities. It counts a cell on a rim in
/// part, so only a [BottleneckAssignment] tells the radius of what it returns.
public final class CapacitySearch {
  /// The share of a run that cools; the rest freezes.
  private static final double COOLING_SHARE = 0.55;

  /// A run leaves the rest of its time to the assignment, or half of that if it has few rounds.
  public static final double ANNEALING_SHARE = 0.8;

  /// Sites that are good already begin this far into the cooling.
  private static final double WARM_PROGRESS = 0.8;

  /// A shorter run leaves towns without depots, and is worse than none.
  public static final int MIN_ROUNDS = 200;

  /// One in so many sites should be kept for the gaps that annealing leaves.
  public static final int SITES_PER_SPARE = 150;

  /// Each step of freezing begins with an audit.
  private static final int FREEZING_STEPS = 16;

  private static final int STEPS_WITH_RELOCATION = 4;

  /// Once the time is over.
  private static final int STEPS_PER_LATE_AUDIT = 3;

  private static final int MAX_RETRIES = 3;
  private static final int STEPS_PER_REFINEMENT = FREEZING_STEPS / 4;
  private static final double CELL_GROWTH_PER_REFINEMENT = 1.15;

  private static final int MAX_SITES_SCATTERED = 3;

  /// @param cells finer where that matters for these sites
  /// @param chord an estimate of their radius
  /// @param isFull whether the run had time for [#MIN_ROUNDS]
  public record Result(Points sites, CellBalls cells, double chord, boolean isFull) {}

  /// The time of a run or a stage.
  ///
  /// @param planned what it takes if that allows its share of [#MIN_ROUNDS]
  /// @param limit what it may take to get those
  private record Time(Scheduler planned, Scheduler limit) {
    Time share(double share) {
      return new Time(planned.share(share), limit.share(share));
    }
  }

  private final CapacityProblem problem;
  private final CellBalls cells;

  /// Every run has the same seed from its scheduler, so this tells them apart.
  private int runs;

  private Consumer<Solution> observer = _ -> {};
  private @Nullable Scheduler overtime;

  public CapacitySearch(CapacityProblem problem, CellBalls cells) {
    this.problem = problem;
    this.cells = cells;
  }

  /// The first run may take this span to get its [#MIN_ROUNDS].
  public void allowFirstRun(Scheduler longer) {
    overtime = longer;
  }

  /// The observer will get the sites of a run now and then.
  public void reportEstimatesTo(Consumer<Solution> estimates) {
    observer = estimates;
  }

  /// Some sites, and more up to a count. Those go where the nearest site has too much to serve.
  public Points filledUp(Points sites, int count, SplittableRandom random) {
    Points all = problem.fixed().concat(sites);
    var tree = new KdTree(Vectors.of(all));
    int[] nearest =
        IntStream.range(0, cells.size())
            .map(cell -> 1 + tree.nearest(cells.centre(cell), 0))
            .toArray();
    var demands = new double[1 + all.size()];
    IntStream.range(0, cells.size())
        .forEach(cell -> demands[nearest[cell]] += (double) cells.weight(cell));
    var sums = new double[cells.size()];
    for (int cell = 0; cell < sums.length; cell++) {
      double over = Math.max(0.01, 1 - problem.capacities().greatest() / demands[nearest[cell]]);
      sums[cell] = (cell == 0 ? 0 : sums[cell - 1]) + over * cells.weight(cell);
    }
    var filled = new Points.Builder(problem.space()).addAll(sites);
    int missing = count - sites.size();
    for (int site = 0; site < missing; site++) {
      int found =
          Arrays.binarySearch(sums, (site + random.nextDouble()) / missing * sums[sums.length - 1]);
      problem.places().addNearest(cells, found < 0 ? -found - 1 : found, filled);
    }
    return filled.build();
  }

  /// Some sites, changed until they hold the weight: it adds sites of the greatest capacity up to a
  /// count, and then puts such in place of the smallest.
  public Points withRoom(Points sites, int count) {
    Openings openings = problem.openings();
    List<Opening> taken = openings.takeFor(sites);
    long lacking =
        taken.stream()
            .mapToLong(Opening::capacity)
            .reduce(
                problem.capacities().beyondFixed(problem.allowance().needed()),
                (left, own) -> Math.max(0, left - own));
    if (lacking > 0) {
      taken.sort(Comparator.comparingLong(Opening::capacity));
      var greatest = new GreatestOpenings(problem, openings);
      for (int replaced = 0; lacking > 0; ) {
        boolean adds = taken.size() < count;
        if (!adds) {
          lacking += taken.get(replaced).capacity();
          openings.release(taken.get(replaced));
        }
        Opening next =
            greatest.takeNear(
                adds
                    ? cells.centre(taken.size() % cells.size())
                    : CellBalls.vectorOf(taken.get(replaced).place(), 0));
        lacking -= next.capacity();
        if (adds) {
          taken.add(next);
        } else {
          taken.set(replaced++, next);
        }
      }
    }
    return Openings.placesOf(taken, problem.space());
  }

  /// So many of some sites, at random.
  public static Points someOf(Points sites, int count, SplittableRandom random) {
    return count <= 0
        ? Points.of(sites.space())
        : sites.select(random.ints(0, sites.size()).distinct().limit(count).toArray());
  }

  /// With few sites, cooling alone seldom changes how many serve each town.
  public static Points withoutAFew(Points sites, SplittableRandom random) {
    return someOf(sites, sites.size() - random.nextInt(MAX_SITES_SCATTERED + 1), random);
  }

  /// One run of annealing. It ends after some rounds, or in time for an assignment.
  ///
  /// @param chord a guess at the radius, above 0
  /// @param warm whether the sites are good already
  public Result anneal(Points start, double chord, boolean warm, int rounds, Scheduler scheduler) {
    return run(
        new SupplyAnnealer(problem, cells, start, chord),
        warm ? WARM_PROGRESS : 0,
        rounds,
        scheduler,
        _ -> {});
  }

  /// The same, but the number of sites changes, so that the radius ends near the chord.
  public Result annealForRadius(Points start, double chord, int rounds, Scheduler scheduler) {
    var annealer = new SupplyAnnealer(problem, cells, start, chord);
    return run(annealer, 0, rounds, scheduler, loop -> annealer.steerCount(chord, loop));
  }

  /// @param first if not, it begins by closing the gaps that the last freezing left
  private void freeze(
      SupplyAnnealer annealer, boolean first, int rounds, Time time, ParallelLoop loop) {
    for (int step = first ? 0 : STEPS_WITH_RELOCATION;
        step < FREEZING_STEPS && !time.limit.isOver();
        step++) {
      if (first && step % STEPS_PER_REFINEMENT == 1) {
        annealer.refine(CELL_GROWTH_PER_REFINEMENT, loop);
      }
      if (step == STEPS_WITH_RELOCATION) {
        annealer.closeGaps(1 + (double) step / FREEZING_STEPS, time.limit.share(0.5), loop);
      }
      if (!time.planned.isOver() || step % STEPS_PER_LATE_AUDIT == 0) {
        annealer.auditRims();
      }
      int done = step;
      stage(
          (1 - COOLING_SHARE) / FREEZING_STEPS,
          rounds,
          time.share(1.0 / (FREEZING_STEPS - step)),
          progress -> annealer.round(1 + (done + progress) / FREEZING_STEPS, loop));
      report(annealer);
    }
  }

  private void report(SupplyAnnealer annealer) {
    observer.accept(new Solution(annealer.sites(), problem.space().toDistance(annealer.radius())));
  }

  /// A share of a run's rounds.
  private static void stage(double share, int rounds, Time time, DoubleConsumer round) {
    for (int done = 0;
        !time.limit.isOver()
            && (done < share * MIN_ROUNDS || (done < share * rounds && !time.planned.isOver()));
        done++) {
      double planned = Math.max(done / (share * rounds), time.planned.progress());
      round.accept(Math.max(time.limit.progress(), Math.min(done / (share * MIN_ROUNDS), planned)));
    }
  }

  private Result run(
      SupplyAnnealer annealer,
      double from,
      int rounds,
      Scheduler scheduler,
      Consumer<ParallelLoop> afterRound) {
    if (annealer.isEmpty()) {
      return new Result(annealer.sites(), cells, annealer.radius(), true);
    }
    Scheduler longest = runs++ == 0 && overtime != null ? overtime : scheduler;
    var time = new Time(scheduler.share(ANNEALING_SHARE), longest.share((1 + ANNEALING_SHARE) / 2));
    var reports = new ReportSchedule(scheduler);
    return scheduler.compute(loop -> {
      var _ = loop.random().longs(runs).sum();
      stage(
          COOLING_SHARE,
          rounds,
          time.share(COOLING_SHARE),
          progress -> {
            annealer.round(from + (1 - from) * progress, loop);
            afterRound.accept(loop);
            reports.ifDue(() -> report(annealer));
          });
      freeze(annealer, true, rounds, time, loop);
      for (int retry = 0;
          retry < (time.planned.isOver() ? 1 : MAX_RETRIES)
              && !time.limit.isOver()
              && annealer.hasGaps(annealer.sites().size() / SITES_PER_SPARE);
          retry++) {
        freeze(annealer, false, MIN_ROUNDS, time, loop);
      }
      return new Result(
          annealer.sites(), annealer.cells(), annealer.radius(), annealer.rounds() >= MIN_ROUNDS);
    });
  }
}
