package depot.bound.boxes;

import depot.geometry.Space;
import depot.plan.Question;
import depot.plan.Siting;
import depot.search.IntList;
import depot.search.Problem;
import depot.search.cells.Allowance;
import depot.search.cells.CellBalls;
import depot.search.cells.CellRefiner;
import depot.search.cells.SiteCapacities;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.spatial.CellBoxes;
import depot.spatial.Slack;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Searches for [BoxWeights] that prove a great radius for k sites, or many sites for a radius.
///
/// Each row is a small box inside one counted cell, with little more demand than its weight needs,
/// since a ball counts all of a box that it touches. See journal/decisions/partial-cover.md.
public final class BoxBoundSearch {
  private static final double FIRST_STEP = 0.3;
  private static final double LAST_STEP = 0.02;
  private static final int STEPS_PER_SWEEP = 6;

  /// How finely a sweep divides the centres, as a share of the radius.
  private static final double FIRST_RESOLUTION = 0.03;

  private static final double LAST_RESOLUTION = 0.004;

  /// A ball joins the pool if it is too heavy by this share of the step.
  private static final double REPORTED_EXCESS_PER_STEP = 0.05;

  /// The drops that are left out typically take about this share of k from the total weight.
  private static final double LEFT_OUT_WEIGHT_PER_SITE = 0.2;

  /// At the price of the dearest drops, those that must be covered would weigh over k.
  private static final double NEEDED_WEIGHT_PER_SITE = 1.5;

  /// A row's box holds this many times the demand that its weight needs, so that it can grow.
  private static final double DEMAND_HEADROOM = 1.5;

  private static final int REFINEMENTS = 3;
  private static final double PROGRESS_PER_REFINEMENT = 0.08;

  private static final int MIN_ROUNDS_PER_REFINEMENT = 4;
  private static final double MAX_PROGRESS_TO_REFINE = 0.7;
  private static final double ROW_GROWTH_PER_REFINEMENT = 1.5;

  /// A row loses its own reach from the bound, and about this share of its cell's, as it stands for
  /// all of that.
  private static final double CELL_REACH_SHARE = 0.3;

  /// The loss of n parts falls with √n, so parts should go with this power of the loss.
  private static final double PARTS_EXPONENT = 0.67;

  /// With fewer cells, none is forgotten, and sweeps can afford to be finer.
  private static final int FEW_CELLS = 2_000;

  private static final double LAST_RESOLUTION_FOR_FEW_CELLS = 4e-5;

  /// A refinement forgets a cell whose row is below this share of both its cap and the mean weight.
  private static final double NEGLIGIBLE_SHARE = 0.3;

  /// The radius that k sites need falls with about this power of k.
  private static final double RADIUS_EXPONENT = 0.5;

  private static final int MAX_HALVINGS = 12;
  private static final double ANY_RADIUS_PRECISION = 1.1;
  private static final double RESOLUTION_TO_PROVE_AGAIN = 0.002;
  private static final List<Double> RADII_TO_PROVE_AGAIN = List.of(1.0, 0.99, 0.95, 0.8);

  private final Problem problem;
  private final Space space;
  private final Allowance allowance;
  private final CellRefiner refiner;
  private final CellBalls cells;
  private final int maxRows;
  private final Consumer<BoxWeights> found;
  private @Nullable Pricing pricing;

  /// @param cells those that may get a price
  private record Pricing(SiteCapacities capacities, CellBalls cells) {}

  /// @param problem where the number of sites is sought, its k is a guess at that
  /// @param found gets every result, good or not
  public BoxBoundSearch(
      Problem problem,
      Allowance allowance,
      CellRefiner refiner,
      CellBalls cells,
      int maxRows,
      Consumer<BoxWeights> found) {
    this.maxRows = maxRows;
    this.problem = problem;
    this.space = problem.space();
    this.allowance = allowance;
    this.refiner = refiner;
    this.cells = cells;
    this.found = found;
  }

  /// Makes it a search for depots that have capacities.
  ///
  /// @param priced the cells that may get a price
  public BoxBoundSearch withPrices(SiteCapacities capacities, CellBalls priced) {
    pricing = new Pricing(capacities, priced);
    return this;
  }

