package depot.search;

import depot.spatial.CellBoxes;

/// Tells a search more about the drops in some boxes, all on one cut.
public interface BoxSource {
  /// The occupied parts of each box, after its cell is halved so many times.
  CellBoxes split(CellBoxes boxes, byte[] halvings);

  /// For some of the boxes, a smaller one inside it that holds at least the wanted weight.
  CellBoxes shrink(CellBoxes boxes, long[] wanted);

  /// Those of the boxes that hold drops, drawn tight and with their present weights.
  default CellBoxes recount(CellBoxes boxes) {
    return split(boxes, new byte[boxes.size()]);
  }
}
