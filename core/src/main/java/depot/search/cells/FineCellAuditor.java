package depot.search.cells;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Auditor;
import depot.spatial.CellBoxes;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Audits sites against the corners of [FineCells], in place of their drops and with no query. An
/// assignment must reach all of each cell anyway. Its findings are only hints: a corner need not be
/// a drop.
record FineCellAuditor(CellBalls cells) implements Auditor {
  private static final int SECTORS = 8;

  @Override
  public AuditFindings audit(Points sites, double threshold) {
    Space space = sites.space();
    Vectors vectors = Vectors.of(sites);
    var tree = new KdTree(vectors);
    double limit = space.toChord(threshold);
    var squares = new double[SECTORS * sites.size()];
    Arrays.fill(squares, limit * limit);
    var farthest = new double[2 * squares.length];
    var corner = new double[2];
    var vector = new double[3];
    cells.forEachReachingBeyond(
        vectors,
        tree,
        limit,
        (cell, near) -> {
          farCorner(cell, sites.coordinates(), sites.offset(near), corner);
          space.embed(corner, 0, vector, 0);
          int site = tree.nearEnough(vector, 0, limit * limit);
          int slot = SECTORS * site + sector(corner, sites.coordinates(), sites.offset(site));
          double square = vectors.squaredChord(site, vector, 0);
          if (square > squares[slot]) {
            squares[slot] = square;
            Points.copy(corner, 0, farthest, 2 * slot, 2);
          }
        });
    var found = new Points.Builder(space);
    IntStream.range(0, squares.length)
        .filter(slot -> squares[slot] > limit * limit)
        .forEach(slot -> found.add(farthest, 2 * slot));
    double chord = Math.sqrt(Arrays.stream(squares).max().orElseThrow());
    return new AuditFindings(Math.max(threshold, space.toDistance(chord)), found.build());
  }

  private void farCorner(int cell, double[] sites, int offset, double[] corner) {
    double[] corners = cells.boxes().corners();
    for (int axis = 0; axis < 2; axis++) {
      double low = corners[CellBoxes.STRIDE * cell + axis];
      double high = corners[CellBoxes.STRIDE * cell + CellBoxes.HIGH + axis];
      corner[axis] = sites[offset + axis] > (low + high) / 2 ? low : high;
    }
  }

  /// Sectors only spread the findings around a site, so they need not be equal.
  private static int sector(double[] point, double[] sites, int offset) {
    double first = point[0] - sites[offset];
    double second = point[1] - sites[offset + 1];
    return (first < 0 ? 4 : 0)
        + (second < 0 ? 2 : 0)
        + (Math.abs(first) < Math.abs(second) ? 1 : 0);
  }
}
