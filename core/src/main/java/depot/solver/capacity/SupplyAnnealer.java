package depot.solver.capacity;

import depot.geometry.Points;
import depot.plan.Question;
import depot.search.cells.Allowance;
import depot.search.cells.CellBalls;
import depot.search.cells.Openings;
import depot.search.cells.Openings.Opening;
import depot.search.cells.SiteCapacities;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.spatial.ZOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Anneals sites to lower the cost of a [SoftSupply]. It steers the radius so that a site earns 1
/// on average: at a shorter radius the prices rise without end, and at a longer one they vanish.
final class SupplyAnnealer {
  /// A setting's values when cooling begins, when freezing begins, and at the end.
  private record Schedule(double hot, double cold, double frozen) {

    double at(double progress) {
      return progress < 1
          ? hot * StrictMath.pow(cold / hot, progress)
          : cold * StrictMath.pow(frozen / cold, progress - 1);
    }
  }

  private static final Schedule TEMPERATURE = new Schedule(0.01, 0.002, 0.00005);
  private static final Schedule BLUR = new Schedule(0.1, 0.03, 0.002);
  private static final Schedule CELL_STIFFNESS = new Schedule(2, 5, 5);
  private static final Schedule BOOST_GROWTH = new Schedule(0.015, 0.03, 0.1);
  private static final Schedule TOLERATED_EXCESS = new Schedule(0.1, 0.06, 0.002);
  private static final Schedule MAX_STEP_RADII = new Schedule(0.1, 0.05, 0.01);
  private static final Schedule MASS_STIFFNESS = new Schedule(4, 20, 100);
  private static final Schedule STEERING_GAIN = new Schedule(0.01, 0.004, 0.0005);

  /// A site moves to a hole that is worth this much less, since its neighbours will close in.
  private static final Schedule RELOCATION_BIAS = new Schedule(2.5, 1, 0.7);

  /// Depots are filled to this much less than their capacity, if that leaves enough.
  private static final double CAPACITY_MARGIN = 0.004;

  /// Depots are overfilled until they hold this many times the weight, or the radius would grow
  /// without end. The spare sites and the exact assignment make up for it.
  private static final double MIN_ROOM = 1.005;

  /// A run that lacks more room than this adds sites as it goes.
  private static final double MAX_OVERFILL = 1.015;

  /// A site that earns more steers the radius no harder.
  static final double MAX_EARNINGS = 15;

  private static final double USUAL_COOLING_ROUNDS = 400;
  private static final double MIN_PACE = 0.5;
  private static final double MAX_PACE = 3;
  private static final double PACE_GAIN = 0.1;
  private static final double BOOST_FADE = 0.003;

  /// A greater lack of mass, or excess of a drop, is no longer noise.
  private static final double MAX_LACK_PER_ROOT_OF_SITES = 0.01;

  private static final int MIN_SITES_PER_RUN = 50;
  private static final int ROUNDS_PER_SORT = 10;
  private static final int RUNS_PER_THREAD = 4;
  private static final double LACK_PER_SPARE = 0.05;
  private static final double MAX_EXCESS = 0.04;

  /// Of what may be left out.
  private static final double LEFT_OUT_SHARE = 0.95;

  private static final int MAX_CLOSING_ROUNDS = 300;
  private static final double CLOSING_GROWTH = 1.001;

  /// What a cell costs beyond this price for its mass is for covering it, which the rim's drops see
  /// to.
  private static final double MAX_PRICE_OF_CAPACITY = 2;

  /// The cells within this share of the radius have one [#CELL_STIFFNESS] together.
  private static final double BALANCED_RADII = 0.7;

  private static final double PRICE_GAIN = 0.1;
  private static final double MAX_PRICE = 1e30;
  private static final double COUNT_GAIN = 0.07;
  private static final double MAX_COUNT_CHANGE = 0.03;
  private static final int SITES_PER_HOLE_TRIED = 16;
  private static final int OPERATIONS_PER_CELL_NEAR = 60;
  private static final int OPERATIONS_PER_SITE = 2_000;

  private static final int SETTLING_PASSES = 10;
  private static final double MAX_STEERING_BOOST = 5;

  private final CapacityProblem problem;
  private final Openings openings;
  private final double unit;
  private final double massPerCapacity;
  private final List<SoftDepot> fixed = new ArrayList<>();
  private final List<SoftDepot> sites = new ArrayList<>();

  /// Shares of a cell add up even if they are the same part of it, so cells alone leave small
  /// holes. Where those matter, single drops show them.
  private final boolean watchesOutermost;

