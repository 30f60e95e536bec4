package depot.search.workingset;

import depot.geometry.Points;
import depot.search.schedule.ParallelLoop;
import depot.spatial.NestedGrid;

/// The coarser nets inside a net. In Z-order, a drop starts a new cell at the first level that
/// separates it from the drop before it, and at every finer level.
public final class NetLevels {
  private final Points net;
  private final short[] levels;
  private final int[] cellsAtLevel = new int[NestedGrid.NEVER + 1];

  public NetLevels(Points net, ParallelLoop loop) {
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
        NestedGrid.splitLevel(
            values, net.offset(drop), values, net.offset(drop + 1), net.space().axes());
  }

  /// The finest level with at most this many cells.
  public int finestWith(long cells) {
    int level = 0;
    while (level < NestedGrid.FINEST && cellsAtLevel[level + 1] <= cells) {
      level++;
    }
    return level;
  }

  /// The box-counting dimension at the scale where there are this many cells: how many times they
  /// double when their sides are halved.
  public double dimension(long cells) {
    int level = finestWith(Math.min(cells, net.size() - 1));
    int coarser = Math.max(0, level - net.space().axes());
    return StrictMath.log((double) cellsAtLevel[level] / cellsAtLevel[coarser]) / StrictMath.log(2);
  }

  /// Whether a drop is the first of its cell at a level, and so belongs to that level's net.
  public boolean startsCell(int drop, int level) {
    return levels[drop] <= level;
  }
}
