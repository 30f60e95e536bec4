package depot.solver.capacity;

import depot.search.cells.CellBalls;
import depot.spatial.CellBoxes;
import depot.spatial.NestedGrid;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Joins the cells of an assignment that together make up a cell of the grid, and that one site
/// serves wholly or none at all. A flow leaves several times as many cells as its result needs, and
/// the final queries send each to every node.
final class CellJoiner {
  private static final int UNSERVED = -1;
  private static final int SHARED = -2;

  /// A later flow may want to serve some unserved cells, so they stay smaller than this share of
  /// the chord.
  private static final double MAX_UNSERVED_REACH = 0.15;

  private final CellAssignment assigned;
  private final CellBalls cells;
  private final double chord;
  private final int[] firstRows;
  private final CellBoxes.Builder joined;
  private final List<CellAssignment.Row> rows = new ArrayList<>();
  private int size;

  /// @param chord a joined cell's ball must be within this of its site
  CellJoiner(CellAssignment assigned, double chord) {
    this.assigned = assigned;
    this.chord = chord;
    cells = new CellBalls(assigned.cells());
    joined = new CellBoxes.Builder(assigned.cells().space());
    firstRows = new int[cells.size() + 1];
    assigned.rows().forEach(row -> firstRows[row.cell() + 1]++);
    Arrays.parallelPrefix(firstRows, Integer::sum);
  }

  CellAssignment run() {
    join(0, cells.size());
    return new CellAssignment(joined.build(), assigned.sites(), assigned.chord(), rows);
  }

  private void join(int from, int to) {
    CellBoxes boxes = assigned.cells();
    if (to - from == 1) {
      joined.add(boxes, from, size);
      for (CellAssignment.Row row : assigned.rows().subList(firstRows[from], firstRows[to])) {
        rows.add(new CellAssignment.Row(size, row.site(), row.weight()));
      }
      size++;
      return;
    }
    int site = siteOf(from);
    long weight = 0;
    int end = from;
    while (end < to && site != SHARED && siteOf(end) == site) {
      weight += cells.weight(end++);
    }
    if (end == to) {
      double[] box = boxes.around(from, to);
      if (fits(box, site)) {
        joined.add(box, 0, CellBoxes.HIGH, weight, size);
        if (site != UNSERVED) {
          rows.add(new CellAssignment.Row(size, site, weight));
        }
        size++;
        return;
      }
    }
    int middle = cells.firstOfUpperHalf(from, to);
    join(from, middle);
    join(middle, to);
  }

  private boolean fits(double[] box, int site) {
    if (NestedGrid.splitLevel(box, 0, box, CellBoxes.HIGH, 2) <= CellBoxes.COARSEST_LEVEL) {
      return false;
    }
    var ball = new CellBalls(new CellBoxes(assigned.cells().space(), box, new long[1], new int[1]));
    return site == UNSERVED
        ? ball.reach(0) <= MAX_UNSERVED_REACH * chord
        : ball.chord(0, CellBalls.vectorOf(assigned.sites(), site)) + ball.reach(0) <= chord;
  }

  private int siteOf(int cell) {
    if (firstRows[cell] == firstRows[cell + 1]) {
      return UNSERVED;
    }
    CellAssignment.Row first = assigned.rows().get(firstRows[cell]);
    return first.weight() == cells.weight(cell) ? first.site() : SHARED;
  }
}
