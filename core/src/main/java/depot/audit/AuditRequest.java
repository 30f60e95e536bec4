package depot.audit;

import depot.geometry.Points;
import depot.index.Segment;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Sites to hold against the drops, and what to find out.
public final class AuditRequest {
  /// Below any distance: every drop is of interest, and is counted.
  private static final double EVERYTHING = -1;

  private final Points sites;
  private final Vectors vectors;
  private final double beyond;
  private @Nullable KdTree tree;

  /// A negative `beyond` asks for a [#tally].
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

  /// Finds each site's farthest drop, and counts its drops.
  public static AuditRequest tally(Points sites) {
    return new AuditRequest(sites, EVERYTHING);
  }

  public Points sites() {
    return sites;
  }

  public double beyond() {
    return beyond;
  }

  public AuditResult of(int partition, List<Segment> segments) {
    var farthest = new FarthestDrops(this);
    var walk = new AuditTraversal(this, farthest);
    segments.forEach(walk::visit);
    return farthest.verdict(partition);
  }

  /// Over the sites' vectors. Built once, by whoever needs it first.
  synchronized KdTree tree() {
    if (tree == null) {
      tree = new KdTree(vectors);
    }
    return tree;
  }

  Vectors vectors() {
    return vectors;
  }

  /// Whether this is a [#tally].
  public boolean counts() {
    return beyond < 0;
  }
}
