package depot.workload;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import java.util.SplittableRandom;

/// Drops that lie as courier-dense's do, of which those that are placed by population weigh 171. At
/// 667 million drops, that is the demand of the courier's 12 billion.
public final class WeightedCourier {
  private static final long TOWN_WEIGHT = 171 * Weights.UNIT;

  private final Workload dense;
  private final DropDistribution towns;
  private final DropDistribution scattered;
  private final long seed;

  /// @param dense a courier-dense workload, which gives the partitions and chunks their sizes
  public WeightedCourier(Workload dense, long seed) {
    long inTowns = dense.drops() / 10;
    this.dense = dense;
    this.seed = seed;
    towns = CourierDistribution.regional(new UsPlaces(1), inTowns, dense.partitions());
    scattered =
        CourierDistribution.regional(new UsPlaces(0), dense.drops() - inTowns, dense.partitions());
  }

  public Drops chunk(int partition, int chunk) {
    long drops = dense.drops(partition);
    int count = (int) Math.min(Workload.CHUNK_DROPS, drops - (long) chunk * Workload.CHUNK_DROPS);
    SplittableRandom random = RandomStreams.random(seed, partition, chunk);
    var coordinates = new double[2 * count];
    var weights = new long[count];
    for (int drop = 0; drop < count; drop++) {
      boolean inTown = random.nextLong(drops) < towns.drops(partition);
      (inTown ? towns : scattered).draw(partition, drop, random, coordinates, 2 * drop);
      weights[drop] = inTown ? TOWN_WEIGHT : Weights.UNIT;
    }
    return new Drops(new Points(Space.GEO, coordinates), null, weights);
  }
}
