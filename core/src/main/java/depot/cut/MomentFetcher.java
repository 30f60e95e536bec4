package depot.cut;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.query.MomentsQuery;
import depot.query.SplitBoxesQuery;
import depot.spatial.CellBoxes;
import depot.spatial.CellMoments;
import depot.spatial.NestedGrid;
import java.util.Arrays;
import java.util.function.ToIntFunction;

/// Divides a cut's drops into cells of about equal weight × width. Each site of a plan of least
/// total distance then has about equally many, in a city and in the country.
///
/// Rounds of counting, which open few leaves, find coarse boxes. One pass over the drops then
/// splits each a few times more, and takes the moments.
public final class MomentFetcher {
  private static final int CELLS_PER_BOX = 12;
  private static final double BOX_DIAGONALS = Math.sqrt(CELLS_PER_BOX);
  private static final double MAX_NARROWING_SHARE = 0.7;
  private static final int MAX_ROUNDS = 40;
  private static final int FIRST_HALVINGS = 10;
  private static final int MAX_HALVINGS = 6;

  /// The cells of one message, which take 20 MB.
  private static final int MAX_CELLS_PER_QUERY = 1 << 18;

  /// A box that gains more than this share is counted again cell by cell.
  private static final double MAX_SHARED_GROWTH = 2e-4;

  private final CellBoxes boxes;
  private final byte[] halvings;
  private final CellMoments cells;

  private MomentFetcher(CellBoxes boxes, byte[] halvings, Cut cut) {
    this.boxes = boxes;
    this.halvings = halvings;
    var all = new CellMoments.Builder(boxes.space());
    for (int from = 0, to = 0; from < boxes.size(); from = to) {
      for (long most = 0; to < boxes.size() && most < MAX_CELLS_PER_QUERY; to++) {
        most += 1L << halvings[to];
      }
      double[] corners =
          Arrays.copyOfRange(boxes.corners(), CellBoxes.STRIDE * from, CellBoxes.STRIDE * to);
      CellMoments part =
          cut.ask(
              new MomentsQuery(
                  new SplitBoxesQuery(
                      new Points(boxes.space(), corners), Arrays.copyOfRange(halvings, from, to))));
      for (int cell = 0; cell < part.size(); cell++) {
        all.unite(part, cell, NestedGrid.FINEST);
      }
    }
    this.cells = all.build();
  }

  /// @param wanted about how many cells there should be, given the [#sizes] of the boxes so far
  /// @param maxDiagonal no cell is wider, unless that would take most of the cells
  public static MomentFetcher fetch(Cut cut, ToIntFunction<double[]> wanted, double maxDiagonal) {
    var fetcher = new BoxFetcher(cut);
    CellBoxes boxes =
        fetcher.split(CellBoxes.everywhere(cut.drops().space()), new byte[] {FIRST_HALVINGS});
    long drops = cut.inArea().drops();
    for (int round = 0; round < MAX_ROUNDS; round++) {
      double[] sizes = sizes(boxes);
      int count = wanted.applyAsInt(sizes);
      byte[] halvings =
          drops <= count
              ? halvings(sizes, new byte[sizes.length], 4 * count)
              : halvings(
                  sizes,
                  narrowing(boxes, BOX_DIAGONALS * maxDiagonal, count / CELLS_PER_BOX),
                  count / CELLS_PER_BOX);
      CellBoxes split = boxes;
      if (mostCells(halvings) > (drops <= count ? 1 : 1.15) * boxes.size()) {
        split = splitSome(fetcher, boxes, halvings);
      }
      if (split.size() == boxes.size()) {
        break;
      }
      boxes = split;
    }
    double[] sizes = sizes(boxes);
    int count = wanted.applyAsInt(sizes);
    return new MomentFetcher(
        boxes, halvings(sizes, narrowing(boxes, maxDiagonal, count), count), cut);
  }

