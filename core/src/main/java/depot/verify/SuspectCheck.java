package depot.verify;

import depot.geometry.Points;
import depot.plan.Plan;
import depot.plan.SuspectSite;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/// Checks that a plan's suspects are all its isolated new sites with a handful of drops, and no
/// others. It relies on the sites' counts, which [SiteCheck] holds against the drops.
record SuspectCheck(Plan plan, List<SuspectSite> stated) {
  /// A site that is this nearly twice the radius from the next may be listed or not.
  private static final double DOUBT = 1e-6;

  void report(VerificationErrors faults) {
    var unexplained = new HashMap<Integer, SuspectSite>();
    for (int rank = 0; rank < stated.size(); rank++) {
      SuspectSite suspect = stated.get(rank);
      boolean inOrder = rank == 0 || suspect.isolation() <= stated.get(rank - 1).isolation();
      faults.require(
          unexplained.put(suspect.site(), suspect) == null && inOrder,
          "the suspect site %s is listed twice, or after a less lonely one",
          suspect.site());
    }
    for (SuspectSite found : withAHandful()) {
      SuspectSite listed = unexplained.remove(found.site());
      double least = 2 * plan.radius();
      if (listed == null) {
        faults.require(
            found.isolation() <= least * (1 + DOUBT),
            "site %s is not among the suspects, but serves %s drops and is %s from the next",
            found.site(),
            found.drops(),
            found.isolation());
      } else {
        faults.require(
            listed.drops() == found.drops()
                && Math.abs(listed.isolation() - found.isolation()) <= DOUBT * found.isolation()
                && found.isolation() > least * (1 - DOUBT),
            "the suspect site %s is misdescribed or not isolated: it serves %s drops and is %s from the next",
            found.site(),
            found.drops(),
            found.isolation());
      }
    }
    unexplained
        .keySet()
        .forEach(site ->
            faults.require(
                false, "the suspect site %s is no new site with a handful of drops", site));
  }

  private List<SuspectSite> withAHandful() {
    Plan.SiteStatistics service = plan.service();
    Points sites = plan.sites();
    if (service == null || sites.size() < 2) {
      return List.of();
    }
    long meanLoad = plan.coverage().drops() / sites.size();
    long handful = Math.min(Math.max(10, meanLoad / 1_000), meanLoad / 10);
    var ruler = new ReferenceGeometry(plan.space());
    VantagePointTree.Search search =
        new VantagePointTree(ruler.vectors(sites), 2 * ruler.chordError())
        .new Search(ruler.vectors(sites));
    return IntStream.range(plan.fixedSites(), sites.size())
        .filter(site -> service.drops()[site] > 0 && service.drops()[site] <= handful)
        .mapToObj(site ->
            new SuspectSite(
                site,
                service.drops()[site],
                IntStream.of(search.nearest(site, site))
                    .mapToDouble(other -> ruler.distance(sites, site, sites, other))
                    .min()
                    .orElseThrow()))
        .toList();
  }
}
