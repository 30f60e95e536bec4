package depot.solver.hull;

import depot.search.IntList;
import depot.spatial.KdTree;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The points that sites must cover one by one: the vertices of a [HullRegion]'s boundary, isolated
/// drops, and the drops that audits have found. They are kept in small *blocks*, each with a
/// bounding ball. Immutable.
final class RimPoints {
  /// A [Nearby] list stays valid while its site moves by this share of its range.
  private static final double SLACK_SHARE = 0.15;

  /// @param points packed vectors
  record Block(double x, double y, double z, double radius, double[] points) {
    static Block of(List<double[]> points) {
      var centre = new double[3];
      var packed = new double[3 * points.size()];
      for (int i = 0; i < points.size(); i++) {
        double[] point = points.get(i);
        for (int axis = 0; axis < 3; axis++) {
          packed[3 * i + axis] = point[axis];
          centre[axis] += point[axis];
        }
      }
      centre = Vec.scaled(centre, 1.0 / points.size());
      double squaredRadius = 0;
      for (double[] point : points) {
        squaredRadius = Math.max(squaredRadius, Vec.squaredChord(point, centre));
      }
      return new Block(centre[0], centre[1], centre[2], Math.sqrt(squaredRadius), packed);
    }
  }

  /// The blocks within `range` of an anchor, by ascending `gaps`: the distance from the anchor to a
  /// block's ball.
  record Nearby(RimPoints source, Frame anchor, double range, Block[] blocks, float[] gaps) {}

  private final List<Block> blocks;
  private final KdTree tree;
  private final double maxBlockRadius;

  /// There must be at least one block.
  RimPoints(List<Block> blocks) {
    this.blocks = blocks;
    var centres = new double[3 * blocks.size()];
    for (int i = 0; i < blocks.size(); i++) {
      centres[3 * i] = blocks.get(i).x();
      centres[3 * i + 1] = blocks.get(i).y();
      centres[3 * i + 2] = blocks.get(i).z();
    }
    tree = new KdTree(new Vectors(3, centres));
    maxBlockRadius = blocks.stream().mapToDouble(Block::radius).max().orElseThrow();
  }

  List<Block> blocks() {
    return blocks;
  }

  RimPoints with(List<Frame> more) {
    var all = new ArrayList<>(blocks);
    more.forEach(point -> all.add(Block.of(List.of(point.vector()))));
    return more.isEmpty() ? this : new RimPoints(all);
  }

  /// A list that has every block within `range` of a point, and a few more.
  Nearby near(Frame at, double range) {
    double widened = (1 + SLACK_SHARE) * range;
    var found = new IntList();
    tree.within(at.vector(), 0, widened + maxBlockRadius, found::add);
    // The bits of a float that is not negative sort as the float does.
    var order = new long[found.size()];
    int count = 0;
    for (int i = 0; i < order.length; i++) {
      Block block = blocks.get(found.get(i));
      double gap = Math.sqrt(at.squaredChord(block.x(), block.y(), block.z())) - block.radius();
      if (gap <= widened) {
        order[count++] = (long) Float.floatToIntBits((float) Math.max(0, gap)) << 32 | found.get(i);
      }
    }
    Arrays.sort(order, 0, count);
    var nearby = new Nearby(this, at, widened, new Block[count], new float[count]);
    for (int i = 0; i < count; i++) {
      nearby.blocks()[i] = blocks.get((int) order[i]);
      nearby.gaps()[i] = Float.intBitsToFloat((int) (order[i] >>> 32));
    }
    return nearby;
  }
}
