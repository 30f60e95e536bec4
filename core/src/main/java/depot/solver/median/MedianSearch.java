package depot.solver.median;

import depot.geometry.Points;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.solver.median.PriceAscent.Pace;
import depot.spatial.CellBoxes;
import depot.spatial.CellMoments;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Searches for sites and for prices, on one set of cells.
///
/// The linear programme is solved on coarse cells, then on middling ones, and then on the finest,
/// where its prices are proved. Sites come from rounding it on the middling cells, and from local
/// search. See journal/decisions/least-cost.md.
public final class MedianSearch {
  private static final int COARSE_CELLS_PER_SITE = 10;
  private static final int MIDDLING_CELLS_PER_SITE = 40;
  private static final int MIN_COARSE_CELLS = 150;
  private static final int MIN_MIDDLING_CELLS = 3_000;

  /// The search ends once this many cycles in a row have not narrowed the gap by a hundredth.
  private static final int MAX_IDLE_CYCLES = 12;

  private static final int MAX_LOCAL_PASSES = 60;

  /// A pass of local search that gains less than this share is the last.
  private static final double MIN_LOCAL_GAIN = 3e-6;

  private static final double[] OTHER_CAPS = {0.8, 1.25, 0.5, 2, 0.25, 4};

  private static final int ROUND_ITERATIONS = 20;
  private static final int HASTY_ITERATIONS = 8;
  private static final int MAX_UNHURRIED_CELLS = 30_000;

  /// Short runs at first let the ranges follow the prices.
  private static final Pace FIRST_PACE = new Pace(6, 0.3, 0.1, 0);

  private static final int FIRST_RUNS = 6;
  private static final Pace COARSE_PACE = new Pace(ROUND_ITERATIONS, 0.2, 0.02, 0);
  private static final double FINE_STEP = 0.07;
  private static final double FINE_SOFTNESS = 0.007;

  /// Rounding begins with this penalty, and multiplies it until it reaches 1.
  private static final double FIRST_PENALTY = 0.02;

  private static final double PENALTY_GROWTH = 1.6;
  private static final double HASTY_PENALTY_GROWTH = 3;

  /// The most of the total that a proof gives away for speed.
  private static final double MAX_PROOF_SLACK = 0.005;

  private static final double HASTY_PROOF_SLACK = 0.025;

  /// The best sites so far, and the best prices.
  ///
  /// @param total an estimate of the sites' costs and their sum of weight × distance
  public record Result(Points sites, double total, ProvedPrices prices) {}

  private final MedianProblem problem;
  private final CellBoxes boxes;
  private final DemandCells finest;
  private final Sites fixed;
  private final SitePool pool;
  private final int maxSites;
  private final double targetFactor;
  private final Scheduler scheduler;
  private final ParallelLoop loop;

  private @Nullable Catchments best;
  private ProvedPrices proved;

  /// The share of the time that the last round of iterations took.
  private double roundShare;

  private MedianSearch(
      MedianProblem problem,
      CellMoments cells,
      double targetFactor,
      Scheduler scheduler,
      ParallelLoop loop) {
    this.problem = problem;
    this.boxes = cells.boxes();
    this.finest = DemandCells.of(cells, problem);
    this.fixed = Sites.fixed(problem.fixed());
    this.pool = problem.isAnywhere() ? new CentrePool(problem) : new CandidatePool(problem);
    this.maxSites = problem.atMost(Long.MAX_VALUE);
    this.targetFactor = targetFactor;
    this.scheduler = scheduler;
    this.loop = loop;
    this.proved = new ProvedPrices(finest, new double[finest.size], 0, 1);
  }

  /// It ends with sites and a bound even if the time is over at once.
  ///
  /// @param known new sites to beat, which the problem allows; or none
  /// @param targetFactor it ends once it has proved this
  public static Result run(
      MedianProblem problem,
      CellMoments cells,
      Points known,
      double targetFactor,
      Scheduler scheduler) {
    return scheduler.compute(
        loop -> new MedianSearch(problem, cells, targetFactor, scheduler, loop).run(known));
  }

