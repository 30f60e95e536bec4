package depot.verify;

import depot.geometry.Points;
import depot.plan.Certificate;
import depot.verify.CertificateCheck.HeavyBall;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/// Weighs the open ball of a certificate's radius around each of some given centres: candidate
/// sites, or drops. Safe for any number of threads.
final class CandidateBallCheck {
  private final Certificate certificate;
  private final WeightLimit limit;
  private final ReferenceGeometry ruler;
  private final double[] rows;
  private final VantagePointTree rowTree;
  private final VantagePointTree discTree;
  private final double chord;
  private final double discChord;

  CandidateBallCheck(Certificate certificate, ScaledDiscs discs, WeightLimit limit) {
    this.certificate = certificate;
    this.limit = limit;
    ruler = new ReferenceGeometry(certificate.rows().space());
    rows = ruler.vectors(certificate.rows());
    rowTree = new VantagePointTree(rows, 2 * ruler.chordError());
    discTree = new VantagePointTree(ruler.vectors(discs.centres()), 2 * ruler.chordError());
    chord = ruler.chord(certificate.lowerBound());
    discChord = ruler.chord(discs.maxSupportRadius());
  }

  /// The first ball that holds more than is allowed.
  Optional<HeavyBall> findHeavyBall(Points centres, int threads) {
    double[] vectors = ruler.vectors(centres);
    try (var pool = new ForkJoinPool(threads)) {
      return pool.submit(() ->
              IntStream.range(0, centres.size())
                  .parallel()
                  .mapToObj(centre -> weigh(centres, vectors, centre))
                  .filter(Optional::isPresent)
                  .findFirst())
          .join()
          .flatMap(ball -> ball);
    }
  }

  private Optional<HeavyBall> weigh(Points centres, double[] vectors, int centre) {
    long weight = 0;
    for (int row : rowTree.new Search(vectors).within(centre, chord)) {
      weight += holds(centres, vectors, centre, row) ? certificate.weights()[row] : 0;
    }
    int[] discs = discTree.new Search(vectors).within(centre, discChord);
    double[] vector =
        Arrays.copyOfRange(
            vectors, centre * ReferenceGeometry.STRIDE, (centre + 1) * ReferenceGeometry.STRIDE);
    return weight <= limit.near(vector, 0, discs).throughout()
        ? Optional.empty()
        : Optional.of(new HeavyBall("the centre " + Verifier.text(centres, centre), weight));
  }

  /// Only a row near the rim is worth measuring.
  private boolean holds(Points centres, double[] vectors, int centre, int row) {
    return Math.sqrt(ReferenceGeometry.squaredChord(vectors, centre, rows, row))
            < 0.999 * chord - ruler.chordError()
        || !VerificationErrors.covers(
            ruler.distance(centres, centre, certificate.rows(), row), certificate.lowerBound());
  }
}
