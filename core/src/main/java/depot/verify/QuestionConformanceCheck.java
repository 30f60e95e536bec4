package depot.verify;

import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import java.util.stream.IntStream;

/// Checks that a plan's sites are what its question allows, and that it has the factor or the
/// radius that was asked for. None of this needs the drops.
record QuestionConformanceCheck(Plan plan) {
  void report(VerificationErrors faults) {
    checkSites(faults);
    switch (plan.question().kind()) {
      case PLAN -> checkFactor(faults);
      case FEWEST -> checkLeastSites(faults);
      case SCORE ->
          faults.require(plan.k() == 0, "a score has %s sites that were not given", plan.k());
    }
  }

  private void checkSites(VerificationErrors faults) {
    Question question = plan.question();
    Points added = plan.newSites();
    faults.require(
        !plan.sites().isEmpty() && added.size() <= plan.k(),
        "there are %s sites for k = %s",
        added.size(),
        plan.k());
    Points first =
        plan.sites()
            .select(IntStream.range(0, Math.min(plan.fixedSites(), plan.sites().size())).toArray());
    faults.require(
        question.fixed() == null || first.equals(question.fixed()),
        "the sites do not begin with the %s fixed depots",
        plan.fixedSites());
    if (question.siting() instanceof Siting.Among among) {
      var sought = new ClaimedDrops(added);
      sought.crossOff(among.candidates());
      sought
          .unmatched()
          .forEach(site ->
              faults.require(
                  false, "the site at %s is not a candidate", Verifier.text(added, site)));
    }
  }

  private void checkFactor(VerificationErrors faults) {
    Question question = plan.question();
    double guarantee = (question.siting() instanceof Siting.Among ? 3 : 2) + question.epsilon();
    faults.require(
        plan.radius() <= guarantee * plan.lowerBound() * (1 + ReferenceGeometry.ROUNDING),
        "the factor %s is above the guaranteed %s",
        plan.radius() / plan.lowerBound(),
        guarantee);
  }

  private void checkLeastSites(VerificationErrors faults) {
    double asked = plan.question().radius();
    faults.require(
        VerificationErrors.isTight(plan.radius(), asked),
        "the radius is %s, but %s was asked for",
        plan.radius(),
        asked);
    Certificate stated = plan.certificate();
    faults.require(
        plan.leastSites() == 0 || !stated.rows().isEmpty() || !stated.discs().isEmpty(),
        "the certificate has no rows to prove that %s sites are needed",
        plan.leastSites());
  }
}
