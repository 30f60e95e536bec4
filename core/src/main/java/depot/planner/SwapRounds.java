package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Goal;
import depot.planner.Swappable.Trial;
import depot.planner.TripSource.Accuracy;
import depot.planner.TripSource.Request;
import depot.planner.TripSource.Table;
import depot.search.schedule.Scheduler;
import depot.solver.table.Homes;
import depot.solver.table.SwapAnnealer;
import depot.solver.table.SwapAnnealer.Found;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Rounds of a [SwapAnnealer] on one cut. Each makes a table around the best sites so far, searches
/// it, and has the engine audit what it finds. So whatever comes out has been audited.
final class SwapRounds {
  /// Each round's share of the time that is left.
  private static final List<Double> ROUND_SHARES = List.of(0.1, 0.2, 0.35, 0.55, 1.0);

  private static final double MIN_ROUND_SET_UPS = 4;
  private static final double MAX_SHARE_BEFORE_LAST = 0.6;

  /// A round ends early on a small table. So many more may follow, while they gain.
  private static final int MAX_FURTHER_ROUNDS = 24;

  private static final int MAX_FRUITLESS_ROUNDS = 4;

  /// The search's share of what a table leaves of its round. The rest is for the audit.
  private static final double SEARCH_SHARE = 0.85;

  private static final double FREEING_SHARE = 0.4;

  /// A table takes about a fifth of its round.
  private static final double TRIPS_PER_THREAD_SECOND = 2e6;

  private static final long MIN_TRIPS = 400_000;
  private static final long MAX_TRIPS = 40_000_000;
  private static final int HEAP_BYTES_PER_TRIP = 48;

  /// After an audit that a table misled, the next aims lower by at most this share.
  private static final double MAX_CORRECTION = 0.95;

  private static final double MIN_CORRECTION = 0.998;

  /// A table whose radius an audit exceeds by more than this is too coarse.
  private static final double MAX_FLATTERY = 1.01;

  private final SearchContext context;
  private final Swappable engine;
  private final TripSource source;
  private final Cut cut;
  private final SeenSites seen;

  /// The share of a rough table's radius that a search may use.
  private double caution = 1;

  /// How much of its round the last table took.
  private double setUpProgress;

  private long rounds;
  private int tripRounds;
  private @Nullable Trial best;

  /// Fewer sites than the best, which a coarser table took to be enough.
  private Optional<Points> nearMiss = Optional.empty();

  SwapRounds(SearchContext context, Swappable engine, TripSource source, Cut cut, SeenSites seen) {
    this.context = context;
    this.engine = engine;
    this.source = source;
    this.cut = cut;
    this.seen = seen;
  }

  private enum Result {
    GAIN,
    NO_GAIN,
    /// Another round would search the same table again.
    FINAL
  }

  private interface Round {
    Result run(Scheduler end);
  }

  /// Lowers the radius or the number of sites, whichever the goal is.
  ///
  /// @param start it may break the limit on moves
  /// @param better gets each trial that keeps the limit, and is the best so far
  void improveGoal(Trial start, Scheduler end, Consumer<Trial> better) {
    best = start;
    nearMiss = Optional.empty();
    repeat(end, round -> goalRound(round, better));
  }

  private Result goalRound(Scheduler round, Consumer<Trial> better) {
    Trial from = Objects.requireNonNull(best);
    Goal goal = context.model().goal();
    double radius = goal instanceof Goal.MinSites given ? given.radius() : from.radius();
    if (radius == 0) {
      return Result.FINAL;
    }
    Table table = table(from, radius, round);
    SwapAnnealer search =
        annealer(table, nearMiss.orElse(from.sites()), lengthOf(radius, table, from));
    setUpProgress = round.progress();
    Optional<Found> found =
        goal instanceof Goal.MinRadius given
            ? search.leastRadius(given.k(), floorIn(table), round.share(SEARCH_SHARE))
            : search.fewestSites(
                context.best().leastSites(), nearMiss.isPresent(), round.share(SEARCH_SHARE));
    Optional<Trial> tried = found.flatMap(it -> audit(table, it, from, 0));
    Optional<Trial> gain = tried.filter(it -> seen.allows(it) && seen.isBetter(it, from));
    gain.ifPresent(it -> take(it, better));
    Points sites = found.map(it -> table.columns().placesOf(it.sites())).orElse(from.sites());
    boolean wasCompleted = tried.filter(it -> it.sites().size() > sites.size()).isPresent();
    nearMiss = Optional.of(sites).filter(_ -> wasCompleted);
    boolean wasFlattered =
        tried.isPresent()
            && table.length().applyAsInt(tried.get().radius())
                > MAX_FLATTERY * found.orElseThrow().radius();
    if (table.accuracy() == Accuracy.ROUGH && (wasCompleted || wasFlattered || gain.isEmpty())) {
      learn(sites, radius, wasCompleted ? 1 / MAX_FLATTERY : 1);
    }
    return result(table, gain.isPresent(), round);
  }

  private void take(Trial gain, Consumer<Trial> better) {
    best = gain;
    better.accept(gain);
  }

  /// Lowers the mean trip, with at most so many sites and within a radius.
  ///
  /// @param start within both, and within the limit on moves
  void shortenTrips(Trial start, int count, double radius, Scheduler end, Consumer<Trial> better) {
    best = start;
    nearMiss = Optional.empty();
    repeat(end, round -> tripRound(count, radius, round, better));
  }

