package depot.workload;

import depot.geometry.Space;
import java.util.SplittableRandom;

/// Drops that repeat at a fixed pool of addresses. No pool is stored: an address's number seeds its
/// place.
record AddressPool(DropDistribution addresses, long seed) implements DropDistribution {
  private static final int DROPS_PER_ADDRESS = 70;

  @Override
  public Space space() {
    return addresses.space();
  }

  @Override
  public long drops(int partition) {
    return addresses.drops(partition);
  }

  @Override
  public void draw(
      int partition, long index, SplittableRandom random, double[] coordinates, int offset) {
    long address = random.nextLong(1 + drops(partition) / DROPS_PER_ADDRESS);
    // Negative columns keep these streams apart from those of the chunks.
    addresses.draw(
        partition, address, RandomStreams.random(seed, partition, ~address), coordinates, offset);
  }
}
