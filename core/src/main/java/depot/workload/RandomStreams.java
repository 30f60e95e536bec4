package depot.workload;

import java.util.SplittableRandom;

/// Independent random streams, each identified by a seed, a row and a column.
final class RandomStreams {
  private RandomStreams() {}

  static SplittableRandom random(long seed, long row, long column) {
    return new SplittableRandom(scramble(scramble(scramble(seed) + row) + column));
  }

  private static long scramble(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
