package depot.cut;

import static org.assertj.core.api.Assertions.assertThat;

import depot.coreset.Net;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import org.junit.jupiter.api.Test;

class NetCacheSizeTest {
  private static final long HEAP_BYTES = 16 << 20;

  /// As for drops whose cells hardly multiply from level to level.
  @Test
  void netsOfManyLevelsTakeASixteenthOfTheHeap() {
    var cache = new NetCache(HEAP_BYTES);
    var points = new Points(Space.EUCLIDEAN_4, new double[4 * 10_000]);
    for (int level = 1; level <= 100; level++) {
      cache.put(
          new NetCache.CachedNet(new Net(level, points, false), Coverage.NONE, new int[0], 0));
    }
    assertThat(cache.cells() * 4 * Double.BYTES).isBetween(1L, HEAP_BYTES / 16);
  }
}
