package depot.bound.volume;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/// Calls the [TubeLoops] down a made-up path of tubes, and returns a checksum of their results.
final class TubeRehearsal implements ToLongFunction<TubeLoops> {
  private static final int ROWS = 300;
  private static final int DEPTH = 6;

  private final TubeRows rows = new TubeRows();

  TubeRehearsal() {
    this(1);
  }

  TubeRehearsal(long seed) {
    var random = new SplittableRandom(seed);
    rows.reserve((DEPTH + 1) * ROWS);
    for (int row = 0; row < ROWS; row++) {
      for (float[] column : rows.across) {
        column[row] = random.nextFloat(-0.3f, 2);
      }
      rows.along[row] = random.nextFloat(-1, 9);
      rows.places[row] = row;
    }
    for (int axis = 0; axis < TubeRows.CROSS_AXES; axis++) {
      rows.centre[axis] = random.nextFloat(0.7f, 1);
    }
  }

  @Override
  public long applyAsLong(TubeLoops loops) {
    long checksum = loops.narrow(rows, ROWS, ROWS);
    for (int depth = 0, from = 0, to = ROWS; depth < DEPTH; depth++) {
      Arrays.fill(rows.half, 0.5f / (1 << depth));
      rows.low = depth / 3f;
      rows.binsPerRadius = 5 << depth;
      rows.bins = 40;
      int end = loops.narrow(rows, from, to);
      for (int at = to; at < end; at++) {
        checksum = 31 * (31 * checksum + rows.places[at]) + rows.spans[at - to];
      }
      from = to;
      to = end;
    }
    return checksum;
  }
}
