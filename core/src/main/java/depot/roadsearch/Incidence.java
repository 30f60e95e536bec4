package depot.roadsearch;

import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;

/// Which columns reach which rows within a radius, by their indices.
///
/// @param columnsOf for each row, ascending
/// @param rowsOf for each column, ascending
record Incidence(int[][] columnsOf, int[][] rowsOf) {
  private static final int TARGETS_PER_TASK = 512;

  /// Sorts the rows and the columns first.
  static Incidence of(
      TripEnds rows, TripEnds columns, int radius, Buckets buckets, ParallelLoop loop) {
    rows.findBalls(rows.all(), radius, loop);
    rows.sort();
    columns.sort();
    buckets.fill(columns, loop);
    var columnsOf = new int[rows.size()][];
    ThreadStates.forEach(
        loop,
        rows.size(),
        () -> new Marks(columns.size()),
        (marks, row) -> {
          buckets.meet(rows.get(row).ball, radius, marks);
          columnsOf[row] = marks.take();
          loop.countWork(rows.get(row).ball.length + 40L * columnsOf[row].length);
        });
    return new Incidence(columnsOf, transpose(columnsOf, columns.size(), loop));
  }

  /// For each number below `targets`, the lists that hold it. The lists must be ascending. A task
  /// takes a range of the numbers, and most lists lie wholly outside it.
  static int[][] transpose(int[][] lists, int targets, ParallelLoop loop) {
    var least = new int[lists.length];
    var greatest = new int[lists.length];
    for (int i = 0; i < lists.length; i++) {
      least[i] = lists[i].length == 0 ? targets : lists[i][0];
      greatest[i] = lists[i].length == 0 ? -1 : lists[i][lists[i].length - 1];
    }
    var holders = new int[targets][];
    int perTask = Math.max(TARGETS_PER_TASK, targets / (8 * loop.threads()));
    loop.forEach(
        Math.ceilDiv(targets, perTask),
        task -> {
          int from = task * perTask;
          int to = Math.min(targets, from + perTask);
          var counts = new int[to - from];
          var starts = new IntList();
          for (int i = 0; i < lists.length; i++) {
            if (least[i] < to && greatest[i] >= from) {
              int[] list = lists[i];
              int found = Arrays.binarySearch(list, from);
              int start = found < 0 ? -found - 1 : found;
              starts.add(i);
              starts.add(start);
              for (int at = start; at < list.length && list[at] < to; at++) {
                counts[list[at] - from]++;
              }
            }
          }
          for (int target = from; target < to; target++) {
            holders[target] = new int[counts[target - from]];
          }
          for (int pair = starts.size() - 2; pair >= 0; pair -= 2) {
            int holder = starts.get(pair);
            int[] list = lists[holder];
            for (int at = starts.get(pair + 1); at < list.length && list[at] < to; at++) {
              holders[list[at]][--counts[list[at] - from]] = holder;
            }
          }
        });
    return holders;
  }

  /// A set of columns, as bits.
  private static final class Marks implements Buckets.Visitor {
    private final long[] words;
    private final IntList usedWords = new IntList();

    Marks(int columns) {
      words = new long[Math.ceilDiv(columns, Long.SIZE)];
    }

    @Override
    public void accept(int column, int millis) {
      if (words[column >> 6] == 0) {
        usedWords.add(column >> 6);
      }
      words[column >> 6] |= 1L << column;
    }

    /// Lists the columns, and empties the set.
    int[] take() {
      int[] used = usedWords.toArray();
      usedWords.clear();
      Arrays.sort(used);
      int count = 0;
      for (int word : used) {
        count += Long.bitCount(words[word]);
      }
      var columns = new int[count];
      count = 0;
      for (int word : used) {
        for (long bits = words[word]; bits != 0; bits &= bits - 1) {
          columns[count++] = Long.SIZE * word + Long.numberOfTrailingZeros(bits);
        }
        words[word] = 0;
      }
      return columns;
    }
  }
}
