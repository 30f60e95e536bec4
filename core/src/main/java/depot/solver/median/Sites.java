package depot.solver.median;

import depot.geometry.Points;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Places where a depot stands or may stand.
///
/// @param vectors three components for each, on the plane too
/// @param candidates for each, its index among the problem's candidates, or -1
@SuppressWarnings("ArrayRecordComponent")
record Sites(double[] vectors, double[] costs, int[] candidates) {
  static Sites of(Points points, double[] costs, int[] candidates) {
    var vectors = new double[3 * points.size()];
    for (int site = 0; site < points.size(); site++) {
      points.space().embed(points.coordinates(), points.offset(site), vectors, 3 * site);
    }
    return new Sites(vectors, costs, candidates);
  }

  static Sites fixed(Points points) {
    return anywhere(of(points, new double[0], new int[0]).vectors, 0);
  }

  static Sites anywhere(double[] vectors, double cost) {
    var costs = new double[vectors.length / 3];
    var none = new int[costs.length];
    Arrays.fill(costs, cost);
    Arrays.fill(none, -1);
    return new Sites(vectors, costs, none);
  }

  int size() {
    return costs.length;
  }

  KdTree tree() {
    return new KdTree(new Vectors(3, vectors));
  }

  Sites select(int[] some) {
    var theirs = new double[3 * some.length];
    Arrays.setAll(theirs, at -> vectors[3 * some[at / 3] + at % 3]);
    return new Sites(
        theirs,
        IntStream.of(some).mapToDouble(site -> costs[site]).toArray(),
        IntStream.of(some).map(site -> candidates[site]).toArray());
  }

  Sites concat(Sites more) {
    return new Sites(
        concat(vectors, more.vectors),
        concat(costs, more.costs),
        IntStream.concat(IntStream.of(candidates), IntStream.of(more.candidates)).toArray());
  }

  private static double[] concat(double[] first, double[] second) {
    double[] both = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, both, first.length, second.length);
    return both;
  }
}