  private final List<SoftDepot.Tools> tools = new ArrayList<>();
  private SoftSupply demand;
  private final RimDrops rimDrops;
  private boolean settled;
  private double radius;
  private int rounds;
  private int unsortedRounds;
  private double lastProgress;
  private boolean relocates = true;

  /// How much faster than usual the run advances. Its feedback must keep up.
  private double pace = MAX_PACE;

  private double balancedFor;
  private double maxPrice;

  /// @param start at least one site
  /// @param radius a first guess, as a chord above 0
  SupplyAnnealer(CapacityProblem problem, CellBalls cells, Points start, double radius) {
    this.problem = problem;
    this.radius = radius;
    openings = problem.openings();
    Allowance allowance = problem.allowance();
    SiteCapacities capacities = problem.capacities();
    unit = (double) Math.min(capacities.greatest(), allowance.total());
    double room =
        Arrays.stream(capacities.fixed()).asDoubleStream().sum()
            + (double) capacities.greatest() * start.size();
    double fill = MIN_ROOM * allowance.needed() / room;
    massPerCapacity = (fill > MAX_OVERFILL ? 1 : Math.max(fill, 1 - CAPACITY_MARGIN)) / unit;
    demand = new SoftSupply(cells, unit);
    rimDrops = new RimDrops(problem);
    watchesOutermost =
        allowance.uncovered() == 0
            && IntStream.range(0, cells.size()).anyMatch(cell -> cells.reach(cell) > 0);
    maxPrice =
        allowance.uncovered() == 0
            ? MAX_PRICE
            : unit * start.size() * (0.2 / allowance.uncovered() + 1.5 / allowance.needed());
    for (int depot = 0; depot < problem.fixed().size(); depot++) {
      fixed.add(
          new SoftDepot(
              CellBalls.vectorOf(problem.fixed(), depot),
              massPerCapacity * capacities.fixed()[depot],
              demand));
    }
    openings
        .takeFor(start.select(ZOrder.of(start)))
        .forEach(opening -> sites.add(depotAt(opening)));
  }

  /// Whether fixed depots have taken all the candidates, so that there is nothing to anneal.
  boolean isEmpty() {
    return sites.isEmpty();
  }

  Points sites() {
    return problem
        .places()
        .locate(sites.stream().map(depot -> depot.site).toArray(double[][]::new));
  }

  /// As a chord.
  double radius() {
    return radius;
  }

  int rounds() {
    return rounds;
  }

  CellBalls cells() {
    return demand.cells;
  }

  /// Splits the cells whose size costs most.
  void refine(double growth, ParallelLoop loop) {
    var onRim = new boolean[demand.cells.size()];
    forEach(all(), (depot, own) -> depot.demand.markRim(depot.site, own.scratch(), onRim), loop);
    CellBalls cells = demand.cells;
    var parts =
        new CellBalls(
            problem
                .refiner()
                .split(
                    cells.boxes(),
                    cell ->
                        !onRim[cell]
                            ? 0
                            : Math.sqrt(
                                Math.min(
                                        demand.price(cell),
                                        (watchesOutermost ? MAX_PRICE_OF_CAPACITY : MAX_PRICE)
                                            * demand.masses[cell])
                                    * cells.reach(cell)),
                    (int) Math.min(problem.maxCells() / 2.0, growth * cells.size() + 1)));
    replaceDemand(new SoftSupply(parts, unit).continuing(demand));
  }

  /// Keeps the depots' lists of cells short as the radius grows.
  private void coarsen(double chord) {
    CellBalls cells =
        problem
            .refiner()
            .fewEnoughFor(
                demand.cells, fixed.size() + sites.size(), chord, problem.allowance().stake());
    if (cells.size() != demand.cells.size()) {
      replaceDemand(new SoftSupply(cells, unit));
      balancedFor = 0;
    }
  }

  private void replaceDemand(SoftSupply other) {
    demand = other;
    all().forEach(depot -> depot.demand = new Catchment(demand));
    settled = false;
  }

  void auditRims() {
    if (watchesOutermost) {
      rimDrops.audit(problem.fixed().concat(sites()), radius);
    }
  }

