package depot.bound.raster;

import java.util.SplittableRandom;

/// What one thread needs to work on a tile.
final class TileWorker {
  /// A [Shard] seeds it anew for each task.
  final SplittableRandom random;

  final TileSolver solver;
  final Raster raster;
  final TileProof proof;

  /// For a `WorkClock`.
  long operations;

  TileWorker(RasterLp lp, SplittableRandom random) {
    this.random = random;
    raster = new Raster(lp.kernels, this);
    solver = new TileSolver(lp, this);
    proof = new TileProof(lp.kernels, this);
  }

  long takeOperations() {
    long taken = operations;
    operations = 0;
    return taken;
  }
}
