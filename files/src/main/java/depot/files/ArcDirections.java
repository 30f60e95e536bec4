package depot.files;

import depot.RoadMaps;
import depot.formats.BadInputException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// Settles whether the rows of a table of arcs may also be driven back. Some tables have a row for
/// each direction, and others one for each road.
final class ArcDirections {
  static final String COLUMN = "oneway";

  private final LongStream.Builder all = LongStream.builder();
  private final LongStream.Builder twoWay = LongStream.builder();
  private final LongStream.Builder twoWayMillis = LongStream.builder();
  private final LongStream.Builder unclear = LongStream.builder();
  private final LongStream.Builder unclearLines = LongStream.builder();
  private boolean hasColumn;
  private long firstReversedLine = Long.MAX_VALUE;

  /// @param oneWay the row's field in [#COLUMN], if the table has that
  void add(int from, int to, long millis, Optional<String> oneWay, long line) {
    if (from == to) {
      return;
    }
    long arc = ((long) from << Integer.SIZE) | to;
    all.add(arc);
    if (oneWay.isPresent()) {
      hasColumn = true;
      switch (oneWay.get().strip().toLowerCase(Locale.ROOT)) {
        case "1", "1.0", "true", "yes" -> {}
        case "0", "0.0", "false", "no" -> {
          twoWay.add(arc);
          twoWayMillis.add(millis);
        }
        case "-1", "-1.0", "reverse" -> firstReversedLine = Math.min(firstReversedLine, line);
        default -> {
          unclear.add(arc);
          unclearLines.add(line);
        }
      }
    }
  }

  /// Adds the ways back that the table declares and does not list.
  ///
  /// @throws BadInputException if it does not show which rows are one-way
  void addWaysBack(String source, RoadMaps.Builder map) {
    long[] sorted = all.build().sorted().toArray();
    if (!hasColumn && !mostHaveWayBack(sorted, sorted)) {
      throw new BadInputException(
          source,
          "most of its rows have no row for the way back, so they may be two-way roads; add a column 'oneway' of true and false, or give --one-way if each row is one direction");
    }
    if (firstReversedLine != Long.MAX_VALUE) {
      throw new BadInputException(
          source,
          firstReversedLine,
          "oneway says that the road runs against its row, as -1 does in OpenStreetMap; swap from and to, and write 1",
          BadInputException.Fault.OTHER);
    }
    long[] roads = twoWay.build().toArray();
    long[] doubtful = unclear.build().toArray();
    long[] lines = unclearLines.build().toArray();
    // Where each road has one row, a row in the other direction is another road.
    boolean listsBoth = mostHaveWayBack(roads, sorted);
    for (int row = 0; row < doubtful.length; row++) {
      if (!listsBoth || !hasWayBack(doubtful[row], sorted)) {
        throw new BadInputException(
            source,
            lines[row],
            "oneway is none of 1, 0, true, false, yes and no, and no row is known to be the way back; correct it, or give --one-way if each row is one direction",
            BadInputException.Fault.OTHER);
      }
    }
    long[] millis = twoWayMillis.build().toArray();
    IntStream.range(0, roads.length)
        .filter(row -> !listsBoth || !hasWayBack(roads[row], sorted))
        .forEach(
            row -> map.addArc((int) roads[row], (int) (roads[row] >> Integer.SIZE), millis[row]));
  }

  private static boolean mostHaveWayBack(long[] arcs, long[] sorted) {
    return 2 * Arrays.stream(arcs).filter(arc -> hasWayBack(arc, sorted)).count() >= arcs.length;
  }

  private static boolean hasWayBack(long arc, long[] sorted) {
    return Arrays.binarySearch(sorted, Long.rotateLeft(arc, Integer.SIZE)) >= 0;
  }
}
