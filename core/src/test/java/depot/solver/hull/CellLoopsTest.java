package depot.solver.hull;

import static org.assertj.core.api.Assertions.assertThat;

import depot.search.VectorSwitch;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CellLoopsTest {
  @Test
  void theVectorLoopsGiveTheSameResultsAsThePlainOnes() {
    assertThat(VectorSwitch.isAvailable()).isTrue();
    for (long seed = 0; seed < 200; seed++) {
      assertThat(new CellRehearsal(seed).applyAsLong(VectorCellLoops.create()))
          .as("seed %d", seed)
          .isEqualTo(new CellRehearsal(seed).applyAsLong(new CellLoops()));
    }
  }

  @Test
  @Timeout(120)
  void theVectorLoopsTakeOver() throws InterruptedException {
    while (CellLoops.FASTEST.get().getClass() == CellLoops.class) {
      Thread.sleep(10);
    }
    assertThat(CellLoops.FASTEST.get()).isInstanceOf(VectorCellLoops.class);
  }

  /// The neighbours stand on a square lattice, or within a hair of it, and some twice. So many
  /// bisectors are parallel, and three or more meet at a vertex.
  @Test
  void theEdgesThatAreFoundHoldNoPointThatAnotherHalfPlaneExcludes() {
    for (long seed = 0; seed < 3_000; seed++) {
      var random = new SplittableRandom(seed);
      HalfPlanes planes = degenerateCell(random);
      int nearest =
          IntStream.range(0, planes.count)
              .reduce(0, (a, b) -> planes.gaps[b] < planes.gaps[a] ? b : a);

      planes.findEdges(new CellLoops(), nearest, 4);

      for (int probe = 0; probe < 200; probe++) {
        float x = random.nextFloat(-3, 3);
        float y = random.nextFloat(-3, 3);
        if (IntStream.range(0, planes.edgeCount)
            .allMatch(n -> planes.holds(planes.edges[n], x, y))) {
          assertThat(IntStream.range(0, planes.count))
              .as("seed %d", seed)
              .allMatch(plane -> planes.holds(plane, 0.998f * x, 0.998f * y));
        }
      }
    }
  }

  private static HalfPlanes degenerateCell(SplittableRandom random) {
    var planes = new HalfPlanes();
    for (; planes.count < 4; planes.count++) {
      double angle = planes.count * Math.PI / 2;
      planes.set(planes.count, Math.cos(angle), Math.sin(angle), 2);
    }
    double hair = Math.pow(10, -random.nextInt(2, 10));
    for (int left = random.nextInt(32); left > 0; left--) {
      double x = random.nextInt(-2, 3) + hair * random.nextGaussian();
      double y = random.nextInt(-2, 3) + hair * random.nextGaussian();
      double spacing = Math.hypot(x, y);
      if (spacing > 0.5) {
        planes.set(planes.count++, x / spacing, y / spacing, spacing / 2);
      }
    }
    return planes;
  }
}
