package depot.workload;

import depot.geometry.Space;
import java.util.Arrays;
import java.util.SplittableRandom;

/// Replaces one drop in a thousand of the courier's by a bad geocode. Equal parts are at 0,0, have
/// lost the longitude's sign, lie anywhere in the country's box, and lie anywhere on the globe.
record BadGeocodes(DropDistribution clean) implements DropDistribution {
  private static final int DROPS_PER_BAD_ONE_OF_EACH_KIND = 4_000;

  @Override
  public Space space() {
    return clean.space();
  }

  @Override
  public long drops(int partition) {
    return clean.drops(partition);
  }

  @Override
  public void draw(
      int partition, long index, SplittableRandom random, double[] coordinates, int offset) {
    clean.draw(partition, index, random, coordinates, offset);
    switch (random.nextInt(DROPS_PER_BAD_ONE_OF_EACH_KIND)) {
      case 0 -> Arrays.fill(coordinates, offset, offset + 2, 0);
      case 1 -> coordinates[offset + 1] = Math.abs(coordinates[offset + 1]);
      case 2 -> put(random.nextDouble(24, 50), random.nextDouble(-125, -66), coordinates, offset);
      case 3 ->
          put(
              Math.toDegrees(StrictMath.asin(random.nextDouble(-1, 1))),
              random.nextDouble(-180, 180),
              coordinates,
              offset);
      default -> {}
    }
  }

  private static void put(double latitude, double longitude, double[] coordinates, int offset) {
    coordinates[offset] = Math.rint(latitude * 1e6) / 1e6;
    coordinates[offset + 1] = Math.rint(longitude * 1e6) / 1e6;
  }
}
