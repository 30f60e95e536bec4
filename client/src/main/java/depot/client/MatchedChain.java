package depot.client;

import depot.geometry.Drops;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/// The rows that have been matched with a range's links by their hashes. Equal hashes show equal
/// rows, and not equal offsets: a saved row may have left the source, and a new one that is just
/// like it have taken its place in the count.
final class MatchedChain {
  private record Row(List<Double> place, long thousandths, int day) {}

  private final List<Row> rows = new ArrayList<>();

  /// How many offsets are missing just before each row.
  private final List<Long> gaps = new ArrayList<>();

  private long nextOffset;

  /// @param nextOffset no lower one is in doubt
  MatchedChain(long nextOffset) {
    this.nextOffset = nextOffset;
  }

  void add(long[] offsets, Drops link) {
    for (int row = 0; row < link.size(); row++) {
      List<Double> place = Arrays.stream(link.places().at(row)).mapToObj(it -> it + 0.0).toList();
      rows.add(new Row(place, link.weight(row), link.day(row)));
      gaps.add(offsets[row] - nextOffset);
      nextOffset = offsets[row] + 1;
    }
  }

  /// Whether the same links could have been made without the last row, and with rows in the gaps.
  boolean mayLackLastRow() {
    // Each number of rows that may have left the source so far.
    var shifts = new BitSet();
    shifts.set(0);
    for (int row = 0; row < rows.size(); row++) {
      if (row + shifts.length() - 1 + gaps.get(row) >= rows.size()) {
        return true;
      }
      var widened = new BitSet();
      int gap = Math.toIntExact(gaps.get(row));
      shifts.stream().forEach(shift -> widened.set(shift, shift + gap + 1));
      shifts.clear();
      for (int shift : widened.stream().toArray()) {
        shifts.set(shift, rows.get(row).equals(rows.get(row + shift)));
      }
    }
    return false;
  }
}