  private Result tripRound(int count, double radius, Scheduler round, Consumer<Trial> better) {
    Trial from = Objects.requireNonNull(best);
    Table table = table(from, radius, round);
    int length = lengthOf(radius, table, from);
    double cost = SwapAnnealer.tripCostOf(table.trips(), table.columns().of(from.sites()), length);
    setUpProgress = round.progress();
    Points start = from.sites();
    if (seen.homes().isEmpty()
        && context.model().goal() instanceof Goal.MinRadius
        && tripRounds++ % 2 == 0) {
      // Fewer sites that reach the longer radius leave the others free for the busiest places.
      start =
          annealer(table, start, length)
              .fewestSites(0, false, round.share(FREEING_SHARE))
              .map(fewer -> table.columns().placesOf(fewer.sites()))
              .orElse(start);
    }
    Optional<Found> found =
        annealer(table, start, length)
            .shortestTrips(count, round.share(SEARCH_SHARE))
            .filter(it -> SwapAnnealer.tripCostOf(table.trips(), it.sites(), length) < cost);
    Optional<Trial> tried = found.flatMap(it -> audit(table, it, from, radius));
    boolean fits =
        tried.filter(it -> it.radius() <= radius && it.sites().size() <= count).isPresent();
    if (found.isPresent() && !fits) {
      double excess = tried.map(it -> it.radius() / radius).orElse(0.0);
      learn(
          table.columns().placesOf(found.get().sites()),
          radius,
          excess > 1 ? MIN_CORRECTION / excess : 1 / MAX_FLATTERY);
    }
    Optional<Trial> gain =
        tried.filter(it -> fits && seen.allows(it) && it.meanTrip() <= from.meanTrip());
    gain.ifPresent(it -> take(it, better));
    return result(table, gain.isPresent(), round);
  }

  /// A round lasts several times as long as the last took to make its table.
  private void repeat(Scheduler end, Round round) {
    int fruitless = 0;
    double setUp = 0;
    for (int done = 0; done < ROUND_SHARES.size() + MAX_FURTHER_ROUNDS; done++) {
      double left = 1 - end.progress();
      double share =
          Math.max(
              ROUND_SHARES.get(Math.min(done, ROUND_SHARES.size() - 1)),
              MIN_ROUND_SET_UPS * setUp / left);
      share = share > MAX_SHARE_BEFORE_LAST ? 1 : share;
      Scheduler own = end.share(share);
      Result result = round.run(own);
      setUp = share * left * setUpProgress;
      fruitless = result == Result.GAIN ? 0 : fruitless + (endedEarly(own) ? 1 : 0);
      if (result == Result.FINAL
          || fruitless == MAX_FRUITLESS_ROUNDS
          || end.progress() + 2 * setUp >= 1
          || end.isOver()) {
        return;
      }
    }
  }

  private static Result result(Table table, boolean gained, Scheduler round) {
    if (gained) {
      return Result.GAIN;
    }
    return table.accuracy() == Accuracy.COMPLETE && endedEarly(round)
        ? Result.FINAL
        : Result.NO_GAIN;
  }

  private static boolean endedEarly(Scheduler round) {
    return round.progress() < SEARCH_SHARE / 2;
  }

  private Table table(Trial from, double radius, Scheduler round) {
    long trips =
        Math.clamp(
            (long) (TRIPS_PER_THREAD_SECOND * round.threads() / round.shareOfTimeLeft(1)),
            MIN_TRIPS,
            Math.clamp(context.planner().heapBytes() / HEAP_BYTES_PER_TRIP, MIN_TRIPS, MAX_TRIPS));
    var request =
        new Request(
            from.sites(),
            List.of(seen.homes(), nearMiss.orElse(seen.homes())),
            radius,
            from.radius() <= radius,
            trips);
    return untimed(round.threads()).compute(loop -> source.table(request, loop));
  }

  private SwapAnnealer annealer(Table table, Points start, int length) {
    Homes homes = seen.asHomes(table.columns().of(seen.homes()));
    return new SwapAnnealer(table.trips(), homes, table.columns().of(start), length, nextSeed());
  }

  /// A rough table is gauged by sites whose radius is known.
  private int lengthOf(double radius, Table table, Trial known) {
    int length = Math.min(table.reach(), table.length().applyAsInt(radius));
    if (table.accuracy() != Accuracy.ROUGH || known.radius() == 0 || known.radius() > radius) {
      return length;
    }
    int theirs =
        SwapAnnealer.radiusOf(table.trips(), table.columns().of(known.sites()), 0, table.reach());
    // An assignment takes all the radius that it is given, so its own says nothing of the table.
    double gauged =
        caution * (table.trips().hasCapacities() ? length : theirs * radius / known.radius());
    return (int)
        Math.min(table.reach(), Math.max(theirs, Math.min(gauged, length * Request.ROUGH_REACH)));
  }

  private int floorIn(Table table) {
    return table.accuracy() == Accuracy.ROUGH
        ? 0
        : table.length().applyAsInt(context.best().bound().radius());
  }

  /// Empty if the sites are those of the start.
  private Optional<Trial> audit(Table table, Found found, Trial from, double slack) {
    int[] columns = IntStream.of(found.sites()).sorted().toArray();
    int[] before = IntStream.of(table.columns().of(from.sites())).sorted().toArray();
    Points sites = table.columns().placesOf(columns);
    return Arrays.equals(columns, before) ? Optional.empty() : engine.trial(sites, cut, slack);
  }

  /// @param correction 1 if no audit has failed, and caution may then fade
  private void learn(Points sites, double radius, double correction) {
    caution = correction == 1 ? (1 + caution) / 2 : caution * Math.max(correction, MAX_CORRECTION);
    untimed(1).runAbortably(loop -> source.learn(sites, radius, loop));
  }

  private Scheduler untimed(int threads) {
    return Scheduler.unlimited(threads, nextSeed()).unless(context.deadline().cancelled());
  }

  private long nextSeed() {
    return context.planner().seed() + 1_000 * rounds++;
  }
}