  /// @param progress from 0 to 1 while it cools, and then to 2 while it freezes
  void round(double progress, ParallelLoop loop) {
    if (problem.cancelled().getAsBoolean()) {
      throw new CancellationException();
    }
    pace +=
        (Math.clamp((progress - lastProgress) * USUAL_COOLING_ROUNDS, MIN_PACE, MAX_PACE) - pace)
            * PACE_GAIN;
    lastProgress = progress;
    rounds++;
    // Coarser cells forget their prices, so freezing puts up with longer lists.
    coarsen(progress < 1 ? radius : radius / 2);
    if (balancedFor == 0 || (progress < 1 && Math.abs(radius - balancedFor) > balancedFor / 4)) {
      demand.balance(radius * BALANCED_RADII, loop);
      balancedFor = radius;
    }
    demand.reset(
        new SoftSupply.Terms(
            radius,
            (float) BLUR.at(progress),
            (float) CELL_STIFFNESS.at(progress),
            (float) MASS_STIFFNESS.at(progress),
            (float) maxPrice,
            (float) (pace * BOOST_GROWTH.at(progress)),
            (float) (pace * BOOST_FADE)));
    if (relocates && ++unsortedRounds == ROUNDS_PER_SORT) {
      unsortedRounds = 0;
      List<SoftDepot> sorted = IntStream.of(ZOrder.of(sites())).mapToObj(sites::get).toList();
      Collections.copy(sites, sorted);
    }
    List<SoftDepot> all = all();
    all.forEach(depot -> depot.demand.supplyAgain());
    for (int pass = 0; pass < SETTLING_PASSES && !settled; pass++) {
      forEach(all, SoftDepot::refill, loop);
    }
    settled = true;
    forEach(fixed, SoftDepot::refill, loop);
    double temperature = TEMPERATURE.at(progress);
    double maxStep = MAX_STEP_RADII.at(progress);
    double fromDrops =
        rimDrops.pullAt(all, radius, TOLERATED_EXCESS.at(progress), 2 * maxStep, loop);
    fixed.forEach(depot -> depot.pulls.clear());
    forEach(
        sites,
        (depot, tools) -> {
          double[] before = depot.site;
          depot.walk(radius, maxStep, problem.places(), this::capacityAt, temperature, tools);
          if (problem.hasCandidates() && !Arrays.equals(before, depot.site)) {
            openings
                .at(problem.placeNear(depot.site))
                .ifPresent(there -> {
                  release(depot);
                  depot.opening = there;
                  take(depot);
                });
          }
        },
        loop);
    double mean =
        (fromDrops
                + sites.stream()
                    .mapToDouble(depot -> Math.min(MAX_EARNINGS, depot.earnings()))
                    .sum())
            / sites.size();
    if (relocates) {
      relocate(RELOCATION_BIAS.at(progress), loop);
    }
    radius *=
        1
            + pace
                * STEERING_GAIN.at(progress)
                * (1 + MAX_STEERING_BOOST / sites.size())
                * Math.clamp(StrictMath.log(mean), -2, 2);
    steerPrice();
    loop.countWork(
        all.stream()
            .mapToLong(depot ->
                OPERATIONS_PER_SITE + (long) OPERATIONS_PER_CELL_NEAR * depot.demand.size())
            .sum());
  }

  /// Whether there are gaps that small moves may not close.
  ///
  /// @param spareSites that can each close one
  boolean hasGaps(int spareSites) {
    double lacking = demand.massLacking(CAPACITY_MARGIN) - problem.allowance().uncovered() / unit;
    return rimDrops.depotsWithExcess(MAX_EXCESS + 2 * TOLERATED_EXCESS.at(lastProgress), radius)
            > spareSites
        || (spareSites == 0 && problem.allowance().uncovered() == 0 && demand.hasHole())
        || lacking
            > LACK_PER_SPARE * spareSites + MAX_LACK_PER_ROOT_OF_SITES * Math.sqrt(sites.size());
  }

  /// Relocates sites, at a growing radius, until there are no such gaps. Later rounds relocate
  /// none.
  void closeGaps(double progress, Scheduler scheduler, ParallelLoop loop) {
    relocates = true;
    double least = radius;
    for (int round = 0;
        round < MAX_CLOSING_ROUNDS && rounds > 0 && !scheduler.isOver() && hasGaps(0);
        round++) {
      least *= CLOSING_GROWTH;
      radius = Math.max(radius, least);
      round(progress, loop);
    }
    relocates = false;
  }

  /// Opens or closes a few sites, so that the radius drifts towards a chord.
  void steerCount(double chord, ParallelLoop loop) {
    double change =
        Math.clamp(COUNT_GAIN * (radius / chord - 1), -MAX_COUNT_CHANGE, MAX_COUNT_CHANGE);
    int count =
        Math.clamp(
            (long) (sites.size() * (1 + change) + loop.random().nextDouble()),
            1,
            Question.MAX_SITES);
    if (count > sites.size()) {
      for (SoftDepot hole : bestHoles(loop)) {
        if (sites.size() < count && isFree(hole)) {
          take(hole);
          hole.demand.supply();
          sites.add(hole);
        }
      }
    } else if (count < sites.size()) {
      List<SoftDepot> closed = cheapestFirst().subList(0, sites.size() - count);
      closed.forEach(depot -> depot.demand.withdraw());
      closed.forEach(this::release);
      sites.removeAll(new HashSet<>(closed));
    }
  }

