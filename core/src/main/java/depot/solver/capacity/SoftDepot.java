package depot.solver.capacity;

import depot.search.cells.AllowedPlaces;
import depot.search.cells.Clamp;
import depot.search.IntList;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import depot.search.cells.Tune;
import depot.spatial.Vectors;

/// A depot in a [SoftSupply]. It spreads its capacity over the cells in its reach by water-filling:
/// the neediest first, down to one price for each unit of mass. For one thread at a time.
final class SoftDepot {
  private static final int PROPOSALS = (int) Tune.of("prop", 10);
  private static final double TARGET_ACCEPTANCE = 0.35;
  private static final double MAX_STEP_RADII = 0.1;
  private static final double MIN_STEP_RADII = 1e-5;

  /// A walk ends within this many steps of where it began.
  private static final double RANGE_STEPS = 2;

  /// Its list of cells reaches this much farther than it must, and so lasts for several rounds.
  private static final double SKIN_RADII = 0.08;

  /// A cell that can change the cost by less than this share of the temperature is ignored.
  private static final double NEGLIGIBLE = 0.002;

  private static final int MAX_FILLING_STEPS = 20;
  private static final double FILLING_TOLERANCE = 1e-4;

  double[] site;

  /// As a mass.
  double capacity;

  private final IntList near = new IntList();
  private double[] listedAt;
  private double listedChord;
  private double[] chords = {};
  private double[] shares = {};
  private double price;
  private double stepRadii = MAX_STEP_RADII;

  SoftDepot(double[] site, double capacity) {
    this.site = site;
    this.capacity = capacity;
    this.listedAt = site;
  }

  int cellsNear() {
    return near.size();
  }

  /// Gives the cells its shares again, or with −1 takes them back.
  void supply(SoftSupply supply, int sign) {
    for (int i = 0; i < near.size(); i++) {
      if (shares[i] > 0) {
        supply.needs[near.get(i)] -= sign * shares[i];
      }
    }
  }

  /// Chooses its shares, while it supplies nothing. Returns what they would save.
  double fill(SoftSupply supply) {
    measure(supply, 0);
    chooseShares(supply);
    double saved = 0;
    for (int i = 0; i < near.size(); i++) {
      int cell = near.get(i);
      saved += supply.cost(cell, supply.needs[cell], 0) - supply.cost(cell, supply.needs[cell] - shares[i], 0);
    }
    return saved;
  }

  /// Chooses its shares again, where it stands.
  void refill(SoftSupply supply) {
    supply(supply, -1);
    settle(supply);
  }

  /// What its shares are worth at the cells' present prices.
  double earnings(SoftSupply supply) {
    double sum = 0;
    for (int i = 0; i < near.size(); i++) {
      sum += shares[i] * supply.price(near.get(i));
    }
    return sum;
  }

  /// What the cost would rise by without it.
  double worth(SoftSupply supply) {
    double sum = 0;
    for (int i = 0; i < near.size(); i++) {
      int cell = near.get(i);
      if (shares[i] > 0) {
        sum += supply.cost(cell, supply.needs[cell] + shares[i], 0) - supply.cost(cell, supply.needs[cell], 0);
      }
    }
    return sum;
  }

  /// Moves by Metropolis steps at its present price, against the cells on its rim that need it.
  ///
  /// @param capacityAt gives the capacity at an allowed place
  void walk(SoftSupply supply, AllowedPlaces places, ToDoubleFunction<double[]> capacityAt, double temperature, SplittableRandom random) {
    double[] start = site;
    double step = stepRadii * supply.radius();
    if (!places.isAnywhere()) {
      step = Math.max(step, Math.min(supply.radius(), chord(start, places.nearestOther(start, start))));
    }
    supply(supply, -1);
    measure(supply, RANGE_STEPS * step);
    IntList rim = rim(supply, RANGE_STEPS * step, NEGLIGIBLE * temperature);
    double cost = cost(supply, rim, site, capacity);
    int accepted = 0;
    for (int proposal = 0; proposal < PROPOSALS; proposal++) {
      double[] moved = places.displaced(site, step, random);
      if (chord(start, moved) <= RANGE_STEPS * step) {
        double there = capacityAt.applyAsDouble(moved);
        double after = cost(supply, rim, moved, there);
        if (after <= cost || after - cost < temperature * random.nextExponential()) {
          site = moved;
          capacity = there;
          cost = after;
          accepted++;
        }
      }
    }
    stepRadii = Math.clamp(stepRadii * (1 + (double) accepted / PROPOSALS - TARGET_ACCEPTANCE), MIN_STEP_RADII, MAX_STEP_RADII);
    settle(supply);
  }

