package depot.bound.raster;

import depot.geometry.Space;
import depot.spatial.Slack;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiConsumer;

/// The steps of a round that need only some tiles and the rows that reach them. A [RasterLp] takes
/// them on all tiles, and a [Shard] on a part of them.
abstract class TiledLp {
  /// Twice the margin that a certificate with discs must leave, on weights and on distances.
  static final double MARGIN = 1 + 2 * Slack.CHECKABLE;

  /// What a sweep visits.
  enum Sweep {
    ALL_BALLS,
    /// Only the balls that are full or in the cover.
    ACTIVE_BALLS,
    /// All balls, and a raster on which new ones are sought.
    SCAN
  }

  final LpScale scale;
  final Space space;
  final double side;
  final KernelTables kernels;
  final List<TileWorker> workers = new ArrayList<>();
  double bound;
  Round round = Round.generating(Round.Effort.of(1), 0);
  RowArrays rows = new RowArrays(0);

  /// The sum and number of the excesses of the balls that the last scan added.
  double overloadSum;

  int overloadCount;

  /// The rows that the tiles' lists of near rows refer to.
  private RowArrays listedRows = rows;

  TiledLp(LpScale scale, KernelTables kernels) {
    this.scale = scale;
    this.space = scale.space();
    this.side = scale.side();
    this.kernels = kernels;
  }

  abstract void forEachTile(BiConsumer<TileWorker, Tile> task);

  Round round() {
    return round;
  }

  RowArrays rows() {
    return rows;
  }

  double reachChord(int size, double hole) {
    return kernels.reachChord(size, KernelTables.scale(space, size, bound + hole));
  }

  double dropChord() {
    return space.toChord(MARGIN * bound);
  }

  /// A row loads no ball of a tile whose middle is farther from it than this.
  double maxChordToMiddle(int row) {
    return rows.reachChords[row] + (TileSet.DIAGONAL_SIDES / 2 + 0.01) * side;
  }

  /// Enters a row's place, reach and weight in the arrays.
  void place(Row row, int number, double dropChord) {
    rows.rows[number] = row;
    System.arraycopy(row.vector, 0, rows.vectors, 3 * number, 3);
    rows.reachChords[number] = row.isDrop() ? dropChord : reachChord(row.size, row.hole);
    rows.tables[number] = row.isDrop() ? -1 : KernelTables.offset(row.size);
    rows.anchors[number] = row.weight;
  }

  /// Lists the rows that reach each tile, and takes the balls' cover from their trial values.
  void build() {
    forEachTile((worker, tile) -> worker.solver.build(tile));
    listedRows = rows;
  }

  /// The caller then moves the anchors.
  void sweep(Sweep sweep) {
    if (sweep == Sweep.SCAN) {
      for (TileWorker worker : workers) {
        worker.solver.overloadSum = 0;
        worker.solver.overloadCount = 0;
      }
      forEachTile((worker, tile) -> worker.solver.sweepAndAddBalls(tile));
      overloadSum = workers.stream().mapToDouble(worker -> worker.solver.overloadSum).sum();
      overloadCount = workers.stream().mapToInt(worker -> worker.solver.overloadCount).sum();
    } else {
      float ignoreBelow = sweep == Sweep.ALL_BALLS ? -1 : 1 - round.tolerance();
      forEachTile((worker, tile) -> worker.solver.sweep(tile, ignoreBelow));
    }
  }

  /// Lowers the anchors until no ball that is centred in these tiles is too heavy.
  void makeFeasible() {
    if (listedRows != rows) {
      build();
    }
    // A weight that is not a number becomes 0.
    var proved = new AtomicIntegerArray(rows.anchors.length);
    for (int row = 0; row < rows.anchors.length; row++) {
      proved.set(
          row, rows.anchors[row] > 0 ? Float.floatToIntBits(Math.min(rows.anchors[row], 8)) : 0);
    }
    int lines = round.effort().proofLines();
    forEachTile((worker, tile) -> worker.proof.prove(tile, lines, proved));
    for (int row = 0; row < rows.anchors.length; row++) {
      rows.anchors[row] = Float.intBitsToFloat(proved.get(row));
    }
  }
}
