package depot.bound.boxes;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.RowBoxes;
import depot.search.Bound;
import depot.search.BoxSource;
import depot.spatial.CellBoxes;
import depot.spatial.ZOrder;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Optional;

/// A certificate of boxes that another search has proved for k sites.
///
/// @param maxUncovered it holds while no more weight than this may be left out
public record ProvedBoxes(Certificate certificate, int k, long maxUncovered) implements Bound {
  /// A verifier of boxes only bisects the centres, so it needs this share of the radius as room.
  private static final double RADIUS_MARGIN = 2e-4;

  /// Makes a box of each row of a plain certificate for `k + spare` sites. No row outweighs a ball,
  /// so leaving out `spare` rows costs no more than those further sites did.
  ///
  /// @param uncovered what may be left out. If nothing may, the rows are not weighed
  public static Optional<ProvedBoxes> ofDrops(
      Certificate plain, int k, int spare, long uncovered, BoxSource source) {
    Space space = plain.rows().space();
    var byPlace = new LinkedHashMap<Points, Long>();
    for (int row : ZOrder.of(plain.rows())) {
      byPlace.merge(plain.rows().select(row), plain.weights()[row], Long::sum);
    }
    var places = new Points.Builder(space);
    byPlace.keySet().forEach(places::addAll);
    Points rows = places.build();
    long[] weights = byPlace.values().stream().mapToLong(weight -> weight).toArray();
    long fullBall = (Arrays.stream(weights).sum() - 1) / (k + spare);
    double lastBit = Arrays.stream(rows.coordinates()).map(Math::ulp).max().orElse(0);
    double chord =
        space.toChord(plain.lowerBound()) * (1 - RADIUS_MARGIN)
            - 40 * (space.embeddingError() + lastBit);
    CellBoxes boxes = CellBoxes.between(rows, rows);
    // Rows a few last bits apart leave no such room. They are verified as drops.
    boolean asDrops = chord <= 0;
    if (plain.lowerBound() == 0
        || !CellBoxes.areInOrder(boxes.corners())
        // A row that no candidate reaches can have any weight.
        || (spare > 0 && Arrays.stream(weights).anyMatch(weight -> weight > fullBall))) {
      return Optional.empty();
    }
    long[] demands =
        uncovered == 0
            ? Arrays.stream(weights).map(_ -> 1).toArray()
            : source.recount(boxes).weights();
    long lightest = Arrays.stream(demands).min().orElseThrow();
    long divisor =
        Arrays.stream(demands)
            .mapToObj(BigInteger::valueOf)
            .reduce(BigInteger.ZERO, BigInteger::gcd)
            .longValue();
    return Optional.of(
        new ProvedBoxes(
            Certificate.ofBoxes(
                rows,
                weights,
                asDrops ? plain.lowerBound() : space.toDistance(chord),
                new RowBoxes(rows, demands)),
            k,
            Math.max(lightest, spare * lightest + divisor) - 1));
  }

  @Override
  public double radius() {
    return certificate.lowerBound();
  }

  @Override
  public double sitesAllowing(long uncovered) {
    return uncovered <= maxUncovered ? k + 1 : 0;
  }
}