  /// Among candidates, proves the radius within which too few drops have any candidate or depot.
  public void proveOutOfReach(ParallelLoop loop) {
    if (problem.siting() instanceof Siting.Among among) {
      double[] chords = cells.chordsTo(problem.withFixed(among.candidates()), loop);
      Arrays.setAll(chords, cell -> Math.max(0, chords[cell] - cells.reach(cell)));
      double chord =
          allowance.quantile(cells, cell -> chords[cell]) * (1 - 4 * Slack.CHECKABLE)
              - 40 * space.embeddingError();
      if (chord > 0) {
        double radius = space.toDistance(chord);
        CellBoxes far = cells.boxes().filter(cell -> chords[cell] > touchingChord(radius));
        found.accept(untouched(far, radius));
      }
    }
  }

  /// No ball touches the boxes, so any weights or prices will do.
  private BoxWeights untouched(CellBoxes far, double radius) {
    double perWeight = 2.0 * Question.MAX_SITES;
    if (pricing == null) {
      return BoxWeights.of(
          far,
          Arrays.stream(far.weights()).mapToDouble(it -> perWeight * it).toArray(),
          radius,
          allowance.uncovered(),
          null);
    }
    long capacity = pricing.capacities.greatest();
    var prices = new double[far.size()];
    Arrays.fill(prices, perWeight * capacity);
    return BoxWeights.of(
        far.filter(_ -> false),
        new double[0],
        radius,
        allowance.uncovered(),
        new PricedDemand(far, prices, capacity, 0));
  }

  /// Proves some radius above 0 for k sites, if the k heaviest cells are not enough. Each cell
  /// weighs as its drops do, up to the weight of the next heaviest.
  public void proveAnyRadius(double radius, ParallelLoop loop) {
    double[] toFixed = cells.chordsTo(problem.fixed(), loop);
    double proved = 0;
    double failed = radius;
    for (int trial = 1;
        proved == 0 ? trial <= MAX_HALVINGS : failed > ANY_RADIUS_PRECISION * proved;
        trial++) {
      double tried =
          proved == 0 ? Math.scalb(radius, -trial * trial) : Math.sqrt(proved) * Math.sqrt(failed);
      IntPredicate served = nearFixed(cells, toFixed, tried);
      double[] demands =
          IntStream.range(0, cells.size())
              .mapToDouble(cell -> served.test(cell) ? 0 : (double) cells.weight(cell))
              .toArray();
      double[] sorted = Arrays.stream(demands).filter(demand -> demand > 0).sorted().toArray();
      double full = sorted.length == 0 ? 1 : sorted[Math.max(0, sorted.length - 1 - problem.k())];
      double[] weights = Arrays.stream(demands).map(demand -> Math.min(1, demand / full)).toArray();
      if (prove(cells, weights, tried, FIRST_RESOLUTION, loop).sites() > problem.k()) {
        proved = tried;
      } else {
        failed = tried;
      }
    }
  }

  /// Proves what it can, at their own radius, with weights that were found for other drops.
  public void proveAgain(BoxWeights earlier, ParallelLoop loop) {
    var rows = new CellBalls(refiner.source().recount(earlier.boxes()));
    var _ =
        prove(rows, scaled(earlier, rows, 1), earlier.radius(), RESOLUTION_TO_PROVE_AGAIN, loop);
  }

  /// The same, and then at smaller radii until they beat k sites.
  public void proveAgainForK(BoxWeights earlier, ParallelLoop loop) {
    var rows = new CellBalls(refiner.source().recount(earlier.boxes()));
    double sites =
        BoxWeights.of(rows.boxes(), scaled(earlier, rows, 1), 0, allowance.uncovered(), null)
            .sites();
    for (double share : RADII_TO_PROVE_AGAIN) {
      double scale = problem.k() / sites * (1 + Slack.CHECKABLE + (1 - share) / 2);
      if (sites == 0
          || prove(
                      rows,
                      scaled(earlier, rows, scale),
                      share * earlier.radius(),
                      RESOLUTION_TO_PROVE_AGAIN,
                      loop)
                  .sites()
              > problem.k()) {
        return;
      }
    }
  }

  private static double[] scaled(BoxWeights earlier, CellBalls rows, double scale) {
    return IntStream.of(rows.boxes().parents())
        .mapToDouble(row -> scale * earlier.weights()[row])
        .toArray();
  }

  /// One run, which raises the radius while the weights beat k sites. It ends after some rounds or
  /// with its time, whichever is sooner.
  ///
  /// @param ceiling a radius that k sites reach
  public void raiseRadius(
      double start, DoubleSupplier ceiling, int rounds, Scheduler scheduler, ParallelLoop loop) {
    run(start, new RadiusSteering(ceiling)::next, rounds, scheduler, loop);
  }

