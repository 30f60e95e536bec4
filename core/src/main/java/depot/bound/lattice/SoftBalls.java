package depot.bound.lattice;

import depot.bound.tiling.Neighbours;
import depot.bound.tiling.Tiling;
import depot.search.schedule.ParallelLoop;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/// The sparse matrix of a [SoftBallLp]: the *membership* of each row in each ball, which fades from
/// 1 to 0 across the ball's edge. A soft ball stands for all the hard ones centred near it.
final class SoftBalls {
  /// Membership fades from this share of the radius inside the edge to as far outside it.
  private static final double SOFTNESS = 0.12;

  /// An entry has its row in the upper bits, and its membership in this many lower ones.
  private static final int MEMBERSHIP_BITS = 8;

  private static final int FULL_MEMBERSHIP = (1 << MEMBERSHIP_BITS) - 1;

  /// So many neighbouring balls share one search for rows.
  private static final int BALLS_PER_TILE = 24;

  private static final double TILE_SIDE_RADII = 2;

  /// A ball with a smaller answer adds nothing to its rows.
  private static final double NEGLIGIBLE_ANSWER = 5e-5;

  private static final int ROWS_PER_TASK = 4_096;

  /// What a ball gives back to its rows.
  interface Answer {
    /// @param sum of the rows' values, each times its membership
    double of(int ball, double sum);
  }

  private final int[][] entries;
  private final long entryCount;
  private final int rows;
  private final ParallelLoop loop;
  private final List<float[]> sumsByThread;

  /// @param rows fewer than 2^24, which are known by their slots from here on
  SoftBalls(Vectors centres, Tiling rows, double radius, ParallelLoop loop) {
    this.rows = rows.sources().length;
    this.loop = loop;
    this.entries = new int[centres.size()][];
    this.sumsByThread = Stream.generate(() -> new float[this.rows]).limit(loop.threads()).toList();
    var balls = new Tiling(centres, TILE_SIDE_RADII * radius, BALLS_PER_TILE);
    loop.forEach(
        balls.tiles().size(),
        Neighbours::new,
        (near, index) -> {
          Tiling.Tile tile = balls.tiles().get(index);
          rows.gather(tile.box(), radius * (1 + SOFTNESS), near);
          loop.countWork(5_000 + near.size * (20 + 2L * (tile.to() - tile.from())));
          var scratch = new int[near.size + 1];
          for (int slot = tile.from(); slot < tile.to(); slot++) {
            double[] squares = near.squaredChords(balls.vectors().values(), slot);
            entries[balls.sources()[slot]] =
                members(near, squares, radius, centres.components(), scratch);
          }
        });
    this.entryCount = Stream.of(entries).mapToLong(members -> members.length).sum();
  }

  /// Membership falls linearly with the squared distance, so that the soft ball has the volume of
  /// the hard one.
  private static int[] members(
      Neighbours near, double[] squares, double radius, int axes, int[] scratch) {
    double squaredEdge =
        radius * radius * (1 + 2 * SOFTNESS - (axes - 2) * SOFTNESS * SOFTNESS / 3);
    double slope = FULL_MEMBERSHIP / (4 * SOFTNESS * radius * radius);
    int count = 0;
    for (int i = 0; i < near.size; i++) {
      scratch[count] = i;
      count += Vec.below(squares[i], squaredEdge);
    }
    var members = new int[count];
    for (int i = 0; i < count; i++) {
      int membership = (int) ((squaredEdge - squares[scratch[i]]) * slope + 0.5);
      members[i] =
          near.slots[scratch[i]] << MEMBERSHIP_BITS | Math.min(FULL_MEMBERSHIP, membership);
    }
    return members;
  }

  /// Multiplies the rows' values by the matrix, asks each ball for its answer, and multiplies the
  /// answers by the transpose. Returns a sum for each row.
  double[] exchange(double[] values, Answer answer) {
    loop.countWork(3 * entryCount / 2 + 50L * entries.length + 20L * rows);
    Iterator<float[]> unused = sumsByThread.iterator();
    List<float[]> used =
        loop.forEach(
            entries.length,
            unused::next,
            (sums, ball) ->
                spread(answer.of(ball, sum(entries[ball], values)), entries[ball], sums));
    var total = new double[rows];
    loop.forEach(
        Math.ceilDiv(rows, ROWS_PER_TASK),
        task -> {
          int from = task * ROWS_PER_TASK;
          int to = Math.min(rows, from + ROWS_PER_TASK);
          for (float[] sums : used) {
            for (int row = from; row < to; row++) {
              total[row] += sums[row];
            }
            Arrays.fill(sums, from, to, 0);
          }
        });
    return total;
  }

  private static double sum(int[] members, double[] values) {
    // Two sums, because each addition has to wait for the one before.
    double even = 0;
    double odd = members.length % 2 == 0 ? 0 : term(members[members.length - 1], values);
    for (int i = 0; i < members.length - 1; i += 2) {
      even += term(members[i], values);
      odd += term(members[i + 1], values);
    }
    return (even + odd) / FULL_MEMBERSHIP;
  }

  private static double term(int entry, double[] values) {
    return values[entry >>> MEMBERSHIP_BITS] * (entry & FULL_MEMBERSHIP);
  }

  private static void spread(double answer, int[] members, float[] sums) {
    if (answer > NEGLIGIBLE_ANSWER) {
      float share = (float) (answer / FULL_MEMBERSHIP);
      for (int entry : members) {
        sums[entry >>> MEMBERSHIP_BITS] += share * (entry & FULL_MEMBERSHIP);
      }
    }
  }
}
