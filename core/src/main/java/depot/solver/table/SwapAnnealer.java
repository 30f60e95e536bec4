package depot.solver.table;

import depot.search.schedule.Scheduler;
import depot.solver.table.SwapWalk.Prices;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/// Simulated annealing over swaps of sites, for the least radius, the fewest sites or the shortest
/// trips of a table. Each thread cools again and again from the best that any has found, each time
/// for longer. It ends early once long runs find nothing. See journal/decisions/mixed-rules.md.
public final class SwapAnnealer {
  private static final int FIRST_SWEEPS = 16;
  private static final double SWEEP_GROWTH = 1.5;
  private static final int MAX_FRUITLESS_RUNS = 14;
  private static final int MIN_STEPS_PER_SWEEP = 32;
  private static final int STEPS_PER_CLOCK_READING = 32;
  private static final int OPERATIONS_PER_STEP = 60;

  /// A run begins between these temperatures, in what a site is worth, and ends at the last.
  private static final double MIN_FIRST_TEMPERATURE = 0.02;

  private static final double MAX_FIRST_TEMPERATURE = 0.25;
  private static final double LAST_TEMPERATURE = 0.005;

  /// Trips have no steps for a walk to cross, so it is cooler.
  private static final double TRIP_COOLNESS = 0.2;

  private static final double PENALTY_GROWTH_PER_SWEEP = 0.05;
  private static final double FIRST_TIGHTENING = 0.001;
  private static final double FIRST_AMBITION = 0.15;
  private static final int MAX_CLIENTS_FOR_EXACT_RADIUS = 5_000;
  private static final double RADIUS_TOLERANCE = 0.001;

  /// With more sites, a walk that has left what is allowed seldom returns everywhere at once.
  private static final int MAX_SITES_TO_STRAY = 200;

  private static final double PRICE_GROWTH_PER_SWEEP = 1.15;

  /// A walk that may stray is led back in this last share of its run.
  private static final double RETURNING_SHARE = 0.2;

  /// Sites that serve enough within a radius, and keep to the homes.
  ///
  /// @param sites their columns
  /// @param score what was minimised
  @SuppressWarnings("ArrayRecordComponent")
  public record Found(int[] sites, int radius, int moved, double score) {}

  private final TripTable table;
  private final Homes homes;
  private final int[] start;
  private final int radius;
  private final long seed;
  private volatile @Nullable Found best;

  /// @param start any sites. They need not serve enough, or keep to the homes
  /// @param radius the longest that is of use
  public SwapAnnealer(TripTable table, Homes homes, int[] start, int radius, long seed) {
    this.seed = seed;
    this.table = table;
    this.homes = homes;
    this.start = start;
    this.radius = radius;
  }

  /// @param floor no radius is below this
  public Optional<Found> leastRadius(int k, int floor, Scheduler time) {
    return run(time, floor, (walk, random) -> new LeastRadius(walk, random, k));
  }

  /// With homes, each move counts as a part of a site.
  ///
  /// @param floor no fewer sites do
  /// @param mendsStart whether a start that serves too little should get no more sites at first
  public Optional<Found> fewestSites(int floor, boolean mendsStart, Scheduler time) {
    return run(time, floor, (walk, random) -> new FewestSites(walk, random, mendsStart));
  }

  /// With homes, a move must save a part of what the trips of one site cost.
  public Optional<Found> shortestTrips(int count, Scheduler time) {
    var first = new OpenSites(table, radius);
    first.reset(start, radius);
    double perSite = first.tripCost() / Math.max(1, count + table.fixed());
    double perMove = homes.columns().length == 0 ? 0 : perSite / Homes.MOVES_PER_SITE;
    return run(time, 0, (walk, random) -> new ShortestTrips(walk, random, count, perSite, perMove));
  }

  /// The least radius in a range at which some sites serve enough; above it if there is none. For a
  /// large table with capacities, it may be a little more.
  public static int radiusOf(TripTable table, int[] sites, int least, int limit) {
    var open = new OpenSites(table, limit);
    open.reset(sites, limit);
    if (!open.servesEnough()) {
      return limit + 1;
    }
    int low = Math.clamp(open.nearestRadius(), Math.min(least, limit), limit);
    int high = table.hasCapacities() ? limit : low;
    int tolerance =
        table.clients() > MAX_CLIENTS_FOR_EXACT_RADIUS ? (int) (RADIUS_TOLERANCE * low) : 0;
    for (int trial = low; low + tolerance < high; trial = (low + high) >>> 1) {
      open.reset(sites, trial);
      if (open.servesEnough()) {
        high = trial;
      } else {
        low = trial + 1;
      }
    }
    return high;
  }