  private List<SoftDepot> all() {
    return Stream.concat(fixed.stream(), sites.stream()).toList();
  }

  private void forEach(
      List<SoftDepot> depots, BiConsumer<SoftDepot, SoftDepot.Tools> task, ParallelLoop loop) {
    while (tools.size() < loop.threads()) {
      tools.add(new SoftDepot.Tools(loop.random().split()));
    }
    // Neighbours go to one thread, since two that move at once mislead each other.
    int runs =
        Math.min(Math.ceilDiv(depots.size(), MIN_SITES_PER_RUN), RUNS_PER_THREAD * loop.threads());
    loop.forEach(
        runs,
        tools.iterator()::next,
        (own, run) ->
            depots
                .subList(run * depots.size() / runs, (run + 1) * depots.size() / runs)
                .forEach(depot -> task.accept(depot, own)));
  }

  private double capacityAt(double[] site) {
    return massPerCapacity
        * (problem.hasCandidates()
            ? openings.at(problem.placeNear(site)).map(Opening::capacity).orElse(0L)
            : problem.capacities().usual());
  }

  private SoftDepot depotAt(Opening opening) {
    var depot =
        new SoftDepot(
            CellBalls.vectorOf(opening.place(), 0), massPerCapacity * opening.capacity(), demand);
    depot.opening = opening;
    return depot;
  }

  /// It has not taken its opening yet. Empty if there is none left.
  private Optional<SoftDepot> depotNear(double[] vector) {
    if (!problem.hasCandidates()) {
      return Optional.of(
          new SoftDepot(problem.places().nearest(vector), capacityAt(vector), demand));
    }
    return openings.nearest(problem.placeNear(vector)).map(this::depotAt);
  }

  private boolean isFree(SoftDepot hole) {
    return hole.opening == null || openings.isFree(hole.opening.candidate());
  }

  private void take(SoftDepot depot) {
    if (depot.opening != null) {
      openings.take(depot.opening);
    }
  }

  private void release(SoftDepot depot) {
    if (depot.opening != null) {
      openings.release(depot.opening);
    }
  }

  /// The greatest price rises while too much is left out.
  private void steerPrice() {
    Allowance allowance = problem.allowance();
    if (allowance.uncovered() > 0) {
      double leftOut = unit * demand.massLeftOut() / LEFT_OUT_SHARE;
      double excess = Math.clamp((leftOut - allowance.uncovered()) / allowance.stake(), -1, 1);
      maxPrice = Math.clamp(maxPrice * (1 + PRICE_GAIN * excess), 1 / MAX_PRICE, MAX_PRICE);
    }
  }

  /// Some depots that could be opened, the best first.
  private List<SoftDepot> bestHoles(ParallelLoop loop) {
    int count = 1 + sites.size() / SITES_PER_HOLE_TRIED;
    List<SoftDepot> holes =
        Stream.concat(
                demand.draw(count, loop.random()),
                rimDrops.costliest().map(RimDrops.Pull::drop).stream())
            .flatMap(middle -> depotNear(middle).stream())
            .toList();
    if (holes.isEmpty()) {
      return holes;
    }
    rimDrops.costliest().ifPresent(pull -> holes.getLast().premium = pull.costWithout());
    forEach(holes, SoftDepot::fill, loop);
    return holes.stream().sorted(Comparator.comparingDouble(SoftDepot::worth).reversed()).toList();
  }

  private List<SoftDepot> cheapestFirst() {
    return sites.stream().sorted(Comparator.comparingDouble(SoftDepot::worth)).toList();
  }

  /// Moves the sites that are worth least to the best holes.
  private void relocate(double bias, ParallelLoop loop) {
    List<SoftDepot> cheapest = cheapestFirst();
    List<SoftDepot> holes = bestHoles(loop);
    SoftDepot.Tools own = tools.getFirst();
    for (int i = 0;
        i < Math.min(holes.size(), cheapest.size())
            && bias * holes.get(i).worth() > cheapest.get(i).worth();
        i++) {
      if (!isFree(holes.get(i))) {
        continue;
      }
      SoftDepot old = cheapest.get(i);
      old.demand.withdraw();
      SoftDepot kept =
          bias * holes.get(i).fill(own).worth() > old.fill(own).worth() ? holes.get(i) : old;
      kept.premium = 0;
      release(old);
      take(kept);
      sites.set(sites.indexOf(old), kept);
      kept.demand.supply();
    }
  }
}
