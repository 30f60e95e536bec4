package depot.bound.raster;

/// The rows of one round, by number.
final class RowArrays {
  /// Moving the anchor farther than to the weights speeds convergence. At 1.8 it diverges.
  private static final float ANCHOR_RELAXATION = 1.1f;

  final Row[] rows;
  final double[] vectors;

  /// A ball farther than this from a row takes nothing from it.
  final double[] reachChords;

  /// Where a disc's kernel begins in the [KernelTables], or -1 for a drop.
  final int[] tables;

  /// The share of a row's weight that new sites must take. Fixed depots take the rest.
  final double[] worths;

  /// The weights from which the proximal step is taken.
  final float[] anchors;

  final float[] steps;

  /// anchor + step · (worth − cover), where a row's cover is the sum of its coefficients times the
  /// balls' dual values. The positive part is the row's current weight.
  ///
  /// Threads update these without locks. A lost update lasts until the next round, and no proof
  /// depends on it.
  final float[] trials;

  RowArrays(int count) {
    rows = new Row[count];
    vectors = new double[3 * count];
    reachChords = new double[count];
    tables = new int[count];
    worths = new double[count];
    anchors = new float[count];
    steps = new float[count];
    trials = new float[count];
  }

  void moveAnchors() {
    for (int row = 0; row < trials.length; row++) {
      float weight = (trials[row] + Math.abs(trials[row])) / 2;
      float move = ANCHOR_RELAXATION * (weight - anchors[row]);
      anchors[row] += move;
      trials[row] += move;
    }
  }

  /// The objective, at the anchors.
  double totalWorth() {
    double total = 0;
    for (int row = 0; row < anchors.length; row++) {
      total += anchors[row] * worths[row];
    }
    return total;
  }
}
