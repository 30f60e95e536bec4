package depot.solver;

import depot.geometry.Grid;
import depot.geometry.Points;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;

/// The coarser nets inside a net. In Z-order, a drop opens a new cell at the level where it parts
/// from the one before it, and at every finer level.
final class NetLevels {
  private final Points net;
  private final short[] levels;
  private final int[] cellsAtLevel = new int[Grid.NEVER + 1];

  NetLevels(Points net, ParallelLoop loop) {
    this.net = net;
    levels = new short[net.size()];
    loop.forEach(net.size() - 1, drop -> levels[drop + 1] = splitLevel(net, drop));
    for (short level : levels) {
      cellsAtLevel[level]++;
    }
    for (int level = 1; level < cellsAtLevel.length; level++) {
      cellsAtLevel[level] += cellsAtLevel[level - 1];
    }
  }

  private static short splitLevel(Points net, int drop) {
    double[] values = net.coordinates();
    return (short)
        Grid.splitLevel(values, net.offset(drop), values, net.offset(drop + 1), net.space().axes());
  }

  /// The finest level with at most so many cells.
  int finestWith(long cells) {
    int level = 0;
    while (level < Grid.FINEST && cellsAtLevel[level + 1] <= cells) {
      level++;
    }
    return level;
  }

  /// The box-counting dimension at the scale where there are so many cells: how many times they
  /// double when their sides are halved.
  double dimension(long cells) {
    int level = finestWith(Math.min(cells, net.size() - 1));
    int coarser = Math.max(0, level - net.space().axes());
    return StrictMath.log((double) cellsAtLevel[level] / cellsAtLevel[coarser]) / StrictMath.log(2);
  }

  /// One bucket for each cell of a level, with the net of another level as its landmarks.
  Bucket[] buckets(int level, int landmarkLevel, ParallelLoop loop) {
    var starts = new Ints();
    for (int drop = 0; drop < levels.length; drop++) {
      if (levels[drop] <= level) {
        starts.add(drop);
      }
    }
    starts.add(net.size());
    return loop.map(
            starts.size() - 1, at -> bucket(starts.get(at), starts.get(at + 1), landmarkLevel))
        .toArray(Bucket[]::new);
  }

  private Bucket bucket(int from, int to, int landmarkLevel) {
    var landmarks = new boolean[to - from];
    for (int drop = from; drop < to; drop++) {
      landmarks[drop - from] = levels[drop] <= landmarkLevel;
    }
    double[] coordinates = Arrays.copyOfRange(net.coordinates(), net.offset(from), net.offset(to));
    return Bucket.of(new Points(net.space(), coordinates), landmarks);
  }
}
