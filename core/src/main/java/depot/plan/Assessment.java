package depot.plan;

import depot.audit.Verdict;
import depot.bound.Certificate;
import depot.geometry.KdTree;
import depot.geometry.Points;
import depot.geometry.Rounding;
import depot.geometry.Vectors;
import org.jspecify.annotations.Nullable;

/// The published figures of some sites on one cut.
record Assessment(
    Coverage coverage,
    Points sites,
    double radius,
    Certificate certificate,
    Plan.@Nullable Service service) {
  /// From the tally of a draft's sites.
  static Assessment exact(Coverage coverage, Draft draft, Verdict tally) {
    var drops = new long[draft.sites().size()];
    var radii = new double[drops.length];
    long counted = 0;
    for (Verdict.Finding finding : tally.findings()) {
      drops[finding.site()] = finding.drops();
      radii[finding.site()] = Rounding.radiusUp(finding.distance());
      counted += finding.drops();
    }
    if (counted != coverage.drops()) {
      throw new IllegalStateException(
          "the sites serve %s drops, but the cut holds %s".formatted(counted, coverage.drops()));
    }
    Verdict.Finding farthest = tally.farthest().orElseThrow();
    var service = new Plan.Service(farthest.drop(), farthest.partition(), drops, radii);
    return new Assessment(
        coverage, draft.sites(), radii[farthest.site()], draft.certificate(), service);
  }

  Plan.Movement movementFrom(Plan earlier) {
    var before = new KdTree(earlier.sites().embed());
    Vectors now = sites.embed();
    int moved = 0;
    double total = 0;
    double farthest = 0;
    for (int site = 0; site < sites.size(); site++) {
      double distance =
          sites.distance(site, earlier.sites(), before.nearest(now.values(), now.offset(site)));
      moved += distance > radius / 10 ? 1 : 0;
      total += distance;
      farthest = Math.max(farthest, distance);
    }
    return new Plan.Movement(earlier.id(), moved, total / sites.size(), farthest);
  }
}
