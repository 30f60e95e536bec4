package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Capacity;
import depot.plan.DateWindow;
import depot.plan.FormatLevel;
import depot.plan.Question;
import depot.plan.SiteCodes;
import depot.plan.Siting;
import depot.search.cells.Openings;
import depot.search.cells.SiteCapacities;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.IntStream;

/// The figures that a question's [Capacity] comes to, in thousandths.
///
/// @param supply see [SiteCapacities#supply]
/// @param wholeDrops whether a multiple of the mean was rounded to whole drops
record CapacityLimits(
    SiteCapacities capacities,
    SortedMap<Long, Long> supply,
    Capacity.Outcome outcome,
    boolean wholeDrops) {
  /// @param total the weight of the drops in scope
  static CapacityLimits of(Question question, Model model, Cut cut, long total) {

    long drops = cut.inArea().drops();
    Capacity rule = model.capacity().orElseThrow();
    int fixed = model.fixed().size();
    boolean ofMean = rule.unit() == Capacity.Unit.TIMES_MEAN;
    boolean whole = ofMean && total == drops * Weights.UNIT;
    long usual =
        ofMean
            ? timesMean(rule.amount(), total, question.k() + fixed, whole)
            : times(rule.amount(), days(question, rule));
    // Older nodes know nothing of the limit on candidates. The sites keep it all the same.
    boolean statesLimit =
        question.siting() instanceof Siting.Among
            && (rule.perCandidate() > 1 || cut.drops().formatLevel() >= FormatLevel.RELEASE_0_4);
    SiteCapacities capacities = capacitiesOf(question, model, usual == 0 ? total : usual);
    return new CapacityLimits(
        capacities,
        capacities.supply(),
        new Capacity.Outcome(
            false, usual, ofMean ? total : 0, statesLimit ? rule.perCandidate() : 0),
        whole);
  }

  /// @param usual that of a depot which has none of its own
  static SiteCapacities capacitiesOf(Question question, Model model, long usual) {
    Capacity rule = model.capacity().orElseThrow();
    long days = days(question, rule);
    long[] ofFixed = each(rule.fixed(), model.fixed().size(), days, usual);
    int candidates =
        question.siting() instanceof Siting.Among among ? among.candidates().size() : 0;
    var capacities =
        new SiteCapacities(usual, ofFixed, each(rule.candidates(), candidates, days, usual));
    return question.siting() instanceof Siting.Among among
        ? capacities.withOpenings(openings(question, among, rule.perCandidate(), capacities))
        : capacities;
  }

  /// A fixed depot takes an opening of a candidate at its place: of one with its own capacity if it
  /// can, and otherwise of the greatest. Among equals, it is the one with its id or code.
  private static int[] openings(
      Question question, Siting.Among among, int each, SiteCapacities capacities) {
    var left = new int[among.candidates().size()];
    Arrays.fill(left, each);
    Points fixed = question.fixedIn(among.candidates().space());
    var fixedCodes = new SiteCodes(question.columns().fixed());
    var codes = new SiteCodes(question.columns().candidates());
    long[] own = capacities.candidates();
    IntStream.range(0, fixed.size())
        .forEach(depot ->
            IntStream.of(Openings.rowsAt(among, fixed.select(depot)))
                .filter(row -> left[row] > 0)
                .boxed()
                .max(
                    Comparator.<Integer, Boolean>comparing(
                            row -> own[row] == capacities.fixed()[depot])
                        .thenComparingLong(row -> own[row])
                        .thenComparing(row ->
                            codes.number(row).equals(fixedCodes.number(depot))
                                && codes.code(row).equals(fixedCodes.code(depot))))
                .ifPresent(row -> left[row]--));
    return left;
  }

  /// The capacities for which a bound is proved: with the limit on candidates only if the plan
  /// states it.
  SiteCapacities forBound() {
    return outcome.perCandidate() > 0
        ? capacities
        : new SiteCapacities(capacities.usual(), capacities.fixed(), capacities.candidates());
  }

  /// Whether a cut of this weight would give them, were it the first.
  boolean areOf(long total) {
    return outcome.meanOf() == 0 || outcome.meanOf() == total;
  }

  /// Whether they stand on a later cut. A multiple of the mean does not once the weight has fallen
  /// or doubled, or its rounding has changed.
  boolean standFor(long total, long drops) {
    long first = outcome.meanOf();
    return first == 0
        || (first <= total && total <= 2 * first && wholeDrops == (total == drops * Weights.UNIT));
  }

  /// The fewest new sites that hold a weight, with the fixed depots. It is more than any question
  /// has if the candidates run out.
  long sitesToHold(long weight) {
    long sites = 0;
    long left = capacities.beyondFixed(weight);
    for (Map.Entry<Long, Long> equal : supply.entrySet()) {
      long taken = Math.min(equal.getValue(), Math.ceilDiv(left, equal.getKey()));
      sites += taken;
      left = Math.max(0, left - taken * equal.getKey());
    }
    return left > 0 ? Long.MAX_VALUE : sites;
  }

  void requireRoom(long weight, int newSites) {
    if (sitesToHold(weight) <= newSites) {
      return;
    }
    long sites = 0;
    long held = weight - capacities.beyondFixed(weight);
    for (Map.Entry<Long, Long> equal : supply.entrySet()) {
      long taken = Math.min(equal.getValue(), newSites - sites);
      sites += taken;
      held += taken * equal.getKey();
    }
    throw new UnanswerableException(
        "the capacity of all %s depots is %s, but drops that weigh %s must be served; raise the capacity or %s"
            .formatted(
                capacities.fixed().length + sites,
                Weights.decimal(held),
                Weights.decimal(weight),
                sitesToHold(weight) == Long.MAX_VALUE
                    ? "add candidates, or let each take more depots with --per-candidate (over HTTP, \"perCandidate\")"
                    : "add depots"));
  }

  /// Rounded up: to whole drops if they have no weights, so that none need be split.
  private static long timesMean(long multiple, long total, int depots, boolean whole) {
    long step = whole ? Weights.UNIT : 1;
    BigDecimal steps =
        BigDecimal.valueOf(multiple, 3)
            .multiply(BigDecimal.valueOf(total))
            .divide(BigDecimal.valueOf(depots * step), 0, RoundingMode.CEILING);
    return times(steps.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue(), step);
  }

  private static long times(long amount, long factor) {
    if (amount > Weights.MAX_TOTAL / factor) {
      throw new UnanswerableException(
          "the capacity comes to over 1,000,000,000,000,000; give a smaller one");
    }
    return amount * factor;
  }

  private static long days(Question question, Capacity rule) {
    if (rule.unit() != Capacity.Unit.PER_DAY) {
      return 1;
    }
    DateWindow window = question.scope().window();
    long days =
        Objects.requireNonNull(window.since())
            .datesUntil(Objects.requireNonNull(window.until()).plusDays(1))
            .filter(
                day -> window.months().isEmpty() || window.months().contains(day.getMonthValue()))
            .count();
    if (days == 0) {
      throw new UnanswerableException(
          "the window (%s) has no days, so a daily capacity holds nothing".formatted(window));
    }
    return days;
  }

  private static long[] each(List<Long> own, int depots, long days, long usual) {
    if (!own.isEmpty() && own.size() != depots) {
      throw new UnanswerableException(
          "there are %s capacities for %s sites; give one for each".formatted(own.size(), depots));
    }
    return IntStream.range(0, depots)
        .mapToLong(
            depot -> own.isEmpty() || own.get(depot) == 0 ? usual : times(own.get(depot), days))
        .toArray();
  }
}
