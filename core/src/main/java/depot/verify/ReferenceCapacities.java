package depot.verify;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Capacity;
import depot.plan.DateWindow;
import depot.plan.Plan;
import depot.plan.Siting;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// Each depot's capacity in thousandths, from a plan's question and the figure that the plan
/// states.
final class ReferenceCapacities {
  /// Of the final cut's weight, at least one part in so many was there on the first.
  private static final int MAX_GROWTH = 2;

  private final Capacity rule;
  private final Plan plan;
  private final Capacity.Outcome stated;
  private final long days;
  private final Map<Points, Long> byCandidate = new HashMap<>();
  private final long greatest;

  private final Map<Points, SortedMap<Long, Long>> room = new LinkedHashMap<>();

  /// For each new site, its capacity; 0 if its place had no room for it. Empty with no limit.
  private final long[] ofNewSites;

  ReferenceCapacities(Capacity rule, Plan plan) {
    this.rule = rule;
    this.plan = plan;
    stated = plan.details(Capacity.Outcome.class).orElse(new Capacity.Outcome(false, -1, 0, 0));
    days = rule.unit() == Capacity.Unit.PER_DAY ? countDays(plan.question().scope().window()) : 1;
    if (plan.question().siting() instanceof Siting.Among among && !rule.candidates().isEmpty()) {
      for (int candidate = 0; candidate < among.candidates().size(); candidate++) {
        byCandidate.merge(
            withoutSignedZeros(among.candidates().select(candidate)),
            own(rule.candidates(), candidate),
            Math::max);
      }
    }
    greatest =
        Math.max(1, byCandidate.values().stream().max(Long::compare).orElse(stated.perDepot()));
    if (stated.perCandidate() > 0 && plan.question().siting() instanceof Siting.Among among) {
      findRoom(among.candidates());
    }
    ofNewSites = room.isEmpty() ? new long[0] : fillRoom();
  }

  /// A fixed depot counts against a candidate at its place: one of its own capacity, or else the
  /// greatest.
  private void findRoom(Points candidates) {
    for (int candidate = 0; candidate < candidates.size(); candidate++) {
      room.computeIfAbsent(withoutSignedZeros(candidates.select(candidate)), _ -> new TreeMap<>())
          .merge(own(rule.candidates(), candidate), (long) stated.perCandidate(), Long::sum);
    }
    Points fixed = plan.question().fixedIn(plan.space());
    for (int depot = 0; depot < fixed.size(); depot++) {
      SortedMap<Long, Long> there = room.get(withoutSignedZeros(fixed.select(depot)));
      if (there != null && !there.isEmpty()) {
        long own = own(rule.fixed(), depot);
        takeOne(there, there.containsKey(own) ? own : there.lastKey());
      }
    }
  }

  /// The new sites at one place get its capacities in their order, the greatest first.
  private long[] fillRoom() {
    Points added = plan.newSites();
    var left = new HashMap<Points, SortedMap<Long, Long>>();
    var capacities = new long[added.size()];
    for (int site = 0; site < added.size(); site++) {
      SortedMap<Long, Long> there =
          left.computeIfAbsent(
              withoutSignedZeros(added.select(site)),
              place -> new TreeMap<>(room.getOrDefault(place, new TreeMap<>())));
      if (!there.isEmpty()) {
        capacities[site] = there.lastKey();
        takeOne(there, capacities[site]);
      }
    }
    return capacities;
  }

  private static void takeOne(SortedMap<Long, Long> sites, long capacity) {
    sites.computeIfPresent(capacity, (_, count) -> count == 1 ? null : count - 1);
  }

  /// For each place of a candidate, how many new sites of each capacity it takes. Empty if the plan
  /// states no limit.
  Map<Points, SortedMap<Long, Long>> room() {
    return room;
  }

  long ofSite(int site) {
    return site < plan.fixedSites()
        ? own(rule.fixed(), site)
        : room.isEmpty()
            ? ofNewSite(plan.sites().select(site))
            : ofNewSites[site - plan.fixedSites()];
  }

  /// The greatest that a new site at a place can have.
  long ofNewSite(Points place) {
    return byCandidate.getOrDefault(withoutSignedZeros(place), stated.perDepot());
  }

  /// No new site has more.
  long greatest() {
    return greatest;
  }

