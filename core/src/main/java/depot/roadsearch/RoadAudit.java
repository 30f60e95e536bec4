package depot.roadsearch;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.roads.MinHeap;
import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The exact radius of some sites, and the clients that they serve worst.
///
/// @param sites without the fixed depots
/// @param radius [depot.geometry.RoadGraph#UNREACHABLE] if they do not reach some client
/// @param outliers the worst client behind each entrance of each tile, if its time is long enough
/// @param coreLabels as [DriveTimes] has them
record RoadAudit(int[] sites, int radius, List<Outlier> outliers, long[] coreLabels) {
  /// @param millis with its leg
  /// @param site its index among the sites and then the fixed depots
  record Outlier(int client, int millis, int site) {}

  /// @param beyond outliers have a longer time than this
  static RoadAudit of(RoadProblem problem, int[] sites, int beyond, ParallelLoop loop) {
    TargetTiles tiles = problem.times().tiles();
    int[] legs = problem.demand().legMillis();
    var radii = new int[tiles.size()];
    var outliers = new Outlier[tiles.size()][];
    long[] core =
        problem
            .times()
            .sweep(
                problem.withFixed(sites),
                loop,
                () -> {
                  var worst = new long[1 << DriveTimes.ENTRANCE_BITS];
                  return (labels, tile) -> {
                    var found = new ArrayList<Outlier>();
                    radii[tile] = survey(tiles.get(tile), labels, legs, beyond, worst, found);
                    outliers[tile] = found.toArray(Outlier[]::new);
                  };
                });
    return new RoadAudit(
        sites,
        Math.min(UNREACHABLE, Arrays.stream(radii).max().orElse(0)),
        Arrays.stream(outliers).flatMap(Arrays::stream).toList(),
        core);
  }

  /// Lists a tile's outliers, and returns its longest time.
  ///
  /// @param worst room for a time and a target at each entrance; zero before and after
  private static int survey(
      TargetTiles.Tile tile,
      long[] labels,
      int[] legs,
      int beyond,
      long[] worst,
      List<Outlier> found) {
    int[] positions = tile.positions();
    int radius = 0;
    for (int i = 0; i < positions.length; i++) {
      long label = labels[positions[i]];
      int millis = DriveTimes.millis(label) + legs[tile.firstTarget() + i];
      radius = Math.max(radius, millis);
      if (millis > beyond) {
        int entrance = DriveTimes.entrance(label);
        worst[entrance] = Math.max(worst[entrance], MinHeap.entry(millis, i + 1));
      }
    }
    for (int entrance = 0;
        radius > beyond && entrance < Math.min(worst.length, tile.size());
        entrance++) {
      if (worst[entrance] != 0) {
        int i = MinHeap.item(worst[entrance]) - 1;
        int site = DriveTimes.site(labels[positions[i]]);
        found.add(new Outlier(tile.firstTarget() + i, MinHeap.key(worst[entrance]), site));
        worst[entrance] = 0;
      }
    }
    return radius;
  }

  /// At most this many outliers, spread over the map: the worst of each run of them.
  List<Outlier> sample(int limit) {
    int run = Math.max(1, Math.ceilDiv(outliers.size(), limit));
    var sample = new ArrayList<Outlier>();
    for (int i = 0; i < outliers.size(); i++) {
      if (i % run == 0) {
        sample.add(outliers.get(i));
      } else if (outliers.get(i).millis > sample.getLast().millis) {
        sample.set(sample.size() - 1, outliers.get(i));
      }
    }
    return sample;
  }
}