  /// The same at one radius, for as many sites as it can.
  public void raiseSites(double radius, int rounds, Scheduler scheduler, ParallelLoop loop) {
    run(radius, BoxWeights::radius, rounds, scheduler, loop);
  }

  private void run(
      double start,
      ToDoubleFunction<BoxWeights> nextRadius,
      int rounds,
      Scheduler scheduler,
      ParallelLoop loop) {
    double radius = start;
    CellBalls parents = cells;
    double price =
        problem.k()
            * (LEFT_OUT_WEIGHT_PER_SITE / (allowance.uncovered() + 1)
                + NEEDED_WEIGHT_PER_SITE / allowance.needed());
    double[] even = evenWeights(radius, price, loop);
    PriceProgramme prices =
        pricing == null
            ? null
            : new PriceProgramme(pricing.cells, pricing.capacities, problem, allowance.uncovered());
    var programme =
        new BoxProgramme(
            rowsFor(parents, even, price),
            even,
            allowance.uncovered(),
            price,
            !(problem.siting() instanceof Siting.Among),
            prices,
            loop);
    double[] toFixed = programme.rows().chordsTo(problem.fixed(), loop);
    double lastResolution = hasFewCells() ? LAST_RESOLUTION_FOR_FEW_CELLS : LAST_RESOLUTION;
    int refinements = 0;
    double pooledChord = 0;
    for (int round = 0; round < rounds && !scheduler.isOver(); round++) {
      double progress = Math.max((double) round / rounds, scheduler.progress());
      double step = FIRST_STEP * StrictMath.pow(LAST_STEP / FIRST_STEP, progress * progress);
      double resolution =
          FIRST_RESOLUTION * StrictMath.pow(lastResolution / FIRST_RESOLUTION, progress);
      double chord =
          touchingChord(radius) * (1 + (problem.siting() instanceof Siting.Among ? 0 : resolution));
      boolean refines =
          refinements < REFINEMENTS
              && progress > (refinements + 1) * PROGRESS_PER_REFINEMENT
              && round >= MIN_ROUNDS_PER_REFINEMENT * (refinements + 1)
              && progress < MAX_PROGRESS_TO_REFINE;
      if (refines) {
        refinements++;
        parents = refine(parents, programme);
        toFixed = programme.rows().chordsTo(problem.fixed(), loop);
      }
      if (refines || Math.abs(chord - pooledChord) > resolution * chord / 2) {
        programme.resizeBalls(chord);
        pooledChord = chord;
      }
      programme.solve(
          round == 0 ? 1 : STEPS_PER_SWEEP, step, nearFixed(programme.rows(), toFixed, radius));
      double[] weights = programme.weights().clone();
      CellPrices frozen =
          prices == null
              ? null
              : prices.frozen(touchingChord(radius), programme.fullCandidates(), loop);
      BallSweep sweep =
          sweep(
              programme.rows(),
              weights,
              frozen,
              radius,
              resolution,
              1 + REPORTED_EXCESS_PER_STEP * step,
              loop);
      programme.add(violations(sweep));
      double excess =
          problem.siting() instanceof Siting.Among among ? sweep.excessAt(among.candidates()) : 0;
      BoxWeights proved =
          report(programme.rows(), weights, radius, frozen == null ? null : frozen.demand(excess));
      radius = nextRadius.applyAsDouble(proved);
    }
  }

  /// Weights under which the ball around each cell holds about 1.
  private double[] evenWeights(double radius, double price, ParallelLoop loop) {
    var weights = new double[cells.size()];
    double typical = Math.min(1, 2.0 * problem.k() / cells.size());
    IntToDoubleFunction capped =
        cell ->
            cells.weight(cell) > allowance.uncovered()
                ? typical
                : Math.min(typical, price * cells.weight(cell));
    double chord = touchingChord(radius);
    loop.forEach(
        cells.size(),
        IntList::new,
        (near, cell) -> {
          cells.near(cells.centre(cell), chord, 0, near);
          double load = 0;
          for (int i = 0; i < near.size(); i++) {
            load += capped.applyAsDouble(near.get(i));
          }
          weights[cell] = capped.applyAsDouble(cell) / load;
        });
    loop.countWork(1_000L * cells.size());
    return weights;
  }

  private CellBalls rowsFor(CellBalls parents, double[] weights, double price) {
    long maxDemand =
        pricing == null || allowance.uncovered() == 0
            ? Long.MAX_VALUE
            : pricing.capacities.greatest();
    return new CellBalls(
        refiner
            .shrink(
                parents,
                cell ->
                    Math.clamp(
                        (long) (DEMAND_HEADROOM * weights[cell] / price),
                        1,
                        Math.min(maxDemand, allowance.uncovered() + 1)))
            .weighingAtMost(maxDemand));
  }

