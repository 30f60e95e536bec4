package depot.plan;

import static depot.plan.Arguments.require;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// What a question is to find.
public sealed interface Goal {
  /// The name of this kind of goal in a stored plan.
  Question.Kind kind();

  /// The smallest radius that k new sites reach.
  ///
  /// @param k how many new sites; 0 if the base plan and the sites that are closed decide that
  /// @param smallerKs more values of k to plan for on the same drops, ascending and all below `k`
  record MinRadius(int k, List<Integer> smallerKs) implements Goal {
    /// Checks each value of k.
    public MinRadius {
      require(k >= 0 && k <= Question.MAX_SITES, "k", k, "from 1 to " + Question.MAX_SITES);
      smallerKs = List.copyOf(smallerKs);
      require(
          smallerKs.size() < Question.MAX_VALUES_OF_K,
          "the values of k",
          smallerKs.size() + 1,
          "at most " + Question.MAX_VALUES_OF_K);
      for (int i = 0; i < smallerKs.size(); i++) {
        int next = i + 1 < smallerKs.size() ? smallerKs.get(i + 1) : k;
        require(
            smallerKs.get(i) >= 1 && smallerKs.get(i) < next,
            "each k",
            smallerKs.get(i),
            "at least 1, and below the next");
      }
    }

    /// For one or more values of k, in any order.
    public static MinRadius of(List<Integer> ks) {
      Arguments.refuse(ks.isEmpty(), "give at least one k");
      List<Integer> ascending = ks.stream().distinct().sorted().toList();
      return new MinRadius(ascending.getLast(), ascending.subList(0, ascending.size() - 1));
    }

    @Override
    public Question.Kind kind() {
      return Question.Kind.PLAN;
    }
  }

  /// The fewest new sites that reach a radius.
  ///
  /// @param radius in metres for [Space#GEO], and otherwise in the unit of the coordinates
  record MinSites(double radius) implements Goal {
    /// Checks the radius.
    public MinSites {
      require(
          radius > 0 && radius <= Space.MAX_MAGNITUDE,
          "radius",
          radius,
          "above 0 and at most 1e18");
    }

    @Override
    public Question.Kind kind() {
      return Question.Kind.FEWEST;
    }
  }

  /// The least sum of weight × distance to the nearest site, and of any costs of the new sites. Its
  /// plan has an [Objective] and a [PriceCertificate].
  @SuppressWarnings("exports") // Users need not have the nullness annotations.
  sealed interface LeastTotal extends Goal {
    /// What its plan must keep to.
    Limits limits();

    /// The same within other limits.
    LeastTotal with(Limits others);

    /// See [Limits].
    default int k() {
      return limits().k();
    }

    /// See [Limits].
    default double longestTrip() {
      return limits().longestTrip();
    }

    /// The same with a limit on the longest trip.
    default LeastTotal within(double radius) {
      return with(new Limits(k(), limits().smallerKs(), radius));
    }

    /// The same for one value of k alone.
    default LeastTotal forK(int one) {
      return with(new Limits(one, List.of(), longestTrip()));
    }

    /// Reads the options of a command, or the fields of a question. Each may be null.
    ///
    /// @param ks the values of k that came with them
    /// @throws IllegalArgumentException unless they make one goal
    static LeastTotal parse(
        @Nullable String minimise,
        @Nullable String depotCost,
        @Nullable String kmCost,
        List<Integer> ks) {
      Limits limits = Limits.of(ks);
      if (minimise != null) {
        require(minimise.equals("mean"), "minimise", Arguments.shown(minimise), "'mean'");
        Arguments.refuse(
            depotCost != null || kmCost != null, "give either minimise, or depotCost and kmCost");
        return new MinMean(limits);
      } else if (depotCost == null || kmCost == null) {
        throw new IllegalArgumentException("the least cost needs both depotCost and kmCost");
      }
      double perKm = MinCost.number("kmCost", kmCost);
      return depotCost.equals(MinCost.OWN_COSTS)
          ? new MinCost(limits, 0, List.of(), perKm)
          : MinCost.of(0, MinCost.number("depotCost", depotCost), perKm).with(limits);
    }
  }

  /// What a plan for a [LeastTotal] must keep to.
  ///
  /// @param k the most new sites, or 0 for any number
  /// @param smallerKs as for [MinRadius]
  /// @param longestTrip in the unit of a radius; infinite for no limit
  record Limits(int k, List<Integer> smallerKs, double longestTrip) {
    /// Checks the ranges.
    public Limits {
      smallerKs =
          k == 0 && smallerKs.isEmpty() ? List.of() : new MinRadius(k, smallerKs).smallerKs();
      require(
          longestTrip == Double.POSITIVE_INFINITY
              || (longestTrip > 0 && longestTrip <= Space.MAX_MAGNITUDE),
          "radius",
          longestTrip,
          "above 0 and at most 1e18");
    }

    /// At most k new sites, or any number for 0, with trips of any length.
    public Limits(int k) {
      this(k, List.of(), Double.POSITIVE_INFINITY);
    }

