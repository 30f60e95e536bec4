package depot.cli.plans;

import depot.cli.common.PlanSummaryText;
import depot.geometry.Weights;
import depot.plan.Capacity;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import java.util.ArrayList;
import java.util.List;

/// What the commands print of a plan under a [Capacity].
final class CapacityText {
  private CapacityText() {}

  static boolean hasUnlimitedCandidates(Plan plan) {
    return plan.question().siting() instanceof Siting.Among
        && plan.details(Capacity.Outcome.class).filter(it -> it.perCandidate() == 0).isPresent();
  }

  static List<String> of(Capacity rule, Plan plan) {
    var parts = new ArrayList<String>();
    long figure = plan.details(Capacity.Outcome.class).map(Capacity.Outcome::perDepot).orElse(0L);
    boolean someOwn = !rule.fixed().isEmpty() || !rule.candidates().isEmpty();
    parts.add(
        figure == 0
            ? "each depot's own"
            : "%s%s for each depot%s"
                .formatted(
                    PlanSummaryText.weight(Weights.decimal(figure)),
                    rule.unit() == Capacity.Unit.WEIGHT ? "" : " (%s)".formatted(rule.text()),
                    someOwn ? " that has none of its own" : ""));
    if (!plan.weighted().orElse(true)) {
      parts.add("it counts drops, as no weights were read");
    }
    if (hasUnlimitedCandidates(plan)) {
      parts.add("any number of depots at a candidate, as before release 0.4.0");
    } else if (rule.perCandidate() > 1) {
      parts.add("up to %s depots at a candidate".formatted(rule.perCandidate()));
    }
    if (plan.question().kind() == Question.Kind.PLAN
        && plan.question().rules().find(PartialCover.class).isEmpty()) {
      parts.add(CoverText.NO_GUARANTEE);
    }
    return List.of("  capacity     " + String.join("; ", parts));
  }
}
