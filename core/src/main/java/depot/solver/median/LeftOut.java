package depot.solver.median;

import java.util.stream.IntStream;

/// Leaves out the weight that has the greatest values, such as the longest trips.
final class LeftOut {
  private LeftOut() {}

  /// The least value above which no more than a weight lies. By quickselect; infinite for no
  /// weight.
  static double threshold(DemandCells cells, double[] values, double weight) {
    if (weight == 0) {
      return Double.POSITIVE_INFINITY;
    }
    int[] left = IntStream.range(0, cells.size).toArray();
    double room = weight * (1 + 1e-12);
    for (int count = left.length; count > 0; ) {
      double pivot = values[left[count / 2]];
      double above = 0;
      double equal = 0;
      for (int at = 0; at < count; at++) {
        above += values[left[at]] > pivot ? cells.weight(left[at]) : 0;
        equal += values[left[at]] == pivot ? cells.weight(left[at]) : 0;
      }
      boolean isHigher = above > room;
      if (!isHigher && above + equal > room) {
        return pivot;
      }
      room -= isHigher ? 0 : above + equal;
      int kept = 0;
      for (int at = 0; at < count; at++) {
        if (isHigher ? values[left[at]] > pivot : values[left[at]] < pivot) {
          left[kept++] = left[at];
        }
      }
      count = kept;
    }
    return 0;
  }

  /// The sum of weight × value over the rest. With any other threshold it comes out lower.
  static double sumOfRest(DemandCells cells, double[] values, double weight, double threshold) {
    double sum = 0;
    double partlyLeftOut = weight;
    for (int cell = 0; cell < cells.size; cell++) {
      sum += values[cell] <= threshold ? cells.weight(cell) * values[cell] : 0;
      partlyLeftOut -= values[cell] <= threshold ? 0 : cells.weight(cell);
    }
    return weight == 0 ? sum : sum - partlyLeftOut * threshold;
  }
}
