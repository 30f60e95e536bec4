package depot.bound.raster;

import static org.assertj.core.api.Assertions.assertThat;

import depot.search.VectorSwitch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TileLoopsTest {
  @Test
  void theVectorLoopsGiveTheSameBitsAsThePlainOnes() {
    assertThat(VectorSwitch.isAvailable()).isTrue();
    for (long seed = 0; seed < 200; seed++) {
      assertThat(new TileRehearsal(seed).applyAsLong(VectorTileLoops.create()))
          .as("seed %d", seed)
          .isEqualTo(new TileRehearsal(seed).applyAsLong(new TileLoops()));
    }
  }

  /// They take over only once C2 has removed every box.
  @Test
  @Timeout(120)
  void theVectorLoopsTakeOver() throws InterruptedException {
    while (TileLoops.FASTEST.get().getClass() == TileLoops.class) {
      Thread.sleep(10);
    }
    assertThat(TileLoops.FASTEST.get()).isInstanceOf(VectorTileLoops.class);
  }
}
