package depot.planner;

import depot.audit.AuditResult;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Distances;
import depot.plan.Plan;
import depot.spatial.KdTree;
import depot.spatial.Rounding;
import depot.spatial.Vectors;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The published figures of some sites on one cut.
///
/// @param inArea the cut's coverage, less the drops that the question leaves out
/// @param smaller for each of the question's smaller values of k
record SiteEvaluation(
    Coverage coverage,
    Coverage inArea,
    Points sites,
    double radius,
    Certificate certificate,
    Plan.@Nullable SiteStatistics service,
    int leastSites,
    List<SiteEvaluation> smaller) {
  /// From the tally of the sites, which include any fixed depots.
  static SiteEvaluation exact(Cut cut, Points sites, Certificate certificate, AuditResult tally) {
    Coverage inArea = cut.inArea();
    var drops = new long[sites.size()];
    var radii = new double[drops.length];
    var nearest = new double[drops.length];
    long counted = 0;
    for (AuditResult.Finding finding : tally.findings()) {
      drops[finding.site()] = finding.drops();
      radii[finding.site()] = Rounding.radiusUp(finding.distance());
      nearest[finding.site()] = finding.nearest();
      counted += finding.drops();
    }
    if (counted != inArea.drops()) {
      throw new IllegalStateException(
          "the sites serve %s drops, but the cut holds %s".formatted(counted, inArea.drops()));
    }
    AuditResult.Finding farthest = tally.farthest().orElseThrow();
    double radius = radii[farthest.site()];
    Distances distances =
        tally.sample().length == 0 ? null : Distances.of(tally.sample(), counted, radius);
    var service =
        new Plan.SiteStatistics(
            farthest.drop(), farthest.partition(), drops, radii, nearest, distances);
    return new SiteEvaluation(
        cut.coverage(), inArea, sites, radius, certificate, service, 0, List.of());
  }

  SiteEvaluation withLeastSites(int least) {
    return new SiteEvaluation(
        coverage, inArea, sites, radius, certificate, service, least, smaller);
  }

  SiteEvaluation withCertificate(Certificate other) {
    return new SiteEvaluation(coverage, inArea, sites, radius, other, service, leastSites, smaller);
  }

  SiteEvaluation withSmaller(List<SiteEvaluation> others) {
    return new SiteEvaluation(
        coverage, inArea, sites, radius, certificate, service, leastSites, others);
  }

  /// For each partition that has drops outside the question's area, how many.
  SortedMap<Integer, Long> leftOut() {
    var leftOut = new TreeMap<Integer, Long>();
    coverage.entries().forEach(entry -> leftOut.put(entry.partition(), entry.drops()));
    inArea.entries().forEach(entry -> leftOut.merge(entry.partition(), -entry.drops(), Long::sum));
    leftOut.values().removeIf(drops -> drops == 0);
    return leftOut;
  }

  /// @param earlier the sites that the plan started from, of which `fixed` stay by definition
  Plan.Movement movementFrom(long plan, Points earlier, int fixed) {
    var before = new KdTree(Vectors.of(earlier));
    Vectors now = Vectors.of(sites);
    int moved = 0;
    double total = 0;
    double farthest = 0;
    for (int site = 0; site < sites.size(); site++) {
      double distance =
          sites.distance(site, earlier, before.nearest(now.values(), now.offset(site)));
      moved += distance > radius / 10 ? 1 : 0;
      total += distance;
      farthest = Math.max(farthest, distance);
    }
    return new Plan.Movement(plan, moved, total / Math.max(1, sites.size() - fixed), farthest);
  }
}
