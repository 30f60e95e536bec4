package depot.workload;

import depot.geometry.Points;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/// A day's small batches: 1 to 50 drops each, Zipf 1.1 over the partitions with the largest the
/// busiest, on an open-loop schedule. Any batch can be made again from its number.
public final class TrafficGenerator {
  private static final int MAX_BATCH_DROPS = 50;
  private static final double ZIPF_EXPONENT = 1.1;
  private static final double SHARE_SENT_TWICE = 0.05;

  /// One batch of the schedule.
  ///
  /// @param dueNanos when to send it, from the start of the traffic; never less than the last one's
  /// @param sentTwice whether to send it again, under the same id
  public record Batch(long dueNanos, int partition, String id, Points drops, boolean sentTwice) {}

  private final Workload workload;
  private final double nanosPerBatch;
  private final long seed;
  private final int[] partitionByRank;
  private final double[] weightUpToRank;

  /// @param workload gives the partitions, and where the drops of each fall
  /// @param seed also names the batches, so traffic of different seeds can go to one cluster
  public TrafficGenerator(Workload workload, double dropsPerSecond, long seed) {
    if (!(dropsPerSecond > 0)) {
      throw new IllegalArgumentException("drops a second must be positive, not " + dropsPerSecond);
    }
    this.workload = workload;
    this.seed = seed;
    nanosPerBatch = 1e9 * (1 + MAX_BATCH_DROPS) / 2 / dropsPerSecond;
    partitionByRank =
        IntStream.range(0, workload.partitions())
            .boxed()
            .sorted(Comparator.comparingLong(partition -> -workload.drops(partition)))
            .mapToInt(partition -> partition)
            .toArray();
    weightUpToRank = new double[partitionByRank.length];
    double weight = 0;
    for (int rank = 0; rank < weightUpToRank.length; rank++) {
      weight += StrictMath.pow(rank + 1, -ZIPF_EXPONENT);
      weightUpToRank[rank] = weight;
    }
  }

  /// @param number from 0, without end
  public Batch batch(long number) {
    var random = RandomStreams.random(seed, -2, number);
    double weight = random.nextDouble() * weightUpToRank[weightUpToRank.length - 1];
    int found = Arrays.binarySearch(weightUpToRank, weight);
    int partition = partitionByRank[found < 0 ? ~found : found];
    return new Batch(
        (long) ((number + random.nextDouble()) * nanosPerBatch),
        partition,
        "traffic-%x-%d".formatted(seed, number),
        workload.extraDrops(partition, 1 + random.nextInt(MAX_BATCH_DROPS), random),
        random.nextDouble() < SHARE_SENT_TWICE);
  }
}
