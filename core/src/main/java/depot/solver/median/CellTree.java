package depot.solver.median;

import depot.search.schedule.ParallelLoop;
import depot.spatial.KdTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A hierarchy of balls over the centroids of some cells, which follows the grid. It finds the
/// pairs of a cell and a site that are within the cell's own *range*.
final class CellTree {
  private static final int LEAF_CELLS = 8;

  /// The cells of one task of a parallel loop.
  private static final int CHUNK_CELLS = 512;

  /// Outweighs the rounding of a ball.
  private static final double WIDER = 1 + 1e-9;

  /// The cells `[from, to)`.
  ///
  /// @param box the least of each component, and then the greatest
  @SuppressWarnings("ArrayRecordComponent")
  record Node(
      int id,
      int from,
      int to,
      double[] box,
      double[] centre,
      double radius,
      double weight,
      @Nullable Node left,
      @Nullable Node right) {
    double squaredChord(double[] vectors, int offset) {
      double x = centre[0] - vectors[offset];
      double y = centre[1] - vectors[offset + 1];
      double z = centre[2] - vectors[offset + 2];
      return x * x + y * y + z * z;
    }
  }

  /// Takes the cells of a chunk in order.
  interface PairVisitor {
    /// @param near its first `count` are the sites within the cell's range
    /// @param squares their squared chords
    void visit(int cell, int[] near, double[] squares, int count);

    default void endChunk(int chunk) {}
  }

  final Node root;
  final List<Node> chunks = new ArrayList<>();

  private final DemandCells cells;
  private int nodes;

  CellTree(DemandCells cells, int[] gaps) {
    this.cells = cells;
    this.root = build(0, gaps.length, gaps);
    collectChunks(root);
  }

  private Node build(int from, int to, int[] gaps) {
    var box = new double[6];
    Arrays.fill(box, 0, 3, Double.POSITIVE_INFINITY);
    Arrays.fill(box, 3, 6, Double.NEGATIVE_INFINITY);
    Node left = null;
    Node right = null;
    double weight = 0;
    if (to - from > LEAF_CELLS) {
      int last = from;
      for (int cell = from + 1; cell < to - 1; cell++) {
        last = gaps[cell] < gaps[last] ? cell : last;
      }
      left = build(from, last + 1, gaps);
      right = build(last + 1, to, gaps);
      weight = left.weight + right.weight;
      for (int axis = 0; axis < 3; axis++) {
        box[axis] = Math.min(left.box[axis], right.box[axis]);
        box[3 + axis] = Math.max(left.box[3 + axis], right.box[3 + axis]);
      }
    } else {
      for (int cell = from; cell < to; cell++) {
        weight += cells.weight(cell);
        for (int axis = 0; axis < 3; axis++) {
          box[axis] = Math.min(box[axis], cells.component(cell, axis));
          box[3 + axis] = Math.max(box[3 + axis], cells.component(cell, axis));
        }
      }
    }
    var centre = new double[3];
    double square = 0;
    for (int axis = 0; axis < 3; axis++) {
      centre[axis] = (box[axis] + box[3 + axis]) / 2;
      double half = Math.max(centre[axis] - box[axis], box[3 + axis] - centre[axis]);
      square += half * half;
    }
    return new Node(nodes++, from, to, box, centre, Math.sqrt(square), weight, left, right);
  }

  private void collectChunks(Node node) {
    if (node.left == null || node.right == null || node.to - node.from <= CHUNK_CELLS) {
      chunks.add(node);
    } else {
      collectChunks(node.left);
      collectChunks(node.right);
    }
  }

  /// Where each of about so many runs of cells begins, and then the number of cells. The runs have
  /// about equal weight × radius.
  int[] runs(int count, double maxRadius) {
    double high = StrictMath.log(root.weight * root.radius + Double.MIN_NORMAL);
    double low = high - 64;
    for (int step = 0; step < 12; step++) {
      double middle = (low + high) / 2;
      if (countRuns(StrictMath.exp(middle), Double.POSITIVE_INFINITY) > count) {
        low = middle;
      } else {
        high = middle;
      }
    }
    IntStream.Builder starts = IntStream.builder();
    runs(root, StrictMath.exp(low), maxRadius, starts);
    return starts.add(root.to).build().toArray();
  }

  /// How many runs it takes for none to have a greater weight × radius, or a greater radius.
  int countRuns(double limit, double maxRadius) {
    var found = new int[1];
    runs(root, limit, maxRadius, _ -> found[0]++);
    return found[0];
  }

  private static void runs(Node node, double limit, double maxRadius, IntConsumer starts) {
    if (node.weight * node.radius <= limit && node.radius <= maxRadius) {
      starts.accept(node.from);
    } else if (node.left == null || node.right == null) {
      IntStream.range(node.from, node.to).forEach(starts);
    } else {
      runs(node.left, limit, maxRadius, starts);
      runs(node.right, limit, maxRadius, starts);
    }
  }

