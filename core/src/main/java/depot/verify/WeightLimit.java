package depot.verify;

import depot.geometry.Space;
import depot.verify.lemma.RadialSpline;
import java.util.Arrays;
import java.util.stream.IntStream;

/// How much weight of a certificate's rows the ball around a centre may hold: just under W/k, less
/// the weight that the solid discs put on that centre.
///
/// The discs' weight is smooth, so Taylor's theorem bounds it near a point, by its value and
/// gradient there and a bound on its curvature. On the sphere it is taken as a function of the
/// centre's vector in space, where the chord between two centres is a straight line. No coordinates
/// are involved, and so the bound holds at the poles as anywhere.
final class WeightLimit {
  /// A certificate with discs must still hold with weights that are a millionth higher. One that
  /// fails by half of that is rejected, so that the search never has to decide a tie.
  private static final double REQUIRED_MARGIN = 5e-7;

  /// The limits near one point.
  ///
  /// @param discs those that may put weight there
  /// @param throughout no centre within the given radius of the point has a lower limit
  /// @param atPoint the certificate is false, or lacks its margin, if the ball there holds more
  record LocalLimit(int[] discs, long throughout, long atPoint) {}

  private final ScaledDiscs discs;
  private final ReferenceGeometry geometry;
  private final double[] centres;
  private final double vectorError;
  private final LocalLimit withoutDiscs;
  private final double limit;
  private final double[] supportChords;
  private final double[] maxWeights;
  private final double[] maxCurvatures;

  /// @param centres the vectors of the discs' centres
  /// @param vectorError a bound on the error of a chord between those and other vectors
  /// @param rowTotal the weight of the rows, exactly
  /// @param discTotal the weight of the discs, rounded down
  WeightLimit(
      ScaledDiscs discs,
      double[] centres,
      double vectorError,
      long rowTotal,
      double discTotal,
      int k) {
    this.discs = discs;
    this.centres = centres;
    this.vectorError = vectorError;
    geometry = new ReferenceGeometry(discs.centres().space());
    limit = (rowTotal + discTotal) / k * (1 - ReferenceGeometry.RELATIVE_ERROR);
    // Without discs, weights are integers and the limit is exact.
    long allowed = discs.count() == 0 ? Math.floorDiv(rowTotal - 1, k) : integerBelow(limit);
    withoutDiscs = new LocalLimit(new int[0], allowed, allowed);
    supportChords = new double[discs.count()];
    maxWeights = new double[discs.count()];
    maxCurvatures = new double[discs.count()];
    Arrays.setAll(supportChords, disc -> geometry.chord(discs.supportRadius(disc)));
    Arrays.setAll(maxWeights, disc -> discs.weight(disc) * discs.kernel(disc).max());
    Arrays.setAll(maxCurvatures, disc -> discs.weight(disc) * maxCurvature(disc));
  }

  int[] allDiscs() {
    return IntStream.range(0, discs.count()).toArray();
  }

  /// @param candidates all the discs that reach a centre in the region, or more
  LocalLimit near(CentreRegion region, int[] candidates) {
    return candidates.length == 0
        ? withoutDiscs
        : near(region.middle(), region.boundingRadius(), candidates);
  }

  /// @param candidates all the discs that reach a centre within `regionRadius` of the vector, or
  ///   more
  LocalLimit near(double[] vector, double regionRadius, int[] candidates) {
    if (candidates.length == 0) {
      return withoutDiscs;
    }
    double step = regionRadius + vectorError;
    var reaching = new int[candidates.length];
    int count = 0;
    double value = 0;
    double gradientX = 0;
    double gradientY = 0;
    double gradientZ = 0;
    double curvature = 0;
    double maxWeight = 0;
    for (int disc : candidates) {
      int at = disc * ReferenceGeometry.STRIDE;
      double x = vector[0] - centres[at];
      double y = vector[1] - centres[at + 1];
      double z = vector[2] - centres[at + 2];
      double chord = Math.sqrt(x * x + y * y + z * z);
      if (chord - step > supportChords[disc] * (1 + ReferenceGeometry.RELATIVE_ERROR)) {
        continue;
      }
      reaching[count++] = disc;
      curvature += maxCurvatures[disc];
      maxWeight += maxWeights[disc];
      if (chord < supportChords[disc]) {
        RadialSpline kernel = discs.kernel(disc);
        double t = geometry.arc(chord) / discs.scale(disc);
        value += discs.weight(disc) * kernel.at(t);
        double slope =
            discs.weight(disc) * kernel.slopeAt(t) * geometry.arcSlope(chord) / discs.scale(disc);
        double perUnit = chord == 0 ? 0 : slope / chord;
        gradientX += perUnit * x;
        gradientY += perUnit * y;
        gradientZ += perUnit * z;
      }
    }
    double gradient =
        Math.sqrt(gradientX * gradientX + gradientY * gradientY + gradientZ * gradientZ);
    double upper =
        Math.min(maxWeight, value + gradient * step + curvature * step * step / 2)
            + maxWeight * (ScaledDiscs.KERNEL_ERROR + count * Math.ulp(1.0));
    return new LocalLimit(
        count == candidates.length ? candidates : Arrays.copyOf(reaching, count),
        integerBelow(limit - upper),
        integerBelow(limit * (1 - REQUIRED_MARGIN) - value));
  }

  /// A bound on the second derivative of φ(s) = K(arc(s)/ρ) along any straight line, where s is the
  /// chord to the disc's centre. The Hessian's eigenvalues are φ″ = (K″·arc′² + K′·arc″·ρ)/ρ², and
  /// φ′/s = (K′/t)(arc/s)·arc′/ρ² with arc/s ≤ arc′. Both arc′ and arc″ rise with s.
  private double maxCurvature(int disc) {
    RadialSpline kernel = discs.kernel(disc);
    double scale = discs.scale(disc);
    double chord = supportChords[disc];
    double slope = geometry.arcSlope(chord);
    double bend =
        geometry.space() == Space.GEO
            ? chord
                * Math.pow(slope, 3)
                / (4
                    * ReferenceGeometry.EARTH_RADIUS_METRES
                    * ReferenceGeometry.EARTH_RADIUS_METRES)
            : 0;
    return (kernel.maxCurvature(0, kernel.end()) * slope * slope
            + kernel.maxSlope(0, kernel.end()) * bend * scale)
        / (scale * scale);
  }

  /// The greatest integer that is less than the value, or −1 if none is left.
  private static long integerBelow(double value) {
    return value > 0 ? (long) Math.ceil(value) - 1 : -1;
  }
}
