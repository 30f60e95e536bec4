package depot.index;

import depot.geometry.Points;
import depot.spatial.NestedGrid;
import java.util.List;

/// Merges cursors in Z-order: a loser tree with offset-value coding.
///
/// Every place in the tree carries the level that separates it from the place that beat it. Of two
/// places that follow the same one, the one that separates from it at the finer level comes first,
/// and the other's level stays true. So most matches compare two integers and look at no
/// coordinate.
final class LoserTree {
  /// An entry is `level + 1` above these bits and a cursor's number in them; an exhausted cursor
  /// has no level, and so loses to all.
  private static final int CURSOR_BITS = 20;

  private static final int CURSOR_MASK = (1 << CURSOR_BITS) - 1;

  private final PlaceCursor[] cursors;
  private final int axes;
  private final int[] losers;
  private final double[] previous;
  private int winner;

  /// Starts at the least place. Each cursor must be at a place already.
  LoserTree(List<PlaceCursor> started, int axes) {
    if (started.size() > CURSOR_MASK) {
      throw new IllegalArgumentException("cannot merge %s segments".formatted(started.size()));
    }
    this.cursors = started.toArray(PlaceCursor[]::new);
    this.axes = axes;
    this.losers = new int[cursors.length];
    this.previous = new double[axes];
    this.winner = cursors.length == 0 ? 0 : build(1);
  }

  boolean isExhausted() {
    return splitBefore() < 0;
  }

  /// The cursor that is at the least place.
  PlaceCursor least() {
    return cursors[winner & CURSOR_MASK];
  }

  /// The level that separates the least place from the one before: [NestedGrid#NEVER] if they are
  /// the same, and 0 for the first.
  int splitBefore() {
    return (winner >> CURSOR_BITS) - 1;
  }

  void advance() {
    int cursor = winner & CURSOR_MASK;
    PlaceCursor places = cursors[cursor];
    Points.copy(places.coordinates(), places.offset(), previous, 0, axes);
    int level =
        places.next()
            ? NestedGrid.splitLevel(previous, 0, places.coordinates(), places.offset(), axes)
            : -1;
    if (level >= 0 && (level == NestedGrid.NEVER || !isAfterPrevious(places, level))) {
      throw new DamagedSegmentException("a place is out of order");
    }
    int entry = entry(level, cursor);
    for (int match = (cursors.length + cursor) / 2; match > 0; match /= 2) {
      entry = play(match, entry, losers[match]);
    }
    winner = entry;
  }

  private boolean isAfterPrevious(PlaceCursor places, int level) {
    int axis = (level - 1) % axes;
    return previous[axis] < places.coordinates()[places.offset() + axis];
  }

  private int build(int match) {
    return match >= cursors.length
        ? entry(0, match - cursors.length)
        : play(match, build(2 * match), build(2 * match + 1));
  }

  /// Leaves the loser at the match, and returns the winner.
  private int play(int match, int one, int other) {
    if ((one ^ other) > CURSOR_MASK || one <= CURSOR_MASK) {
      losers[match] = Math.min(one, other);
      return Math.max(one, other);
    }
    PlaceCursor a = cursors[one & CURSOR_MASK];
    PlaceCursor b = cursors[other & CURSOR_MASK];
    int level =
        NestedGrid.splitLevel(a.coordinates(), a.offset(), b.coordinates(), b.offset(), axes);
    int axis = (level - 1) % axes;
    boolean first = a.coordinates()[a.offset() + axis] < b.coordinates()[b.offset() + axis];
    losers[match] = entry(level, (first ? other : one) & CURSOR_MASK);
    return first ? one : other;
  }

  private static int entry(int level, int cursor) {
    return (level + 1) << CURSOR_BITS | cursor;
  }
}
