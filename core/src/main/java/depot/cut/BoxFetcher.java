package depot.cut;

import depot.geometry.Points;
import depot.query.ShrinkBoxesQuery;
import depot.query.SplitBoxesQuery;
import depot.search.BoxSource;
import depot.search.cells.CellRefiner;
import depot.spatial.CellBoxes;
import java.util.Arrays;

/// Asks a cut about the drops in boxes. Counts are evidence for a bound, so every partition is
/// asked, and nothing is sampled.
public record BoxFetcher(Cut cut) implements BoxSource {
  /// In as many queries as it takes for each result to fit in a message.
  @Override
  public CellBoxes split(CellBoxes boxes, byte[] halvings) {
    var all = new CellBoxes.Builder(boxes.space());
    for (int from = 0, to = 0; from < boxes.size(); from = to) {
      for (long cells = 0; to < boxes.size() && cells < CellRefiner.MAX_CELLS / 2; to++) {
        cells += 1L << halvings[to];
      }
      double[] corners =
          Arrays.copyOfRange(boxes.corners(), CellBoxes.STRIDE * from, CellBoxes.STRIDE * to);
      CellBoxes parts =
          cut.ask(
              new SplitBoxesQuery(
                  new Points(boxes.space(), corners), Arrays.copyOfRange(halvings, from, to)));
      for (int part = 0; part < parts.size(); part++) {
        all.add(parts, part, from + parts.parents()[part]);
      }
    }
    return all.build();
  }

  @Override
  public CellBoxes shrink(CellBoxes boxes, long[] wanted) {
    return boxes.size() == 0 ? boxes : cut.ask(new ShrinkBoxesQuery(corners(boxes), wanted));
  }

  private static Points corners(CellBoxes boxes) {
    return new Points(boxes.space(), boxes.corners());
  }
}