  /// Forgets the cells of negligible rows, splits those of heavy ones, and returns the new cells.
  private CellBalls refine(CellBalls parents, BoxProgramme programme) {
    double[] old = programme.weights();
    double mean = Arrays.stream(old).average().orElse(0);
    CellBoxes kept =
        parents
            .boxes()
            .filter(cell ->
                hasFewCells()
                    || old[cell]
                        >= NEGLIGIBLE_SHARE
                            * Math.min(mean, programme.price() * parents.weight(cell)));
    int[] before = kept.parents();
    var parts =
        new CellBalls(
            refiner.split(
                kept,
                cell -> splitPriority(before[cell], parents, programme),
                Math.min(maxRows, (int) (ROW_GROWTH_PER_REFINEMENT * parents.size()))));
    var weights = new double[parts.size()];
    Arrays.setAll(
        weights,
        part -> {
          int cell = before[parts.boxes().parents()[part]];
          return old[cell] * parts.weight(part) / parents.weight(cell);
        });
    programme.replaceRows(rowsFor(parts, weights, programme.price()), weights);
    return parts;
  }

  /// A row costs the bound about its weight times its reach, where the balls that touch it are
  /// tight.
  private static double splitPriority(int cell, CellBalls parents, BoxProgramme programme) {
    double reach = CELL_REACH_SHARE * parents.reach(cell) + programme.rows().reach(cell);
    return StrictMath.pow(
        programme.weights()[cell] * programme.coveredShare(cell) * reach, PARTS_EXPONENT);
  }

  private boolean hasFewCells() {
    return cells.size() < FEW_CELLS;
  }

  private IntPredicate nearFixed(CellBalls rows, double[] toFixed, double radius) {
    double chord = touchingChord(radius);
    return row -> toFixed[row] <= chord + rows.reach(row);
  }

  private BoxWeights prove(
      CellBalls rows, double[] weights, double radius, double resolution, ParallelLoop loop) {
    var _ =
        violations(sweep(rows, weights, null, radius, resolution, Double.POSITIVE_INFINITY, loop));
    return report(rows, weights, radius, null);
  }

  private BoxWeights report(
      CellBalls rows, double[] weights, double radius, @Nullable PricedDemand priced) {
    BoxWeights proved = BoxWeights.of(rows.boxes(), weights, radius, allowance.uncovered(), priced);
    found.accept(proved);
    return proved;
  }

  private BallSweep sweep(
      CellBalls rows,
      double[] weights,
      @Nullable CellPrices prices,
      double radius,
      double resolution,
      double reportedLoad,
      ParallelLoop loop) {
    double chord = touchingChord(radius);
    return new BallSweep(rows, weights, prices, chord, resolution * chord, reportedLoad, loop);
  }

  private List<BallSweep.Violation> violations(BallSweep sweep) {
    return problem.siting() instanceof Siting.Among among
        ? sweep.at(among.candidates())
        : sweep.anywhere();
  }

  private double touchingChord(double radius) {
    return touchingChord(space, radius);
  }

  /// The chord of a radius, with room for a checker whose arithmetic differs.
  static double touchingChord(Space space, double radius) {
    return space.toChord(radius) * (1 + Slack.CHECKABLE) + 20 * space.embeddingError();
  }

  /// Chooses each round's radius from what the last round proved.
  private final class RadiusSteering {
    private static final double MIN_CHANGE = 0.0005;

    private final DoubleSupplier ceiling;

    /// How many rounds in a row have succeeded, or if negative, failed.
    private int streak;

    RadiusSteering(DoubleSupplier ceiling) {
      this.ceiling = ceiling;
    }

    /// With few rows the total moves in jumps, so the least change doubles along a streak.
    double next(BoxWeights last) {
      boolean proved = last.sites() > problem.k();
      streak = proved ? Math.max(streak, 0) + 1 : Math.min(streak, 0) - 1;
      double least = 1 + Math.min(0.2, Math.scalb(MIN_CHANGE, Math.abs(streak) - 3));
      double change = StrictMath.pow(last.sites() / problem.k(), RADIUS_EXPONENT);
      return proved
          ? Math.min(
              last.radius() * Math.clamp(change, least, 1.5),
              (last.radius() + ceiling.getAsDouble()) / 2)
          : last.radius() * Math.clamp(change / (1 + MIN_CHANGE), 0.7, 1 / least);
    }
  }
}
