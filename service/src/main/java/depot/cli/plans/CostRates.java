package depot.cli.plans;

import depot.cli.plans.ServiceReport.Side;
import depot.geometry.Points;
import depot.plan.Goal;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The costs of one plan's question, at which two plans are compared.
///
/// @param known what a depot costs at each fixed depot's place, and at each candidate's if they
///   have their own costs
record CostRates(Goal.MinCost goal, Map<Points, Double> known) {
  /// Those of the second plan, or else of the first. Empty if neither has costs for all the sites.
  static Optional<CostRates> forBoth(Plan first, Plan second) {
    return Stream.of(second, first)
        .flatMap(plan -> of(plan).stream())
        .filter(rates -> !Double.isNaN(rates.ofDepots(first) + rates.ofDepots(second)))
        .findFirst();
  }

  private static Optional<CostRates> of(Plan plan) {
    Question asked = plan.question();
    if (!(asked.goal() instanceof Goal.MinCost goal)) {
      return Optional.empty();
    }
    var known = new HashMap<Points, Double>();
    if (goal.depotCost() == 0 && asked.siting() instanceof Siting.Among among) {
      for (int site = 0; site < among.candidates().size(); site++) {
        known.merge(among.candidates().select(site), goal.ofCandidate(site), Math::min);
      }
    }
    IntStream.range(0, plan.fixedSites())
        .forEach(site -> known.put(plan.sites().select(site), 0.0));
    return Optional.of(new CostRates(goal, known));
  }

  double costOf(Side side) {
    return ofDepots(side.plan())
        + goal.perUnitOfLength(side.plan().space()) * side.all().totalDistance();
  }

  /// NaN if one has no cost.
  private double ofDepots(Plan plan) {
    double usual = goal.depotCost() > 0 ? goal.depotCost() : Double.NaN;
    return IntStream.range(0, plan.sites().size())
        .mapToDouble(site -> known.getOrDefault(plan.sites().select(site), usual))
        .sum();
  }
}