  private void settle(SoftSupply supply) {
    measure(supply, 0);
    chooseShares(supply);
    supply(supply, 1);
  }

  /// Finds the chords to all the cells that it may reach after a move of some length.
  private void measure(SoftSupply supply, double move) {
    double needed = supply.range() + move;
    double skin = SKIN_RADII * supply.radius();
    if (chord(site, listedAt) + needed > listedChord || needed + 2 * skin < listedChord) {
      listedAt = site;
      listedChord = needed + skin;
      supply.near(site, listedChord, near);
      if (near.size() > chords.length) {
        chords = new double[near.size() + near.size() / 4];
        shares = new double[chords.length];
      }
    }
    for (int i = 0; i < near.size(); i++) {
      chords[i] = supply.cells.chord(near.get(i), site);
    }
  }

  private IntList rim(SoftSupply supply, double move, double negligible) {
    var rim = new IntList();
    double paid = Math.max(0, price);
    for (int i = 0; i < near.size(); i++) {
      int cell = near.get(i);
      if (supply.needs[cell] > 0) {
        double least = supply.reached(cell, chords[i] + move);
        if (least < supply.reached(cell, chords[i] - move) && supply.cost(cell, supply.needs[cell] - least, paid) > negligible) {
          rim.add(cell);
        }
      }
    }
    return rim;
  }

  private double cost(SoftSupply supply, IntList rim, double[] at, double capacityThere) {
    double paid = Math.max(0, price);
    double sum = -paid * capacityThere;
    for (int i = 0; i < rim.size(); i++) {
      int cell = rim.get(i);
      sum += supply.cost(cell, supply.needs[cell] - supply.reached(cell, supply.cells.chord(cell, at)), paid);
    }
    return sum;
  }

  /// Finds the price at which its shares use its capacity, by Newton's method within a bracket. The
  /// price may be negative: supply that a cell does not need tells other depots that they can leave.
  private void chooseShares(SoftSupply supply) {
    double inReach = 0;
    for (int i = 0; i < near.size(); i++) {
      shares[i] = supply.reached(near.get(i), chords[i]);
      inReach += shares[i] * supply.masses[near.get(i)];
    }
    if (inReach <= capacity) {
      price = 0;
      return;
    }
    double floor = -supply.massStiffness();
    double low = Double.NEGATIVE_INFINITY;
    double high = Double.POSITIVE_INFINITY;
    double stride = supply.massStiffness() / 16;
    double load = 0;
    for (int step = 0; step < MAX_FILLING_STEPS; step++, stride *= 3) {
      load = 0;
      double slope = Double.MIN_NORMAL;
      for (int i = 0; i < near.size(); i++) {
        int cell = near.get(i);
        double give = supply.masses[cell] / supply.stiffnesses[cell];
        double wanted = supply.needs[cell] - price * give;
        shares[i] = Clamp.between(0, wanted, supply.reached(cell, chords[i]));
        load += shares[i] * supply.masses[cell];
        slope += shares[i] == wanted ? give * supply.masses[cell] : 0;
      }
      if (Math.abs(load - capacity) <= FILLING_TOLERANCE * capacity || (load < capacity && price <= floor)) {
        return;
      }
      low = load > capacity ? price : low;
      high = load > capacity ? high : price;
      double next = Math.max(floor, price + Clamp.between(-stride, (load - capacity) / slope, stride));
      price = (next <= low || next >= high) && Double.isFinite(high - low) ? (low + high) / 2 : next;
    }
    for (int i = 0; i < near.size() && load > capacity; i++) {
      shares[i] *= capacity / load;
    }
  }

  private static double chord(double[] a, double[] b) {
    return Math.sqrt(Vectors.squaredChord(a, 0, b, 0, 3));
  }
}
