package depot.search.cells;

import depot.search.IntList;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/// How much of the drops' weight may stay uncovered. Both are in thousandths.
///
/// @param uncovered less than the total
public record Allowance(long uncovered, long total) {
  /// What must be covered.
  public long needed() {
    return total - uncovered;
  }

  /// The weight that decides the question: the smaller of its two parts, and never 0.
  public double stake() {
    return (double) Math.min(uncovered + 1, needed());
  }

  /// The least of the cells' values above which no more weight lies than may stay uncovered, to six
  /// digits. No value may be negative.
  public double quantile(CellBalls cells, IntToDoubleFunction value) {
    var order = new IntList();
    IntStream.range(0, cells.size()).forEach(order::add);
    order.sortBy(value);
    int rank = order.size() - 1;
    for (long above = cells.weight(order.get(rank)); above <= uncovered && rank > 0; ) {
      above += cells.weight(order.get(--rank));
    }
    return value.applyAsDouble(order.get(rank));
  }
}
