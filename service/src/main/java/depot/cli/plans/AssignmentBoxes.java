package depot.cli.plans;

import depot.formats.BadInputException;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.plan.Assignment;
import depot.spatial.CellBoxes;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/// Finds the box of an [Assignment] that has a place, and that box's rows.
final class AssignmentBoxes {
  private final long[] rowWeights;
  private final int[] starts;
  private final double[] corners;

  AssignmentBoxes(Assignment assignment) {
    rowWeights = assignment.weights();
    starts = assignment.boxStarts();
    corners = CellBoxes.between(assignment.boxLows(), assignment.boxHighs()).corners();
    if (!CellBoxes.areInOrder(corners)) {
      throw new BadInputException(
          PlanFiles.ASSIGNMENT,
          "its rows are not in the order in which the plan had them; use the file as it was written");
    }
  }

  int size() {
    return starts.length - 1;
  }

  /// A box's first row.
  int start(int box) {
    return starts[box];
  }

  /// The row after its last.
  int end(int box) {
    return starts[box + 1];
  }

  /// What its sites serve there, in thousandths.
  long weight(int box) {
    return Arrays.stream(rowWeights, start(box), end(box)).sum();
  }

  /// The row whose site serves most of it.
  int mainRow(int box) {
    return IntStream.range(start(box), end(box))
        .boxed()
        .max(Comparator.comparingLong(row -> rowWeights[row]))
        .orElseThrow();
  }

  /// -1 if none has the place.
  int boxOf(Points places, int place) {
    int box =
        CellBoxes.firstEndingAtOrAfter(
            corners, places.coordinates(), places.offset(place), 0, size());
    return box < size() && CellBoxes.holds(corners, box, places.coordinates(), places.offset(place))
        ? box
        : -1;
  }
}
