package depot.search;

import depot.geometry.Points;
import depot.plan.Siting;
import depot.spatial.KdTree;
import depot.spatial.NearestNeighbourIndex;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Finds the nearest of a question's candidate sites. It is cheap to create: the candidates keep
/// their k-d tree.
public record CandidateIndex(Siting.Among among) {
  public NearestNeighbourIndex nearest() {
    return new NearestNeighbourIndex(among.candidates(), among.tree());
  }

  /// The candidate nearest to each point.
  public Points nearestTo(Points points) {
    NearestNeighbourIndex index = nearest();
    int[] nearest =
        IntStream.range(0, points.size()).map(point -> index.to(points, point)).toArray();
    return among.candidates().select(nearest);
  }

  /// The candidate nearest to each vector.
  public Points nearestTo(Vectors vectors) {
    KdTree tree = among.tree();
    var nearest = new int[vectors.size()];
    Arrays.setAll(nearest, vector -> tree.nearest(vectors.values(), vectors.offset(vector)));
    return among.candidates().select(nearest);
  }
}