  /// For each cell, the radius of the smallest node around it that has over so many cells.
  double[] neighbourhoods(int count) {
    var radii = new double[cells.size];
    neighbourhoods(root, count, root.radius, radii);
    return radii;
  }

  private static void neighbourhoods(Node node, int count, double outer, double[] radii) {
    double radius = node.to - node.from > count ? node.radius : outer;
    if (node.left == null || node.right == null) {
      Arrays.fill(radii, node.from, node.to, radius);
    } else {
      neighbourhoods(node.left, count, radius, radii);
      neighbourhoods(node.right, count, radius, radii);
    }
  }

  /// The tree with a range for each cell, as a chord.
  final class Ranged {
    private final double[] ranges;

    /// For each node, a chord from its centre beyond which no site is in range of its cells.
    private final double[] limits = new double[nodes];

    Ranged(double[] ranges) {
      this.ranges = ranges;
      var _ = greatestRange(root);
    }

    private double greatestRange(Node node) {
      double greatest = 0;
      if (node.left == null || node.right == null) {
        for (int cell = node.from; cell < node.to; cell++) {
          greatest = Math.max(greatest, ranges[cell]);
        }
      } else {
        greatest = Math.max(greatestRange(node.left), greatestRange(node.right));
      }
      limits[node.id] = (node.radius + greatest) * WIDER;
      return greatest;
    }

    /// Reports the cells whose range comes within a chord of a point.
    void near(double[] point, double chord, IntConsumer found) {
      near(root, point, chord, found);
    }

    private void near(Node node, double[] point, double chord, IntConsumer found) {
      double limit = limits[node.id] + chord;
      if (node.squaredChord(point, 0) > limit * limit) {
        return;
      }
      if (node.left != null && node.right != null) {
        near(node.left, point, chord, found);
        near(node.right, point, chord, found);
        return;
      }
      for (int cell = node.from; cell < node.to; cell++) {
        if (cells.squaredChord(cell, point, 0) <= (ranges[cell] + chord) * (ranges[cell] + chord)) {
          found.accept(cell);
        }
      }
    }

    /// Visits every cell once, and returns the visitors, one for each thread.
    <V extends PairVisitor> List<V> forPairs(
        Sites sites, KdTree index, ParallelLoop loop, Supplier<V> visitors) {
      return loop
          .forEach(
              chunks.size(),
              () -> new Descent<>(sites, visitors.get()),
              (descent, chunk) -> {
                loop.countWork(descent.run(chunks.get(chunk), index));
                descent.visitor.endChunk(chunk);
              })
          .stream()
          .map(descent -> descent.visitor)
          .toList();
    }

    private final class Descent<V extends PairVisitor> {
      final V visitor;
      private final double[] vectors;
      private final int[] near;
      private final double[] squares;

      /// The sites near each node on the path from the chunk.
      private int[] stack = new int[256];

      private int top;
      private long work;

      Descent(Sites sites, V visitor) {
        this.visitor = visitor;
        this.vectors = sites.vectors();
        this.near = new int[sites.size()];
        this.squares = new double[sites.size()];
      }

      long run(Node chunk, KdTree index) {
        top = 0;
        work = 0;
        index.within(
            chunk.centre,
            0,
            limits[chunk.id],
            site -> {
              makeRoom(1);
              stack[top++] = site;
            });
        descend(chunk, 0);
        return work;
      }

      private void descend(Node node, int from) {
        int end = top;
        if (node.left != null && node.right != null) {
          narrowTo(node.left, from, end);
          narrowTo(node.right, from, end);
          return;
        }
        for (int cell = node.from; cell < node.to; cell++) {
          double limit = ranges[cell] * ranges[cell];
          int count = 0;
          for (int at = from; at < end; at++) {
            double square = cells.squaredChord(cell, vectors, 3 * stack[at]);
            near[count] = stack[at];
            squares[count] = square;
            count += square <= limit ? 1 : 0;
          }
          work += 30 + 8L * (end - from);
          visitor.visit(cell, near, squares, count);
        }
      }

      private void narrowTo(Node child, int from, int end) {
        makeRoom(end - from);
        double limit = limits[child.id] * limits[child.id];
        for (int at = from; at < end; at++) {
          stack[top] = stack[at];
          top += child.squaredChord(vectors, 3 * stack[at]) <= limit ? 1 : 0;
        }
        descend(child, end);
        top = end;
      }

      private void makeRoom(int more) {
        if (top + more >= stack.length) {
          stack = Arrays.copyOf(stack, 2 * (top + more));
        }
      }
    }
  }
}
