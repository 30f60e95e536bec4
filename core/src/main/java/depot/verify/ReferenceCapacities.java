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
import java.util.List;
import java.util.Map;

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

  ReferenceCapacities(Capacity rule, Plan plan) {
    this.rule = rule;
    this.plan = plan;
    stated = plan.details(Capacity.Outcome.class).orElse(new Capacity.Outcome(false, -1, 0));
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
  }

  long ofSite(int site) {
    return site < plan.fixedSites()
        ? own(rule.fixed(), site)
        : ofNewSite(plan.sites().select(site));
  }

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
