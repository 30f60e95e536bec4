package depot.solver.hull;

import depot.geometry.Points;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.HullSchedule;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.spatial.KdTree;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Anneals sites against a [HullRegion], in rounds. Each round cuts the map into new patches, and
/// gives each a [MetropolisWalk].
///
/// The walks choose how many sites cover the region at a target radius, and the target follows that
/// number towards k. A warm start adds a [MovePrice]. The constants come from trials: see
/// journal/decisions/hull-annealing.md.
public final class HullAnnealer {
  /// The band narrows geometrically, as a share of the radius.
  private static final double FIRST_BAND = 0.12;

  private static final double LAST_BAND = 0.006;

  /// The price of a site is multiplied by `exp(PRICE_GROWTH · excess / k)`.
  private static final double PRICE_GROWTH = 40;

  /// The temperature falls geometrically, as a share of the price, and then to zero.
  private static final double FIRST_TEMPERATURE = 0.1;

  private static final double LAST_TEMPERATURE = 0.04;
  private static final double QUENCH_SHARE = 0.1;

  /// The rates below are for one round of a cooling with up to this many. Longer ones scale them.
  private static final double NOMINAL_ROUNDS = 50;

  private static final double FIRST_WEIGHT_GROWTH = 0.05;
  private static final double LAST_WEIGHT_GROWTH = 1.2;
  private static final double RADIUS_GAIN = 0.3;

  /// The count may at first exceed k by this share, and by nothing after this share of the time.
  /// Without that, the control of the radius could not see a demand for more sites.
  private static final double MAX_EXCESS = 0.03;

  private static final double EXCESS_ENDS = 0.8;

  /// Cooling leaves a share of k for the worst places that remain: this over its number of rounds,
  /// up to twice that on ragged drops, and at least the second figure.
  private static final double SPARE_SHARE_ROUNDS = 0.12;

  private static final double MIN_SPARE_SHARE = 0.003;

  /// The lattice start has this share of k, less the second figure over the number of rounds. A
  /// short search ends at a longer radius, and the lattice's spacing should be right for that.
  private static final double START_SHARE = 0.99;

  private static final double START_SHORTFALL_ROUNDS = 0.25;

  /// Ragged drops need a radius up to this much longer than the start is laid for. A few rounds
  /// could not find that out.
  private static final double RAGGED_RISE = 0.1;

  /// With fewer rounds, the radius is no shorter than that of greedy sites.
  private static final int MIN_COOLING_ROUNDS = 6;

  private static final int FIRST_SWEEPS = 10;
  private static final int ROUNDS_BETWEEN_GAP_CHECKS = 8;

  /// In polishing, the band narrows to this share of the radius.
  private static final double LAST_POLISH_BAND = 0.002;

  private static final double POLISH_OVER_RELAXATION = 1.4;
  private static final double POLISH_DAMPING = 0.3;

  /// Each round of polishing moves the target this share of the way to just below the best radius.
  private static final double POLISH_RADIUS_GAIN = 0.25;

  private static final double POLISH_TARGET = 0.998;

  /// A feature beyond this many radii is a *violation*, which sweeps alone are slow to close.
  private static final double VIOLATION_RADII = 1.04;

  /// While a feature is beyond this many radii, polishing has at least so many rounds, even if its
  /// phase is over.
  private static final double POLISHED_RADII = 1.02;

  private static final int MIN_ROUNDS_UNLESS_POLISHED = 8;
  private static final int MAX_SWAPS_PER_ROUND = 2;
  private static final int SPARE_SITES_PER_INSERTION = 4;
  private static final int MAX_REMOVAL_PASSES = 8;
  private static final int OPERATIONS_PER_GAP_CHECK = 200;

  /// The price of a move, as a share of a site's. Within these limits, it follows the number of
  /// moves towards a share of their budget. The constants of a warm start are from
  /// journal/decisions/warm-plans.md.
  private static final double MIN_MOVE_PRICE = 0.03;

