package depot.verify;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.Goal;
import depot.plan.Objective;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.PriceCertificate;
import depot.plan.Siting;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/// Checks a plan's mean or cost against the drops, and its lower bound against the prices.
final class ObjectiveCheck {
  /// A value may be rounded up by a thousandth.
  private static final double MAX_ROUND_UP_FACTOR = 1.001;

  /// Above the error of adding up distances, and below the margin that planners leave.
  private static final double SUM_ERROR = 2e-9;

  /// A drop within this share of a cover's radius may count for its site or not.
  private static final double RADIUS_ERROR = 2e-8;

  /// Below this chord, the vectors' error would show in a distance on the sphere.
  private static final double MIN_CHORD_METRES = 100;

  private static final double MAX_CHORD_METRES = 5e6;

  private final Plan plan;
  private final Goal.LeastTotal goal;
  private final ReferenceGeometry geometry;
  private final CandidateGrid sites;
  private final PayingBoxes demand;

  /// For each site, thousandths × distance over the drops that are its alone, and then over those
  /// for which it ties. The last two are that sum and the thousandths, over all the drops that are
  /// covered.
  private final double[] sums;

  private final Optional<PartialCover> cover;

  /// The trips up to this length count. The cover's own check shows that it is the right one.
  private final double covered;

  private long weight;

  ObjectiveCheck(Goal.LeastTotal goal, Plan plan) {
    this.plan = plan;
    this.goal = goal;
    geometry = new ReferenceGeometry(plan.space());
    sites =
        new CandidateGrid(
            geometry.vectors(plan.sites()), plan.space().components(), 5 * geometry.chordError());
    demand =
        new PayingBoxes(
            plan.details(PriceCertificate.class)
                .orElse(new PriceCertificate(Points.of(plan.space()), new long[0], new double[0])));
    sums = new double[2 * plan.sites().size() + 2];
    cover = plan.question().rules().find(PartialCover.class);
    covered = cover.isPresent() ? plan.radius() : Double.POSITIVE_INFINITY;
  }

  /// Gets every drop once, from several threads.
  void accept(RuleCheck.DropsInScope drops) {
    demand.accept(drops);
    var own = new double[sums.length];
    OrderedDrops ordered = drops.ordered();
    if (!plan.sites().isEmpty()) {
      measure(ordered, ordered.root, sites.new Search(ordered.vectors), own);
    }
    add(ordered.weight(0, ordered.size()), own);
  }

  private void measure(OrderedDrops drops, Block block, CandidateGrid.Search search, double[] own) {
    int[] sole = sites.soleNearest(block);
    if (sole == null && !block.isLeaf()) {
      for (Block half : block.halves()) {
        measure(drops, half, search, own);
      }
      return;
    }
    for (int place = block.from; place < block.to; place++) {
      int[] nearest = sole == null ? search.nearest(place) : sole;
      double distance = distance(drops, place, nearest);
      double trips = drops.weights[place] * distance;
      boolean isSure = nearest.length == 1 && distance <= covered * (1 - RADIUS_ERROR);
      for (int at = 0; at < nearest.length && distance <= covered * (1 + RADIUS_ERROR); at++) {
        own[2 * nearest[at] + (isSure ? 0 : 1)] += trips;
      }
      if (distance <= covered) {
        own[own.length - 2] += trips;
        own[own.length - 1] += (double) drops.weights[place];
      }
    }
  }

  private double distance(OrderedDrops drops, int place, int[] nearest) {
    double chord = sites.chord(drops.vectors, place, nearest[0]);
    if (plan.space() != Space.GEO || (chord > MIN_CHORD_METRES && chord < MAX_CHORD_METRES)) {
      return geometry.quickArc(chord);
    }
    double least = Double.POSITIVE_INFINITY;
    for (int site : nearest) {
      least = Math.min(least, geometry.distance(drops.places, place, plan.sites(), site));
    }
    return least;
  }

  private synchronized void add(long moreWeight, double[] more) {
    weight += moreWeight;
    Arrays.setAll(sums, at -> sums[at] + more[at]);
  }

  synchronized void writeShare(DataOutput out) throws IOException {
    out.writeLong(weight);
    for (double sum : sums) {
      out.writeDouble(sum);
    }
    demand.writeShare(out);
  }

  void readShare(DataInput in) throws IOException {
    long theirWeight = in.readLong();
    var theirs = new double[sums.length];
    for (int at = 0; at < theirs.length; at++) {
      theirs[at] = in.readDouble();
    }
    add(theirWeight, theirs);
    demand.readShare(in);
  }

