package depot.spatial;

import static depot.spatial.CellBoxes.HIGH;

import depot.geometry.Space;
import java.util.Arrays;

/// Counted cells, each with the weighted mean and variance of its drops' coordinates.
///
/// @param moments for each cell, the mean on both axes less the box's least corner, and then the
///   variance on both. Taken from the corner, they are as accurate in a small box as in a large one
@SuppressWarnings("ArrayRecordComponent")
public record CellMoments(CellBoxes boxes, double[] moments) {
  /// The moments of one cell.
  public static final int STRIDE = 4;

  /// Where its variances begin among them.
  public static final int VARIANCE = 2;

  public int size() {
    return boxes.size();
  }

  /// Collects cells in Z-order.
  public static final class Builder {
    private final CellBoxes.Builder boxes;
    private double[] moments = new double[16 * STRIDE];
    private int size;

    /// The last cell, which may still grow.
    private final double[] box = new double[CellBoxes.STRIDE];

    private long weight;
    private int parent = -1;

    public Builder(Space space) {
      boxes = new CellBoxes.Builder(space);
    }

    /// Adds one of some cells, or unites it with the last if they share their parent and their cell
    /// of a level.
    public void unite(CellMoments from, int cell, int level) {
      CellBoxes theirs = from.boxes;
      unite(
          theirs.corners(),
          from.moments,
          cell,
          theirs.weights()[cell],
          theirs.parents()[cell],
          level);
    }

    /// The same for a cell in bare arrays. The update of the variance is Chan's.
    public void unite(
        double[] corners, double[] theirs, int cell, long added, int itsParent, int level) {
      int corner = CellBoxes.STRIDE * cell;
      if (itsParent != parent || NestedGrid.splitLevel(box, 0, corners, corner, 2) <= level) {
        flush();
        if (STRIDE * size == moments.length) {
          moments = Arrays.copyOf(moments, 2 * moments.length);
        }
        System.arraycopy(corners, corner, box, 0, CellBoxes.STRIDE);
        System.arraycopy(theirs, STRIDE * cell, moments, STRIDE * size++, STRIDE);
        weight = added;
        parent = itsParent;
        return;
      }
      double share = (double) added / (weight + added);
      double rest = (double) weight / (weight + added);
      for (int axis = 0; axis < 2; axis++) {
        int own = STRIDE * (size - 1) + axis;
        double low = Math.min(box[axis], corners[corner + axis]);
        double mean = (box[axis] - low) + moments[own];
        double step = (corners[corner + axis] - low) + theirs[STRIDE * cell + axis] - mean;
        box[axis] = low;
        box[HIGH + axis] = Math.max(box[HIGH + axis], corners[corner + HIGH + axis]);
        moments[own] = Math.clamp(mean + share * step, 0, box[HIGH + axis] - low);
        moments[own + VARIANCE] =
            rest * moments[own + VARIANCE]
                + share * theirs[STRIDE * cell + VARIANCE + axis]
                + share * rest * step * step;
      }
      weight += added;
    }

    public CellMoments build() {
      flush();
      return new CellMoments(boxes.build(), Arrays.copyOf(moments, STRIDE * size));
    }

    private void flush() {
      if (parent >= 0) {
        boxes.add(box, 0, HIGH, weight, parent);
        parent = -1;
      }
    }
  }
}
