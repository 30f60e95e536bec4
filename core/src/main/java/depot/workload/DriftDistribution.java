package depot.workload;

import depot.geometry.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.TreeMap;

/// Points on a line that take a binary tree of farthest-first merges over 600 partitions to 21.96
/// times the optimum.
///
/// Partition 0 holds the first two links of a chain, and five pairs of decoys that are a little
/// wider than a link. Each level of the tree brings the next link, and farthest-first then gives up
/// the one before it. Lone points far to the left use up any sites beyond eleven.
final class DriftDistribution implements DropDistribution {
  static final int MIN_K = 11;

  private static final double LINK = 1_000;
  private static final double DECOY_WIDTH = 1_002;

  private final Map<Integer, List<Double>> pointsByPartition = new TreeMap<>();

  DriftDistribution(int partitions, int k) {
    if (k < MIN_K || k > 10_000_000) {
      throw new IllegalArgumentException("drift needs k from 11 to 10000000, not " + k);
    }
    add(0, 0);
    add(0, LINK);
    for (int pair = 1; pair <= 5; pair++) {
      add(0, -100_000.0 * pair);
      add(0, -100_000.0 * pair - DECOY_WIDTH);
    }
    for (int lone = 0; lone < k - MIN_K; lone++) {
      add(0, -1_000_000 - 5_000.0 * lone);
    }
    for (int link = 2; link <= 11; link++) {
      add((1 << (link - 2)) % partitions, LINK * link);
    }
  }

  private void add(int partition, double x) {
    pointsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(x);
  }

  @Override
  public Space space() {
    return Space.EUCLIDEAN_2;
  }

  @Override
  public long drops(int partition) {
    return pointsByPartition.getOrDefault(partition, List.of()).size();
  }

  @Override
  public OptionalDouble optimum() {
    return OptionalDouble.of(DECOY_WIDTH / 2);
  }

  /// Further drops repeat the origin, which leaves the optimum as it is.
  @Override
  public void draw(
      int partition, long index, SplittableRandom random, double[] coordinates, int offset) {
    List<Double> points = pointsByPartition.getOrDefault(partition, List.of());
    coordinates[offset] = index < points.size() ? points.get((int) index) : 0;
    coordinates[offset + 1] = 0;
  }
}
