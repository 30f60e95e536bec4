package depot.verify;

import depot.geometry.Points;
import depot.plan.Certificate;
import depot.verify.CertificateCheck.OverweightBall;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/// Checks a certificate's weight limit for the open balls at a finite set of centres: candidate
/// sites, or drops. [AllCentresBallCheck] does so for centres anywhere. Thread-safe.
final class CandidateBallCheck {
  private final Certificate certificate;
  private final WeightLimit limit;
  private final ReferenceGeometry geometry;
  private final double[] rows;
  private final VantagePointTree rowTree;
  private final VantagePointTree discTree;
  private final double boundChord;
  private final double maxSupportChord;

  CandidateBallCheck(Certificate certificate, ScaledDiscs discs, WeightLimit limit) {
    this.certificate = certificate;
    this.limit = limit;
    geometry = new ReferenceGeometry(certificate.rows().space());
    rows = geometry.vectors(certificate.rows());
    rowTree = new VantagePointTree(rows, 2 * geometry.chordError());
    discTree = new VantagePointTree(geometry.vectors(discs.centres()), 2 * geometry.chordError());
    boundChord = geometry.chord(certificate.lowerBound());
    maxSupportChord = geometry.chord(discs.maxSupportRadius());
  }

  /// The first ball that holds more than is allowed.
  Optional<OverweightBall> findOverweightBall(Points centres, int threads) {
    double[] vectors = geometry.vectors(centres);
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

  private Optional<OverweightBall> weigh(Points centres, double[] vectors, int centre) {
    long weight = 0;
    for (int row : rowTree.new Search(vectors).within(centre, boundChord)) {
      weight += containsRow(centres, vectors, centre, row) ? certificate.weights()[row] : 0;
    }
    int[] discs = discTree.new Search(vectors).within(centre, maxSupportChord);
    double[] vector =
        Arrays.copyOfRange(
            vectors, centre * ReferenceGeometry.STRIDE, (centre + 1) * ReferenceGeometry.STRIDE);
    return weight <= limit.near(vector, 0, discs).throughout()
        ? Optional.empty()
        : Optional.of(new OverweightBall("the centre " + Verifier.text(centres, centre), weight));
  }

  /// The exact distance is computed only for a row near the ball's boundary.
  private boolean containsRow(Points centres, double[] vectors, int centre, int row) {
    return Math.sqrt(ReferenceGeometry.squaredChord(vectors, centre, rows, row))
            < 0.999 * boundChord - geometry.chordError()
        || !VerificationErrors.isAtLeast(
            geometry.distance(centres, centre, certificate.rows(), row), certificate.lowerBound());
  }
}