  /// The cost of some sites' trips, each from the nearest.
  public static double tripCostOf(TripTable table, int[] sites, int radius) {
    var open = new OpenSites(table, radius);
    open.reset(sites, radius);
    return open.tripCost();
  }

  private Optional<Found> run(
      Scheduler time, int floor, BiFunction<SwapWalk, SplittableRandom, Runs> kind) {
    ClientColumns columns = time.compute(loop -> new ClientColumns(table, radius, loop));
    Scheduler useful =
        time.until(() -> {
          Found found = best;
          return found != null && found.score <= floor;
        });
    useful.runPortfolio(
        time.threads(),
        (own, loop) -> {
          var random = new SplittableRandom(loop.random().nextLong() + seed);
          kind.apply(new SwapWalk(table, columns, homes, radius, random), random).repeat(own);
        });
    return Optional.ofNullable(best);
  }

  private synchronized void offer(SwapWalk walk, int reached, double score) {
    if (improves(score)) {
      best = new Found(walk.open.sites.toArray(), reached, walk.moved(), score);
    }
  }

  private boolean improves(double score) {
    Found found = best;
    return found == null || score < found.score - 1e-9 * found.score;
  }

  /// One thread's runs.
  private abstract class Runs {
    final SwapWalk walk;
    final SplittableRandom random;
    Prices prices = Prices.ofService(0);

    /// What a site is worth at those prices.
    double unit = 1;

    Runs(SwapWalk walk, SplittableRandom random) {
      this.walk = walk;
      this.random = random;
    }

    /// Puts the walk where a run begins.
    abstract void begin(@Nullable Found from);

    /// Offers the walk's sites, which are allowed. Says whether it has then asked more of them.
    abstract boolean succeed();

    /// Ends a run, and says whether the walk's sites should be judged again.
    boolean settle(@Nullable Found best) {
      return false;
    }

    void afterSweep(double progress) {
      walk.open.raisePenalties(PENALTY_GROWTH_PER_SWEEP);
    }

    void priceService() {
      unit = walk.marginalLoss();
      prices = Prices.ofService(homes.columns().length == 0 ? 0 : unit / Homes.MOVES_PER_SITE);
    }

    @SuppressWarnings("ReferenceEquality")
    void repeat(Scheduler time) {
      double sweeps = FIRST_SWEEPS;
      int fruitless = 0;
      do {
        Found before = best;
        begin(before);
        takeSuccesses(time);
        if (before == null && best != null) {
          continue;
        }
        cool(sweeps, time.share(1));
        if (settle(best)) {
          takeSuccesses(time);
        }
        fruitless = best == before ? fruitless + 1 : fruitless / 2;
        sweeps = FIRST_SWEEPS * StrictMath.pow(SWEEP_GROWTH, fruitless) + sweeps / 4;
      } while (fruitless < MAX_FRUITLESS_RUNS && !time.isOver());
    }

    private void cool(double sweeps, Scheduler time) {
      double first =
          MIN_FIRST_TEMPERATURE
              * StrictMath.pow(MAX_FIRST_TEMPERATURE / MIN_FIRST_TEMPERATURE, random.nextDouble());
      for (int sweep = 0; sweep < sweeps && !time.isOver(); sweep++) {
        double progress = Math.max(sweep / sweeps, time.progress());
        double temperature = first * StrictMath.pow(LAST_TEMPERATURE / first, progress);
        for (int step = Math.max(MIN_STEPS_PER_SWEEP, walk.size()); step > 0; step--) {
          if (walk.step(prices, unit * temperature)) {
            takeSuccesses(time);
          }
          if (step % STEPS_PER_CLOCK_READING == 0 && isOver(time)) {
            return;
          }
        }
        afterSweep(progress);
      }
    }

    private void takeSuccesses(Scheduler time) {
      boolean goesOn = true;
      while (goesOn && walk.isAllowed()) {
        goesOn = succeed() && !isOver(time);
      }
    }

    private boolean isOver(Scheduler time) {
      time.countWork(walk.open.takeOperations() + STEPS_PER_CLOCK_READING * OPERATIONS_PER_STEP);
      return time.isOver();
    }
  }

  private final class LeastRadius extends Runs {
    private final int k;
    private double tightening;

    /// The share by which a run aims below the best radius.
    private double ambition = FIRST_AMBITION;

    private int aim;

    LeastRadius(SwapWalk walk, SplittableRandom random, int k) {
      super(walk, random);
      this.k = k;
    }

    @Override
    void begin(@Nullable Found from) {
      tightening = FIRST_TIGHTENING;
      if (from == null) {
        tighten(start, radius);
        return;
      }
      ambition =
          Math.min(FIRST_AMBITION, ambition * (aim == 0 ? 1 : from.radius <= aim ? 1.5 : 0.4));
      aim = (int) Math.min(from.radius - 1, from.radius * (1 - ambition));
      tighten(from.sites, aim);
    }