  private Result run(Points known) {
    int expected =
        problem.atMost(finest.tree.countRuns(problem.sizeForASite(), 1.5 * finest.limit.chord));
    if (!known.isEmpty()) {
      double[] vectors = Sites.fixed(known).vectors();
      offer(
          fixed.concat(
              pool instanceof CandidatePool candidates
                  ? candidates.nearestTo(vectors)
                  : Sites.anywhere(vectors, problem.costs()[0])));
    }
    DemandCells coarse = cellsFor(expected, COARSE_CELLS_PER_SITE, MIN_COARSE_CELLS);
    PriceAscent ascent =
        PriceAscent.begin(
            coarse, fixed, pool.first(coarse), maxSites, expected, problem.isAnywhere());
    for (int run = 0; run < FIRST_RUNS; run++) {
      ascent.run(FIRST_PACE, loop);
    }
    converge(ascent, 3, 8, 0.1, COARSE_PACE);
    int open = (int) Math.ceil(ascent.open());
    // Only the finest cells tell well enough what a site reaches.
    PriceAscent middling =
        ascent.forPlanOn(
            problem.limitsTrips()
                ? finest
                : cellsFor(open, MIDDLING_CELLS_PER_SITE, MIN_MIDDLING_CELLS));
    converge(middling, 2, 2, 0, pace(0, 0));
    double fineRound = roundShare * finest.size / middling.cells.size;
    double sitesEnd = 1 - fineRound * (2 + pool.roundsPerProof(middling.sites.size()));
    converge(middling, 0, 16, (scheduler.progress() + sitesEnd) / 2, pace(0, 0));
    findSites(middling, sitesEnd);
    PriceAscent fine = middling.on(finest);
    double proofShare = fineRound * pool.roundsPerProof(middling.sites.size());
    for (int cycle = 0, idle = 0; idle < MAX_IDLE_CYCLES; cycle++) {
      double began = scheduler.progress();
      double gap = total() - proved.bound();
      converge(fine, 1, 8, 1 - proofShare, pace(cycle, 0));
      double proofBegan = scheduler.progress();
      prove(fine, cycle);
      proofShare = scheduler.progress() - proofBegan;
      if (isGoodEnough() || scheduler.progress() + roundShare + 1.5 * proofShare >= 1) {
        break;
      }
      if (scheduler.progress() + 2 * (scheduler.progress() - began) < 1) {
        if (problem.limitsTrips()) {
          converge(middling, 1, 2, 1, pace(cycle, 0));
        }
        findSites(
            problem.limitsTrips() ? middling : fine.on(middling.cells),
            (1 + scheduler.progress()) / 2);
      }
      idle = total() - proved.bound() > 0.99 * gap ? idle + 1 : 0;
    }
    return new Result(points(), total(), proved);
  }

  /// Later cycles take smaller steps, and come nearer to the exact programme.
  private static Pace pace(int cycle, double penalty) {
    return new Pace(
        ROUND_ITERATIONS,
        FINE_STEP / Math.sqrt(1 + cycle),
        FINE_SOFTNESS / Math.min(1_000, (1.0 + cycle) * (1 + cycle)),
        penalty);
  }

  private DemandCells cellsFor(int sites, int perSite, int least) {
    int count = Math.max(least, perSite * (sites + fixed.size()));
    return 3L * count > 2L * finest.size ? finest : finest.merged(count);
  }

  /// Runs rounds of iterations, each with new sites, while another fits in a share of the time.
  private void converge(PriceAscent ascent, int least, int most, double until, Pace pace) {
    for (int round = 0;
        round < most && (round < least || scheduler.progress() + roundShare < until);
        round++) {
      double began = scheduler.progress();
      if (ascent.hasRun()) {
        pool.renew(ascent, loop);
      }
      run(ascent, pace);
      roundShare = scheduler.progress() - began;
    }
  }

  private void run(PriceAscent ascent, Pace pace) {
    ascent.run(
        isLate(ascent.cells)
            ? new Pace(HASTY_ITERATIONS, 2 * pace.priceStep(), pace.softness(), pace.penalty())
            : pace,
        loop);
  }

  /// Work on few cells is never worth cutting short.
  private boolean isLate(DemandCells cells) {
    return cells.size > MAX_UNHURRIED_CELLS && scheduler.isOver();
  }

  private void prove(PriceAscent fine, int cycle) {
    double total = total();
    double wanted = Math.abs(total - proved.bound()) / (4 + cycle);
    ProvedPrices found =
        pool.prove(
            fine,
            () ->
                isLate(finest)
                    ? HASTY_PROOF_SLACK * total
                    : Math.min(wanted, MAX_PROOF_SLACK * total),
            loop);
    proved = found.bound() > proved.bound() ? found : proved;
  }

