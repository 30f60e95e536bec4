package depot.audit;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.index.Segment;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The sites of an audit, and whether it finds the drops beyond a distance or counts all drops.
public final class AuditRequest {
  /// Below any distance: every drop is of interest, and is counted.
  private static final double NO_THRESHOLD = -1;

  private static final double SQUARE_METRES_PER_SQUARE_DEGREE =
      Sphere.METRES_PER_DEGREE * Sphere.METRES_PER_DEGREE;

  private final Points sites;
  private final Vectors vectors;
  private final double beyond;

  /// On the sphere, the cosine of each site's latitude. Otherwise empty.
  private final double[] cosines;

  private @Nullable SiteNeighbours neighbours;

  /// A negative `beyond` asks for a [#counting] audit.
  public AuditRequest(Points sites, double beyond) {
    if (sites.isEmpty() || Double.isNaN(beyond)) {
      throw new IllegalArgumentException(
          "an audit of %s sites beyond %s".formatted(sites.size(), beyond));
    }
    this.sites = sites;
    this.vectors = Vectors.of(sites);
    this.beyond = beyond;
    this.cosines = new double[sites.space() == Space.GEO ? sites.size() : 0];
    Arrays.setAll(cosines, site -> Sphere.cos(sites.coordinate(site, 0)));
  }

  /// Finds, for each site, its farthest drop and far ones in other directions, among the drops
  /// farther than `distance` from every site.
  public static AuditRequest beyond(Points sites, double distance) {
    return new AuditRequest(sites, Math.max(distance, 0));
  }

  /// A *counting audit* finds each site's farthest drop, and counts the drops nearest to it.
  public static AuditRequest counting(Points sites) {
    return new AuditRequest(sites, NO_THRESHOLD);
  }

  public Points sites() {
    return sites;
  }

  public double beyond() {
    return beyond;
  }

  public AuditResult run(int partition, List<Segment> segments) {
    var farthest = new FarthestDrops(this);
    var traversal = new AuditTraversal(this, farthest);
    segments.forEach(traversal::visit);
    return farthest.result(partition);
  }

  /// No less than the squared chord from a site to a place, without the cost of its vector.
  ///
  /// On the sphere it measures the path that is straight in latitude and longitude, on which the
  /// cosine of the latitude grows by no more than the angle. The margins outweigh all rounding.
  double maxSquaredChord(int site, double[] places, int offset) {
    if (cosines.length == 0) {
      return vectors.squaredChord(site, places, offset);
    }
    double north = Math.abs(places[offset] - sites.coordinates()[2 * site]);
    double east =
        (places[offset + 1] - sites.coordinates()[2 * site + 1])
            * (cosines[site] + Math.toRadians(north));
    return (north * north + east * east) * SQUARE_METRES_PER_SQUARE_DEGREE * (1 + 1e-6) + 1;
  }

  /// Built on first use.
  synchronized SiteNeighbours neighbours() {
    if (neighbours == null) {
      neighbours = new SiteNeighbours(vectors);
    }
    return neighbours;
  }

  Vectors vectors() {
    return vectors;
  }

  /// Whether this is a [#counting] audit.
  public boolean counts() {
    return beyond < 0;
  }
}
