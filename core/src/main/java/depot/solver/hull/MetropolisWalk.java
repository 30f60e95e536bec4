package depot.solver.hull;

import depot.search.schedule.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/// One round of annealing in one patch: random trials, accepted by the Metropolis rule. The number
/// of sites may change, and each has a price in energy.
final class MetropolisWalk {
  private static final double REMOVAL_SHARE = 0.35;
  private static final double INSERTION_SHARE = 0.25;

  /// A site with a regular cell is picked this much less often than another.
  private static final double REGULAR_PICK_RATE = 0.1;

  /// This share of the insertions and moves starts at the farthest feature of many sites.
  private static final double WORST_FEATURE_SHARE = 0.4;

  private static final int WORST_FEATURE_PICKS = 30;

  /// This share of the moves goes towards a costly feature, within an angle in radians. Most of
  /// those move a neighbour of the feature's site.
  private static final double AIMED_MOVE_SHARE = 0.75;

  private static final double AIM_ERROR = 0.4;
  private static final double NEIGHBOUR_MOVE_SHARE = 0.8;
  private static final double MIN_MOVE_RADII = 0.3;

  /// This share of the moves of a site that has left an earlier one's range takes it back.
  private static final double RETURN_SHARE = 0.5;

  /// A site is *settled* if it meets the target, and neither it nor so many of its neighbours have
  /// moved. So many settled picks in a row are passed over.
  private static final int NEAREST_NEIGHBOURS = 4;

  private static final int MAX_SETTLED_PICKS = 20;

  /// A weight grows at the full rate where a feature is this many bands beyond the radius.
  private static final double FULL_GROWTH_BANDS = 0.4;

  /// A late round still makes this many trials, which take about as long as the rest of it.
  private static final double MIN_TRIALS_PER_SITE = 0.1;

  /// What all patches share in a round.
  ///
  /// @param price the energy that one site is worth
  /// @param priceGrowth the logarithm of the factor by which each net insertion raises the price
  /// @param weightGrowth the share by which a penalty weight grows
  /// @param spareSites how many more sites there may be
  /// @param spareMoves how many more may have moved
  record Conditions(
      double temperature,
      double price,
      double priceGrowth,
      double weightGrowth,
      AtomicInteger spareSites,
      AtomicInteger spareMoves) {}

  private final Relaxer relaxer;
  private final Objective objective;
  private final Conditions conditions;
  private final SplittableRandom random;

  /// The sites at which a trial may start: movable ones, and the patch's fixed depots.
  private final List<Site> candidates = new ArrayList<>();

  private int netInsertions;

  MetropolisWalk(Relaxer relaxer, Objective objective, Conditions conditions) {
    this.relaxer = relaxer;
    this.objective = objective;
    this.conditions = conditions;
    this.random = relaxer.patch().random();
    relaxer.patch().own().stream().filter(s -> s.movable || s.fixed).forEach(candidates::add);
  }

  void run(Scheduler span) {
    raiseWeights();
    relaxer.evaluateAll();
    span.countWork(relaxer.takeOperations());
    for (int trial = 0;
        !candidates.isEmpty()
            && (trial < MIN_TRIALS_PER_SITE * candidates.size() || !span.isOver());
        trial++) {
      double limit = conditions.temperature() * random.nextExponential();
      double price = conditions.price() * StrictMath.exp(conditions.priceGrowth() * netInsertions);
      double kind = random.nextDouble();
      if (kind < REMOVAL_SHARE) {
        remove(limit + price);
      } else if (kind < REMOVAL_SHARE + INSERTION_SHARE) {
        insert(limit - price);
      } else {
        move(limit);
      }
      span.countWork(VoronoiCell.OPERATIONS + relaxer.takeOperations());
    }
  }

  /// Steps every site once, and raises the weight of its farthest feature if that is too far.
  private void raiseWeights() {
    for (Site site : candidates) {
      Features features = relaxer.inspect(site).features();
      double excess = (site.farthest - objective.radius()) / (FULL_GROWTH_BANDS * objective.band());
      if (excess > 0 && !site.regular) {
        double factor = 1 + conditions.weightGrowth() * Math.min(1, excess);
        objective.weights().raise(features.farthestWeightSlot(), factor);
      }
      if (site.movable) {
        features.step(site, Relaxer.OVER_RELAXATION, Relaxer.DAMPING);
      }
    }
  }

