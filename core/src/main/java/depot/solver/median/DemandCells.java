package depot.solver.median;

import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.geometry.Weights;
import depot.spatial.CellBoxes;
import depot.spatial.CellMoments;
import depot.spatial.NestedGrid;
import depot.spatial.Vec;
import java.util.Arrays;

/// Cells in Z-order, each reduced to a weight, a centroid, a *spread* (the root mean square of its
/// drops' chords to the centroid) and a *reach* (the greatest of them).
final class DemandCells {
  private static final int STRIDE = 6;
  private static final int WEIGHT = 3;
  private static final int SPREAD = 4;
  private static final int REACH = 5;

  /// The share of a box's size by which rounding may have changed its moments.
  private static final double MOMENT_ERROR = 1e-7;

  /// A verifier takes the reach of a box that is wider than this to be a diameter.
  private static final double MAX_CORNERED_DEGREES = 90;

  /// No merged cell has a radius of more than the longest trip over this.
  private static final double MIN_MERGED_CELLS_PER_TRIP = 3;

  private static final double MAX_SERIES_RATIO = 1e-3;

  /// Towards the antipode an arc grows ever faster than its chord. The bulge stops at this chord,
  /// where it has that slope.
  private static final double MAX_BULGE_CHORD_METRES = 1.98 * Sphere.RADIUS_METRES;

  private static final double MAX_BULGE_SLOPE = 6.3;

  final Space space;
  final int size;
  final CellTree tree;
  final TripLimit limit;
  private final MedianProblem problem;

  /// For each cell, how far its true centroid may be from the one here. Empty for merged cells.
  final double[] errors;

  /// For merged cells, the first of the finest cells in each, and then the number of those.
  final int[] firsts;

  private final double[] values;

  /// The level of the grid that separates each cell from the next.
  private final int[] gaps;

  private final double arcCubic;

  private DemandCells(
      MedianProblem problem, double[] values, int[] gaps, double[] errors, int[] firsts) {
    this.problem = problem;
    this.space = problem.fixed().space();
    this.values = values;
    this.size = gaps.length;
    this.gaps = gaps;
    this.errors = errors;
    this.firsts = firsts;
    this.arcCubic = space == Space.GEO ? 1 / (24 * Sphere.RADIUS_METRES * Sphere.RADIUS_METRES) : 0;
    this.tree = new CellTree(this, gaps);
    this.limit = new TripLimit(problem, this);
  }

  /// On the sphere, the mean of the coordinates is not quite the mean of the vectors: Taylor's
  /// remainder bounds the difference. No chord is longer than the path that is straight in the
  /// coordinates, which bounds the spread and the reach.
  static DemandCells of(CellMoments cells, MedianProblem problem) {
    Space space = cells.boxes().space();
    double[] corners = cells.boxes().corners();
    double[] moments = cells.moments();
    var values = new double[STRIDE * cells.size()];
    var gaps = new int[cells.size()];
    var errors = new double[cells.size()];
    var firsts = new int[cells.size() + 1];
    Arrays.setAll(firsts, cell -> cell);
    var mean = new double[2];
    for (int cell = 0; cell < gaps.length; cell++) {
      int box = CellBoxes.STRIDE * cell;
      int own = CellMoments.STRIDE * cell;
      int at = STRIDE * cell;
      double unit = space == Space.GEO ? Sphere.METRES_PER_DEGREE : 1;
      double squeeze =
          space == Space.GEO
              ? Sphere.cos(Math.max(0, Math.max(corners[box], -corners[box + 2])))
              : 1;
      Arrays.setAll(mean, axis -> corners[box + axis] + moments[own + axis]);
      space.embed(mean, 0, values, at);
      double high = unit * Math.max(moments[own], corners[box + 2] - corners[box] - moments[own]);
      double wide =
          unit * Math.max(moments[own + 1], corners[box + 3] - corners[box + 1] - moments[own + 1]);
      double reach = Math.sqrt(high * high + squeeze * squeeze * wide * wide);
      if (space == Space.GEO && corners[box + 3] - corners[box + 1] > MAX_CORNERED_DEGREES) {
        reach = Math.max(reach, 2 * Sphere.RADIUS_METRES);
      }
      double north = unit * unit * moments[own + CellMoments.VARIANCE];
      double east = unit * unit * moments[own + CellMoments.VARIANCE + 1];
      errors[cell] =
          MOMENT_ERROR * reach
              + 32 * Math.ulp(Math.abs(values[at]) + Math.abs(values[at + 1]))
              + 20 * space.embeddingError();
      if (space == Space.GEO) {
        errors[cell] +=
            (north + squeeze * east + 2 * Math.sqrt(north * east)) / (2 * Sphere.RADIUS_METRES);
      }
      values[at + WEIGHT] = (double) cells.boxes().weights()[cell] / Weights.UNIT;
      if (reach > 0) {
        values[at + REACH] = reach + 2 * errors[cell];
        values[at + SPREAD] =
            Math.min(
                values[at + REACH],
                Math.sqrt(north + squeeze * squeeze * east)
                    + 10 * MOMENT_ERROR * reach
                    + 4 * space.embeddingError());
      }
      gaps[cell] =
          cell + 1 < gaps.length
              ? NestedGrid.splitLevel(corners, box, corners, box + CellBoxes.STRIDE, 2)
              : 0;
    }
    return new DemandCells(problem, values, gaps, errors, firsts);
  }