  /// Checks the stated figure against the question and the drops in scope.
  void report(long drops, long weight, VerificationErrors errors) {
    int candidates =
        plan.question().siting() instanceof Siting.Among among ? among.candidates().size() : 0;
    errors.require(
        List.of(0, plan.fixedSites()).contains(rule.fixed().size())
            && List.of(0, candidates).contains(rule.candidates().size()),
        "the question does not have one capacity for each fixed depot or candidate");
    errors.require(
        stated.perCandidate() == (candidates == 0 ? 0 : rule.perCandidate())
            // Before format level 7 there was no limit, and no question could name one.
            || (stated.perCandidate() == 0 && rule.perCandidate() == 1),
        "the plan says that a candidate takes %s depots, but its question says %s",
        stated.perCandidate(),
        candidates == 0 ? "nothing of candidates" : rule.perCandidate());
    errors.require(
        candidates > 0 || rule.perCandidate() == 1,
        "the question limits the depots at a candidate, but has no candidates");
    Points added = plan.newSites();
    for (int site = 0; site < ofNewSites.length; site++) {
      errors.require(
          ofNewSites[site] != 0,
          "there are more depots at %s than the %s that each candidate there takes",
          Verifier.text(added, site),
          stated.perCandidate());
    }
    errors.require(
        !stated.factorGuaranteed(),
        "the plan says that a factor was guaranteed, but none is under a capacity");
    boolean ofMean = rule.unit() == Capacity.Unit.TIMES_MEAN;
    errors.require(
        ofMean
            ? stated.meanOf() <= weight && stated.meanOf() >= weight / MAX_GROWTH
            : stated.meanOf() == 0,
        "the capacity cannot be from the mean of a weight of %s, when the drops weigh %s",
        Weights.decimal(stated.meanOf()),
        Weights.decimal(weight));
    errors.require(
        ofMean
            ? isRoundedMultiple(weight == drops * Weights.UNIT ? Weights.UNIT : 1)
            : stated.perDepot() == forAllDays(rule.amount()),
        "a capacity of %s does not come to %s",
        rule.text(),
        Weights.decimal(stated.perDepot()));
  }

  void reportUnconfirmed(long weight, VerificationErrors errors) {
    errors.require(
        rule.unit() != Capacity.Unit.TIMES_MEAN || stated.meanOf() >= weight,
        "the capacity is from the mean of a weight of %s, but the drops weigh %s. If the rest arrived during the search, only the cluster's archive can confirm that: use 'depot verify --url' while it has the plan",
        Weights.decimal(stated.meanOf()),
        Weights.decimal(weight));
  }

  /// Whether the figure is the least multiple of a step that reaches the multiple of the mean.
  private boolean isRoundedMultiple(long step) {
    BigInteger wanted =
        BigInteger.valueOf(rule.amount()).multiply(BigInteger.valueOf(stated.meanOf()));
    BigInteger depots =
        BigInteger.valueOf(Weights.UNIT * (plan.question().k() + plan.fixedSites()));
    return stated.perDepot() % step == 0
        && depots.multiply(BigInteger.valueOf(stated.perDepot())).compareTo(wanted) >= 0
        && depots.multiply(BigInteger.valueOf(stated.perDepot() - step)).compareTo(wanted) < 0;
  }

  private static Points withoutSignedZeros(Points place) {
    return new Points(
        place.space(), Arrays.stream(place.coordinates()).map(it -> it + 0.0).toArray());
  }

  private long own(List<Long> listed, int depot) {
    return depot < listed.size() && listed.get(depot) > 0
        ? forAllDays(listed.get(depot))
        : stated.perDepot();
  }

  private long forAllDays(long amount) {
    return BigInteger.valueOf(amount)
        .multiply(BigInteger.valueOf(days))
        .min(BigInteger.valueOf(Long.MAX_VALUE))
        .longValue();
  }

  private static long countDays(DateWindow window) {
    LocalDate last = window.until();
    long count = 0;
    for (LocalDate day = window.since();
        day != null && last != null && !day.isAfter(last);
        day = day.plusDays(1)) {
      count += window.months().isEmpty() || window.months().contains(day.getMonthValue()) ? 1 : 0;
    }
    return count;
  }
}
