package depot.solver.hull;

import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/// Calls each of the [CellLoops] on made-up cells, and returns a checksum of their results.
final class CellRehearsal implements ToLongFunction<CellLoops> {
  private static final int[] HALF_PLANES = {4, 9, 14, 16, 19, 35};
  private static final int POINTS = 240;

  private final HalfPlanes[] cells = new HalfPlanes[HALF_PLANES.length];
  private final PackedRim.View view = new PackedRim.View();
  private final float[] vectors = new float[3 * POINTS];
  private final int[] found = new int[POINTS];

  CellRehearsal() {
    this(1);
  }

  CellRehearsal(long seed) {
    var random = new SplittableRandom(seed);
    for (int cell = 0; cell < cells.length; cell++) {
      cells[cell] = new HalfPlanes();
      cells[cell].count = HALF_PLANES[cell];
      for (int plane = 0; plane < HALF_PLANES[cell]; plane++) {
        double angle = plane < 4 ? plane * Math.PI / 2 : random.nextDouble(Math.TAU);
        cells[cell].set(plane, StrictMath.cos(angle), StrictMath.sin(angle), 1 + plane / 20.0);
      }
    }
    for (int at = 0; at < vectors.length; at++) {
      vectors[at] = random.nextFloat(-2, 2);
    }
    view.eastX = 0.8f;
    view.eastY = 0.6f;
    view.northX = -0.36f;
    view.northY = 0.48f;
    view.northZ = 0.8f;
    view.anchorEast = random.nextFloat(-0.2f, 0.2f);
    view.anchorNorth = random.nextFloat(-0.2f, 0.2f);
    view.minSquared = 0.8f;
    view.maxSquared = 1.5f;
  }

  @Override
  public long applyAsLong(CellLoops loops) {
    long checksum = 0;
    for (int cell = 0; cell < cells.length; cell++) {
      HalfPlanes planes = cells[cell];
      planes.findEdges(loops, 0, 2);
      for (int edge = 0; edge < planes.edgeCount; edge++) {
        checksum = 31 * checksum + planes.edges[edge];
      }
      int size = loops.findInCell(vectors, 9 * cell * cell, view, planes, found);
      for (int point = 0; point < size; point++) {
        checksum = 31 * checksum + found[point];
      }
    }
    return checksum;
  }
}