  /// About so many cells, each of a run of these, which must be the finest.
  DemandCells merged(int count) {
    int[] starts = tree.runs(count, limit.chord / MIN_MERGED_CELLS_PER_TRIP);
    var merged = new double[STRIDE * (starts.length - 1)];
    var mergedGaps = new int[starts.length - 1];
    for (int run = 0; run < mergedGaps.length; run++) {
      int at = STRIDE * run;
      int first = starts[run];
      for (int cell = first; cell < starts[run + 1]; cell++) {
        merged[at + WEIGHT] += weight(cell);
        for (int axis = 0; axis < 3; axis++) {
          merged[at + axis] += weight(cell) * (component(cell, axis) - component(first, axis));
        }
      }
      for (int axis = 0; axis < 3; axis++) {
        merged[at + axis] = component(first, axis) + merged[at + axis] / merged[at + WEIGHT];
      }
      double squares = 0;
      for (int cell = first; cell < starts[run + 1]; cell++) {
        double square = squaredChord(cell, merged, at);
        squares += weight(cell) * (square + spread(cell) * spread(cell));
      }
      merged[at + SPREAD] = Math.sqrt(squares / merged[at + WEIGHT]);
      merged[at + REACH] = 1.25 * merged[at + SPREAD];
      mergedGaps[run] = gaps[starts[run + 1] - 1];
    }
    return new DemandCells(problem, merged, mergedGaps, new double[0], starts);
  }

  double leftOut() {
    return problem.leftOut();
  }

  /// Only those bear a proof. The reach of a merged cell is an estimate.
  boolean areFinest() {
    return errors.length > 0;
  }

  double component(int cell, int axis) {
    return values[STRIDE * cell + axis];
  }

  /// Writes a centroid's three components.
  void centroid(int cell, double[] to, int offset) {
    System.arraycopy(values, STRIDE * cell, to, offset, 3);
  }

  double[] centroids() {
    var all = new double[3 * size];
    Arrays.setAll(all, at -> component(at / 3, at % 3));
    return all;
  }

  /// The point of the space at a cell's centroid: for a single place, exactly its vector.
  double[] placeOf(int cell) {
    double[] centroid = Arrays.copyOfRange(values, STRIDE * cell, STRIDE * cell + 3);
    return reach(cell) == 0 ? centroid : Vec.project(space, centroid);
  }

  double weight(int cell) {
    return values[STRIDE * cell + WEIGHT];
  }

  double spread(int cell) {
    return values[STRIDE * cell + SPREAD];
  }

  double reach(int cell) {
    return values[STRIDE * cell + REACH];
  }

  double squaredChord(int cell, double[] vectors, int offset) {
    double x = values[STRIDE * cell] - vectors[offset];
    double y = values[STRIDE * cell + 1] - vectors[offset + 1];
    double z = values[STRIDE * cell + 2] - vectors[offset + 2];
    return x * x + y * y + z * z;
  }

  /// At most what an arc of this chord, or of a longer one, has beyond its chord. For a short one,
  /// these are the first terms of a series whose terms are all positive.
  double bulge(double chord) {
    double ratio = chord > 0 ? arcCubic * chord * chord : 0;
    if (ratio < MAX_SERIES_RATIO) {
      return chord * ratio * (1 + ratio * (2.7 + ratio * 9.6));
    }
    double limited = Math.min(chord, MAX_BULGE_CHORD_METRES);
    return space.toDistance(limited) - limited;
  }

  /// At least the slope of the [#bulge] up to this chord.
  double bulgeSlope(double chord) {
    return Math.min(MAX_BULGE_SLOPE, 6 * MAX_BULGE_SLOPE * arcCubic * chord * chord);
  }

  /// At most the mean distance of a cell's drops from a site at this chord from its centroid.
  double leastDistance(int cell, double chord) {
    return chord + bulge(chord - reach(cell));
  }

  /// An estimate of that mean distance.
  double likelyDistance(int cell, double squaredChord) {
    double chord = Math.sqrt(squaredChord + spread(cell) * spread(cell) / 2);
    return chord + bulge(chord);
  }

  /// At least the mean of max(0, price − distance) over a cell's drops.
  ///
  /// @param margin the price less the [#leastDistance]
  double earning(int cell, double margin) {
    double inside = reach(cell) - Math.abs(margin);
    return (margin > 0 ? margin : 0) + (inside > 0 ? inside * spread(cell) / (2 * reach(cell)) : 0);
  }
}
