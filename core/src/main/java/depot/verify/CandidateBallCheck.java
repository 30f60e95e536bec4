package depot.verify;

import depot.geometry.Points;
import depot.plan.Certificate;
import depot.verify.CertificateCheck.Overload;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/// Weighs the open ball of a certificate's radius around each candidate site.
final class CandidateBallCheck {
  private final Certificate certificate;
  private final Points candidates;
  private final ReferenceGeometry ruler;
  private final double[] rows;
  private final double[] centres;
  private final VantagePointTree tree;
  private final double chord;

  CandidateBallCheck(Certificate certificate, Points candidates) {
    this.certificate = certificate;
    this.candidates = candidates;
    ruler = new ReferenceGeometry(candidates.space());
    rows = ruler.vectors(certificate.rows());
    centres = ruler.vectors(candidates);
    tree = new VantagePointTree(rows, 2 * ruler.chordError());
    chord = ruler.chord(certificate.lowerBound());
  }

  /// The first ball that holds more than is allowed.
  Optional<Overload> overload(long allowed, int threads) {
    try (var pool = new ForkJoinPool(threads)) {
      return pool.submit(() ->
              IntStream.range(0, candidates.size())
                  .parallel()
                  .mapToObj(this::weigh)
                  .filter(ball -> ball.weight() > allowed)
                  .findFirst())
          .join();
    }
  }

  private Overload weigh(int candidate) {
    long weight = 0;
    int held = -1;
    for (int row : tree.new Search(centres).within(candidate, chord)) {
      if (holds(candidate, row)) {
        weight += certificate.weights()[row];
        held = row;
      }
    }
    return new Overload(held, weight);
  }

  /// Only a row near the rim is worth measuring.
  private boolean holds(int candidate, int row) {
    return Math.sqrt(ReferenceGeometry.squaredChord(centres, candidate, rows, row))
            < 0.999 * chord - ruler.chordError()
        || !VerificationErrors.covers(
            ruler.distance(candidates, candidate, certificate.rows(), row),
            certificate.lowerBound());
  }
}