    /// For no value of k, one or several, in any order.
    public static Limits of(List<Integer> ks) {
      if (ks.isEmpty()) {
        return new Limits(0);
      }
      MinRadius all = MinRadius.of(ks);
      return new Limits(all.k(), all.smallerKs(), Double.POSITIVE_INFINITY);
    }
  }

  /// The least weighted mean distance that k new sites reach.
  record MinMean(Limits limits) implements LeastTotal {
    /// Checks that there is a k.
    public MinMean {
      Arguments.refuse(limits.k() == 0, "the least mean needs k");
    }

    /// With trips of any length.
    public MinMean(int k) {
      this(new Limits(k));
    }

    @Override
    public MinMean with(Limits others) {
      return new MinMean(others);
    }

    @Override
    public Question.Kind kind() {
      return Question.Kind.MEAN;
    }
  }

  /// The least cost of the new depots and the trips together.
  ///
  /// @param depotCost that of any new depot; 0 if each candidate has its own
  /// @param candidateCosts those own costs, or none
  /// @param kmCost that of carrying one unit of weight a kilometre, or in a Euclidean space one
  ///   unit of length
  record MinCost(Limits limits, double depotCost, List<Double> candidateCosts, double kmCost)
      implements LeastTotal {
    /// The column of the candidates' own costs, in upper or lower case.
    public static final String COLUMN = "cost";

    /// The word for a depot's cost that each candidate has for itself.
    public static final String OWN_COSTS = "column";

    private static final double MIN_COST = 1e-12;
    private static final double MAX_COST = 1e18;
    private static final String RANGE = "from 1e-12 to 1e18";
    private static final Pattern NUMBER = Pattern.compile("(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)?");

    /// Checks the ranges.
    public MinCost {
      candidateCosts = List.copyOf(candidateCosts);

      require(depotCost == 0 || isCost(depotCost), "depotCost", depotCost, RANGE + ", or 'column'");
      require(isCost(kmCost), "kmCost", kmCost, RANGE);
      Arguments.refuse(
          depotCost > 0 && !candidateCosts.isEmpty(), "candidateCosts need the depotCost 'column'");
      for (double own : candidateCosts) {
        require(own == 0 || isCost(own), "a candidate's cost", own, "0, or " + RANGE);
      }
    }

    /// With trips of any length.
    public MinCost(int k, double depotCost, List<Double> candidateCosts, double kmCost) {
      this(new Limits(k), depotCost, candidateCosts, kmCost);
    }

    @Override
    public MinCost with(Limits others) {
      return new MinCost(others, depotCost, candidateCosts, kmCost);
    }

    /// With the same cost for every new depot.
    public static MinCost of(int k, double depotCost, double kmCost) {
      require(isCost(depotCost), "depotCost", depotCost, RANGE + ", or 'column'");
      return new MinCost(k, depotCost, List.of(), kmCost);
    }

    private static boolean isCost(double cost) {
      return cost >= MIN_COST && cost <= MAX_COST;
    }

    /// The same with the costs in the candidates' [column][#COLUMN], if it is to take them from
    /// there and they have one.
    public MinCost withColumn(SiteColumns candidates) {
      List<List<String>> columns =
          candidates.valuesByName().entrySet().stream()
              .filter(column -> depotCost == 0 && column.getKey().equalsIgnoreCase(COLUMN))
              .map(Map.Entry::getValue)
              .toList();
      Arguments.refuse(columns.size() > 1, "the candidate sites have several columns named cost");
      return columns.isEmpty() ? this : withOwn(columns.getFirst());
    }

    /// The same with the candidates' own costs, as texts.
    public MinCost withOwn(List<String> texts) {
      var own = new ArrayList<Double>();
      texts.forEach(
          text -> own.add(number("the cost of candidate site " + (own.size() + 1), text)));
      return new MinCost(limits, 0, own, kmCost);
    }

    private static double number(String name, String text) {
      require(
          text.length() < 100 && NUMBER.matcher(text.strip()).matches(),
          name,
          Arguments.shown(text),
          "a number such as 1250.5, with no sign or separator");
      return Double.parseDouble(text);
    }

    /// The cost of carrying one unit of weight for one unit of the radius.
    public double perUnitOfLength(Space space) {
      return space == Space.GEO ? kmCost / 1_000 : kmCost;
    }

    /// The cost of a depot at a candidate, or anywhere if there are none.
    public double ofCandidate(int candidate) {
      return depotCost > 0 ? depotCost : candidateCosts.get(candidate);
    }

    /// For each of some sites, the cheapest of the candidates at its place.
    public int[] cheapestAt(Points sites, Points candidates) {
      var cheapest = new HashMap<Points, Integer>();
      for (int site = 0; site < candidates.size(); site++) {
        cheapest.merge(
            candidates.select(site), site, (a, b) -> ofCandidate(b) < ofCandidate(a) ? b : a);
      }
      var found = new int[sites.size()];
      Arrays.setAll(found, site -> Objects.requireNonNull(cheapest.get(sites.select(site))));
      return found;
    }

    @Override
    public Question.Kind kind() {
      return Question.Kind.COST;
    }
  }

  /// The radius that the fixed depots reach by themselves.
  record Score() implements Goal {
    @Override
    public Question.Kind kind() {
      return Question.Kind.SCORE;
    }
  }
}
