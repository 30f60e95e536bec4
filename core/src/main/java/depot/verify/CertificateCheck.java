package depot.verify;

import depot.bound.Certificate;
import depot.geometry.Points;
import depot.search.Siting;
import java.util.Arrays;
import java.util.Optional;

/// Decides whether every open ball of a certificate's radius, centred anywhere, holds less than one
/// k-th of its weight. Whether its rows are real drops is for the [Verifier].
public final class CertificateCheck {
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
            ? new CandidateBalls(certificate, among.candidates()).overload(allowed, threads)
            : weights.getMax() <= allowed && weights.getMin() > allowed / 2
                ? closePair(certificate)
                : new CentreSearch(certificate, allowed).run(threads);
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

  /// For witnesses, of which a ball may hold any one and no two. Two share an open ball exactly
  /// when they are less than twice its radius apart.
  private static Optional<Overload> closePair(Certificate certificate) {
    Points rows = certificate.rows();
    var ruler = new Ruler(rows.space());
    double[] vectors = ruler.vectors(rows);
    VantageTree.Search search =
        new VantageTree(vectors, 2 * ruler.chordError()).new Search(vectors);
    for (int row = 0; row < rows.size(); row++) {
      for (int other : search.nearest(row, row)) {
        if (!Faults.covers(ruler.distance(rows, row, rows, other), 2 * certificate.lowerBound())) {
          return Optional.of(
              new Overload(row, certificate.weights()[row] + certificate.weights()[other]));
        }
      }
    }
    return Optional.empty();
  }
}
