package depot.solver.capacity;

import depot.search.cells.Allowance;
import depot.search.cells.AllowedPlaces;
import java.util.ArrayList;
import java.util.Arrays;
import depot.search.cells.CellBalls;
import java.util.Comparator;
import java.util.HashSet;
import depot.search.IntList;
import java.util.stream.IntStream;
import java.util.List;
import depot.search.schedule.ParallelLoop;
import depot.geometry.Points;
import depot.plan.Question;
import depot.search.cells.SiteCapacities;
import java.util.stream.Stream;
import depot.search.cells.Tune;
import depot.spatial.ZOrder;

/// Anneals sites to lower the cost of a [SoftSupply]. It steers the radius so that a site earns 1 on
/// average: at a shorter radius the prices rise without end, and at a longer one they vanish.
final class SupplyAnnealer {
  /// A setting's values when cooling begins, when freezing begins, and at the end.
  private record Schedule(double hot, double cold, double frozen) {
    Schedule(String n, double a, double b, double c) { this(Tune.of(n + 0, a), Tune.of(n + 1, b), Tune.of(n + 2, c)); }
    double at(double progress) {
      return progress < 1 ? hot * StrictMath.pow(cold / hot, progress) : cold * StrictMath.pow(frozen / cold, progress - 1);
    }
  }

  private static final Schedule TEMPERATURE = new Schedule("T", 0.01, 0.002, 0.00005);
  private static final Schedule BLUR = new Schedule("B", 0.1, 0.03, 0.002);
  private static final Schedule CELL_STIFFNESS = new Schedule("A", 0.1, 0.3, 0.3);
  private static final Schedule MASS_STIFFNESS = new Schedule("M", 2, 10, 30);
  private static final Schedule STEERING_GAIN = new Schedule("G", 0.01, 0.004, 0.0005);

  /// A site moves to a hole that is worth this much less, since its neighbours will close in.
  private static final Schedule RELOCATION_BIAS = new Schedule("R", 3, 1, 1);

  /// With fewer cells for each site, each is stiffer.
  private static final double USUAL_CELLS_PER_SITE = 20;

  /// Depots are filled to this much less than their capacity, if that leaves enough.
  private static final double CAPACITY_MARGIN = Tune.of("margin", 0.004);

  private static final double PRICE_GAIN = 0.1;
  private static final double MAX_PRICE = 1e30;
  private static final double COUNT_GAIN = Tune.of("cg", 0.07);
  private static final double MAX_COUNT_CHANGE = 0.03;
  private static final int SITES_PER_HOLE_TRIED = (int) Tune.of("sph", 16);
  private static final int OPERATIONS_PER_CELL_NEAR = 60;
  private static final int OPERATIONS_PER_SITE = 2_000;

  private record Hole(SoftDepot depot, double gain) {}

  private final CapacityProblem problem;
  private final double unit;
  private final double massPerCapacity;
  private final List<SoftDepot> fixed = new ArrayList<>();
  private final List<SoftDepot> sites = new ArrayList<>();
  private SoftSupply supply;
  private double radius;
  private double maxPrice;

  /// @param start at least one site
  /// @param radius a first guess, as a chord above 0
  SupplyAnnealer(CapacityProblem problem, CellBalls cells, Points start, double radius) {
    this.problem = problem;
    this.radius = radius;
    Allowance allowance = problem.allowance();
    SiteCapacities capacities = problem.capacities();
    unit = (double) Math.min(capacities.greatest(), allowance.total());
    double room = Arrays.stream(capacities.fixed()).asDoubleStream().sum() + (double) capacities.greatest() * start.size();
    massPerCapacity = (1 - Math.clamp((1 - allowance.needed() / room) / 4, 0, CAPACITY_MARGIN)) / unit;
    supply = new SoftSupply(cells, unit);
    maxPrice = allowance.uncovered() == 0 ? MAX_PRICE : unit * start.size() * (0.2 / allowance.uncovered() + 1.5 / allowance.needed());
    for (int depot = 0; depot < problem.fixed().size(); depot++) {
      fixed.add(new SoftDepot(CellBalls.vectorOf(problem.fixed(), depot), massPerCapacity * capacities.fixed()[depot]));
    }
    Stream.of(AllowedPlaces.vectorsOf(start.select(ZOrder.of(start)))).forEach(site -> sites.add(depotAt(site)));
  }

  Points sites() {
    return problem.places().locate(sites.stream().map(depot -> depot.site).toArray(double[][]::new));
  }

  /// As a chord.
  double radius() {
    return radius;
  }

  /// Splits the cells whose size costs most.
  CellBalls refine(double growth) {
    CellBalls cells = supply.cells;
    var parts = new CellBalls(problem.refiner().split(
        cells.boxes(),
        cell -> StrictMath.pow(supply.price(cell) * cells.reach(cell), Tune.of("rp", 0.3)),
        (int) Math.min(problem.maxCells() * 0.7, growth * cells.size() + 1)));
    supply = supply.refinedTo(parts);
    Stream.of(fixed, sites).forEach(depots -> depots.replaceAll(old -> new SoftDepot(old.site, old.capacity)));
    return parts;
  }

