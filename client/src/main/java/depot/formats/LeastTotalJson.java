package depot.formats;

import depot.plan.Goal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// The fields of a question for the least mean or the least cost. `candidateCosts` has the
/// candidates' own, and is filled from their column `cost`.
final class LeastTotalJson {
  private static final String MINIMISE = "minimise";
  private static final String DEPOT_COST = "depotCost";
  private static final String KM_COST = "kmCost";
  private static final String CANDIDATE_COSTS = "candidateCosts";

  static final List<String> FIELDS = List.of(MINIMISE, DEPOT_COST, KM_COST, CANDIDATE_COSTS);

  private LeastTotalJson() {}

  /// @param ks the question's values of k, if it has any
  static Goal.LeastTotal read(JsonValue question, List<Integer> ks) {
    if (question.has("score")) {
      throw new IllegalArgumentException("a score chooses no sites, so it has nothing to minimise");
    }
    Goal.LeastTotal goal =
        Goal.LeastTotal.parse(
            text(question, MINIMISE), text(question, DEPOT_COST), text(question, KM_COST), ks);
    if (!question.has(CANDIDATE_COSTS)) {
      return goal;
    } else if (goal instanceof Goal.MinCost cost && cost.depotCost() == 0) {
      return cost.withOwn(
          question.get(CANDIDATE_COSTS).list().stream().map(LeastTotalJson::text).toList());
    }
    throw new IllegalArgumentException("candidateCosts need the depotCost 'column'");
  }

  /// 0 unless each candidate has its own cost.
  static int countOwnCosts(JsonValue question) {
    return question.node().path(CANDIDATE_COSTS).size();
  }

  static void write(Goal.LeastTotal goal, ObjectNode question) {
    if (!goal.limits().smallerKs().isEmpty()) {
      ArrayNode ks = question.putArray("k");
      goal.limits().smallerKs().forEach(ks::add);
      ks.add(goal.k());
    } else if (goal.k() > 0) {
      question.put("k", goal.k());
    }
    if (Double.isFinite(goal.longestTrip())) {
      question.put("radius", goal.longestTrip());
    }
    switch (goal) {
      case Goal.MinMean _ -> question.put(MINIMISE, goal.kind().toString());
      case Goal.MinCost cost when cost.depotCost() > 0 ->
          question.put(DEPOT_COST, cost.depotCost()).put(KM_COST, cost.kmCost());
      case Goal.MinCost cost -> {
        question.put(DEPOT_COST, Goal.MinCost.OWN_COSTS).put(KM_COST, cost.kmCost());
        cost.candidateCosts().forEach(question.putArray(CANDIDATE_COSTS)::add);
      }
    }
  }

  private static @Nullable String text(JsonValue question, String field) {
    return question.has(field) ? text(question.get(field)) : null;
  }

  private static String text(JsonValue value) {
    return value.node().isString() ? value.text() : Double.toString(value.number());
  }
}
