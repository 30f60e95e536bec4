package depot.formats;

import depot.plan.Objective;
import depot.plan.Plan;
import depot.plan.Question;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/// `objective` in `plan.json`. The sites' figures are in their own entries.
///
/// @param factor absent if nothing is proved
record ObjectiveEntry(String kind, double value, double lowerBound, Optional<Double> factor) {
  static Optional<ObjectiveEntry> of(Plan plan) {
    return plan.objective()
        .map(it ->
            new ObjectiveEntry(
                plan.question().kind().toString(),
                it.value(),
                it.lowerBound(),
                Optional.of(it.factor()).filter(Double::isFinite)));
  }

  /// What a document states of the objective.
  ///
  /// @throws IllegalArgumentException unless it has just the fields that its question calls for
  static Optional<Objective> read(PlanDocument document, Question.Kind asked) {
    List<PlanDocument.SiteEntry> sites = document.sites();
    double[] means = column(sites, "meanDistance", it -> it.meanDistance(), asked.hasObjective());
    double[] costs = column(sites, "cost", it -> it.cost(), asked == Question.Kind.COST);
    requireOnlyIf(asked.hasObjective(), "objective", document.objective());
    if (document.objective().isEmpty()) {
      return Optional.empty();
    }
    ObjectiveEntry stated = document.objective().get();
    if (!stated.kind.equals(asked.toString())) {
      throw PlanDocument.mustBe("objective.kind", "the question's " + asked, stated.kind);
    } else if (!document.factorGuaranteed().equals(Optional.of(false))) {
      throw new IllegalArgumentException("factorGuaranteed must be false for a mean or a cost");
    }
    PlanDocument.requireFactor(
        "objective.factor", stated.factor, "value", stated.value, stated.lowerBound);
    return Optional.of(new Objective(stated.value, stated.lowerBound, means, costs));
  }

  private static double[] column(
      List<PlanDocument.SiteEntry> sites,
      String name,
      Function<PlanDocument.SiteEntry, Optional<Double>> field,
      boolean wanted) {
    IntStream.range(0, sites.size())
        .filter(site -> field.apply(sites.get(site)).isPresent() != wanted)
        .forEach(site ->
            requireOnlyIf(
                wanted, "sites[%s].%s".formatted(site, name), field.apply(sites.get(site))));
    return sites.stream()
        .flatMap(site -> field.apply(site).stream())
        .mapToDouble(it -> it)
        .toArray();
  }

  private static void requireOnlyIf(boolean wanted, String path, Optional<?> field) {
    if (field.isPresent() != wanted) {
      throw new IllegalArgumentException(
          path + (wanted ? " is missing" : " is given, but the question does not ask for it"));
    }
  }
}
