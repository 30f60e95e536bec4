package depot.bound;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Siting;
import depot.plan.SolidDiscs;
import depot.search.Problem;
import depot.spatial.KdTree;
import depot.spatial.NearestNeighbourIndex;
import depot.spatial.Rounding;
import depot.spatial.Slack;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.stream.IntStream;

/// For sites at drops, only balls centred at drops need hold less than W/k. That proves more, but
/// needs every distinct drop, and holds for one cut alone: a new drop is a new centre.
///
/// @param drops all the distinct drops of the cut
public record DropCentredBound(Problem problem, Points drops) {
  /// The most distinct drops for which this is tried.
  public static final int MAX_DROPS = 1 << 17;

  private record WeightAtDistance(double distance, long weight) {}

  /// The same problem with the drops as candidates, for a [BoundSearch].
  public Problem amongDrops() {
    return new Problem(problem.space(), problem.k(), new Siting.Among(drops), problem.fixed());
  }

  /// The highest bound that a certificate's weights prove for these centres, whatever it claims:
  /// the least radius at which a closed ball holds W/k, or a fixed depot reaches a row.
  ///
  /// @param maxBound no more than this is claimed
  public Certificate tightened(Certificate certificate, double maxBound) {
    Points rows = certificate.rows();
    Space space = problem.space();
    if (rows.isEmpty()) {
      return certificate;
    }
    long[] weights = certificate.weights();
    long heavy = Math.ceilDiv(Arrays.stream(weights).reduce(0, Math::addExact), problem.k());
    var least = new DoubleAccumulator(Math::min, maxBound);
    var depots = new NearestNeighbourIndex(problem.fixed());
    IntStream.range(0, rows.size()).forEach(row -> least.accumulate(depots.distance(rows, row)));
    var tree = new KdTree(Vectors.of(rows));
    Vectors centres = Vectors.of(drops);
    IntStream.range(0, drops.size())
        .parallel()
        .forEach(centre -> {
          double reach = Slack.widen(space, space.toChord(least.get()), Slack.CHORD_SUM);
          IntStream.Builder found = IntStream.builder();
          tree.within(centres.values(), centres.offset(centre), reach, found);
          least.accumulate(heavyRadius(centre, found.build().toArray(), certificate, heavy));
        });
    double bound = Rounding.boundDown(least.get());
    return bound > 0
        ? new Certificate(rows, weights, bound, SolidDiscs.none(space), Certificate.Centres.DROPS)
        : Certificate.none(space);
  }

  /// The distance from a drop at which some rows reach a weight, or infinity.
  private double heavyRadius(int centre, int[] near, Certificate certificate, long heavy) {
    long[] weights = certificate.weights();
    if (Arrays.stream(near).mapToLong(row -> weights[row]).sum() < heavy) {
      return Double.POSITIVE_INFINITY;
    }
    var rows = new ArrayList<WeightAtDistance>();
    for (int row : near) {
      rows.add(new WeightAtDistance(drops.distance(centre, certificate.rows(), row), weights[row]));
    }
    rows.sort(Comparator.comparingDouble(WeightAtDistance::distance));
    int last = 0;
    for (long held = rows.getFirst().weight(); held < heavy; held += rows.get(last).weight()) {
      last++;
    }
    return rows.get(last).distance();
  }
}
