package depot.solver.median;

import depot.geometry.Space;
import depot.spatial.KdTree;
import java.util.Arrays;

/// A limit on the longest trip, as it bears on some cells. A plan may count on a site only for the
/// cells that it reaches wholly, and a proof must allow for all those that it touches.
final class TripLimit {
  /// The share of a cell's reach by which late drops may bring it nearer to a site.
  static final double LATE_SHIFT = 0.05;

  /// A proof is for a limit this much longer, which lets a verifier's branch and bound end.
  private static final double ANYWHERE_MARGIN = 1 + 2e-4;

  private static final double CANDIDATE_MARGIN = 1 + 1e-6;

  /// The longest trip as a chord; infinite if there is no limit.
  final double chord;

  /// What a plan is charged for each cell that it does not reach: more than any site costs or
  /// saves.
  final double fine;

  private final DemandCells cells;
  private final double provedChord;
  private final double[] reached;

  TripLimit(MedianProblem problem, DemandCells cells) {
    this.cells = cells;
    Space space = cells.space;
    boolean limits = problem.limitsTrips();
    chord = limits ? space.toChord(problem.longestTrip()) : Double.POSITIVE_INFINITY;
    provedChord =
        chord * (problem.isAnywhere() ? ANYWHERE_MARGIN : CANDIDATE_MARGIN)
            + 20 * space.embeddingError();
    double farthest = Math.min(problem.longestTrip(), 1e6 * cells.tree.root.radius() + chord / 1e6);
    fine =
        limits
            ? 4
                * (cells.tree.root.weight() * farthest
                    + Arrays.stream(problem.costs()).max().orElse(0))
            : 0;
    reached = new double[limits ? cells.size : 0];
    Arrays.setAll(reached, cell -> Math.max(0, chord * (1 + 1e-9) - cells.reach(cell)));
    if (limits && !problem.isAnywhere()) {
      // Where no one site reaches a whole cell, the nearest must do. An audit has the last word.
      Sites all = Sites.fixed(problem.fixed().concat(problem.candidates()));
      KdTree index = all.tree();
      double[] centroids = cells.centroids();
      for (int cell = 0; cell < cells.size; cell++) {
        double square =
            cells.squaredChord(cell, all.vectors(), 3 * index.nearest(centroids, 3 * cell));
        reached[cell] = Math.max(reached[cell], Math.sqrt(square) * (1 + 1e-9));
      }
    }
  }

  boolean isSet() {
    return reached.length > 0;
  }

  /// A site within this chord of a cell's centroid reaches all of it.
  double reaching(int cell) {
    return isSet() ? reached[cell] : Double.POSITIVE_INFINITY;
  }

  /// A site beyond this chord reaches none of it. For merged cells it is a guess in between.
  double touching(int cell) {
    if (!isSet()) {
      return Double.POSITIVE_INFINITY;
    }
    return cells.areFinest()
        ? provedChord + (1 + LATE_SHIFT) * cells.reach(cell) + 2 * cells.errors[cell]
        : Math.max(chord, reached[cell]);
  }

  /// The fine for a cell at this squared chord, for each unit of its weight. It rises with the
  /// chord, which leads a search towards the cell.
  double fineAt(int cell, double square) {
    double limit = reaching(cell);
    return square <= limit * limit
        ? 0
        : fine * (1 + (Math.sqrt(square) - limit) / chord) / cells.weight(cell);
  }
}
