package depot.cut;

import depot.geometry.Points;
import depot.query.ShrinkBoxesQuery;
import depot.query.SplitBoxesQuery;
import depot.search.BoxSource;
import depot.spatial.CellBoxes;

/// Asks a cut about the drops in boxes. Counts are evidence for a bound, so every partition is
/// asked, and nothing is sampled or cached.
public record BoxFetcher(Cut cut) implements BoxSource {
  @Override
  public CellBoxes split(CellBoxes boxes, byte[] halvings) {
    return boxes.size() == 0 ? boxes : cut.ask(new SplitBoxesQuery(corners(boxes), halvings));
  }

  @Override
  public CellBoxes shrink(CellBoxes boxes, long[] wanted) {
    return boxes.size() == 0 ? boxes : cut.ask(new ShrinkBoxesQuery(corners(boxes), wanted));
  }

  private static Points corners(CellBoxes boxes) {
    return new Points(boxes.space(), boxes.corners());
  }
}
