package depot.verify;

import depot.plan.Plan;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/// Checks each site's count of drops, its radius and its nearest drop, whichever way ties were
/// broken.
///
/// @param groups the drops, by their set of nearest sites
record SiteStatisticsCheck(
    Plan.SiteStatistics stated, Map<List<Integer>, NearestSiteCounts.Group> groups) {
  private static final double NEAREST_TOLERANCE_RADII = 1e-6;

  void report(VerificationErrors errors) {
    checkCounts(errors);
    checkRadii(errors);
    double[] nearest = stated.nearest();
    if (nearest != null) {
      checkNearest(nearest, errors);
    }
  }

  /// It is no nearer than any drop that the site could serve, and no farther than any that it must.
  private void checkNearest(double[] nearest, VerificationErrors errors) {
    var least = new double[nearest.length];
    Arrays.fill(least, Double.POSITIVE_INFINITY);
    groups.forEach((sites, group) ->
        sites.forEach(site -> least[site] = Math.min(least[site], group.nearest())));
    for (int site = 0; site < nearest.length; site++) {
      NearestSiteCounts.Group own = groups.get(List.of(site));
      double most = own == null ? stated.radii()[site] : own.nearest();
      double tolerance = NEAREST_TOLERANCE_RADII * stated.radii()[site];
      errors.require(
          stated.drops()[site] > 0 || nearest[site] == 0,
          "site %s serves no drop, but is said to be %s from the nearest of them",
          site,
          nearest[site]);
      errors.require(
          stated.drops()[site] == 0
              || (nearest[site] >= least[site] - tolerance && nearest[site] <= most + tolerance),
          "site %s is said to be %s from its nearest drop, but is %s",
          site,
          nearest[site],
          least[site]);
    }
  }

  private void checkCounts(VerificationErrors errors) {
    long seen = groups.values().stream().mapToLong(NearestSiteCounts.Group::drops).sum();
    errors.require(
        Arrays.stream(stated.drops()).allMatch(drops -> drops >= 0 && drops <= seen)
            && Arrays.stream(stated.drops()).sum() == seen,
        "the sites' drops do not add up to %s",
        seen);
    var assignment = new TieAssignment(stated.drops());
    // Drops with no choice go first, so that they never have to displace others.
    groups.entrySet().stream()
        .sorted(
            Map.Entry.comparingByKey(
                Comparator.<List<Integer>>comparingInt(List::size).thenComparing(List::toString)))
        .filter(group -> !assignment.place(group.getKey(), group.getValue().drops()))
        .findFirst()
        .ifPresent(group ->
            errors.require(
                false,
                "%s drops are nearest to the sites numbered %s, whose counts %s have no room for them",
                group.getValue().drops(),
                group.getKey(),
                group.getKey().stream().map(site -> stated.drops()[site]).toList()));
  }

  /// A site's radius must reach every drop that has no other nearest site, and must not exceed the
  /// distance of the farthest drop that could be assigned to it.
  private void checkRadii(VerificationErrors errors) {
    var greatest = new double[stated.radii().length];
    groups.forEach((sites, group) -> {
      errors.require(
          sites.stream()
              .anyMatch(site -> VerificationErrors.isAtLeast(stated.radii()[site], group.radius())),
          "a drop is %s from the sites numbered %s, which is beyond their radius",
          group.radius(),
          sites);
      sites.forEach(site -> greatest[site] = Math.max(greatest[site], group.radius()));
    });
    for (int site = 0; site < greatest.length; site++) {
      double radius = stated.radii()[site];
      errors.require(
          radius >= 0 && VerificationErrors.isAtMostRoundedUp(radius, greatest[site]),
          "site %s has a radius of %s, but its farthest drop is at %s",
          site,
          radius,
          greatest[site]);
    }
  }
}
