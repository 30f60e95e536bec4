package depot.roads;

import java.util.function.IntFunction;

/// Tells whether a leg enters water, by the rule of [RoadGraph]. For one thread.
final class Shores {
  /// A straight leg of 100 km runs 200 m below the ground. This share of its length outweighs that.
  private static final double SAG_PER_LENGTH = 0.01;

  private static final int MARGIN_CENTIMETRES = 100;

  /// The view from above is along an axis, which may be up to 55° from the vertical.
  private static final int MAX_SQUARED_FORESHORTENING = 3;

  private final BoxTree tree;
  private final IntFunction<StopPages.Page> pages;

  /// The piece that the last wet leg crossed. It probably lies across the next one too.
  private final int[] lastCrossed = new int[6];

  /// @param pages their positions are the two ends of each piece of shore
  Shores(BoxTree tree, IntFunction<StopPages.Page> pages) {
    this.tree = tree;
    this.pages = pages;
  }

  /// @param square of the leg's length
  boolean areCrossedBy(int[] from, int[] to, long square) {
    Leg leg = Leg.of(from, to);
    if (entersLast(leg)) {
      return true;
    }
    int[] middle = {(from[0] + to[0]) / 2, (from[1] + to[1]) / 2, (from[2] + to[2]) / 2};
    long reach = (long) ((0.5 + SAG_PER_LENGTH) * Math.sqrt((double) square)) + MARGIN_CENTIMETRES;
    return anyPiece(
        middle,
        reach * reach,
        (ends, at) -> {
          boolean enters = leg.enters(ends, at);
          if (enters) {
            System.arraycopy(ends, at, lastCrossed, 0, 6);
          }
          return enters;
        });
  }

  /// Tells the boxes to all of which the legs from a place enter water. It misses some.
  ///
  /// @param maxSquare of the longest leg
  BoxTree.BoxTest hiddenFrom(int[] place, long maxSquare) {
    Leg view = Leg.of(place, place);
    int x = view.x;
    int y = view.y;
    long ownX = place[x];
    long ownY = place[y];
    var horizon =
        new Horizon((square, action) ->
            anyPiece(
                place,
                Math.min(maxSquare, MAX_SQUARED_FORESHORTENING * square),
                (ends, at) -> {
                  action.accept(
                      ends[at + x] - ownX,
                      ends[at + y] - ownY,
                      ends[at + 3 + x] - ownX,
                      ends[at + 3 + y] - ownY);
                  return false;
                }));
    return (boxes, at) ->
        horizon.hides(
            boxes[at + x] - ownX,
            boxes[at + y] - ownY,
            boxes[at + 3 + x] - ownX,
            boxes[at + 3 + y] - ownY);
  }

  /// Tests the two ends of each piece within a squared distance, and of some others.
  private boolean anyPiece(int[] centre, long square, BoxTree.BoxTest test) {
    return tree.anyLeaf(
        centre,
        square,
        index -> {
          StopPages.Page page = pages.apply(index);
          return page.tree.anyLeaf(centre, square, leaf -> anyInLeaf(page.positions, leaf, test));
        });
  }

  private static boolean anyInLeaf(int[] ends, int leaf, BoxTree.BoxTest test) {
    int first = 3 * StopPages.STOPS_PER_LEAF * leaf;
    int end = Math.min(ends.length, first + 3 * StopPages.STOPS_PER_LEAF);
    for (int at = first; at < end; at += 6) {
      if (test.holds(ends, at)) {
        return true;
      }
    }
    return false;
  }

  private boolean entersLast(Leg leg) {
    int up = 3 - leg.x - leg.y;
    return (lastCrossed[up] > 0) == (leg.from[up] > 0) && leg.enters(lastCrossed, 0);
  }

  /// @param x with `y`, the axes of a view from above
  @SuppressWarnings("ArrayRecordComponent")
  private record Leg(int[] from, int[] to, int x, int y) {
    static Leg of(int[] from, int[] to) {
      int up = Math.abs(from[1]) > Math.abs(from[0]) ? 1 : 0;
      up = Math.abs(from[2]) > Math.abs(from[up]) ? 2 : up;
      int turn = from[up] > 0 ? 1 : 2;
      return new Leg(from, to, (up + turn) % 3, (up + 3 - turn) % 3);
    }

    boolean enters(int[] ends, int at) {
      return side(ends, at, ends, at + 3, from, 0) > 0
          && side(ends, at, ends, at + 3, to, 0) < 0
          && side(from, 0, to, 0, ends, at) * side(from, 0, to, 0, ends, at + 3) <= 0;
    }

    /// 1 if c is left of the line from a to b, and −1 if it is right of it.
    private int side(int[] a, int atA, int[] b, int atB, int[] c, int atC) {
      return Long.compare(
          (long) (b[atB + x] - a[atA + x]) * (c[atC + y] - a[atA + y]),
          (long) (b[atB + y] - a[atA + y]) * (c[atC + x] - a[atA + x]));
    }
  }
}
