package depot.plan;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.NearestNeighbourIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A given depot that serves no drop and is far from them, but would be among them with its two
/// coordinates swapped or with another sign. It is only a hint: the plan uses the depot as given.
///
/// @param site its position among the plan's sites
/// @param likelyAt where it may have been meant to be
public record MisplacedDepot(int site, List<Double> likelyAt) {
  /// The corrected place must be this many times nearer to the drops.
  private static final double MIN_GAIN = 5;

  /// The given place must be farther from the drops than this many times the median distance
  /// between a site's nearest drop and its farthest.
  private static final double MIN_GAP_SPREADS = 2;

  /// Copies the coordinates.
  public MisplacedDepot {
    likelyAt = List.copyOf(likelyAt);
  }

  /// Those of a plan in a space with two axes, in the order of its sites.
  public static List<MisplacedDepot> of(Plan plan) {
    Plan.SiteStatistics statistics = plan.statistics();
    double[] nearest = statistics == null ? null : statistics.nearest();
    if (statistics == null || nearest == null || plan.space().axes() != 2) {
      return List.of();
    }
    long[] drops = statistics.drops();
    int[] idle = IntStream.range(0, plan.fixedSites()).filter(site -> drops[site] == 0).toArray();
    int[] serving = IntStream.range(0, drops.length).filter(site -> drops[site] > 0).toArray();
    if (idle.length == 0 || serving.length == 0) {
      return List.of();
    }
    Points anchors = plan.sites().select(serving);
    var index = new NearestNeighbourIndex(anchors);
    Points farthest = Points.of(plan.space(), statistics.farthestDrop());
    // The plan lists only one drop, so this bounds the distance to the nearest from above.
    ToDoubleFunction<Points> gap =
        place -> {
          int anchor = index.to(place, 0);
          return Math.min(
              place.distance(0, anchors, anchor) + nearest[serving[anchor]],
              place.distance(0, farthest, 0));
        };
    double medianSpread =
        Arrays.stream(serving)
            .mapToDouble(site -> statistics.radii()[site] - nearest[site])
            .sorted()
            .toArray()[(serving.length - 1) / 2];
    var misplaced = new ArrayList<MisplacedDepot>();
    for (int site : idle) {
      double[] at = plan.sites().at(site);
      double given = gap.applyAsDouble(Points.of(plan.space(), at));
      if (given > MIN_GAP_SPREADS * medianSpread) {
        corrections(plan.space(), at)
            .min(Comparator.comparingDouble(gap))
            .filter(place -> MIN_GAIN * gap.applyAsDouble(place) < given)
            .map(place -> List.of(place.coordinate(0, 0), place.coordinate(0, 1)))
            .ifPresent(likelyAt -> misplaced.add(new MisplacedDepot(site, likelyAt)));
      }
    }
    return misplaced;
  }

  private static Stream<Points> corrections(Space space, double[] at) {
    return Stream.of(at, new double[] {at[1], at[0]})
        .filter(it -> space != Space.GEO || Math.abs(it[0]) <= 90)
        .flatMap(it ->
            Stream.of(
                Points.of(space, it[0], it[1]),
                Points.of(space, it[0], -it[1]),
                Points.of(space, -it[0], it[1]),
                Points.of(space, -it[0], -it[1])));
  }
}