  private static final double MAX_MOVE_PRICE = 2;
  private static final double FIRST_MOVE_PRICE = 0.06;
  private static final double MOVE_PRICE_GAIN = 0.5;
  private static final double WANTED_BUDGET_SHARE = 0.9;

  /// Unless a question limits the moves, their budget is this share of k, or so many for each site
  /// that must be freed for a new place. Far fewer move in the end, but a wide band needs the room.
  private static final double MOVE_BUDGET_SHARE = 0.09;

  private static final int MOVES_PER_FREED_SITE = 4;

  /// The radius of this share of the earlier sites is that of their plan. New drops enlarge few.
  private static final double EARLIER_RADIUS_QUANTILE = 0.9;

  /// Freeing a share of the sites with few moves raises the radius by 1 to 1.5 times that share.
  /// The first target rises by this many times, up to a limit.
  private static final double RISE_PER_FREED_SHARE = 0.8;

  private static final double MAX_FIRST_RISE = 0.05;

  /// How one kind of start cools.
  ///
  /// @param heat multiplies the temperature
  /// @param priceGrowth multiplies the growth of a site's price with the excess
  /// @param weightGrowth multiplies the growth of the penalty weights
  /// @param sweeps in each round after the first
  /// @param price of a site, in radii over the band
  /// @param weightDecay the share of a penalty weight that a round removes
  /// @param polishWeight every penalty weight, in polishing
  private record Cooling(
      double firstBand,
      double heat,
      double priceGrowth,
      double weightGrowth,
      int sweeps,
      double price,
      double weightDecay,
      float polishWeight) {
    static final Cooling FRESH = new Cooling(FIRST_BAND, 1, 1, 1, 0, 3.2, 0.06, 300);

    /// More heat would undo the earlier plan's work. Held sites yield less, so the rest is firmer.
    static final Cooling WARM = new Cooling(0.08, 0.2, 5, 4, 2, 1.6, 0.01, 50);
  }

  /// At most k sites, and their radius over the region.
  public record Cover(Points sites, double radius) {}

  private final HullRegion region;
  private final int k;
  private final int fixedCount;
  private final ParallelLoop loop;
  private final MovePrice moves;
  private final Cooling cooling;
  private int moveBudget;
  private double movePriceShare = FIRST_MOVE_PRICE;
  private RimPoints rim;
  private @Nullable AsyncCall<Optional<Points>> expected;

  /// The new sites and the fixed depots.
  private List<Site> sites = new ArrayList<>();

  private double radius;
  private double wantedCount;

  private HullAnnealer(HullRegion region, Points depots, int k, Points earlier, ParallelLoop loop) {
    List<Frame> fixed = region.surface().framesOf(depots);
    this.region = region;
    this.k = k;
    this.fixedCount = fixed.size();
    this.loop = loop;
    this.rim = region.rim();
    this.moves = MovePrice.from(region.surface().framesOf(earlier));
    this.cooling = moves.applies() ? Cooling.WARM : Cooling.FRESH;
    fixed.forEach(depot -> sites.add(new Site(depot, true)));
  }

  /// Lays the first sites in a lattice.
  ///
  /// @param guess at the radius that k sites need
  /// @param rounds about how many there will be in all
  public HullAnnealer(
      HullRegion region, Points depots, int k, double guess, int rounds, ParallelLoop loop) {
    this(region, depots, k, Points.of(depots.space()), loop);
    List<Frame> fixed = sites.stream().map(depot -> depot.frame).toList();
    double count = k * (START_SHARE - START_SHORTFALL_ROUNDS / rounds);
    LatticeStart.Start start =
        LatticeStart.of(region, fixed, count, region.surface().toLength(guess), loop);
    start.sites().forEach(site -> sites.add(new Site(site, false)));
    radius = start.radius() * (1 + RAGGED_RISE * region.raggedness());
  }

