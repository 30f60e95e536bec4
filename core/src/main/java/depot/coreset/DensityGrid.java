package depot.coreset;

import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import java.util.HashMap;
import java.util.Map;

/// How many drops lie in each occupied square of the first two axes: for the map, and not part of
/// any plan. Sides are powers of two, so squares nest, and a merge doubles them until they fit.
public record DensityGrid(double side, Map<Square, Long> drops) {
  /// A square, by its least corner.
  public record Square(double first, double second) {
    public static Square around(double first, double second, double side) {
      return new Square(
          Math.floor(first / side) * side + 0.0, Math.floor(second / side) * side + 0.0);
    }
  }

  /// Finer than this, the largest coordinate over the side would overflow.
  public static final double FINEST_SIDE = 0x1p-400;

  /// Four squares always suffice, one on each side of each axis.
  public static final int MIN_BUDGET = 4;

  public DensityGrid {
    if (!(side >= FINEST_SIDE)
        || side != Math.scalb(1.0, Math.getExponent(side))
        || Double.isInfinite(side)) {
      throw new IllegalArgumentException("squares cannot have a side of " + side);
    }
  }

  public static DensityGrid of(Segment segment, double side, int budget) {
    var counter = new Counter(segment.reader(), side, budget);
    counter.reader.root().ifPresent(counter::visit);
    return counter.counted;
  }

  public DensityGrid merge(DensityGrid other, int budget) {
    var merged = new DensityGrid(Math.max(side, other.side), new HashMap<>());
    merged.addAll(this);
    merged.addAll(other);
    return merged.drops.size() <= budget
        ? merged
        : merged.merge(new DensityGrid(2 * merged.side, Map.of()), budget);
  }

  private void addAll(DensityGrid other) {
    other.drops.forEach((square, count) -> add(square.first(), square.second(), count));
  }

  private void add(double first, double second, long count) {
    drops.merge(Square.around(first, second, side), count, Long::sum);
  }

  /// Counts a node whole as soon as it lies in one square.
  private static final class Counter {
    private final SegmentReader reader;
    private final int budget;
    private DensityGrid counted;

    Counter(SegmentReader reader, double side, int budget) {
      this.reader = reader;
      this.budget = budget;
      this.counted = new DensityGrid(side, new HashMap<>());
    }

    void visit(SegmentNode node) {
      double side = counted.side;
      if (Square.around(node.low(0), node.low(1), side)
          .equals(Square.around(node.high(0), node.high(1), side))) {
        counted.add(node.low(0), node.low(1), node.drops());
      } else if (node.isLeaf()) {
        SegmentLeaf leaf = reader.places(node);
        for (int place = 0, at = 0; place < leaf.size(); place++, at += node.axes()) {
          counted.add(leaf.coordinates()[at], leaf.coordinates()[at + 1], leaf.count(place));
        }
      } else {
        visit(reader.left(node));
        visit(reader.right(node));
      }
      if (counted.drops.size() > budget) {
        counted = counted.merge(new DensityGrid(2 * counted.side, Map.of()), budget);
      }
    }
  }
}
