package depot.bound.raster;

/// The settings of one round of the [RasterLp]. A stage first generates rows, and then converges on
/// those that it has, with ever smaller steps and an ever finer raster.
///
/// @param progress through generation, from 0 to 1
/// @param step the size of the proximal step, as a share of a row's weight
/// @param tolerance a ball is added if it holds more than 1 by this much
/// @param lines along a tile's side, of the raster that is scanned for such balls
/// @param nodes along a tile's side, at which the discs' kernels are summed
/// @param newBalls the most that a tile gains
public record Round(
    Effort effort,
    boolean generating,
    double progress,
    float step,
    float tolerance,
    int lines,
    int nodes,
    int newBalls) {

  /// What a stage can afford.
  ///
  /// @param proofLines along a tile's side, of the raster that proves the bound
  /// @param pricingShare of the full number of rows that pricing tries
  /// @param minDropWeight lighter drops are removed
  public record Effort(int proofLines, double pricingShare, double minDropWeight) {
    /// @param work as a multiple of the least that a stage needs
    public static Effort of(double work) {
      int lines = work < 3 ? 256 : work < 25 ? 512 : Raster.MAX_LINES;
      return new Effort(lines, work < 1.5 ? 0.35 : 1, 0.0007 * Math.clamp(20 / work, 0.4, 1));
    }

    /// Balls are widened by half of a raster cell's diagonal, in sides of a tile. So a ball centred
    /// anywhere lies inside one that is centred on the raster. The constant covers floats'
    /// rounding.
    float widening() {
      return (float) (Math.sqrt(0.5) / proofLines + 2e-5);
    }

    /// The share of the weight that convergence and the proof are expected to remove.
    public double expectedLoss(double meanOverload) {
      return 0.0004 + 0.75 / proofLines + 0.5 * meanOverload;
    }
  }

  public static Round generating(Effort effort, double progress) {
    int lines = progress < 0.5 ? 32 : Math.min(128, effort.proofLines / 4);
    return new Round(
        effort,
        true,
        progress,
        between(1.5, 0.9, progress),
        between(0.005, 0.002, progress),
        lines,
        8,
        effort.proofLines < Raster.MAX_LINES ? 16 : 12);
  }

  public static Round converging(Effort effort, double progress) {
    int lines = Integer.highestOneBit((int) between(100, 2 * effort.proofLines, progress - 0.01));
    return new Round(
        effort,
        false,
        1,
        between(0.8, 0.02, progress),
        between(0.002, 0.0002, progress),
        lines,
        16,
        24);
  }

  /// Geometric interpolation.
  static float between(double from, double to, double progress) {
    return (float) (from * StrictMath.pow(to / from, progress));
  }
}