  /// Starts from an earlier plan's sites, gives new places sites of their own, and moves few
  /// others.
  ///
  /// @param maxMoved how many may move; k or more to leave that to the annealer
  public static HullAnnealer from(
      Points earlier, int maxMoved, HullRegion region, Points depots, int k, ParallelLoop loop) {
    var annealer = new HullAnnealer(region, depots, k, earlier, loop);
    annealer.moves.earlier().forEach(site -> annealer.sites.add(new Site(site, false)));
    annealer.findEarlierRadius();
    annealer.fillGaps();
    int toFree = Math.max(0, annealer.count() - k);
    annealer.radius *= 1 + Math.min(MAX_FIRST_RISE, RISE_PER_FREED_SHARE * toFree / k);
    annealer.moveBudget =
        maxMoved < k
            ? (int) (WANTED_BUDGET_SHARE * maxMoved)
            : Math.max((int) (MOVE_BUDGET_SHARE * k), MOVES_PER_FREED_SITE * toFree);
    return annealer;
  }

  /// Samples of the region give a radius that is somewhat short, but brings whole cells into sight.
  private void findEarlierRadius() {
    Vectors frames = Surface.vectorsOf(sites.stream().map(site -> site.frame).toList());
    var tree = new KdTree(frames);
    Vectors samples = region.samples();
    var radii = new double[sites.size()];
    for (int sample = 0; sample < samples.size(); sample++) {
      int offset = samples.offset(sample);
      int site = tree.nearest(samples.values(), offset);
      radii[site] = Math.max(radii[site], frames.squaredChord(site, samples.values(), offset));
    }
    loop.countWork((long) OPERATIONS_PER_GAP_CHECK * samples.size());
    Arrays.sort(radii);
    radius = Math.max(1, Math.sqrt(radii[(int) (EARLIER_RADIUS_QUANTILE * radii.length)]));
    List<Site> byFarthest =
        measure(split(), objective(new PenaltyWeights(sites.size(), radius), FIRST_BAND * radius));
    int rank = (int) ((1 - EARLIER_RADIUS_QUANTILE) * byFarthest.size());
    radius = Math.max(radius, byFarthest.get(rank).farthest);
  }

  /// The radius that is aimed at. Before any cooling, it is an estimate of what will be reached.
  public double targetRadius() {
    return region.surface().toDistance(radius);
  }

  /// How many sites are out of the range of every earlier one, at the target radius.
  public int countMoved() {
    return (int) sites.stream().filter(moves.at(radius, 0)::hasMoved).count();
  }

  /// Polishing may go far beyond the budget, if cooling has not freed enough sites.
  public boolean hasMovedTooMany() {
    return countMoved() > moveBudget / WANTED_BUDGET_SHARE;
  }

  private Objective objective(PenaltyWeights weights, double band) {
    double price = movePriceShare * cooling.price() * radius / band;
    return new Objective(region, rim, weights, moves.at(radius, price), radius, band);
  }

  private void steerMovePrice(double rate) {
    double excess = (countMoved() - WANTED_BUDGET_SHARE * moveBudget) / (moveBudget + 1);
    double share = movePriceShare * StrictMath.exp(rate * MOVE_PRICE_GAIN * Math.min(1, excess));
    movePriceShare = Math.clamp(share, MIN_MOVE_PRICE, MAX_MOVE_PRICE);
  }

  /// Adds points that the sites must cover from now on.
  public void require(Points points) {
    rim = rim.with(region.surface().framesOf(points));
  }

  /// The same for points that are still being fetched. Cooling takes them in between its rounds.
  public void requireOnArrival(AsyncCall<Optional<Points>> points) {
    expected = points;
  }

  private boolean takeArrivals(Scheduler phase) {
    if (expected == null || !expected.isDone()) {
      return false;
    }
    Optional<Points> arrived = phase.await(expected).orElseThrow();
    expected = null;
    arrived.ifPresent(this::require);
    return arrived.isPresent();
  }

  private int count() {
    return sites.size() - fixedCount;
  }

