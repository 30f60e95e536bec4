package depot.assign;

import depot.geometry.Points;
import depot.plan.Assignment;
import depot.spatial.CellBoxes;
import java.util.Arrays;

/// Finds the box of an [Assignment] that has a place, and that box's rows.
public final class AssignmentBoxes {
  private final long[] rowWeights;
  private final int[] rowSites;
  private final int[] starts;
  private final int[] mainRows;
  private final double[] corners;

  AssignmentBoxes(Assignment assignment) {
    rowWeights = assignment.weights();
    rowSites = assignment.sites();
    starts = assignment.boxStarts();
    corners = CellBoxes.between(assignment.boxLows(), assignment.boxHighs()).corners();
    if (!CellBoxes.areInOrder(corners)) {
      throw new IllegalArgumentException(
          "assignment.csv: its rows are not in the order in which the plan had them; use the file as it was written");
    }
    mainRows = Arrays.copyOf(starts, size());
    for (int box = 0; box < size(); box++) {
      for (int row = start(box); row < end(box); row++) {
        mainRows[box] = rowWeights[row] > rowWeights[mainRows[box]] ? row : mainRows[box];
      }
    }
  }

  /// How many there are.
  public int size() {
    return starts.length - 1;
  }

  /// A box's first row.
  public int start(int box) {
    return starts[box];
  }

  /// The row after its last.
  public int end(int box) {
    return starts[box + 1];
  }

  /// What its sites serve there, in thousandths.
  public long weight(int box) {
    return Arrays.stream(rowWeights, start(box), end(box)).sum();
  }

  /// The row whose site serves most of it.
  public int mainRow(int box) {
    return mainRows[box];
  }

  /// The site of that row in the box that has a place, or [Trips#NO_SITE].
  int mainSiteAt(Points places, int place) {
    int box = boxOf(places, place);
    return box < 0 ? Trips.NO_SITE : rowSites[mainRows[box]];
  }

  /// -1 if none has the place.
  public int boxOf(Points places, int place) {
    int offset = places.offset(place);
    int box = CellBoxes.firstEndingAtOrAfter(corners, places.coordinates(), offset, 0, size());
    return box < size() && CellBoxes.holds(corners, box, places.coordinates(), offset) ? box : -1;
  }
}
