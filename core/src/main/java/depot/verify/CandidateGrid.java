package depot.verify;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Finds nearest points as a [VantagePointTree] does, but remembers for each cell of a grid the few
/// points that can be nearest there. Safe for any number of threads.
///
/// A cell's list serves only a query that is measured to be near its middle. So the cells' size and
/// their hash affect speed alone.
final class CandidateGrid {
  /// Cells to the usual distance between neighbouring points.
  private static final int CELLS_PER_SPACING = 4;

  private static final int SLOTS_PER_POINT = 256;
  private static final int MAX_SLOTS = 1 << 20;

  /// The tree is quicker than a longer list.
  private static final int MAX_CANDIDATES = 32;

  /// @param candidates none if they are too many
  /// @param reach every point that is no candidate is farther from the middle
  private record Cell(double[] middle, int[] candidates, double reach) {}

  private final double[] vectors;
  private final double tieTolerance;
  private final VantagePointTree tree;
  private final double side;
  private final double cellRadius;

  /// For each point, an array of it alone.
  private final int[][] alone;

  /// A slot keeps the first cell that hashes to it. Cells are immutable, so races are harmless.
  private final @Nullable Cell[] cells;

  /// @param components how many of each vector are in use
  CandidateGrid(double[] vectors, int components, double tieTolerance) {
    this.vectors = vectors;
    this.tieTolerance = tieTolerance;
    tree = new VantagePointTree(vectors, tieTolerance);
    int count = vectors.length / ReferenceGeometry.STRIDE;
    side = medianSpacing(count) / CELLS_PER_SPACING;
    cellRadius = side * Math.sqrt(components) / 2;
    alone = IntStream.range(0, count).mapToObj(point -> new int[] {point}).toArray(int[][]::new);
    cells =
        new Cell[Integer.highestOneBit(Math.clamp((long) SLOTS_PER_POINT * count, 1, MAX_SLOTS))];
  }

  private double medianSpacing(int count) {
    VantagePointTree.Search search = tree.new Search(vectors);
    double[] spacings =
        IntStream.iterate(0, point -> point < count, point -> point + 1 + count / 100)
            .mapToDouble(point ->
                IntStream.of(search.nearest(point, point))
                    .mapToDouble(other -> chord(vectors, point, other))
                    .min()
                    .orElse(0))
            .filter(spacing -> spacing > 0)
            .sorted()
            .toArray();
    return spacings.length == 0 ? 0 : spacings[spacings.length / 2];
  }

  /// From one of some vectors to a point.
  double chord(double[] queries, int query, int point) {
    return Math.sqrt(ReferenceGeometry.squaredChord(queries, query, vectors, point));
  }

  /// Finds the nearest points to the vectors of one array. For one thread.
  final class Search {
    private final double[] queries;
    private final VantagePointTree.Search inTree;

    Search(double[] queries) {
      this.queries = queries;
      inTree = tree.new Search(queries);
    }

    /// The nearest point and all that tie with it. The array must not be changed.
    int[] nearest(int query) {
      Cell cell = cellOf(queries, query);
      if (cell == null) {
        return inTree.nearest(query, -1);
      }
      int nearest = -1;
      double least = Double.POSITIVE_INFINITY;
      double second = Double.POSITIVE_INFINITY;
      for (int point : cell.candidates) {
        double square = ReferenceGeometry.squaredChord(queries, query, vectors, point);
        if (square < least) {
          second = least;
          least = square;
          nearest = point;
        } else if (square < second) {
          second = square;
        }
      }
      double tie = beyondTies(Math.sqrt(least));
      return second > tie * tie ? alone[nearest] : inTree.nearest(query, -1);
    }
  }

  /// The one point that is nearest, with no tie, to every vector of a block; null if in doubt. The
  /// array must not be changed.
  int @Nullable [] soleNearest(Block block) {
    Cell cell = block.radius < cellRadius ? cellOf(block.centre, 0) : null;
    if (cell == null) {
      return null;
    }
    int nearest = -1;
    double least = Double.POSITIVE_INFINITY;
    double second = Double.POSITIVE_INFINITY;
    for (int point : cell.candidates) {
      double chord = chord(block.centre, 0, point);
      second = Math.min(second, Math.max(least, chord));
      if (chord < least) {
        least = chord;
        nearest = point;
      }
    }
    double unlisted =
        cell.reach - Math.sqrt(ReferenceGeometry.squaredChord(block.centre, 0, cell.middle, 0));
    return Math.min(second, unlisted) > beyondTies(least + 2 * block.radius)
        ? alone[nearest]
        : null;
  }

  /// Null unless a list of candidates serves the query.
  private @Nullable Cell cellOf(double[] queries, int query) {
    if (side < ReferenceGeometry.MIN_LENGTH) {
      return null;
    }
    int at = query * ReferenceGeometry.STRIDE;
    double perSide = 1 / side;
    long hash = 0;
    for (int component = 0; component < ReferenceGeometry.STRIDE; component++) {
      hash = (hash + (long) Math.rint(queries[at + component] * perSide)) * 0x9E3779B97F4A7C15L;
    }
    int slot = (int) (hash >>> 40) & (cells.length - 1);
    Cell cell = cells[slot];
    if (cell == null) {
      var middle = new double[ReferenceGeometry.STRIDE];
      Arrays.setAll(middle, component -> Math.rint(queries[at + component] * perSide) * side);
      cell = cellAt(middle);
      cells[slot] = cell;
    }
    return cell.candidates.length > 0
            && ReferenceGeometry.squaredChord(queries, query, cell.middle, 0)
                <= cellRadius * cellRadius
        ? cell
        : null;
  }

  /// With d from the middle to its nearest point, and h to a query, the query's nearest point is
  /// within d + h of it, and so within d + 2h of the middle.
  private Cell cellAt(double[] middle) {
    VantagePointTree.Search search = tree.new Search(middle);
    double least = chord(middle, 0, search.nearest(0, -1)[0]);
    double reach = beyondTies(least + 2 * cellRadius);
    int[] candidates = search.within(0, reach);
    return new Cell(middle, candidates.length > MAX_CANDIDATES ? new int[0] : candidates, reach);
  }

  /// Exceeds, by far more than any rounding, each chord that the tree holds equal to this one.
  private double beyondTies(double chord) {
    return chord * (1 + 1e-9) + 2 * tieTolerance;
  }
}
