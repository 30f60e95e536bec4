package depot.verify;

import depot.geometry.Points;
import depot.plan.BasePlan;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Settings;
import depot.plan.SiteIds;
import java.util.List;

/// Checks what a what-if says of its base plan against its question, and that its sites keep away
/// from the closed ones. Only that plan could show where those stood.
record BasePlanCheck(Plan plan) {
  void report(VerificationErrors errors) {
    Question question = plan.question();
    BasePlan base = plan.base();
    if (base == null) {
      errors.require(!question.needsBase(), "the question needs a base plan, but none is stated");
      return;
    }
    Plan.Movement movement = plan.movement();
    errors.require(
        question.allowsBase()
            && question.settings().find(Settings.BASE_PLAN).orElse(base.id()) == base.id()
            && movement != null
            && movement.fromPlan() == base.id(),
        "the question, or the movement, does not agree with the base plan %s",
        base.id());
    List<Long> ids = question.settings().find(Settings.CLOSE).map(SiteIds::ids).orElse(List.of());
    errors.require(
        base.closed().size() == ids.size() && (ids.isEmpty() || question.k() > 0),
        "the question closes %s sites, but the plan states the places of %s",
        ids.size(),
        base.closed().size());
    if (!base.closed().isEmpty()) {
      checkClearance(base, errors);
    }
  }

  private void checkClearance(BasePlan base, VerificationErrors errors) {
    var geometry = new ReferenceGeometry(plan.space());
    Points sites = plan.sites();
    VantagePointTree.Search search =
        new VantagePointTree(geometry.vectors(base.closed()), 2 * geometry.chordError())
        .new Search(geometry.vectors(sites));
    for (int site = 0; site < sites.size(); site++) {
      for (int near : search.nearest(site, -1)) {
        double distance = geometry.distance(sites, site, base.closed(), near);
        errors.require(
            distance > base.clearance(),
            "the site at %s is only %s from a closed one",
            Verifier.text(sites, site),
            distance);
      }
    }
  }
}
