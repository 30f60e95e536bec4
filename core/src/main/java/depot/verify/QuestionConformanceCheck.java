package depot.verify;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.plan.Capacity;
import depot.plan.Certificate;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/// Checks that a plan's sites are what its question allows, and that it has the factor or the
/// radius that was asked for. None of this needs the drops.
record QuestionConformanceCheck(Plan plan) {
  void report(VerificationErrors errors) {
    checkSites(errors);
    checkSmallerPlans(errors);
    new MovementCheck(plan).report(errors);
    Question.Kind kind = plan.question().kind();
    errors.require(
        kind == Question.Kind.FEWEST ? plan.leastSites() >= 0 : plan.leastSites() == 0,
        "nothing proves that it takes %s sites",
        plan.leastSites());
    errors.require(
        kind == Question.Kind.PLAN || plan.lowerBound() == 0,
        "the question has no k, so nothing proves the bound %s",
        plan.lowerBound());
    switch (kind) {
      case PLAN -> checkFactor(errors);
      case FEWEST -> checkLeastSites(errors);
      case SCORE ->
          errors.require(plan.k() == 0, "a score has %s sites that were not given", plan.k());
    }
  }

  private void checkSites(VerificationErrors errors) {
    Question question = plan.question();
    Points added = plan.newSites();
    plan.sites()
        .firstError()
        .ifPresent(error -> errors.require(false, "a site is invalid: %s", error));
    errors.require(
        !plan.sites().isEmpty() && added.size() <= plan.k(),
        "there are %s sites for k = %s",
        added.size(),
        plan.k());
    Points first =
        plan.sites()
            .select(IntStream.range(0, Math.min(plan.fixedSites(), plan.sites().size())).toArray());
    errors.require(
        question.fixed() == null || first.equals(question.fixed()),
        "the sites do not begin with the %s fixed depots",
        plan.fixedSites());
    if (question.siting() instanceof Siting.Among among) {
      var newSites = new ClaimedDrops(added);
      newSites.markSeen(OrderedDrops.of(Drops.of(among.candidates())));
      newSites
          .unmatched()
          .forEach(site ->
              errors.require(
                  false, "the site at %s is not a candidate", Verifier.text(added, site)));
    }
  }

  private void checkFactor(VerificationErrors errors) {
    Question question = plan.question();
    if (question.rules().find(PartialCover.class).isPresent()
        || question.rules().find(Capacity.class).isPresent()) {
      errors.require(
          plan.radius() == 0 || plan.lowerBound() > 0,
          "the radius %s has no lower bound",
          plan.radius());
      return;
    }
    double guarantee = (question.siting() instanceof Siting.Among ? 3 : 2) + question.epsilon();
    errors.require(
        plan.radius() <= guarantee * plan.lowerBound() * (1 + ReferenceGeometry.RELATIVE_ERROR),
        "the factor %s is above the guaranteed %s",
        plan.radius() / plan.lowerBound(),
        guarantee);
  }

  /// Each is verified by itself, so what is left is that they belong together.
  private void checkSmallerPlans(VerificationErrors errors) {
    Question question = plan.question();
    List<Integer> ks = plan.smallerPlans().stream().map(one -> one.question().k()).toList();
    errors.require(
        question.smallerKs().isEmpty() || question.smallerKs().equals(ks),
        "the question asks for k = %s too, but the smaller plans are for %s",
        question.smallerKs(),
        ks);
    int previous = 0;
    for (Plan one : plan.smallerPlans()) {
      Question asked = one.question();
      errors.require(
          previous < asked.k() && asked.k() < question.k(),
          "the smaller plans' k = %s do not ascend to %s",
          ks,
          question.k());
      previous = asked.k();
      errors.require(
          asked.siting().equals(question.siting())
              && Objects.equals(asked.fixed(), question.fixed())
              && asked.scope().equals(question.scope())
              && asked.rules().equals(question.rules())
              && one.id() == plan.id()
              && one.issuedAt().equals(plan.issuedAt())
              && one.coverage().equals(plan.coverage())
              && one.missing().equals(plan.missing()),
          "the plan for k = %s is of another question or cut",
          asked.k());
    }
  }

  private void checkLeastSites(VerificationErrors errors) {
    double asked = plan.question().radius();
    errors.require(
        VerificationErrors.isAtMostRoundedUp(plan.radius(), asked),
        "the radius is %s, but %s was asked for",
        plan.radius(),
        asked);
    Certificate stated = plan.certificate();
    errors.require(
        plan.leastSites() == 0
            || !stated.rows().isEmpty()
            || !stated.discs().isEmpty()
            || (stated.boxes() != null && stated.boxes().priced().size() > 0),
        "the certificate has no rows to prove that %s sites are needed",
        plan.leastSites());
  }
}