  private void remove(double limit) {
    Site site = pick();
    for (int picks = 1 + random.nextInt(2); picks > 0; picks--) {
      Site other = pick();
      site = other.energy < site.energy ? other : site;
    }
    if (site.movable && relaxer.settle(relaxer.tryRemove(site, limit) && takesSpareMoves())) {
      candidates.remove(site);
      netInsertions--;
      conditions.spareSites().incrementAndGet();
    }
  }

  private void insert(double limit) {
    AtomicInteger spare = conditions.spareSites();
    if (spare.get() <= 0) {
      return;
    }
    Site site = pickCostly(3);
    Features features = relaxer.inspect(site).features();
    if (features.isEmpty()) {
      return;
    }
    double jitter = 0.05 * objective.radius();
    Frame at =
        features
            .sampleCostly(site.frame, random)
            .moved(random.nextDouble(-jitter, jitter), random.nextDouble(-jitter, jitter));
    if (relaxer.settle(
        relaxer.tryInsert(at, limit)
            && takesSpareMoves()
            && spare.getAndUpdate(n -> n > 0 ? n - 1 : n) > 0)) {
      candidates.add(relaxer.patch().own().getLast());
      netInsertions++;
    }
  }

  private void move(double limit) {
    Site site = pickCostly(random.nextInt(3));
    if (site.movable && site.moved && random.nextDouble() < RETURN_SHARE) {
      relaxer.settle(
          relaxer.tryMove(site, objective.moves().returned(site), limit) && takesSpareMoves());
      return;
    }
    VoronoiCell cell = relaxer.inspect(site);
    double length = objective.radius() * random.nextDouble(MIN_MOVE_RADII, 1);
    double angle = random.nextDouble(2 * Math.PI);
    if (!cell.features().isEmpty() && random.nextDouble() < AIMED_MOVE_SHARE) {
      Frame target = cell.features().sampleCostly(site.frame, random);
      if (cell.adjacentCount() > 0 && random.nextDouble() < NEIGHBOUR_MOVE_SHARE) {
        site = cell.adjacent(random.nextInt(cell.adjacentCount()));
      }
      double east = site.frame.east(target.x, target.y);
      double north = site.frame.north(target.x, target.y, target.z);
      double distance = Math.sqrt(east * east + north * north);
      angle = StrictMath.atan2(north, east) + random.nextDouble(-AIM_ERROR, AIM_ERROR);
      length = Math.max(length, distance - objective.radius() * random.nextDouble(1.3));
      length = Math.min(length, distance);
    }
    if (site.movable) {
      Frame to = site.frame.moved(length * StrictMath.cos(angle), length * StrictMath.sin(angle));
      relaxer.settle(relaxer.tryMove(site, to, limit) && takesSpareMoves());
    }
  }

  /// In a warm plan, most sites are as good as they will get. Trials start at the others.
  private Site pickUnsettled() {
    Site site = pick();
    for (int i = 0; objective.moves().applies() && i < MAX_SETTLED_PICKS && isSettled(site); i++) {
      site = pick();
    }
    return site;
  }

  private boolean isSettled(Site site) {
    boolean settled = site.farthest <= objective.radius() && !site.moved;
    for (int i = 0; settled && i < Math.min(NEAREST_NEIGHBOURS, site.neighbours.length); i++) {
      settled = !site.neighbours[i].moved;
    }
    return settled;
  }

  /// Whether the current trial keeps within the limit on moves. If so, it is counted.
  private boolean takesSpareMoves() {
    int more = relaxer.movesAdded();
    return more == 0
        || conditions.spareMoves().getAndUpdate(n -> more < 0 || n >= more ? n - more : n) >= more
        || more < 0;
  }

  private Site pickCostly(int rivals) {
    Site site = pickUnsettled();
    for (int i = 0; i < rivals; i++) {
      Site other = pickUnsettled();
      site = other.energy > site.energy ? other : site;
    }
    if (random.nextDouble() < WORST_FEATURE_SHARE) {
      for (int i = 0; i < WORST_FEATURE_PICKS; i++) {
        Site other = pick();
        site = other.farthest > site.farthest ? other : site;
      }
    }
    return site;
  }

  private Site pick() {
    while (true) {
      Site site = candidates.get(random.nextInt(candidates.size()));
      if (!site.regular || random.nextDouble() < REGULAR_PICK_RATE) {
        return site;
      }
    }
  }
}