  /// Lowers the temperature to zero over a phase. The count may then be a little over or under k.
  ///
  /// @param limit a span that the fewest useful rounds may use up, if it outlasts the phase
  public void cool(Scheduler phase, Scheduler limit, int rounds) {
    double rate = Math.min(1, NOMINAL_ROUNDS / rounds);
    // A long cooling would otherwise spend half of its time on finding the radius.
    double radiusGain = RADIUS_GAIN * Math.min(1, 2 * NOMINAL_ROUNDS / rounds);
    // Freeing a site costs a warm start too much to leave any for polishing.
    double spareShare =
        moves.applies()
            ? 0
            : Math.max(MIN_SPARE_SHARE, (1 + region.raggedness()) * SPARE_SHARE_ROUNDS / rounds);
    wantedCount = k * (1 - spareShare);
    var weights = new PenaltyWeights(sites.size(), radius);
    for (int round = 0;
        !phase.isOver() || (round < MIN_COOLING_ROUNDS && !limit.isOver());
        round++) {
      if (takeArrivals(phase) || round % ROUNDS_BETWEEN_GAP_CHECKS == 0) {
        fillGaps();
      }
      double progress =
          Math.min(
              phase.progress(), Math.max(limit.progress(), (double) round / MIN_COOLING_ROUNDS));
      double band = radius * geometric(cooling.firstBand(), LAST_BAND, progress);
      var objective = objective(weights, band);
      List<Patch> patches = split();
      MetropolisWalk.Conditions conditions = conditions(progress, band, rate, patches.size());
      double share = Math.min(1, (double) loop.threads() / patches.size()) / rounds;
      int sweeps = round == 0 ? FIRST_SWEEPS : cooling.sweeps();
      loop.forEach(
          patches.size(),
          index -> {
            Scheduler slice = HullSchedule.slice(phase, share);
            patches.get(index).findNeighbours();
            var relaxer = new Relaxer(patches.get(index), objective);
            for (int sweep = 0; sweep < sweeps; sweep++) {
              relaxer.sweepAll(Relaxer.OVER_RELAXATION, Relaxer.DAMPING);
            }
            new MetropolisWalk(relaxer, objective, conditions).run(slice);
          });
      gather(patches);
      radius *= 1 + radiusGain * Math.clamp(excess(), -MAX_EXCESS, MAX_EXCESS);
      weights.decay(rate * cooling.weightDecay());
      steerMovePrice(rate);
    }
    var _ = takeArrivals(phase);
  }

  private double excess() {
    return (count() - wantedCount) / k;
  }

  private MetropolisWalk.Conditions conditions(
      double progress, double band, double rate, int patches) {
    double price = cooling.price() * radius / band;
    double quench = Math.min(1, (1 - progress) / QUENCH_SHARE);
    int overdraft = (int) (MAX_EXCESS * k * Math.max(0, 1 - progress / EXCESS_ENDS));
    return new MetropolisWalk.Conditions(
        price * quench * cooling.heat() * geometric(FIRST_TEMPERATURE, LAST_TEMPERATURE, progress),
        price
            * StrictMath.exp(
                Math.clamp(cooling.priceGrowth() * PRICE_GROWTH * excess(), -1.0, 1.0)),
        // A patch prices its own insertions as if half of all patches had made as many.
        PRICE_GROWTH * patches / 2 / k,
        rate
            * cooling.weightGrowth()
            * geometric(FIRST_WEIGHT_GROWTH, LAST_WEIGHT_GROWTH, progress),
        new AtomicInteger(k + overdraft - count()),
        new AtomicInteger(moveBudget - countMoved()));
  }

