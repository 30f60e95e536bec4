package depot.bound.lattice;

import depot.geometry.Points;
import depot.search.schedule.ParallelLoop;
import depot.spatial.BoundingBox;
import depot.spatial.KdTree;
import depot.spatial.Vectors;

/// Drops in three or four dimensions, with an index for finding the nearest.
public record IndexedNet(Points drops, KdTree tree, BoundingBox box) {
  private static final long OPERATIONS_PER_DROP = 400;

  public static IndexedNet of(Points drops, ParallelLoop loop) {
    int axes = drops.space().axes();
    loop.countWork(OPERATIONS_PER_DROP * drops.size());
    return new IndexedNet(
        drops,
        new KdTree(new Vectors(axes, drops.coordinates())),
        BoundingBox.around(drops.coordinates(), axes, 0, drops.size()));
  }

  /// Whether at least so many drops are within a distance of a point.
  public boolean hasDropsNear(double[] point, double distance, int count) {
    int[] found = {0};
    tree.within(point, 0, distance, count, _ -> found[0]++);
    return found[0] == count;
  }

  /// The same index for all the drops at one place.
  int firstCopyOf(int drop) {
    return tree.nearEnough(drops.coordinates(), drops.offset(drop), 0);
  }
}
