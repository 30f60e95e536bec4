package depot.planner;

import depot.plan.Capacity;
import depot.plan.Plan;
import depot.plan.Question;
import depot.search.cells.Openings;
import depot.search.cells.SiteCapacities;
import java.util.Arrays;
import java.util.stream.LongStream;

/// What each site of a plan may serve on an average day.
public final class DailyCapacities {
  private DailyCapacities() {}

  /// Whether a question's capacity is a weight for each day.
  public static boolean areIn(Question question) {
    return question
        .rules()
        .find(Capacity.class)
        .filter(rule -> rule.unit() == Capacity.Unit.PER_DAY)
        .isPresent();
  }

  /// In thousandths, for a plan whose question [has them][#areIn].
  public static long[] of(Plan plan) {
    Question question = plan.question();
    Model model = Model.of(question, plan.space());
    Capacity.Outcome stated = plan.details(Capacity.Outcome.class).orElseThrow();
    SiteCapacities kept = CapacityLimits.capacitiesOf(question, model, stated.perDepot());
    var openings =
        new Openings(
            question.siting(),
            stated.perCandidate() > 0
                ? kept
                : new SiteCapacities(kept.usual(), kept.fixed(), kept.candidates()));
    long days = CapacityLimits.days(question, model.capacity().orElseThrow());
    return LongStream.concat(
            Arrays.stream(kept.fixed()),
            openings.takeFor(plan.newSites()).stream().mapToLong(Openings.Opening::capacity))
        .map(capacity -> capacity / days)
        .toArray();
  }
}