  /// Brings the count to k, and lowers the greatest distance by sweeps alone. Empty if k sites
  /// cannot keep the whole region in sight.
  ///
  /// @param limit a span that violations may use up, if it outlasts the phase
  /// @param firstBand as a share of the radius. A wider band moves more sites, and moves them
  ///   farther.
  public Optional<Cover> polish(Scheduler phase, Scheduler limit, int rounds, double firstBand) {
    var weights = new PenaltyWeights(sites.size(), radius);
    weights.setAll(cooling.polishWeight());
    fillGaps();
    List<Site> best = sites;
    double bestRadius = Double.POSITIVE_INFINITY;
    for (int round = 0; ; round++) {
      for (int pass = 0; pass < MAX_REMOVAL_PASSES && count() > k; pass++) {
        removeCheapest(objective(weights, firstBand * radius), pass);
      }
      if (count() > k) {
        return round == 0 ? Optional.empty() : restore(best, bestRadius);
      }
      List<Patch> patches = split();
      double band = geometric(firstBand, LAST_POLISH_BAND, phase.progress());
      List<Site> byFarthest = measure(patches, objective(weights, band * radius));
      // A site with no feature is within the band.
      double reached = Math.max(byFarthest.getFirst().farthest, radius * (1 - band));
      if (reached < bestRadius) {
        // Patches change only their own copies.
        best = sites;
        bestRadius = reached;
      }
      boolean polished = bestRadius <= POLISHED_RADII * radius;
      if (phase.isOver() && (polished || round >= MIN_ROUNDS_UNLESS_POLISHED || limit.isOver())) {
        return restore(best, bestRadius);
      }
      double goal = Math.min(VIOLATION_RADII * radius, POLISH_TARGET * bestRadius);
      radius += round == 0 ? 0 : POLISH_RADIUS_GAIN * (goal - radius);
      if (moves.applies() && countMoved() >= moveBudget) {
        movePriceShare = MAX_MOVE_PRICE;
      }
      List<Site> worst = worstServed(byFarthest);
      double share = Math.min(1, (double) loop.threads() / patches.size()) / rounds;
      forEach(
          patches,
          objective(weights, band * radius),
          relaxer -> polish(relaxer, worst, HullSchedule.slice(phase, share)));
      gather(patches);
    }
  }

  private Optional<Cover> restore(List<Site> best, double reached) {
    sites = best;
    List<Frame> frames = best.stream().filter(site -> !site.fixed).map(site -> site.frame).toList();
    var cover = new Cover(region.surface().pointsOf(frames), region.surface().toDistance(reached));
    return frames.isEmpty() ? Optional.empty() : Optional.of(cover);
  }

  /// The sites that get a new one at their farthest feature: those with violations, and the worst
  /// few while sites are spare. A violation is worth the removal of a site elsewhere.
  private List<Site> worstServed(List<Site> byFarthest) {
    long violations =
        byFarthest.stream().filter(site -> site.farthest > VIOLATION_RADII * radius).count();
    int spare = k - count();
    int forViolations = (int) Math.min(violations, Math.max(spare, MAX_SWAPS_PER_ROUND));
    int wanted = Math.max(forViolations, Math.ceilDiv(spare, SPARE_SITES_PER_INSERTION));
    return byFarthest.subList(0, Math.min(wanted, byFarthest.size()));
  }

  private void polish(Relaxer relaxer, List<Site> worst, Scheduler slice) {
    List<Site> here = worst.stream().filter(relaxer.patch().own()::contains).toList();
    if (!here.isEmpty()) {
      relaxer.evaluateAll();
    }
    for (Site site : here) {
      Features features = relaxer.inspect(site).features();
      // An insertion before this one may have served the same place.
      if (site.farthest > (site == worst.getFirst() ? 0 : radius)) {
        relaxer.settle(relaxer.tryInsert(features.farthest(site.frame), Double.MAX_VALUE));
      }
    }
    do {
      relaxer.sweepAll(POLISH_OVER_RELAXATION, POLISH_DAMPING);
      slice.countWork(VoronoiCell.OPERATIONS + relaxer.takeOperations());
    } while (!slice.isOver());
    relaxer.sweepAll(1, POLISH_DAMPING);
    relaxer.sweepAll(1, POLISH_DAMPING);
  }

  /// Prepares new patches, and sorts their sites by the distance of their farthest feature.
  private List<Site> measure(List<Patch> patches, Objective objective) {
    forEach(
        patches,
        objective,
        relaxer -> {
          relaxer.patch().findNeighbours();
          relaxer.patch().own().forEach(relaxer::inspect);
        });
    return patches.stream()
        .flatMap(patch -> patch.own().stream())
        .sorted(Comparator.comparingDouble(site -> -site.farthest))
        .toList();
  }

