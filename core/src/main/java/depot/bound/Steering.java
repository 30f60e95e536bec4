package depot.bound;

/// Steers the radius towards the one at which the total weight just suffices.
///
/// Where drops fill an area or a volume, the total follows a power of the radius, and a damped
/// Newton step is right. But it may also jump, or hardly move because most sites serve outliers. So
/// the step is held within a *trust*, which grows while the direction stays and halves when it
/// turns, as in Riedmiller's Rprop.
final class Steering {
  private static final double MOST_TRUST = 0.05;
  private static final double DAMPING = T.p("gain", 0.4);

  /// No step is shorter than this part of the trust.
  private static final double LEAST_STEP = 1 / T.p("ls", 16);

  private final int dimension;
  private final Ledger ledger;
  private double radius;
  private double trust = 0.005;
  private double leastTrust = 0.004;
  private boolean rising = true;

  Steering(int dimension, double radius, Ledger ledger) {
    this.dimension = dimension;
    this.ledger = ledger;
    this.radius = Math.min(radius, ledger.highest());
  }

  double radius() {
    return radius;
  }

  /// @param ratio of the total weight to the one wanted
  void steer(double ratio) {
    trust = Math.clamp(trust * (ratio > 1 == rising ? 1.4 : 0.5), leastTrust, MOST_TRUST);
    rising = ratio > 1;
    double newton = Math.abs(DAMPING * Math.log(ratio) / dimension);
    double step = Math.clamp(newton, LEAST_STEP * trust, trust);
    radius =
        Math.min(
            ledger.highest(), Math.max(ledger.lowest(), radius * Math.exp(rising ? step : -step)));
  }

  /// Allows finer steps from now on.
  void refine() {
    leastTrust = Math.max(1e-7, 0.7 * leastTrust);
  }
}
