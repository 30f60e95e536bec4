package depot.assign;

import depot.audit.AuditRequest;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import java.util.Arrays;
import java.util.function.IntConsumer;

/// Finds the site that an audit counts a drop for. It starts from the site of the last drop in the
/// same cell of a grid. Any start gives the same answer, so threads may race.
final class NearestSiteFinder implements SiteFinder {
  private static final int SLOT_BITS = 18;
  private static final int CELLS_PER_RADIUS = 2;

  private final Points sites;
  private final AuditRequest audit;
  private final double cellsPerUnit;
  private final int[] lastSiteBySlot = new int[1 << SLOT_BITS];

  NearestSiteFinder(Points sites, double radius) {
    this.sites = sites;
    audit = AuditRequest.counting(sites);
    double unit = sites.space() == Space.GEO ? Sphere.METRES_PER_DEGREE : 1;
    cellsPerUnit = CELLS_PER_RADIUS * unit / radius;
    Arrays.fill(lastSiteBySlot, -1);
  }

  @Override
  public IntConsumer filling(Trips trips, Points places) {
    return place -> {
      int site = siteOf(places, place);
      trips.set(place, site, places.distance(place, sites, site));
    };
  }

  private int siteOf(Points places, int place) {
    long hash = 0;
    for (int axis = 0; axis < sites.space().axes(); axis++) {
      hash = (hash + (long) (places.coordinate(place, axis) * cellsPerUnit)) * 0x9E3779B97F4A7C15L;
    }
    int slot = (int) (hash >>> (Long.SIZE - SLOT_BITS));
    int guess = lastSiteBySlot[slot];
    int site = audit.siteOf(places, place, guess);
    if (site != guess) {
      lastSiteBySlot[slot] = site;
    }
    return site;
  }
}