  /// Removes sites above k, those first whose loss adds least energy. Each pass allows more.
  private void removeCheapest(Objective objective, int pass) {
    record Removal(Relaxer relaxer, Site site, double cost) {}
    double limit = StrictMath.pow(4, pass + 1) * cooling.price() * radius / objective.band();
    List<Patch> patches = split();
    List<List<Removal>> options =
        loop.map(
            patches.size(),
            index -> {
              patches.get(index).findNeighbours();
              var relaxer = new Relaxer(patches.get(index), objective);
              relaxer.evaluateAll();
              var found = new ArrayList<Removal>();
              // A trial costs dozens of evaluations, and a site of little energy is the likeliest.
              List<Site> likely =
                  patches.get(index).own().stream()
                      .filter(site -> site.movable && (!site.regular || pass > 0))
                      .sorted(Comparator.comparingDouble(site -> site.energy))
                      .limit((long) (pass + 1) * (10 + 4 * (count() - k) / patches.size()))
                      .toList();
              for (Site site : likely) {
                if (relaxer.tryRemove(site, limit)) {
                  found.add(new Removal(relaxer, site, relaxer.energyChange()));
                }
                relaxer.settle(false);
              }
              loop.countWork(relaxer.takeOperations());
              return found;
            });
    int excess = count() - k;
    for (Removal removal :
        options.stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingDouble(Removal::cost))
            .toList()) {
      // An earlier removal nearby may have made this one dearer.
      double allowed = removal.cost() + 0.3 * Math.abs(removal.cost()) + 1;
      Relaxer relaxer = removal.relaxer();
      if (excess > 0 && relaxer.settle(relaxer.tryRemove(removal.site(), allowed))) {
        excess--;
      }
    }
    gather(patches);
  }

  /// Puts a site at every rim point that is out of sight of all.
  private void fillGaps() {
    List<Frame> frames = sites.stream().map(site -> site.frame).toList();
    var tree = new KdTree(Surface.vectorsOf(frames));
    double sight = Objective.SIGHT_RADII * radius;
    for (RimPoints.Block block : rim.blocks()) {
      double[] centre = {block.x(), block.y(), block.z()};
      double sure = Vec.square(sight - block.radius());
      Frame near = frames.get(tree.nearEnough(centre, 0, sure));
      if (near.squaredChord(block.x(), block.y(), block.z()) <= sure) {
        continue;
      }
      for (int at = 0; at < block.points().length; at += 3) {
        double[] point = Arrays.copyOfRange(block.points(), at, at + 3);
        if (Vec.squaredChord(frames.get(tree.nearest(point, 0)).vector(), point) > sight * sight
            && sites.subList(frames.size(), sites.size()).stream()
                .allMatch(added -> Vec.squaredChord(added.frame.vector(), point) > sight * sight)) {
          sites.add(new Site(region.surface().frameAt(point), false));
        }
      }
    }
    loop.countWork((long) OPERATIONS_PER_GAP_CHECK * rim.blocks().size());
  }

  private List<Patch> split() {
    loop.countWork((long) Patch.OPERATIONS_PER_SITE * sites.size());
    return Patch.split(sites, radius, loop.threads(), loop.random());
  }

  private void forEach(List<Patch> patches, Objective objective, Consumer<Relaxer> task) {
    loop.forEach(
        patches.size(),
        index -> {
          var relaxer = new Relaxer(patches.get(index), objective);
          task.accept(relaxer);
          loop.countWork(relaxer.takeOperations());
        });
  }

  private void gather(List<Patch> patches) {
    sites = new ArrayList<>();
    patches.forEach(patch -> patch.own().stream().filter(s -> s.present).forEach(sites::add));
    for (Site site : sites) {
      // Each step adds a little error to a frame's grid coordinates.
      site.frame = site.fixed ? site.frame : region.surface().frameAt(site.frame.vector());
    }
  }

  private static double geometric(double first, double last, double progress) {
    return first * StrictMath.pow(last / first, progress);
  }
}
