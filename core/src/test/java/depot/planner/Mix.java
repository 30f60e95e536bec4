package depot.planner;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.DateWindow;
import depot.plan.Question;
import depot.plan.RoadMap;
import depot.plan.Scope;
import depot.plan.Siting;
import depot.roads.RandomRoads;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/// A small town, and questions about it with any set of options.
public final class Mix {
  public static final int SIDE = 12;
  public static final int K = 5;
  public static final int MAX_MOVED = 2;
  public static final double TRIP_SHARE = 0.1;
  public static final LocalDate FIRST_DAY = LocalDate.of(2026, 3, 1);
  private static final int DAYS = 10;

  /// What a question may have beside k.
  public enum Option {
    RADIUS,
    SEVERAL_K,
    ROADS,
    COVER,
    CAPACITY,
    SHORTER_TRIPS,
    FROM,
    MAX_MOVED,
    FIXED,
    CANDIDATES,
    AT_DROPS,
    AREA,
    WINDOW
  }

  /// The pairs that are not built.
  public static final Set<Set<Option>> REFUSED =
      Set.of(
          EnumSet.of(Option.SEVERAL_K, Option.CAPACITY),
          EnumSet.of(Option.SEVERAL_K, Option.FROM),
          EnumSet.of(Option.SEVERAL_K, Option.MAX_MOVED),
          EnumSet.of(Option.ROADS, Option.AT_DROPS));

  /// The pairs that cannot be written down.
  private static final Set<Set<Option>> ALTERNATIVES =
      Set.of(
          EnumSet.of(Option.RADIUS, Option.SEVERAL_K),
          EnumSet.of(Option.CANDIDATES, Option.AT_DROPS));

  public final RoadMap map;
  public final Drops drops;
  public final Points candidates;
  public final Points fixed;

  public Mix(long seed, int places, int candidateCount) {
    var random = new SplittableRandom(seed);
    map = RandomRoads.grid(SIDE, 0, random);
    drops = dropsOf(places, random);
    candidates = RandomRoads.places(candidateCount, SIDE, random);
    fixed = RandomRoads.places(1, SIDE, random);
  }

  /// A third of them are in one corner, and weights run from 1 to 9.
  public static Drops dropsOf(int places, SplittableRandom random) {
    Points all =
        RandomRoads.places(places / 3, SIDE / 3, random)
            .concat(RandomRoads.places(places - places / 3, SIDE, random));
    return Drops.weighted(all, random.ints(places, 1, 10).asDoubleStream().toArray())
        .dated(
            random.ints(places, 0, DAYS).mapToObj(FIRST_DAY::plusDays).toArray(LocalDate[]::new));
  }

  public static List<Set<Option>> pairs() {
    var pairs = new ArrayList<Set<Option>>();
    for (Option one : Option.values()) {
      Arrays.stream(Option.values(), one.ordinal() + 1, Option.values().length)
          .map(other -> EnumSet.of(one, other))
          .filter(pair -> !ALTERNATIVES.contains(pair))
          .forEach(pairs::add);
    }
    return pairs;
  }

  /// Each option with an even chance, unless it would make a pair that is not built.
  public static Set<Option> any(SplittableRandom random) {
    Set<Option> options = EnumSet.noneOf(Option.class);
    for (Option option : Option.values()) {
      boolean isRare = option == Option.SEVERAL_K || option == Option.AT_DROPS;
      if (random.nextInt(isRare ? 8 : 2) == 0
          && options.stream()
              .map(other -> EnumSet.of(option, other))
              .noneMatch(pair -> REFUSED.contains(pair) || ALTERNATIVES.contains(pair))) {
        options.add(option);
      }
    }
    return options;
  }

  /// @param start the sites for `FROM` and `MAX_MOVED`
  public Question question(Set<Option> options, Points start) {
    Question question =
        options.contains(Option.RADIUS)
            ? Question.fewestSites(options.contains(Option.ROADS) ? 300 : 1_000)
            : options.contains(Option.SEVERAL_K)
                ? Question.sites(List.of(3, K))
                : Question.sites(K);
    for (Option option : options) {
      question =
          switch (option) {
            case RADIUS, SEVERAL_K -> question;
            case ROADS -> question.withRoads(ByRoad.on(map)).withEpsilon(2);
            case COVER -> question.withCover(0.9);
            case CAPACITY -> question.withCapacity(Long.toString(capacity()));
            case SHORTER_TRIPS -> question.withShorterTrips(TRIP_SHARE);
            case FROM -> question.withFrom(start);
            case MAX_MOVED -> question.withFrom(start).withMaxMoved(MAX_MOVED);
            case FIXED -> question.withFixed(fixed);
            case CANDIDATES -> question.withCandidates(candidates);
            case AT_DROPS -> question.withSiting(Siting.AT_DROPS);
            case AREA -> question.withScope(withoutACorner(question.scope()));
            case WINDOW ->
                question.withWindow(
                    DateWindow.ALL_TIME
                        .withSince(FIRST_DAY.plusDays(1))
                        .withUntil(FIRST_DAY.plusDays(DAYS - 1)));
          };
    }
    return question;
  }

  /// K depots hold a quarter more than all the drops weigh.
  public long capacity() {
    return drops.weight() / 1000 / (K - 1);
  }

  private static Scope withoutACorner(Scope scope) {
    var ring =
        Points.of(
            Space.EUCLIDEAN_2, 0.018, 0.018, 0.03, 0.018, 0.03, 0.03, 0.018, 0.03, 0.018, 0.018);
    return new Scope(scope.only(), List.of(), List.of(new Polygon(List.of(ring))), scope.window());
  }
}