    /// Sites that miss their aim may still beat the best.
    @Override
    boolean settle(@Nullable Found before) {
      if (before != null && walk.open.radius() < before.radius - 1) {
        walk.reset(walk.open.sites.toArray(), before.radius - 1);
        tightening = Math.max(FIRST_TIGHTENING, ambition / 8);
      }
      return before != null;
    }

    private void tighten(int[] sites, int trial) {
      walk.reset(sites, Math.max(0, trial));
      walk.fit(k, homes.maxMoved(), prices);
      priceService();
    }

    @Override
    boolean succeed() {
      int reached = table.hasCapacities() ? walk.open.radius() : walk.open.nearestRadius();
      offer(walk, reached, reached);
      if (reached == 0) {
        return false;
      }
      tighten(walk.open.sites.toArray(), (int) Math.min(reached - 1, reached * (1 - tightening)));
      tightening = walk.isAllowed() ? Math.min(0.1, 2 * tightening) : FIRST_TIGHTENING;
      return true;
    }
  }

  private final class FewestSites extends Runs {
    private int runsToMend;

    FewestSites(SwapWalk walk, SplittableRandom random, boolean mendsStart) {
      super(walk, random);
      runsToMend = mendsStart ? MAX_FRUITLESS_RUNS / 2 : 0;
    }

    @Override
    void begin(@Nullable Found from) {
      walk.reset(from == null ? start : from.sites, radius);
      if (from != null) {
        var _ = askMore();
      } else if (homes.maxMoved() < Integer.MAX_VALUE && !walk.isAllowed()) {
        int moves = Math.min(homes.maxMoved(), Math.max(walk.moved(), walk.size() / 4 + 1));
        walk.fit(homes.columns().length + moves, moves, prices);
      } else if (runsToMend-- <= 0) {
        for (int size = -1; size < walk.size() && !walk.isAllowed(); ) {
          size = walk.size();
          walk.fit(size + 1, homes.maxMoved(), prices);
        }
      }
      priceService();
    }

    @Override
    boolean succeed() {
      double moves = homes.columns().length == 0 ? 0 : (double) walk.moved() / Homes.MOVES_PER_SITE;
      offer(walk, radius, walk.size() + moves);
      return askMore();
    }

    /// One site fewer, or else as many with one move fewer.
    private boolean askMore() {
      int size = walk.size();
      int moved = walk.moved();
      boolean mayClose = size > homes.minKept();
      if (homes.columns().length > 0 && moved > 0 && (!mayClose || random.nextInt(3) == 0)) {
        walk.fit(size, moved - 1, prices);
      } else if (mayClose) {
        int worthwhile = homes.columns().length == 0 ? size : moved + Homes.MOVES_PER_SITE - 1;
        walk.fit(size - 1, Math.min(homes.maxMoved(), worthwhile), prices);
      }
      return walk.size() < size || walk.moved() < moved;
    }
  }

  private final class ShortestTrips extends Runs {
    /// No saving pays for this price of what is unserved.
    private static final double FORBIDDING = 1e60;

    private final int count;
    private final double perMove;
    private boolean strays;

    ShortestTrips(
        SwapWalk walk, SplittableRandom random, int count, double perSite, double perMove) {
      super(walk, random);
      this.count = count;
      this.perMove = perMove;
      unit = TRIP_COOLNESS * perSite;
    }

    @Override
    void begin(@Nullable Found from) {
      walk.reset(from == null ? start : from.sites, radius);
      strays = from != null && count <= MAX_SITES_TO_STRAY && random.nextBoolean();
      price(strays ? unit / TRIP_COOLNESS / walk.marginalLoss() : FORBIDDING);
      if (walk.isAllowed()) {
        var _ = succeed();
      }
      walk.fit(count, homes.maxMoved(), prices);
    }

    private void price(double perUnserved) {
      // The half allows for the rounding of sums of penalties.
      prices = new Prices(1, perUnserved, table.uncovered() + 0.5, perMove);
    }

    @Override
    boolean succeed() {
      double score = walk.open.tripCost() + perMove * walk.moved();
      if (improves(score)) {
        offer(walk, radius, score);
      }
      return false;
    }

    @Override
    void afterSweep(double progress) {
      if (strays) {
        boolean rises = !walk.isAllowed() || progress > 1 - RETURNING_SHARE;
        price(
            Math.clamp(
                prices.perUnserved()
                    * (rises ? PRICE_GROWTH_PER_SWEEP : 1 / PRICE_GROWTH_PER_SWEEP),
                1 / FORBIDDING,
                FORBIDDING));
      }
    }
  }
}
