package depot.coreset;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.NestedGrid;

/// The nested-grid net: the least drop, in Z-order, of each occupied cell at one level of the
/// [NestedGrid].
///
/// A cell's least drop is the least of its halves' least drops, and a part never occupies more
/// cells than the whole. So merging nets gives exactly the net of the union, in any order and any
/// tree, and the error does not grow with depth.
///
/// @param points in Z-order, at most one in a cell
/// @param exhaustive no distinct drop was left out
public record Net(int level, Points points, boolean exhaustive) {
  public Net {
    if (level < 0 || level > NestedGrid.FINEST) {
      throw new IllegalArgumentException("the grid has no level " + level);
    }
  }

  public static Net empty(Space space) {
    return new Net(NestedGrid.FINEST, Points.of(space), true);
  }

  /// Every drop is within this distance of a point of the net.
  public double error() {
    return exhaustive ? 0 : NestedGrid.diagonal(points.space(), level);
  }

  public int size() {
    return points.size();
  }

  /// The net of the same drops at the finest level, up to `finestLevel`, that fits the budget.
  public Net coarsened(int finestLevel, int budget) {
    return merge(new Net(finestLevel, Points.of(points.space()), true), budget);
  }

  /// The net of the drops of both, at the finest level that both have and that fits the budget.
  /// Beyond its result it takes two bytes for each point.
  public Net merge(Net other, int budget) {
    if (points.space() != other.points.space() || budget < 1) {
      throw new IllegalArgumentException(
          "cannot merge nets of %s and %s into %s cells"
              .formatted(points.space(), other.points.space(), budget));
    }
    var union = new ZOrderMerge(points, other.points);
    int[] cells = union.cellsByLevel();
    int merged = Math.min(level, other.level);
    while (cells[merged] > budget) {
      merged--;
    }
    boolean all = exhaustive && other.exhaustive && cells[merged] == cells[NestedGrid.FINEST];
    return new Net(merged, union.leastOfEachCell(merged, cells[merged]), all);
  }

  /// What this net adds to a net of older drops: the cells that the older one does not occupy.
  /// Merged with it, that is a net of all the drops, though not always of the least ones.
  public Net without(Net older) {
    if (older.level < level) {
      return this;
    }
    var added = new Points.Builder(points.space());
    boolean all = exhaustive;
    int axes = points.space().axes();
    double[] mine = points.coordinates();
    double[] theirs = older.points.coordinates();
    for (int at = 0, other = 0; at < mine.length; at += axes) {
      int split = 0;
      for (; other < theirs.length; other += axes) {
        split = NestedGrid.splitLevel(mine, at, theirs, other, axes);
        if (split > level || NestedGrid.compare(mine, at, theirs, other, axes) < 0) {
          break;
        }
      }
      if (split <= level) {
        added.add(mine, at);
      } else {
        all &= split == NestedGrid.NEVER;
      }
    }
    return new Net(level, added.build(), all);
  }

  /// This net with a drop for each cell of a coarser net that it does not reach into.
  public Net including(Net coarser) {
    Points lacking = coarser.without(this).points;
    return lacking.isEmpty() ? this : merge(new Net(level, lacking, false), Integer.MAX_VALUE);
  }

  /// For each level, how many of its cells the points occupy.
  public int[] cellsByLevel() {
    return new ZOrderMerge(points, Points.of(points.space())).cellsByLevel();
  }
}
