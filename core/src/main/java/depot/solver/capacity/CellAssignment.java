package depot.solver.capacity;

import depot.geometry.Points;
import depot.spatial.CellBoxes;
import java.util.List;

/// Parts of some cells' weights, each given to a site that has the whole cell within a chord.
///
/// @param cells all the drops of a cut, served or not
/// @param sites the fixed depots, and then the new sites
/// @param rows in the order of their cells
public record CellAssignment(CellBoxes cells, Points sites, double chord, List<Row> rows) {
  /// @param weight in thousandths
  public record Row(int cell, int site, long weight) {}

  /// The same in fewer cells, of which each is still within the chord of its sites.
  public CellAssignment joinedWithinChord() {
    return new CellJoiner(this, chord).run();
  }

  /// The same in the fewest cells. The drops are still within the chord, but the boxes may not be.
  public CellAssignment joined() {
    return new CellJoiner(this, Double.POSITIVE_INFINITY).run();
  }
}
