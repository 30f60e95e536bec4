package depot.audit;

import depot.geometry.Points;
import depot.index.Segment;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The sites of an audit, and whether it finds the drops beyond a distance or counts all drops.
public final class AuditRequest {
  /// Below any distance: every drop is of interest, and is counted.
  private static final double NO_THRESHOLD = -1;

  private final Points sites;
  private final Vectors vectors;
  private final double beyond;
  private @Nullable KdTree tree;

  /// A negative `beyond` asks for a [#counting] audit.
  public AuditRequest(Points sites, double beyond) {
    if (sites.isEmpty() || Double.isNaN(beyond)) {
      throw new IllegalArgumentException(
          "an audit of %s sites beyond %s".formatted(sites.size(), beyond));
    }
    this.sites = sites;
    this.vectors = Vectors.of(sites);
    this.beyond = beyond;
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

  /// A k-d tree of the sites' vectors, built on first use.
  synchronized KdTree tree() {
    if (tree == null) {
      tree = new KdTree(vectors);
    }
    return tree;
  }

  Vectors vectors() {
    return vectors;
  }

  /// Whether this is a [#counting] audit.
  public boolean counts() {
    return beyond < 0;
  }
}
