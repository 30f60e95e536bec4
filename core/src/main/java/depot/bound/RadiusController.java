package depot.bound;

/// Adjusts the radius towards the one at which the total weight just suffices.
///
/// Where drops fill an area or a volume, the total follows a power of the radius, and a Newton step
/// is right. But it may also jump, or hardly move because most sites serve outliers. So the step is
/// held within a trust region, which grows while the direction stays and halves when it turns, as
/// in Riedmiller's Rprop.
final class RadiusController {
  private static final double MAX_TRUST_REGION = 0.05;
  private static final double MIN_TRUST_REGION = 1e-6;

  /// After the first stage, a step is at most this times the logarithm of the ratio. The total
  /// responds with a lag, so longer steps overshoot, which pays only while a first guess is
  /// corrected.
  private static final double LATE_GAIN = 0.3;

  /// No step is shorter than this share of the trust region.
  private static final double MIN_STEP_SHARE = 1.0 / 16;

  private final BestCertificate best;

  /// At first that of Newton's method: the total weight falls at most with the radius to the power
  /// of the axes.
  private double gain;

  private double radius;
  private double trustRegion = 0.02;
  private double minTrustRegion;

  /// How far above the proved bound the radius may go, as a share of it.
  private double maxRise = Double.POSITIVE_INFINITY;

  private boolean rising = true;

  RadiusController(double radius, double inflation, int axes, BestCertificate best) {
    this.gain = 1.0 / axes;
    this.minTrustRegion = 0.02 / axes;
    this.best = best;
    this.radius = clamped(radius, inflation);
  }

  double radius() {
    return radius;
  }

  /// @param ratio of the total weight to the one wanted
  void update(double ratio, double inflation) {
    trustRegion =
        Math.clamp(
            trustRegion * (ratio > 1 == rising ? 1.4 : 0.5), minTrustRegion, MAX_TRUST_REGION);
    rising = ratio > 1;
    double newton = Math.abs(gain * StrictMath.log(ratio));
    double step = Math.clamp(newton, MIN_STEP_SHARE * trustRegion, trustRegion);
    radius = clamped(radius * StrictMath.exp(rising ? step : -step), inflation);
  }

  /// After many rows have been added at once, which support a longer radius.
  void widenTrustRegion() {
    trustRegion = MAX_TRUST_REGION / 2;
    rising = true;
  }

  /// After a stage that failed with time to spare: the next aims half as high, as in a bisection.
  void afterFailedStage(double inflation) {
    maxRise =
        Math.max(
            Math.min(maxRise, MAX_TRUST_REGION) / 4,
            (radius / inflation / best.minRadius() - 1) / 2);
    radius = clamped(radius, inflation);
  }

  /// After any other stage: allows finer steps, and a higher aim.
  void afterStage() {
    maxRise *= 2;
    gain = Math.min(gain, LATE_GAIN);
    minTrustRegion = Math.max(MIN_TRUST_REGION, 0.7 * minTrustRegion);
  }

  private double clamped(double wanted, double inflation) {
    double highest = Math.min(best.maxRadius(), best.minRadius() * (1 + maxRise));
    return inflation * Math.min(highest, Math.max(best.minRadius(), wanted / inflation));
  }
}
