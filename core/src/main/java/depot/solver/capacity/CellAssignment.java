package depot.solver.capacity;

import depot.geometry.Points;
import depot.spatial.CellBoxes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// Parts of some cells' weights, each given to a site that has the whole cell within a chord.
///
/// @param cells all the drops of a cut, served or not
/// @param sites the fixed depots, and then the new sites
/// @param rows in the order of their cells
public record CellAssignment(CellBoxes cells, Points sites, double chord, List<Row> rows) {
  /// @param weight in thousandths
  public record Row(int cell, int site, long weight) {}

  /// The same assignment of drops in fewer boxes: the largest cells of the grid that one site
  /// serves wholly.
  public CellAssignment coarsened() {
    int[] soleSites = IntStream.range(0, cells.size()).map(cell -> -1 - cell).toArray();
    rows.stream()
        .filter(row -> row.weight == cells.weights()[row.cell])
        .forEach(row -> soleSites[row.cell] = row.site);
    CellBoxes united = cells.unitedBy(soleSites);
    var fewer = new ArrayList<Row>();
    for (Row row : rows) {
      int box = Arrays.binarySearch(united.parents(), row.cell);
      if (box >= 0) {
        fewer.add(
            new Row(box, row.site, soleSites[row.cell] < 0 ? row.weight : united.weights()[box]));
      }
    }
    return new CellAssignment(united, sites, chord, fewer);
  }
}
