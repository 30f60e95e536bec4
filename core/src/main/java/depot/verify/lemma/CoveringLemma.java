package depot.verify.lemma;

import java.util.Optional;

/// Proves the covering lemma for a kernel: if closed unit balls cover the closed disc of radius R
/// about the origin, then K(|c|) sums to at least 1 over their centres.
///
/// It is a discharging argument, whose steps are numbered as in `design/proofs.md`. The centres and
/// a surrounding ring of points are triangulated (1, 2). Each triangle gets a charge Z, and the
/// charges add up to Σ g − V, for a constant V (3). No charge is negative (4), and V·K ≥ g (5).
/// Steps 1 to 3 are proved by hand, given the inequalities on the ring that are checked here.
public final class CoveringLemma {
  /// Every double of the proof comes from a few hundred operations on numbers below 10, and is
  /// within a tenth of this of the real value.
  static final double TOLERANCE = 1e-9;

  /// Step 5 is checked at distances this far apart, with a Lipschitz margin for those between.
  private static final double SAMPLE_STEP = 1e-6;

  private CoveringLemma() {}

  /// Why the table does not prove the lemma; empty if it does. It takes minutes of processor time.
  public static Optional<String> objection(KernelTable table, int threads) {
    return objectionWithoutTriangles(table).or(() -> TriangleCharges.objection(table, threads));
  }

  /// All but step 4, which is the only costly one.
  static Optional<String> objectionWithoutTriangles(KernelTable table) {
    double size = table.kernel().size();
    double apothem = table.ringRadius * Math.cos(Math.PI / table.ringSides);
    double halfSide = table.ringRadius * Math.sin(Math.PI / table.ringSides);
    // Unit balls at the ring's corners cover all that is within this of its apothem.
    double depth = Math.sqrt(1 - halfSide * halfSide);
    if (!(halfSide < 0.9
        && apothem - depth + TOLERANCE <= size
        && size <= table.clampRadius
        && table.clampRadius + TOLERANCE <= apothem + depth - 1)) {
      return Optional.of("the ring does not fit the disc (steps 1 and 2)");
    }
    double ringCharge =
        table.ringSides * table.edgeFunction.at(apothem, 0, halfSide)
            - (table.ringSides - 2) / 2.0 * table.vertexFunction.at(table.ringRadius)
            - 100 * TOLERANCE;
    if (!(ringCharge > 0.5 && ringCharge < 2)) {
      return Optional.of("V is %s, which is out of range (step 3)".formatted(ringCharge));
    }
    return objectionToKernel(table, ringCharge);
  }

  /// K ≥ 0 everywhere, and V·K(d) ≥ g(min(d, C)) up to R + 1.
  private static Optional<String> objectionToKernel(KernelTable table, double ringCharge) {
    if (table.kernel().coefficients().stream().anyMatch(coefficient -> coefficient < 0)) {
      return Optional.of("K has a negative coefficient (step 5)");
    }
    RadialSpline kernel = RadialSpline.of(table.kernel());
    double end = table.kernel().size() + 1;
    double slope =
        ringCharge * kernel.maxSlope(0, end + 1) + table.vertexFunction.maxSlope(0, end + 1);
    for (int sample = 0; sample * SAMPLE_STEP <= end + SAMPLE_STEP; sample++) {
      double distance = sample * SAMPLE_STEP;
      double margin =
          ringCharge * kernel.at(distance)
              - table.vertexFunction.at(Math.min(distance, table.clampRadius));
      if (!(margin >= slope * SAMPLE_STEP + TOLERANCE)) {
        return Optional.of("V·K is below g near the distance %s (step 5)".formatted(distance));
      }
    }
    return Optional.empty();
  }
}
