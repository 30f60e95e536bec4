package depot.solver.partial;

import depot.geometry.Points;
import depot.plan.Question;
import depot.search.IntList;
import depot.search.cells.Allowance;
import depot.search.cells.AllowedPlaces;
import depot.search.cells.CellBalls;
import depot.search.schedule.ParallelLoop;
import depot.spatial.ZOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Anneals a fixed number of sites to lose as little as they can under [SoftCoverage], and steers
/// the radius so that the loss stays at what is allowed.
final class CoverAnnealer {
  /// Temperatures and costs are in units of one site's share of the stake.
  private static final double FIRST_TEMPERATURE = 0.3;

  private static final double LAST_TEMPERATURE = 0.01;
  private static final double FROZEN_TEMPERATURE = 0.0005;
  private static final double FIRST_MIN_COST = 0.3;
  private static final double LAST_MIN_COST = 1;
  private static final double COST_FADE_PER_ROUND = 0.03;
  private static final double FIRST_BLUR = 0.05;
  private static final double LAST_BLUR = 0.01;
  private static final double FROZEN_BLUR = 0.0003;
  private static final double STEERING_GAIN = 0.03;
  private static final double PROGRESS_AT_TRUE_COSTS = 0.8;
  private static final double COUNT_GAIN = 0.07;
  private static final double MAX_COUNT_CHANGE = 0.03;
  private static final double TARGET_ACCEPTANCE = 0.35;
  private static final double MAX_STEP_RADII = 0.15;
  private static final double MIN_STEP_RADII = 1e-5;

  private static final int SITES_PER_HOLE_TRIED = 8;

  /// A site moves to a hole that is worth this much less, since its neighbours will close in.
  private static final double MAX_RELOCATION_BIAS = 6;

  private static final double BIAS_PER_ROOT_OF_SITES = 0.07;

  @SuppressWarnings("ArrayRecordComponent")
  private record Hole(double[] site, double gain) {}

  private final AllowedPlaces places;
  private final Allowance allowance;
  private double[][] sites;
  private double[] steps;
  private double[] worths;
  private double unit;
  private SoftCoverage coverage;
  private double radius;

  /// @param radius a first guess, as a chord above 0
  CoverAnnealer(
      CellBalls cells,
      double[] toFixed,
      AllowedPlaces places,
      Allowance allowance,
      Points start,
      double radius) {
    this.places = places;
    this.allowance = allowance;
    this.radius = radius;
    sites = AllowedPlaces.vectorsOf(start.select(ZOrder.of(start)));
    steps = new double[sites.length];
    Arrays.fill(steps, MAX_STEP_RADII / 2);
    worths = new double[sites.length];
    unit = allowance.stake() / sites.length;
    coverage = new SoftCoverage(cells, toFixed, maxCost());
  }

  Points sites() {
    return places.locate(sites);
  }

  /// As a chord.
  double radius() {
    return radius;
  }

  /// Compares runs whose numbers of sites may differ.
  double area() {
    return sites.length * radius * radius;
  }

  CellBalls cells() {
    return coverage.cells;
  }

  void refineTo(CellBalls parts, double[] toFixed) {
    coverage = coverage.refinedTo(parts, toFixed);
  }

  /// One round of cooling, in which sites may also jump to holes.
  ///
  /// @param progress from 0 to 1
  void cool(double progress, ParallelLoop loop) {
    coverage.reset(
        sites,
        radius,
        between(FIRST_BLUR, LAST_BLUR, progress),
        Math.max(leastCost(), unit * between(FIRST_MIN_COST, LAST_MIN_COST, progress)),
        COST_FADE_PER_ROUND * (1 - progress),
        loop);
    sweep(unit * between(FIRST_TEMPERATURE, LAST_TEMPERATURE, progress), loop);
    double[] losses = cumulativeLosses();
    relocate(
        losses,
        between(
            Math.min(MAX_RELOCATION_BIAS, 1 + BIAS_PER_ROOT_OF_SITES * Math.sqrt(sites.length)),
            1,
            progress),
        loop);
    steer(losses, STEERING_GAIN);
  }

  /// One round of freezing, at whose end every cell costs what it weighs.
  void freeze(double progress, ParallelLoop loop) {
    double blur = between(LAST_BLUR, FROZEN_BLUR, progress);
    double minCost =
        between(unit * LAST_MIN_COST, maxCost(), Math.min(1, progress / PROGRESS_AT_TRUE_COSTS));
    coverage.reset(sites, radius, blur, Math.max(leastCost(), minCost), 0, loop);
    sweep(unit * between(LAST_TEMPERATURE, FROZEN_TEMPERATURE, progress), loop);
    steer(cumulativeLosses(), blur);
  }

