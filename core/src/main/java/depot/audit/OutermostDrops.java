package depot.audit;

import depot.geometry.Points;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.spatial.NestedGrid;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// Finds, in each of some cells at the border of the data, the drop nearest to a *target* that lies
/// outward of the cell. A net erodes the border by up to a cell; these drops restore them. On the
/// sphere it measures in degrees, which is enough for a hint.
///
/// A finding's distance is a constant minus that to the target. So [AuditResult#merge], which keeps
/// the greatest, keeps the nearest.
public final class OutermostDrops {
  /// How far a target is from its cell's middle, on each axis that leads outward.
  private static final double TARGET_OFFSET_SIDES = 3;

  private final int axes;
  private final int level;
  private final double[] middles;
  private final double[] targets;
  private final double[] halfSides;

  /// For each cell: the squared distance to beat, and the drop that set it.
  private final double[] squaredDistances;

  private final double[] drops;

  private OutermostDrops(Points cells, int level, byte[] directions) {
    axes = cells.space().axes();
    this.level = level;
    middles = cells.coordinates();
    halfSides =
        IntStream.range(0, axes)
            .mapToDouble(axis -> NestedGrid.side(level, axis, axes) / 2)
            .toArray();
    targets = new double[middles.length];
    Arrays.setAll(
        targets,
        at -> middles[at] + TARGET_OFFSET_SIDES * 2 * halfSides[at % axes] * directions[at]);
    squaredDistances = new double[cells.size()];
    drops = new double[middles.length];
    Arrays.fill(squaredDistances, Double.POSITIVE_INFINITY);
  }

  /// @param middles of cells at a level of the [NestedGrid], in Z-order
  /// @param directions for each cell and axis: -1, 0 or 1
  public static AuditResult of(
      Points middles, int level, byte[] directions, int partition, List<Segment> segments) {
    var search = new OutermostDrops(middles, level, directions);
    int[] all = IntStream.range(0, middles.size()).toArray();
    for (Segment segment : segments) {
      SegmentReader reader = segment.reader();
      reader.root().ifPresent(root -> search.visit(reader, root, all));
    }
    return search.result(
        partition, (TARGET_OFFSET_SIDES + 1) * NestedGrid.diagonal(middles.space(), level));
  }

  private void visit(SegmentReader reader, SegmentNode node, int[] inherited) {
    var cells = new int[inherited.length];
    int count = 0;
    for (int cell : inherited) {
      cells[count] = cell;
      count += mayImprove(cell, node) ? 1 : 0;
    }
    if (count == 0) {
      return;
    }
    cells = Arrays.copyOf(cells, count);
    if (node.isLeaf()) {
      scan(reader.places(node), cells);
      return;
    }
    // Inside one cell, searching the nearer half first lets most of the other be skipped.
    SegmentNode left = reader.left(node);
    SegmentNode right = reader.right(node);
    boolean leftFirst = squaredGap(cells[0], left) <= squaredGap(cells[0], right);
    visit(reader, leftFirst ? left : right, cells);
    visit(reader, leftFirst ? right : left, cells);
  }

  private boolean mayImprove(int cell, SegmentNode node) {
    for (int axis = 0; axis < axes; axis++) {
      double middle = middles[cell * axes + axis];
      if (middle + halfSides[axis] < node.low(axis) || middle - halfSides[axis] > node.high(axis)) {
        return false;
      }
    }
    return squaredGap(cell, node) < squaredDistances[cell];
  }

  private double squaredGap(int cell, SegmentNode node) {
    double sum = 0;
    for (int axis = 0; axis < axes; axis++) {
      double target = targets[cell * axes + axis];
      sum +=
          Vec.square(
              target
                  - Math.clamp(target, node.low(axis), Math.max(node.low(axis), node.high(axis))));
    }
    return sum;
  }

  /// Merges the cells with the leaf's places, both of which are in Z-order.
  private void scan(SegmentLeaf leaf, int[] cells) {
    double[] places = leaf.coordinates();
    int offset = 0;
    for (int i = 0; i < cells.length && offset < leaf.size() * axes; ) {
      int cell = cells[i];
      if (NestedGrid.splitLevel(middles, cell * axes, places, offset, axes) > level) {
        double square = Vectors.squaredChord(targets, cell * axes, places, offset, axes);
        if (square < squaredDistances[cell]) {
          squaredDistances[cell] = square;
          System.arraycopy(places, offset, drops, cell * axes, axes);
        }
        offset += axes;
      } else if (NestedGrid.compare(middles, cell * axes, places, offset, axes) < 0) {
        i++;
      } else {
        offset += axes;
      }
    }
  }

  private AuditResult result(int partition, double maxDistance) {
    return new AuditResult(
        IntStream.range(0, squaredDistances.length)
            .filter(cell -> squaredDistances[cell] < Double.POSITIVE_INFINITY)
            .mapToObj(cell ->
                new AuditResult.Finding(
                    cell,
                    0,
                    Math.max(0, maxDistance - Math.sqrt(squaredDistances[cell])),
                    Arrays.copyOfRange(drops, cell * axes, (cell + 1) * axes),
                    partition))
            .toList());
  }
}
