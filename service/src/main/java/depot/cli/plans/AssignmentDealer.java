package depot.cli.plans;

import depot.formats.BadInputException;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.plan.Assignment;
import depot.spatial.CellBoxes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/// Deals rows of drops to the sites of an [Assignment], in their order. Each box fills its sites
/// one after another, so the plan's own drops give every site exactly its weight.
final class AssignmentDealer {
  /// For a weight that no site is to serve.
  static final int NO_SITE = -1;

  /// @param weight in thousandths
  record Part(int site, long weight) {}

  private final Assignment assignment;
  private final int[] boxStarts;
  private final double[] corners;
  private final long[] room;

  /// For each box, its first row that has room.
  private final int[] nextRows;

  AssignmentDealer(Assignment assignment) {
    this.assignment = assignment;
    boxStarts = assignment.boxStarts();
    corners = CellBoxes.between(assignment.boxLows(), assignment.boxHighs()).corners();
    if (!CellBoxes.areInOrder(corners)) {
      throw new BadInputException(
          PlanFiles.ASSIGNMENT,
          "its rows are not in the order in which the plan had them; use the file as it was written");
    }
    room = assignment.weights().clone();
    nextRows = boxStarts.clone();
  }

  /// What is beyond the assignment comes last, with [#NO_SITE].
  List<Part> deal(Points places, int place, long weight) {
    var parts = new ArrayList<Part>(1);
    int box = boxOf(places, place);
    long left = weight;
    while (left > 0 && box >= 0 && nextRows[box] < boxStarts[box + 1]) {
      int row = nextRows[box];
      long part = Math.min(left, room[row]);
      parts.add(new Part(assignment.sites()[row], part));
      left -= part;
      room[row] -= part;
      nextRows[box] += room[row] == 0 ? 1 : 0;
    }
    if (left > 0) {
      parts.add(new Part(NO_SITE, left));
    }
    return parts;
  }

  /// For a drop that the plan did not have: the site that serves most of its box, or [#NO_SITE].
  int mainSite(Points places, int place) {
    int box = boxOf(places, place);
    return box < 0
        ? NO_SITE
        : assignment
            .sites()[
            IntStream.range(boxStarts[box], boxStarts[box + 1])
                .boxed()
                .max(Comparator.comparingLong(row -> assignment.weights()[row]))
                .orElseThrow()];
  }

  private int boxOf(Points places, int place) {
    int boxes = boxStarts.length - 1;
    int box =
        CellBoxes.firstEndingAtOrAfter(
            corners, places.coordinates(), places.offset(place), 0, boxes);
    return box < boxes && CellBoxes.holds(corners, box, places.coordinates(), places.offset(place))
        ? box
        : -1;
  }
}
