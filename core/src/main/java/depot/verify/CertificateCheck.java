package depot.verify;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Siting;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;

/// Decides whether every open ball of a certificate's radius, centred anywhere, holds less than one
/// k-th of its weight. Whether its rows are real drops is for the [Verifier].
public final class CertificateCheck {
  /// Below this bound, the error of the sphere's vectors may be what rejects a certificate.
  private static final double SMALL_BOUND_METRES = 1;

  /// Outweighs the rounding of a distance and of a projection.
  private static final double PROJECTION_MARGIN = 1e-10;

  private CertificateCheck() {}

  /// Why the certificate does not prove its bound for k sites; empty if it does.
  public static Optional<String> objection(Certificate certificate, int k, int threads) {
    return objection(certificate, k, Siting.ANYWHERE, threads);
  }

  /// The same for sites that may stand only where a siting says. For sites at drops, balls centred
  /// anywhere still count.
  public static Optional<String> objection(
      Certificate certificate, int k, Siting siting, int threads) {
    if (certificate.lowerBound() == 0) {
      return Optional.empty();
    }
    long total;
    try {
      total = Arrays.stream(certificate.weights()).reduce(0, Math::addExact);
    } catch (ArithmeticException e) {
      return Optional.of("the certificate's weights add up to more than " + Long.MAX_VALUE);
    }
    if (total == 0) {
      return Optional.of(
          "the certificate has no rows to prove the bound " + certificate.lowerBound());
    }
    long allowed = (total - 1) / k;
    var weights = Arrays.stream(certificate.weights()).summaryStatistics();
    Optional<Overload> overload =
        siting instanceof Siting.Among among
            ? new CandidateBallCheck(certificate, among.candidates()).overload(allowed, threads)
            : weights.getMax() <= allowed && weights.getMin() > allowed / 2
                ? closePair(certificate)
                : heavyBall(certificate, allowed, threads);
    return overload.map(ball ->
        "the bound %s is not proved: a ball of that radius by the certificate's row %s holds weight %s, which is not less than %s / %s"
            .formatted(
                certificate.lowerBound(),
                Verifier.text(certificate.rows(), ball.row()),
                ball.weight(),
                total,
                k));
  }

  /// A ball that holds too much, and one of the rows in it.
  record Overload(int row, long weight) {}

  private static Optional<Overload> heavyBall(Certificate certificate, long allowed, int threads) {
    Optional<Overload> overload = new HeavyBallSearch(certificate, allowed).run(threads);
    boolean small =
        certificate.rows().space() == Space.GEO && certificate.lowerBound() < SMALL_BOUND_METRES;
    return overload.isPresent() && small
        ? heavyBallInTangentPlanes(certificate, allowed)
        : overload;
  }

  /// A ball that holds too much holds some row, and all its rows are within a diameter of that one.
  /// Projecting them onto that row's tangent plane lengthens no distance, so a disc of the same
  /// radius holds them there. The plane's coordinates are accurate at any scale.
  private static Optional<Overload> heavyBallInTangentPlanes(
      Certificate certificate, long allowed) {
    Points rows = certificate.rows();
    double bound = certificate.lowerBound() * (1 + PROJECTION_MARGIN);
    var ruler = new ReferenceGeometry(Space.GEO);
    double[] vectors = ruler.vectors(rows);
    VantagePointTree.Search search =
        new VantagePointTree(vectors, 2 * ruler.chordError()).new Search(vectors);
    for (int row = 0; row < rows.size(); row++) {
      var projected = new Points.Builder(Space.EUCLIDEAN_2);
      LongStream.Builder weights = LongStream.builder();
      for (int other : search.within(row, 2 * bound)) {
        if (ruler.distance(rows, row, rows, other) <= 2 * bound) {
          double[] seen = ReferenceGeometry.direction(rows, row, rows, other);
          projected.add(
              Arrays.stream(seen).map(part -> part * ReferenceGeometry.EARTH_METRES).toArray(), 0);
          weights.add(certificate.weights()[other]);
        }
      }
      var local = new Certificate(projected.build(), weights.build().toArray(), bound);
      Optional<Overload> overload = new HeavyBallSearch(local, allowed).run(1);
      if (overload.isPresent()) {
        return Optional.of(new Overload(row, overload.get().weight()));
      }
    }
    return Optional.empty();
  }

  /// For witnesses, of which a ball may hold any one and no two. Two share an open ball exactly
  /// when they are less than twice its radius apart.
  private static Optional<Overload> closePair(Certificate certificate) {
    Points rows = certificate.rows();
    var ruler = new ReferenceGeometry(rows.space());
    double[] vectors = ruler.vectors(rows);
    VantagePointTree.Search search =
        new VantagePointTree(vectors, 2 * ruler.chordError()).new Search(vectors);
    for (int row = 0; row < rows.size(); row++) {
      for (int other : search.nearest(row, row)) {
        if (!VerificationErrors.covers(
            ruler.distance(rows, row, rows, other), 2 * certificate.lowerBound())) {
          return Optional.of(
              new Overload(row, certificate.weights()[row] + certificate.weights()[other]));
        }
      }
    }
    return Optional.empty();
  }
}
