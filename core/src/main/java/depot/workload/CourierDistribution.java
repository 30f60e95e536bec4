package depot.workload;

import static depot.workload.UsPlaces.REGIONS;

import depot.geometry.Space;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// A courier's drops: most near towns, by population, and a few scattered round every place alike.
/// Partition p draws from the interval `[from[p], to[p])` of the [UsPlaces].
record CourierDistribution(UsPlaces places, double[] from, double[] to, long[] dropsByPartition)
    implements DropDistribution {
  static final UsPlaces USUAL = new UsPlaces(0.95);

  /// The scattered drops decide the factor, and 667 million of these hold as many of them as 12
  /// billion of the usual ones.
  static final UsPlaces DENSE = new UsPlaces(0.1);

  /// Each partition is a run of regions or, past 600 partitions, a part of one. Its number of drops
  /// is its expected share, rounded so that the total is exact.
  static CourierDistribution regional(UsPlaces places, long drops, int partitions) {
    double[] cuts =
        partitions <= REGIONS ? joinRegions(places, partitions) : splitRegions(places, partitions);
    var counts = new long[partitions];
    Arrays.setAll(counts, p -> Math.round(cuts[p + 1] * drops) - Math.round(cuts[p] * drops));
    return new CourierDistribution(
        places,
        Arrays.copyOf(cuts, partitions),
        Arrays.copyOfRange(cuts, 1, partitions + 1),
        counts);
  }

  /// Each partition spans the country.
  static CourierDistribution mixed(RoundRobinSplit split) {
    var ends = new double[split.partitions()];
    Arrays.fill(ends, 1);
    long[] counts = IntStream.range(0, split.partitions()).mapToLong(split::drops).toArray();
    return new CourierDistribution(USUAL, new double[split.partitions()], ends, counts);
  }

  @Override
  public Space space() {
    return Space.GEO;
  }

  @Override
  public long drops(int partition) {
    return dropsByPartition[partition];
  }

  @Override
  public void draw(
      int partition, long index, SplittableRandom random, double[] coordinates, int offset) {
    double position = from[partition] + random.nextDouble() * (to[partition] - from[partition]);
    places.draw(position, random, coordinates, offset);
  }

  /// Region r goes to partition r · P / 600.
  private static double[] joinRegions(UsPlaces places, int partitions) {
    return IntStream.rangeClosed(0, partitions)
        .mapToDouble(p -> places.regionStart(Math.ceilDiv(p * REGIONS, partitions)))
        .toArray();
  }

  /// Each further partition goes to the region whose parts are then the largest.
  private static double[] splitRegions(UsPlaces places, int partitions) {
    var parts = new int[REGIONS];
    Arrays.fill(parts, 1);
    var largestFirst =
        new PriorityQueue<>(
            Comparator.<Integer>comparingDouble(region -> -share(places, region) / parts[region])
                .thenComparingInt(region -> region));
    IntStream.range(0, REGIONS).forEach(largestFirst::add);
    for (int made = REGIONS; made < partitions; made++) {
      int region = largestFirst.remove();
      parts[region]++;
      largestFirst.add(region);
    }
    var cuts = new double[partitions + 1];
    int partition = 0;
    for (int region = 0; region < REGIONS; region++) {
      for (int part = 0; part < parts[region]; part++) {
        cuts[partition++] =
            places.regionStart(region) + share(places, region) * part / parts[region];
      }
    }
    cuts[partitions] = 1;
    return cuts;
  }

  private static double share(UsPlaces places, int region) {
    return places.regionStart(region + 1) - places.regionStart(region);
  }
}