  /// Rounds the openings by making fractions dearer step by step, and then searches locally.
  private void findSites(PriceAscent solved, double until) {
    Sites working =
        solved.sites.select(IntStream.range(fixed.size(), solved.sites.size()).toArray());
    PriceAscent dive = solved.forPlanOn(solved.cells);
    int least = fixed.size() == 0 ? 1 : 0;
    int count =
        Math.clamp(
            (long) (dive.open() + 0.25 + 0.5 * loop.random().nextDouble()),
            least,
            Math.min(maxSites, working.size()));
    if (best != null) {
      Arrays.setAll(
          dive.openings,
          site -> dive.openings[site] * (site < fixed.size() ? 1 : 2 * loop.random().nextDouble()));
    }
    dive.openExactly(count);
    double half = (scheduler.progress() + until) / 2;
    for (double penalty = FIRST_PENALTY; penalty < 1 && count > 0; ) {
      run(dive, pace(0, penalty));
      dive.replaceSites(
          IntStream.range(fixed.size(), dive.sites.size())
              .filter(site -> dive.openings[site] > 0)
              .toArray(),
          working.select(new int[0]));
      penalty *= scheduler.progress() < half ? PENALTY_GROWTH : HASTY_PENALTY_GROWTH;
    }
    int[] chosen =
        IntStream.range(0, dive.sites.size())
            .boxed()
            .sorted(
                Comparator.comparingDouble(site -> site < fixed.size() ? -9 : -dive.openings[site]))
            .limit(fixed.size() + count)
            .mapToInt(site -> site)
            .toArray();
    Catchments found = new Catchments(dive.cells, dive.sites.select(chosen), loop);
    offer(
        improved(
                found,
                finest.size < MIN_MIDDLING_CELLS ? working.concat(pool.first(finest)) : working,
                until)
            .open);
  }

  private Catchments improved(Catchments start, Sites working, double until) {
    Catchments now = recentred(start, 4);
    for (int pass = 0;
        pass < MAX_LOCAL_PASSES && (pass < 2 || scheduler.progress() < until);
        pass++) {
      Catchments next = moved(now, working, now.radius);
      // Which cells are left out changes with the sites, so other prices for that may lead further.
      for (int i = 0; i < OTHER_CAPS.length && next.total >= now.total && triesOtherCaps(); i++) {
        next = moved(now, working, OTHER_CAPS[i] * now.radius);
      }
      if (now.total - next.total <= MIN_LOCAL_GAIN * now.withoutFines) {
        return next.total < now.total ? next : now;
      }
      now = next;
    }
    return now;
  }

  private Catchments moved(Catchments now, Sites working, double cap) {
    Sites moved = Interchange.pass(now, working, fixed.size(), maxSites, cap, loop);
    return recentred(new Catchments(now.cells, moved, loop), 3);
  }

  private boolean triesOtherCaps() {
    return problem.leftOut() > 0 && finest.size < MIN_MIDDLING_CELLS;
  }

  private Catchments recentred(Catchments start, int steps) {
    Catchments now = start;
    for (int step = 0; step < steps && problem.isAnywhere(); step++) {
      Catchments next = now.recentred(fixed.size(), loop);
      if (next.total > now.total) {
        break;
      }
      now = next;
    }
    return now;
  }

  private void offer(Sites open) {
    int steps = finest.size < MIN_MIDDLING_CELLS ? 40 : 2;
    Catchments found = recentred(new Catchments(finest, open, loop), steps);
    best = best == null || found.total < best.total ? found : best;
  }

  private double total() {
    return best == null ? Double.POSITIVE_INFINITY : best.withoutFines;
  }

  private boolean isGoodEnough() {
    return best != null && best.total <= targetFactor * proved.bound();
  }

  /// The new sites. One that stands on a candidate or a place has its very coordinates.
  private Points points() {
    Sites open = Objects.requireNonNull(best).open;
    int[] added = IntStream.range(fixed.size(), open.size()).toArray();
    if (!problem.isAnywhere()) {
      return problem
          .candidates()
          .select(Arrays.stream(open.select(added).candidates()).sorted().toArray());
    }
    var coordinates = new double[2 * open.size()];
    for (int site : added) {
      finest.space.locate(open.vectors(), 3 * site, coordinates, 2 * site);
    }
    for (int cell = 0; cell < finest.size; cell++) {
      if (best.distances[cell] == 0) {
        System.arraycopy(
            boxes.corners(), CellBoxes.STRIDE * cell, coordinates, 2 * best.nearest[cell], 2);
      }
    }
    return new Points(finest.space, coordinates).select(added);
  }
}