  /// @param progress from 0 to 1 while it cools, and then to 2 while it freezes
  void round(double progress, ParallelLoop loop) {
    double sparseness = Math.max(1, USUAL_CELLS_PER_SITE * sites.size() / supply.cells.size());
    supply.reset(radius, BLUR.at(progress), sparseness * CELL_STIFFNESS.at(progress), MASS_STIFFNESS.at(progress), maxPrice);
    List<SoftDepot> all = Stream.concat(fixed.stream(), sites.stream()).toList();
    if (all.stream().allMatch(depot -> depot.cellsNear() == 0)) {
      for (int pass = 0; pass < Tune.of("settle", 8); pass++) {
        loop.forEach(all.size(), depot -> all.get(depot).refill(supply));
      }
    } else {
      all.forEach(depot -> depot.supply(supply, 1));
    }
    loop.forEach(fixed.size(), depot -> fixed.get(depot).refill(supply));
    double temperature = TEMPERATURE.at(progress);
    loop.forEach(sites.size(), () -> loop.random().split(),
        (random, site) -> sites.get(site).walk(supply, problem.places(), this::capacityAt, temperature, random));
    var earnings = new double[sites.size()];
    loop.forEach(sites.size(), site -> earnings[site] = sites.get(site).earnings(supply));
    relocate(RELOCATION_BIAS.at(progress), loop);
    double mean = Arrays.stream(earnings).average().orElseThrow();
    radius *= 1 + STEERING_GAIN.at(progress) * Math.min(sparseness, 5) * Math.clamp(StrictMath.log(mean), -2, 2);
    steerPrice();
    loop.countWork(all.stream().mapToLong(depot -> OPERATIONS_PER_SITE + (long) OPERATIONS_PER_CELL_NEAR * depot.cellsNear()).sum());
    if (++rounds % 20 == 0) Tune.log("anneal %d p %.2f R %.0f earn %.2f cells %d near %d moved %d n %d maxp %.2f", rounds, progress, radius, mean, supply.cells.size(), all.stream().mapToInt(SoftDepot::cellsNear).sum(), moves, sites.size(), Math.min(1e6, maxPrice));
  }
  int rounds, moves; // Tune.

  /// Opens or closes a few sites, so that the radius drifts towards a chord.
  void steerCount(double chord, ParallelLoop loop) {
    double change = Math.clamp(COUNT_GAIN * (radius / chord - 1), -MAX_COUNT_CHANGE, MAX_COUNT_CHANGE);
    int count = Math.clamp((long) (sites.size() * (1 + change) + loop.random().nextDouble()), 1, Question.MAX_SITES);
    if (count > sites.size()) {
      for (Hole hole : bestHoles(loop).stream().limit(count - sites.size()).toList()) {
        hole.depot.supply(supply, 1);
        sites.add(hole.depot);
      }
    } else if (count < sites.size()) {
      List<SoftDepot> closed = IntStream.of(cheapestFirst(loop)).limit(sites.size() - count).mapToObj(sites::get).toList();
      closed.forEach(depot -> depot.supply(supply, -1));
      sites.removeAll(new HashSet<>(closed));
    }
  }

  private double capacityAt(double[] site) {
    return massPerCapacity * problem.capacityAt(site);
  }

  private SoftDepot depotAt(double[] site) {
    return new SoftDepot(site, capacityAt(site));
  }

  /// The greatest price rises while too much is left out.
  private void steerPrice() {
    Allowance allowance = problem.allowance();
    if (allowance.uncovered() > 0) {
      double leftOut = unit * IntStream.range(0, supply.cells.size()).mapToDouble(supply::massLeftOut).sum();
      double excess = Math.clamp((leftOut - allowance.uncovered()) / allowance.stake(), -1, 1);
      maxPrice = Math.clamp(maxPrice * (1 + PRICE_GAIN * excess), 1 / MAX_PRICE, MAX_PRICE);
    }
  }

  /// Some places for a new site, drawn by the cells' costs, the best first.
  private List<Hole> bestHoles(ParallelLoop loop) {
    var sums = new double[supply.cells.size()];
    for (int cell = 0; cell < sums.length; cell++) {
      sums[cell] = (cell == 0 ? 0 : sums[cell - 1]) + supply.cost(cell, supply.needs[cell], 0);
    }
    double[] draws = loop.random().doubles(1 + sites.size() / SITES_PER_HOLE_TRIED).toArray();
    return loop.map(draws.length, i -> {
          int found = Arrays.binarySearch(sums, draws[i] * sums[sums.length - 1]);
          SoftDepot depot = depotAt(problem.places().nearest(supply.cells.centre(found < 0 ? -found - 1 : found)));
          return new Hole(depot, depot.fill(supply));
        })
        .stream().sorted(Comparator.comparingDouble(Hole::gain).reversed()).toList();
  }

  private int[] cheapestFirst(ParallelLoop loop) {
    var worths = new double[sites.size()];
    loop.forEach(sites.size(), site -> worths[site] = Math.max(0, sites.get(site).worth(supply)));
    var order = new IntList();
    IntStream.range(0, sites.size()).forEach(order::add);
    order.sortBy(site -> worths[site]);
    return order.toArray();
  }

  /// Moves the sites that are worth least to the best holes.
  private void relocate(double bias, ParallelLoop loop) {
    int[] cheapest = cheapestFirst(loop);
    int next = 0;
    for (Hole hole : bestHoles(loop)) {
      SoftDepot old = sites.get(cheapest[next]);
      if (bias * hole.gain <= old.worth(supply)) {
        return;
      }
      old.supply(supply, -1);
      if (bias * hole.depot.fill(supply) > old.fill(supply)) {
        sites.set(cheapest[next], hole.depot);
        moves++; // Tune.
      }
      sites.get(cheapest[next++]).supply(supply, 1);
    }
  }
}