  /// Opens or closes a few sites, so that the radius drifts towards a chord.
  void steerCount(double chord, ParallelLoop loop) {
    double change =
        Math.clamp(COUNT_GAIN * (radius / chord - 1), -MAX_COUNT_CHANGE, MAX_COUNT_CHANGE);
    int count =
        Math.clamp(
            (long) (sites.length * (1 + change) + loop.random().nextDouble()),
            1,
            Question.MAX_SITES);
    int[] kept =
        Arrays.stream(cheapestFirst().toArray())
            .skip(Math.max(0, sites.length - count))
            .sorted()
            .toArray();
    Stream<double[]> opened =
        count > kept.length
            ? Stream.of(bestHoles(cumulativeLosses(), loop))
                .limit(count - kept.length)
                .map(Hole::site)
            : Stream.empty();
    sites =
        Stream.concat(IntStream.of(kept).mapToObj(site -> sites[site]), opened)
            .toArray(double[][]::new);
    steps =
        IntStream.range(0, sites.length)
            .mapToDouble(site -> site < kept.length ? steps[kept[site]] : MAX_STEP_RADII)
            .toArray();
    worths = new double[sites.length];
    unit = allowance.stake() / sites.length;
  }

  /// Half of a cell that cannot be left out uses up the allowance.
  private double maxCost() {
    return 2 * (allowance.uncovered() + 0.5);
  }

  /// Where most of the weight stays uncovered, capped costs would hide how much that is.
  private double leastCost() {
    return allowance.uncovered() > allowance.needed() / 4 ? maxCost() : 0;
  }

  private void sweep(double temperature, ParallelLoop loop) {

    loop.forEach(
            sites.length,
            () -> new SiteWalk(coverage, places, loop.random().split()),
            (walk, site) -> {
              SiteWalk.Result result = walk.walk(sites[site], steps[site] * radius, temperature);
              sites[site] = result.site();
              worths[site] = result.worth();
              steps[site] =
                  Math.clamp(
                      steps[site] * (1 + result.acceptance() - TARGET_ACCEPTANCE),
                      MIN_STEP_RADII,
                      MAX_STEP_RADII);
            })
        .forEach(walk -> loop.countWork(walk.work()));
  }

  private double[] cumulativeLosses() {
    var sums = new double[cells().size()];
    double sum = 0;
    for (int cell = 0; cell < sums.length; cell++) {
      sum += coverage.loss(cell);
      sums[cell] = sum;
    }
    return sums;
  }

  private void steer(double[] losses, double gain) {
    double excess = (losses[losses.length - 1] - (allowance.uncovered() + 0.5)) / allowance.stake();
    radius *= 1 + gain * Math.clamp(excess, -1, 1);
  }

  /// Some places for a new site, drawn by the cells' losses, the best first.
  private Hole[] bestHoles(double[] losses, ParallelLoop loop) {
    double[] draws = loop.random().doubles(1 + sites.length / SITES_PER_HOLE_TRIED).toArray();
    var holes = new Hole[draws.length];
    loop.forEach(
        draws.length,
        IntList::new,
        (near, i) -> {
          int found = Arrays.binarySearch(losses, draws[i] * losses[losses.length - 1]);
          double[] site = places.nearest(cells().centre(found < 0 ? -found - 1 : found));
          holes[i] = new Hole(site, coverage.gain(site, near));
        });
    Arrays.sort(holes, Comparator.comparingDouble(Hole::gain).reversed());
    return holes;
  }

  private IntList cheapestFirst() {
    var cheapestFirst = new IntList();
    IntStream.range(0, sites.length).forEach(cheapestFirst::add);
    cheapestFirst.sortBy(site -> worths[site]);
    return cheapestFirst;
  }

  /// Moves the sites that are worth least to the best holes.
  private void relocate(double[] losses, double bias, ParallelLoop loop) {
    Hole[] holes = bestHoles(losses, loop);
    IntList cheapestFirst = cheapestFirst();
    var near = new IntList();
    for (int i = 0; i < Math.min(holes.length, sites.length); i++) {
      int site = cheapestFirst.get(i);
      if (bias * holes[i].gain <= worths[site]) {
        return;
      }
      coverage.remove(sites[site], near);
      if (bias * coverage.gain(holes[i].site, near) > coverage.gain(sites[site], near)) {
        sites[site] = holes[i].site;
        steps[site] = MAX_STEP_RADII;
      }
      coverage.add(sites[site], near);
    }
  }

  private static double between(double first, double last, double progress) {
    return first * StrictMath.pow(last / first, progress);
  }
}
