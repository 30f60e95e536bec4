package depot.index;

import depot.geometry.Points;
import depot.spatial.NestedGrid;
import depot.spatial.ZOrderKeys;
import java.util.List;

/// Merges cursors in Z-order, with a loser tree.
///
/// An entry is a place's [key][ZOrderKeys] above its cursor's number. So a match is a few integer
/// operations with no branch on their outcome, and only equal keys send it to the coordinates. See
/// journal/decisions/merging-on-keys.md.
final class LoserTree {
  private static final int MAX_CURSORS = 1 << 20;

  /// The difference of two entries must not overflow, and the next bit marks an exhausted cursor.
  private static final int ENTRY_BITS = 62;

  private static final long EXHAUSTED = 1L << ENTRY_BITS;

  private final PlaceCursor[] cursors;
  private final int axes;
  private final int cursorBits;
  private final ZOrderKeys coding;

  /// For each cursor, the keys of its leaf.
  private final long[][] keys;

  private final long[] losers;
  private final double[] previous;
  private long winner;
  private int splitBefore;

  /// Starts at the least place. Each cursor must be at a place already.
  LoserTree(List<PlaceCursor> started, int axes) {
    if (started.size() > MAX_CURSORS) {
      throw new IllegalArgumentException("cannot merge %s segments".formatted(started.size()));
    }
    this.cursors = started.toArray(PlaceCursor[]::new);
    this.axes = axes;
    this.cursorBits = Integer.SIZE - Integer.numberOfLeadingZeros(cursors.length);
    this.coding = new ZOrderKeys(boxAround(started, axes), ENTRY_BITS - cursorBits);
    this.keys = new long[cursors.length][SegmentLeaf.CAPACITY];
    this.losers = new long[cursors.length];
    this.previous = new double[axes];
    this.winner = cursors.length == 0 ? EXHAUSTED : build(1);
  }

  private static double[] boxAround(List<PlaceCursor> cursors, int axes) {
    double[] box = cursors.isEmpty() ? new double[2 * axes] : cursors.getFirst().box().clone();
    for (PlaceCursor cursor : cursors) {
      for (int axis = 0; axis < axes; axis++) {
        box[axis] = Math.min(box[axis], cursor.box()[axis]);
        box[axes + axis] = Math.max(box[axes + axis], cursor.box()[axes + axis]);
      }
    }
    return box;
  }

  boolean isExhausted() {
    return winner == EXHAUSTED;
  }

  /// The cursor that is at the least place.
  PlaceCursor least() {
    return cursors[cursorOf(winner)];
  }

  /// The level that separates the least place from the one before: [NestedGrid#NEVER] if they are
  /// the same, and 0 for the first, or if there is none.
  int splitBefore() {
    return splitBefore;
  }

  void advance() {
    long last = winner;
    int cursor = cursorOf(last);
    PlaceCursor places = cursors[cursor];
    Points.copy(places.coordinates(), places.offset(), previous, 0, axes);
    long entry;
    if (!places.next()) {
      entry = EXHAUSTED;
    } else if (places.indexInLeaf() > 0) {
      entry = entryOf(cursor);
    } else if (NestedGrid.compare(previous, 0, places.coordinates(), 0, axes) < 0) {
      // The reader has checked the order within the leaf.
      entry = enterLeaf(cursor);
    } else {
      throw new DamagedSegmentException("a place is out of order");
    }
    for (int match = (cursors.length + cursor) >> 1; match > 0; match >>= 1) {
      entry = play(match, entry, losers[match]);
    }
    winner = entry;
    long differing = (entry ^ last) >>> cursorBits;
    if (differing == 0) {
      splitBefore =
          NestedGrid.splitLevel(previous, 0, least().coordinates(), least().offset(), axes);
    } else {
      splitBefore = entry == EXHAUSTED ? 0 : coding.splitLevel(differing);
    }
  }

  private long build(int match) {
    return match >= cursors.length
        ? enterLeaf(match - cursors.length)
        : play(match, build(2 * match), build(2 * match + 1));
  }

  private long enterLeaf(int cursor) {
    coding.fill(keys[cursor], cursors[cursor].coordinates(), cursors[cursor].leafSize());
    return entryOf(cursor);
  }

  private long entryOf(int cursor) {
    return keys[cursor][cursors[cursor].indexInLeaf()] << cursorBits | cursor;
  }

  private int cursorOf(long entry) {
    return (int) entry & ((1 << cursorBits) - 1);
  }

  /// Leaves the loser at the match, and returns the winner.
  private long play(int match, long one, long other) {
    long gap = other - one;
    long swap = (one ^ other) >>> cursorBits == 0 ? swapOnTie(one, other) : gap >> (Long.SIZE - 1);
    losers[match] = other - (gap & swap);
    return one + (gap & swap);
  }

  /// All ones if the other comes first, and otherwise none.
  private long swapOnTie(long one, long other) {
    if (one == EXHAUSTED) {
      return 0;
    }
    PlaceCursor a = cursors[cursorOf(one)];
    PlaceCursor b = cursors[cursorOf(other)];
    return NestedGrid.compare(a.coordinates(), a.offset(), b.coordinates(), b.offset(), axes) > 0
        ? -1
        : 0;
  }
}
