package depot.cli.plans;

import depot.cli.common.PlanSummaryText;
import depot.formats.Gazetteer;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.Capacity;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Question;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/// What the commands print of a plan under [PartialCover].
final class CoverText {
  static final String NO_GUARANTEE = "the factor is proved, but none is guaranteed beforehand";
  private static final int MAX_SITES_SHOWN = 3;

  private CoverText() {}

  static List<String> of(PartialCover rule, Plan plan) {
    var lines = new ArrayList<String>();
    String what = plan.weight().isPresent() ? "weight" : "drops";
    String asked =
        rule.leaveOut() > 0
            ? "all but " + PlanSummaryText.weight(Weights.decimal(rule.leaveOut()))
            : ServiceOptions.percent(rule.share());
    lines.add(
        "  cover        %s of the %s%s"
            .formatted(
                asked,
                what,
                plan.question().kind() == Question.Kind.PLAN ? "; " + NO_GUARANTEE : ""));
    plan.details(PartialCover.Outcome.class)
        .map(PartialCover.Outcome::beyond)
        .ifPresent(beyond -> {
          String label =
              plan.details(Capacity.Outcome.class).isPresent()
                  ? "  unserved     "
                  : "  beyond it    ";
          lines.add(label + amount(plan, beyond.drops(), beyond.weight()));
          beyond.sites().stream()
              .filter(near -> near.site() >= 0 && near.site() < plan.sites().size())
              .limit(MAX_SITES_SHOWN)
              .map(near ->
                  "               %s nearest to site %s%s"
                      .formatted(
                          amount(plan, near.drops(), near.weight()),
                          plan.labels().get(near.site()).id(),
                          plan.space() == Space.GEO ? whereIs(plan, near.site()) : ""))
              .forEach(lines::add);
        });
    return lines;
  }

  /// Which of any plan's drops are within its radius, in words that "of" can follow.
  static String within(Plan plan) {
    long beyond =
        plan.details(PartialCover.Outcome.class).map(it -> it.beyond().drops()).orElse(0L);
    return beyond == 0 ? "each" : String.format(Locale.ROOT, "except for %,d, each", beyond);
  }

  private static String whereIs(Plan plan, int site) {
    Gazetteer.NearestTown town = Gazetteer.nearest(plan.sites(), site);
    return ", which is %s from %s"
        .formatted(PlanSummaryText.radius(Space.GEO, town.distance()), town.name());
  }

  private static String amount(Plan plan, long drops, BigDecimal weight) {
    return PlanSummaryText.count(drops, "drop")
        + (plan.weight().isPresent() ? " of weight " + PlanSummaryText.weight(weight) : "");
  }
}
