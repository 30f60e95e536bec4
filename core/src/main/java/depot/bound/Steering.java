package depot.bound;

/// Steers the radius towards the one at which the total weight just suffices.
///
/// Where drops fill an area or a volume, the total follows a power of the radius, and a Newton step
/// is right. But it may also jump, or hardly move because most sites serve outliers. So the step is
/// held within a *trust*, which grows while the direction stays and halves when it turns, as in
/// Riedmiller's Rprop.
final class Steering {
  private static final double MOST_TRUST = 0.05;
  private static final double FINEST_STEP = 1e-6;

  /// After the first stage, a step is at most this times the logarithm of the surplus. The total
  /// answers late, so longer ones overshoot, which pays only while a first guess is corrected.
  private static final double CALM_GAIN = 0.3;

  /// No step is shorter than this part of the trust.
  private static final double LEAST_STEP = 1.0 / 16;

  private final Ledger ledger;

  /// Newton's, at first: the total weight falls with the radius to the power of the axes, at most.
  private double gain;

  private double radius;
  private double trust = 0.02;
  private double leastTrust;

  /// How far above the proved bound the radius may go, as a part of it.
  private double ambition = Double.POSITIVE_INFINITY;

  private boolean rising = true;

  Steering(double radius, double inflation, int axes, Ledger ledger) {
    this.gain = 1.0 / axes;
    this.leastTrust = 0.02 / axes;
    this.ledger = ledger;
    this.radius = allowed(radius, inflation);
  }

  double radius() {
    return radius;
  }

  /// @param ratio of the total weight to the one wanted
  void steer(double ratio, double inflation) {
    trust = Math.clamp(trust * (ratio > 1 == rising ? 1.4 : 0.5), leastTrust, MOST_TRUST);
    rising = ratio > 1;
    double newton = Math.abs(gain * StrictMath.log(ratio));
    double step = Math.clamp(newton, LEAST_STEP * trust, trust);
    radius = allowed(radius * StrictMath.exp(rising ? step : -step), inflation);
  }

  /// After many rows have been added at once, which can bear a longer radius.
  void loosen() {
    trust = MOST_TRUST / 2;
    rising = true;
  }

  /// After a stage that failed with time to spare: the next aims half as high, as in a bisection.
  void retreat(double inflation) {
    ambition =
        Math.max(
            Math.min(ambition, MOST_TRUST) / 4, (radius / inflation / ledger.lowest() - 1) / 2);
    radius = allowed(radius, inflation);
  }

  /// After any other stage: allows finer steps, and a higher aim.
  void advance() {
    ambition *= 2;
    gain = Math.min(gain, CALM_GAIN);
    leastTrust = Math.max(FINEST_STEP, 0.7 * leastTrust);
  }

  private double allowed(double wanted, double inflation) {
    double highest = Math.min(ledger.highest(), ledger.lowest() * (1 + ambition));
    return inflation * Math.min(highest, Math.max(ledger.lowest(), wanted / inflation));
  }
}
