package depot.solver.repair;

import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import depot.solver.index.BucketIndex;
import depot.solver.index.DropBucket;
import depot.spatial.KdTree;
import depot.spatial.Slack;
import depot.spatial.Vec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;

/// The covering constraints that short moves of the sites could violate, on a surface: the drops
/// near the boundary of their balls, and the Voronoi vertices that have drops close by.
public record ActiveConstraints(List<DropConstraint> drops, List<VertexConstraint> vertices) {
  /// A vertex is a constraint if a drop is within this share of the longest move from it.
  private static final double MAX_VERTEX_DISTANCE_SHARE = 0.75;

  /// @param sites those that could come to cover it, nearest first
  record DropConstraint(double[] at, int[] sites) {
    boolean isBeyond(double[][] depots, double radius) {
      for (int site : sites) {
        if (Vec.squaredChord(at, depots[site]) <= radius * radius) {
          return false;
        }
      }
      return true;
    }
  }

  /// Stands for all the drops around the [Circumcentre] of three sites, whether or not they are in
  /// the working set, and follows it as the sites move.
  ///
  /// @param allowance how far the vertex may lie beyond the radius: as much as it lies beyond the
  ///   farthest drop found near it
  record VertexConstraint(int[] sites, double allowance) {
    Circumcentre centre(double[][] depots) {
      return Circumcentre.of(depots[sites[0]], depots[sites[1]], depots[sites[2]]);
    }
  }

  /// @param width how far a site may move
  public static ActiveConstraints of(
      BucketIndex index, double[][] depots, double radius, double width, ParallelLoop loop) {
    var tree = new KdTree(Vec.pack(depots));
    List<DropConstraint> drops =
        loop
            .map(index.bucketCount(), at -> dropsOf(index.bucket(at), depots, tree, radius, width))
            .stream()
            .flatMap(List::stream)
            .toList();
    return new ActiveConstraints(drops, verticesNear(drops, depots, width));
  }

  /// The constraints that are violated at a radius.
  ActiveConstraints beyond(double[][] depots, double radius) {
    return new ActiveConstraints(
        drops.stream().filter(drop -> drop.isBeyond(depots, radius)).toList(),
        vertices.stream()
            .filter(vertex -> vertex.centre(depots).radius() - vertex.allowance() > radius)
            .toList());
  }

  private static List<DropConstraint> dropsOf(
      DropBucket bucket, double[][] depots, KdTree tree, double radius, double width) {
    double safe = radius - width;
    double[] nearest = depots[tree.nearest(bucket.centre(), 0)];
    if (bucket.maxChordFrom(nearest) < safe) {
      return List.of();
    }
    var drops = new ArrayList<DropConstraint>();
    for (int drop = 0; drop < bucket.size(); drop++) {
      if (bucket.squaredChord(drop, nearest) >= safe * safe) {
        nearest = depots[tree.nearest(bucket.vectors().values(), bucket.vectors().offset(drop))];
      }
      if (bucket.squaredChord(drop, nearest) >= safe * safe) {
        double[] at = Vec.at(bucket.vectors(), drop);
        var sites = new IntList();
        double chord = Math.sqrt(bucket.squaredChord(drop, nearest)) * Slack.CHORD_SUM;
        tree.within(at, 0, chord + 2 * width, sites::add);
        sites.sortBy(site -> Vec.squaredChord(at, depots[site]));
        drops.add(new DropConstraint(at, sites.toArray()));
      }
    }
    return drops;
  }

  private static List<VertexConstraint> verticesNear(
      List<DropConstraint> drops, double[][] depots, double width) {
    var vertices = new LinkedHashMap<List<Integer>, VertexConstraint>();
    double maxDistance = MAX_VERTEX_DISTANCE_SHARE * width;
    for (DropConstraint drop : drops) {
      if (drop.sites().length >= 3) {
        int[] sites = Arrays.copyOf(drop.sites(), 3);
        Arrays.sort(sites);
        Circumcentre centre = new VertexConstraint(sites, 0).centre(depots);
        if (Vec.squaredChord(centre.at(), drop.at()) < maxDistance * maxDistance) {
          double chord = Math.sqrt(Vec.squaredChord(drop.at(), depots[drop.sites()[0]]));
          vertices.merge(
              List.of(sites[0], sites[1], sites[2]),
              new VertexConstraint(sites, Math.max(0, centre.radius() - chord)),
              (one, other) -> one.allowance() < other.allowance() ? one : other);
        }
      }
    }
    return List.copyOf(vertices.values());
  }
}
