package depot.plan.planner;

import depot.audit.Verdict;
import depot.bound.Certificate;
import depot.geometry.KdTree;
import depot.geometry.Points;
import depot.geometry.Rounding;
import depot.geometry.Vectors;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.cut.Cut;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The published figures of some sites on one cut.
///
/// @param inArea the cut's coverage, less the drops that the question leaves out
record Assessment(
    Coverage coverage,
    Coverage inArea,
    Points sites,
    double radius,
    Certificate certificate,
    Plan.@Nullable Service service,
    int leastSites) {
  /// From the tally of the sites, which include any fixed depots.
  static Assessment exact(Cut cut, Points sites, Certificate certificate, Verdict tally) {
    Coverage inArea = cut.inArea();
    var drops = new long[sites.size()];
    var radii = new double[drops.length];
    long counted = 0;
    for (Verdict.Finding finding : tally.findings()) {
      drops[finding.site()] = finding.drops();
      radii[finding.site()] = Rounding.radiusUp(finding.distance());
      counted += finding.drops();
    }
    if (counted != inArea.drops()) {
      throw new IllegalStateException(
          "the sites serve %s drops, but the cut holds %s".formatted(counted, inArea.drops()));
    }
    Verdict.Finding farthest = tally.farthest().orElseThrow();
    var service = new Plan.Service(farthest.drop(), farthest.partition(), drops, radii);
    return new Assessment(
        cut.coverage(), inArea, sites, radii[farthest.site()], certificate, service, 0);
  }

  Assessment withLeastSites(int least) {
    return new Assessment(coverage, inArea, sites, radius, certificate, service, least);
  }

  /// For each partition that has drops outside the question's area, how many.
  SortedMap<Integer, Long> leftOut() {
    var leftOut = new TreeMap<Integer, Long>();
    coverage.entries().forEach(entry -> leftOut.put(entry.partition(), entry.drops()));
    inArea.entries().forEach(entry -> leftOut.merge(entry.partition(), -entry.drops(), Long::sum));
    leftOut.values().removeIf(drops -> drops == 0);
    return leftOut;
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
    return new Plan.Movement(
        earlier.id(), moved, total / Math.max(1, sites.size() - earlier.fixedSites()), farthest);
  }
}