  synchronized void report(VerificationErrors errors, int threads) {
    Objective stated = plan.objective().orElse(null);
    Plan.SiteStatistics statistics = plan.statistics();
    int count = plan.sites().size();
    if (stated == null
        || statistics == null
        || statistics.drops().length != count
        || stated.meanDistances().length != count
        || stated.costs().length != (goal instanceof Goal.MinCost ? count : 0)) {
      errors.require(false, "the plan lacks its objective, or the figures of some of its sites");
      return;
    }
    errors.require(
        VerificationErrors.isAtMostRoundedUp(plan.radius(), goal.longestTrip()),
        "the radius is %s, but no trip may be over %s",
        plan.radius(),
        goal.longestTrip());
    long[] served = statistics.weightsInThousandths().clone();
    plan.details(PartialCover.Outcome.class).stream()
        .flatMap(outcome -> outcome.beyond().sites().stream())
        .filter(near -> near.site() >= 0 && near.site() < count)
        .forEach(near -> served[near.site()] -= near.weight().movePointRight(3).longValue());
    Map<List<Double>, Double> cheapest = cheapestByPlace();
    double[] ownCosts = ownCosts(cheapest);
    for (int site = 0; site < count; site++) {
      double least = sums[2 * site];
      double most = least + sums[2 * site + 1];
      double mean = stated.meanDistances()[site];
      errors.require(
          served[site] == 0 ? mean == 0 : isRoundedUp(mean * served[site], least, most),
          "site %s has a mean distance of %s, and not %s",
          site,
          least / Math.max(1, served[site]),
          mean);
      if (goal instanceof Goal.MinCost) {
        double cost = ownCosts[site] + tripCost() * mean * served[site] / Weights.UNIT;
        errors.require(
            Math.abs(stated.costs()[site] - cost) <= SUM_ERROR * cost,
            "site %s costs %s, and not %s",
            site,
            cost,
            stated.costs()[site]);
      }
    }
    // What else may be left out lies at the radius, which is rounded up by a millionth at most.
    double surplus =
        leftOut() == 0 ? 0 : (sums[sums.length - 1] - (double) (weight - leftOut())) * covered;
    double perThousandth = tripCost() / Weights.UNIT;
    double value =
        Arrays.stream(ownCosts).sum() + perThousandth * (sums[sums.length - 2] - surplus);
    double doubt = perThousandth * Math.abs(surplus);
    errors.require(
        isRoundedUp(stated.value(), value - SUM_ERROR * doubt, value + 1e-6 * doubt),
        "the objective's value is %s, and not %s",
        value,
        stated.value());
    errors.require(
        stated.lowerBound() >= 0, "the objective's lower bound is %s", stated.lowerBound());
    if (demand.holdsItsWeights(errors) && stated.lowerBound() > 0) {
      try (var pool = new ForkJoinPool(threads)) {
        pool.submit(() -> checkBound(stated.lowerBound() / tripCost(), cheapest, errors)).join();
      }
    }
  }

  private static boolean isRoundedUp(double stated, double least, double most) {
    return stated >= least * (1 - SUM_ERROR) && stated <= most * MAX_ROUND_UP_FACTOR;
  }

  /// The thousandths whose trips do not count.
  private long leftOut() {
    return cover.map(rule -> PartialCoverCheck.allowed(rule, weight)).orElse(0L);
  }

  /// What one unit of weight × distance adds to the objective.
  private double tripCost() {
    return switch (goal) {
      case Goal.MinMean _ -> (double) Weights.UNIT / (weight - leftOut());
      case Goal.MinCost cost -> cost.kmCost() / (plan.space() == Space.GEO ? 1e3 : 1);
    };
  }

  private double costOfCandidate(int candidate) {
    if (!(goal instanceof Goal.MinCost cost)) {
      return 0;
    }
    return cost.candidateCosts().isEmpty()
        ? cost.depotCost()
        : cost.candidateCosts().get(candidate);
  }

  /// For each place that has candidates, the cost of the cheapest. A second depot there would
  /// shorten no trip.
  private Map<List<Double>, Double> cheapestByPlace() {
    var cheapest = new LinkedHashMap<List<Double>, Double>();
    if (plan.question().siting() instanceof Siting.Among among) {
      Points candidates = among.candidates();
      for (int site = 0; site < candidates.size(); site++) {
        cheapest.merge(placeOf(candidates, site), costOfCandidate(site), Math::min);
      }
    }
    return cheapest;
  }

  /// A fixed depot costs nothing.
  private double[] ownCosts(Map<List<Double>, Double> cheapest) {
    return IntStream.range(0, plan.sites().size())
        .mapToDouble(site ->
            site < plan.fixedSites()
                ? 0
                : cheapest.getOrDefault(placeOf(plan.sites(), site), costOfCandidate(0)))
        .toArray();
  }

  private static List<Double> placeOf(Points points, int point) {
    return List.of(points.coordinate(point, 0) + 0.0, points.coordinate(point, 1) + 0.0);
  }

  /// Any plan costs at least the revenue, less what its depots earn beyond their costs.
  ///
  /// @param bound in weight × distance
  private void checkBound(
      double bound, Map<List<Double>, Double> cheapest, VerificationErrors errors) {
    DepotEarnings earnings = demand.earnings(goal.longestTrip());
    double revenue = earnings.revenue();
    Points fixed = plan.question().fixedIn(plan.space());
    double spare =
        revenue * (1 + SUM_ERROR)
            - earnings.dearest((double) leftOut() / Weights.UNIT)
            - Arrays.stream(earnings.at(fixed)).sum()
            - bound;
    double depots = goal.k() > 0 ? goal.k() : Double.POSITIVE_INFINITY;
    if (!cheapest.isEmpty()) {
      double[] places =
          cheapest.keySet().stream().flatMap(List::stream).mapToDouble(it -> it).toArray();
      double[] costs = cheapest.values().stream().mapToDouble(it -> it).toArray();
      double[] profits = earnings.at(new Points(plan.space(), places));
      Arrays.setAll(profits, site -> Math.max(0, profits[site] - costs[site] / tripCost()));
      Arrays.sort(profits);
      spare -=
          Arrays.stream(profits, (int) Math.max(0, profits.length - depots), profits.length).sum();
    } else if (spare >= 0) {
      double cost = costOfCandidate(0) / tripCost();
      // A plan with more depots than this costs more than the bound for them alone.
      earnings
          .placeEarningOver(cost + spare / Math.min(depots, bound / cost))
          .ifPresent(place ->
              errors.require(
                  false,
                  "the prices do not prove the objective's lower bound: a depot at %s earns too much",
                  Arrays.toString(place)));
    }
    errors.require(
        spare >= 0,
        "the objective's lower bound is %s, but the prices prove at most %s",
        bound * tripCost(),
        Math.max(0, bound + spare) * tripCost());
  }
}
