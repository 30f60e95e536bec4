package depot.cli.common;

import static depot.cli.common.PlanSummaryText.count;
import static depot.cli.common.PlanSummaryText.radius;
import static depot.cli.common.PlanSummaryText.restrictions;
import static depot.cli.common.PlanSummaryText.shorten;

import depot.geometry.Weights;
import depot.plan.Goal;
import depot.plan.Objective;
import depot.plan.Plan;
import depot.plan.Question;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/// Describes the mean or the cost of plans that have an [Objective]. Values round up, and bounds
/// down.
public final class ObjectiveText {
  private static final String CURVE_ROW = "%9s  %9s  %-15s %-15s %-7s %-12s %s";

  private ObjectiveText() {}

  static List<String> lines(Plan plan) {
    String detail = "from a drop to its nearest site, by weight";
    if (plan.question().goal() instanceof Goal.MinCost cost) {
      double weight =
          (double) Arrays.stream(Objective.weightsThatCount(plan.layout().details())).sum()
              / Weights.UNIT;
      double trips = cost.perUnitOfLength(plan.space()) * weight * plan.meanTrip();
      detail =
          "of which %s is for trips, with a mean of %s"
              .formatted(cost(trips, RoundingMode.HALF_EVEN), radius(plan, plan.meanTrip()));
    }
    return List.of(
        "  %-12s %-12s %s".formatted(plan.question().kind(), value(plan), detail),
        "  lower bound  %-12s no plan%s has a lower %s, by a certificate of prices"
            .formatted(bound(plan), restrictions(plan), plan.question().kind()),
        "  factor       " + factor(plan));
  }

  /// A table with a row for each plan.
  static List<String> curve(List<Plan> plans) {
    Question.Kind kind = plans.getFirst().question().kind();
    boolean isCost = kind == Question.Kind.COST;
    var lines = new ArrayList<String>();
    lines.add(
        CURVE_ROW.formatted(
            "k", "sites", kind, "lower bound", "factor", "radius", isCost ? "mean" : ""));
    for (Plan one : plans) {
      lines.add(
          String.format(
              Locale.ROOT,
              CURVE_ROW,
              String.format(Locale.ROOT, "%,d", one.k()),
              String.format(Locale.ROOT, "%,d", one.newSites().size()),
              value(one),
              bound(one),
              factor(one),
              radius(one, one.radius()),
              isCost ? radius(one, one.meanTrip()) : ""));
    }
    return lines.stream().map(String::stripTrailing).toList();
  }

  /// What a verified plan shows.
  public static String proved(Plan plan) {
    int k = plan.question().k();
    return "the %s is %s. No plan%s%s has less than %s"
        .formatted(
            plan.question().kind(),
            value(plan),
            k == 0 ? "" : " of up to " + count(k, plan.fixedSites() > 0 ? "new site" : "site"),
            restrictions(plan),
            bound(plan));
  }

  public static String value(Plan plan) {
    return amount(plan, plan.objective().orElseThrow().value(), RoundingMode.UP);
  }

  public static String bound(Plan plan) {
    return amount(plan, plan.objective().orElseThrow().lowerBound(), RoundingMode.DOWN);
  }

  /// With no exponent, however large it is.
  public static String cost(double value, RoundingMode mode) {
    return value < 10_000
        ? shorten(value, mode)
        : String.format(Locale.ROOT, "%,.0f", BigDecimal.valueOf(value).setScale(0, mode));
  }

  private static String factor(Plan plan) {
    return shorten(plan.objective().orElseThrow().factor(), RoundingMode.UP);
  }

  private static String amount(Plan plan, double value, RoundingMode mode) {
    return plan.question().kind() == Question.Kind.MEAN
        ? PlanSummaryText.length(Measure.of(plan), value, mode)
        : cost(value, mode);
  }
}