  /// The halvings that bring each box within a diagonal, or a longer one that most of a count of
  /// cells suffices for.
  private static byte[] narrowing(CellBoxes boxes, double maxDiagonal, int count) {
    var halvings = new byte[boxes.size()];
    for (double diagonal = maxDiagonal; Double.isFinite(diagonal); diagonal *= 1.2) {
      for (int box = 0; box < halvings.length; box++) {
        double ratio = diagonal(boxes, box) / diagonal;
        halvings[box] = (byte) Math.clamp(Math.getExponent(2 * ratio * ratio), 0, MAX_HALVINGS);
      }
      if (mostCells(halvings) <= Math.max(boxes.size(), MAX_NARROWING_SHARE * count)) {
        break;
      }
    }
    return halvings;
  }

  private static double diagonal(CellBoxes boxes, int box) {
    int at = CellBoxes.STRIDE * box;
    return boxes.space().distance(boxes.corners(), at, boxes.corners(), at + CellBoxes.HIGH);
  }

  /// Their parents mean nothing.
  public CellMoments cells() {
    return cells;
  }

  /// For each cell, at least the weight that has arrived in its box, in thousandths.
  ///
  /// @param later has all the drops of the cut that was fetched
  public long[] arrivals(Cut later) {
    var fetcher = new BoxFetcher(later);
    CellBoxes now = fetcher.recount(boxes);
    var finer = new byte[boxes.size()];
    for (int box = 0; box < finer.length; box++) {
      boolean grew = now.weights()[box] > (1 + MAX_SHARED_GROWTH) * boxes.weights()[box];
      finer[box] = grew ? halvings[box] : 0;
    }
    now = splitSome(fetcher, now, finer);
    double[] corners = cells.boxes().corners();
    var arrived = new long[cells.size()];
    for (int box = 0, from = 0, to = 0; box < now.size(); box++, from = to) {
      long gain = now.weights()[box];
      while (to < arrived.length
          && CellBoxes.holds(now.corners(), box, corners, CellBoxes.STRIDE * to)) {
        gain -= cells.boxes().weights()[to++];
      }
      Arrays.fill(arrived, from, to, gain);
    }
    return arrived;
  }

  /// Asks only about the boxes that are to be halved.
  private static CellBoxes splitSome(BoxFetcher fetcher, CellBoxes boxes, byte[] halvings) {
    CellBoxes asked = boxes.filter(box -> halvings[box] > 0);
    var theirs = new byte[asked.size()];
    for (int box = 0; box < theirs.length; box++) {
      theirs[box] = halvings[asked.parents()[box]];
    }
    CellBoxes parts = fetcher.split(asked, theirs);
    var all = new CellBoxes.Builder(boxes.space());
    for (int box = 0, part = 0; box < boxes.size(); box++) {
      if (halvings[box] == 0) {
        all.add(boxes, box, box);
      }
      while (part < parts.size() && asked.parents()[parts.parents()[part]] == box) {
        all.add(parts, part++, box);
      }
    }
    return all.build();
  }

  /// Each box's weight times its diagonal.
  private static double[] sizes(CellBoxes boxes) {
    var sizes = new double[boxes.size()];
    Arrays.setAll(sizes, box -> diagonal(boxes, box) * boxes.weights()[box] / Weights.UNIT);
    return sizes;
  }

  /// Cutting an evenly filled box into n parts divides its size by n to the power of 1.5.
  private static byte[] halvings(double[] sizes, byte[] least, int count) {
    double[] parts = Arrays.stream(sizes).map(size -> StrictMath.cbrt(size * size)).toArray();
    double low = StrictMath.log(Arrays.stream(parts).filter(it -> it > 0).min().orElse(1) / 1e3);
    double high = StrictMath.log(Arrays.stream(parts).max().orElse(1) + Double.MIN_NORMAL) + 1;
    var halvings = new byte[sizes.length];
    for (int step = 0; step <= 16; step++) {
      double middle = step < 16 ? (low + high) / 2 : high;
      double scale = StrictMath.exp(-middle);
      for (int box = 0; box < parts.length; box++) {
        halvings[box] =
            (byte) Math.clamp(Math.getExponent(scale * parts[box]), least[box], MAX_HALVINGS);
      }
      if (mostCells(halvings) > count) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return halvings;
  }

  private static long mostCells(byte[] halvings) {
    long cells = 0;
    for (byte times : halvings) {
      cells += 1L << times;
    }
    return cells;
  }
}
