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
  void report(VerificationErrors errors) {
    checkSites(errors);
    switch (plan.question().kind()) {
      case PLAN -> {
        checkFactor(errors);
        checkMoves(errors);
      }
      case FEWEST -> checkLeastSites(errors);
      case SCORE ->
          errors.require(plan.k() == 0, "a score has %s sites that were not given", plan.k());
    }
  }

  private void checkSites(VerificationErrors errors) {
    Question question = plan.question();
    Points added = plan.newSites();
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
      newSites.markSeen(among.candidates());
      newSites
          .unmatched()
          .forEach(site ->
              errors.require(
                  false, "the site at %s is not a candidate", Verifier.text(added, site)));
    }
  }

  private void checkFactor(VerificationErrors errors) {
    Question question = plan.question();
    double guarantee = (question.siting() instanceof Siting.Among ? 3 : 2) + question.epsilon();
    errors.require(
        plan.radius() <= guarantee * plan.lowerBound() * (1 + ReferenceGeometry.RELATIVE_ERROR),
        "the factor %s is above the guaranteed %s",
        plan.radius() / plan.lowerBound(),
        guarantee);
  }

  /// Only a question that gives the starting sites can be checked.
  private void checkMoves(VerificationErrors errors) {
    Question question = plan.question();
    Points from = question.from();
    if (from == null || question.maxMoved() >= plan.k() || from.space() != plan.space()) {
      return;
    }
    var ruler = new ReferenceGeometry(plan.space());
    var start =
        new VantagePointTree(
            ruler.vectors(question.fixedIn(plan.space()).concat(from)), 2 * ruler.chordError());
    var near = start.new Search(ruler.vectors(plan.sites()));
    double chord = ruler.chord(plan.radius() / 10);
    long moved =
        IntStream.range(0, plan.sites().size())
            .filter(site -> near.within(site, chord).length == 0)
            .count();
    errors.require(
        moved <= question.maxMoved(),
        "%s sites have moved, but at most %s may",
        moved,
        question.maxMoved());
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
        plan.leastSites() == 0 || !stated.rows().isEmpty() || !stated.discs().isEmpty(),
        "the certificate has no rows to prove that %s sites are needed",
        plan.leastSites());
  }
}
