package depot.verify;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Siting;
import depot.verify.ScaledDiscs.InvalidDiscException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// Decides whether a certificate proves its bound for k new sites: whether the ball at every
/// allowed centre holds less than one k-th of the total weight, and drops fill its discs. The
/// [Verifier] checks that its rows are real drops.
///
/// Give it all the covered drops, in any order and from any number of threads, and then ask for its
/// [#objections].
public final class CertificateCheck {
  /// A ball whose weight is over the limit.
  ///
  /// @param near the row or disc that shows where it is
  /// @param weight the total weight of the rows in it
  record OverweightBall(String near, long weight) {}

  /// Below this bound, the error of the sphere's vectors may be what rejects a certificate.
  private static final double SMALL_BOUND_METRES = 1;

  /// Exceeds the relative rounding error of a distance and of a projection.
  private static final double PROJECTION_MARGIN = 1e-10;

  private final Certificate certificate;
  private final int k;
  private final Siting siting;
  private final @Nullable Points fixed;

  /// Why the certificate cannot be checked at all. Otherwise the fields below are set.
  private @Nullable String malformedReason;

  private long rowTotal;
  private double discTotal;
  private @Nullable ScaledDiscs discs;
  private @Nullable DiscSolidityCheck solidity;
  private @Nullable CandidateBallCheck ballsAtDrops;
  private volatile @Nullable String overweightBallAtDrop;

  /// @param siting for sites at drops, balls centred anywhere still count unless the certificate
  ///   says otherwise
  public CertificateCheck(Certificate certificate, int k, Siting siting, @Nullable Points fixed) {
    this(certificate, k, siting, fixed, Long.MAX_VALUE);
  }

  /// @param maxDiscBytes for the drops that have yet to fill a disc
  CertificateCheck(
      Certificate certificate, int k, Siting siting, @Nullable Points fixed, long maxDiscBytes) {
    this.certificate = certificate;
    this.k = k;
    this.siting = siting;
    this.fixed = fixed;
    if (certificate.lowerBound() > 0) {
      try {
        malformedReason = prepare(maxDiscBytes);
      } catch (InvalidDiscException e) {
        malformedReason = e.getMessage();
      }
    }
  }

  /// Why a certificate of drops alone does not prove its bound for k sites; empty if it does.
  public static Optional<String> objection(Certificate certificate, int k, int threads) {
    return new CertificateCheck(certificate, k, Siting.ANYWHERE, null)
        .objections(threads).stream().findFirst();
  }

  /// Takes some of the drops in the plan's coverage and scope.
  public void accept(Points drops) {
    acceptAsCentres(drops);
    acceptForDiscs(OrderedDrops.of(Drops.of(drops)));
  }

  /// Why the certificate does not prove its bound; empty if it does.
  public List<String> objections(int threads) {
    if (discs == null || malformedReason != null) {
      return malformedReason == null ? List.of() : List.of(notProved(malformedReason));
    }
    var objections = new ArrayList<String>();
    if (fixed != null) {
      rowNearFixedDepot(fixed).ifPresent(objections::add);
    }
    if (solidity != null) {
      solidity.objection().ifPresent(objections::add);
    }
    if (overweightBallAtDrop != null) {
      objections.add(overweightBallAtDrop);
    } else if (k > 0 && ballsAtDrops == null) {
      findOverweightBall(discs, threads).map(this::describe).ifPresent(objections::add);
    }
    return objections.stream().map(this::notProved).toList();
  }

  void acceptAsCentres(Points drops) {
    if (ballsAtDrops != null && overweightBallAtDrop == null) {
      ballsAtDrops
          .findOverweightBall(drops, 1)
          .map(this::describe)
          .ifPresent(ball -> overweightBallAtDrop = ball);
    }
  }

  /// Whether [#acceptForDiscs] must be given all the drops again.
  boolean beginAnotherPass() {
    return solidity != null && solidity.beginAnotherPass();
  }

  void acceptForDiscs(OrderedDrops drops) {
    if (solidity != null) {
      solidity.accept(drops);
    }
  }

  /// Null unless it has discs, and they are well formed.
  @Nullable DiscSolidityCheck solidity() {
    return solidity;
  }

  void writeShare(DataOutput out) throws IOException {
    String ball = overweightBallAtDrop;
    out.writeUTF(ball == null ? "" : ball);
    if (solidity != null) {
      solidity.writeShare(out);
    }
  }

  void readShare(DataInput in) throws IOException {
    String ball = in.readUTF();
    if (!ball.isEmpty()) {
      overweightBallAtDrop = ball;
    }
    if (solidity != null) {
      solidity.readShare(in);
    }
  }

  /// Sets the fields, or says why the certificate is malformed.
  private @Nullable String prepare(long maxDiscBytes) throws InvalidDiscException {
    try {
      rowTotal = Arrays.stream(certificate.weights()).reduce(0, Math::addExact);
    } catch (ArithmeticException e) {
      return "the certificate's weights add up to more than " + Long.MAX_VALUE;
    }
    if (certificate.boxes() != null) {
      return "its rows are boxes, but the question has no cover";
    }
    boolean atDrops = certificate.centres() == Certificate.Centres.DROPS;
    if (atDrops && !(siting instanceof Siting.AtDrops)) {
      return "only centres at drops are counted, but the sites need not be drops";
    }
    var scaled = new ScaledDiscs(certificate, Runtime.getRuntime().availableProcessors());
    discTotal = scaled.totalWeight(fixed);
    if (rowTotal == 0 && discTotal <= 0) {
      return "the certificate has no rows";
    }
    discs = scaled;
    solidity =
        scaled.count() == 0
            ? null
            : new DiscSolidityCheck(scaled, certificate.lowerBound(), maxDiscBytes);
    ballsAtDrops = atDrops && k > 0 ? candidateBalls(scaled) : null;
    return null;
  }

  private Optional<OverweightBall> findOverweightBall(ScaledDiscs scaled, int threads) {
    if (siting instanceof Siting.Among among) {
      return candidateBalls(scaled).findOverweightBall(among.candidates(), threads);
    }
    long allowed = (rowTotal - 1) / k;
    var weights = Arrays.stream(certificate.weights()).summaryStatistics();
    if (scaled.count() == 0 && weights.getMax() > allowed) {
      int row = Arrays.stream(certificate.weights()).boxed().toList().indexOf(weights.getMax());
      return Optional.of(new OverweightBall(nameRow(certificate.rows(), row), weights.getMax()));
    }
    if (scaled.count() == 0 && weights.getMin() > allowed / 2) {
      return findCloseWitnesses();
    }
    Optional<OverweightBall> ball =
        new AllCentresBallCheck(withEqualRowsMerged(), scaled, rowTotal, discTotal, k).run(threads);
    boolean small =
        certificate.rows().space() == Space.GEO && certificate.lowerBound() < SMALL_BOUND_METRES;
    return ball.isPresent() && small && scaled.count() == 0
        ? findOverweightBallInTangentPlanes(scaled)
        : ball;
  }

  /// No halving separates equal rows, so they could stay too many to enumerate.
  private Certificate withEqualRowsMerged() {
    var weightByRow = new LinkedHashMap<Points, Long>();
    for (int row = 0; row < certificate.rows().size(); row++) {
      weightByRow.merge(certificate.rows().select(row), certificate.weights()[row], Long::sum);
    }
    var rows = new Points.Builder(certificate.rows().space());
    weightByRow.keySet().forEach(row -> rows.add(row, 0));
    return new Certificate(
        rows.build(),
        weightByRow.values().stream().mapToLong(weight -> weight).toArray(),
        certificate.lowerBound(),
        certificate.discs(),
        certificate.centres());
  }

  private CandidateBallCheck candidateBalls(ScaledDiscs scaled) {
    var geometry = new ReferenceGeometry(certificate.rows().space());
    double[] centres = geometry.vectors(scaled.centres());
    var limit = new WeightLimit(scaled, centres, geometry.chordError(), rowTotal, discTotal, k);
    return new CandidateBallCheck(certificate, scaled, limit);
  }

  /// An overweight ball holds some row, and all its rows are within a diameter of that one.
  /// Projecting them onto that row's tangent plane lengthens no distance, so a disc of the same
  /// radius holds them there. The plane's coordinates are accurate at any scale.
  private Optional<OverweightBall> findOverweightBallInTangentPlanes(ScaledDiscs noDiscs) {
    Points rows = certificate.rows();
    double bound = certificate.lowerBound() * (1 + PROJECTION_MARGIN);
    var geometry = new ReferenceGeometry(Space.GEO);
    double[] vectors = geometry.vectors(rows);
    VantagePointTree.Search search =
        new VantagePointTree(vectors, 2 * geometry.chordError()).new Search(vectors);
    for (int row = 0; row < rows.size(); row++) {
      var projected = new Points.Builder(Space.EUCLIDEAN_2);
      LongStream.Builder weights = LongStream.builder();
      for (int other : search.within(row, 2 * bound)) {
        if (geometry.distance(rows, row, rows, other) <= 2 * bound) {
          double[] direction = ReferenceGeometry.direction(rows, row, rows, other);
          projected.add(
              Arrays.stream(direction)
                  .map(part -> part * ReferenceGeometry.EARTH_RADIUS_METRES)
                  .toArray(),
              0);
          weights.add(certificate.weights()[other]);
        }
      }
      var local = new Certificate(projected.build(), weights.build().toArray(), bound);
      Optional<OverweightBall> ball =
          new AllCentresBallCheck(local, noDiscs, rowTotal, 0, k).run(1);
      if (ball.isPresent()) {
        return Optional.of(new OverweightBall(nameRow(rows, row), ball.get().weight()));
      }
    }
    return Optional.empty();
  }

  /// For witnesses, of which a ball may hold any one and no two. Two share an open ball exactly
  /// when they are less than twice its radius apart.
  private Optional<OverweightBall> findCloseWitnesses() {
    Points rows = certificate.rows();
    var geometry = new ReferenceGeometry(rows.space());
    double[] vectors = geometry.vectors(rows);
    VantagePointTree.Search search =
        new VantagePointTree(vectors, 2 * geometry.chordError()).new Search(vectors);
    for (int row = 0; row < rows.size(); row++) {
      for (int other : search.nearest(row, row)) {
        if (!VerificationErrors.isAtLeast(
            geometry.distance(rows, row, rows, other), 2 * certificate.lowerBound())) {
          return Optional.of(
              new OverweightBall(
                  nameRow(rows, row), certificate.weights()[row] + certificate.weights()[other]));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> rowNearFixedDepot(Points depots) {
    Points rows = certificate.rows();
    var geometry = new ReferenceGeometry(rows.space());
    VantagePointTree.Search search =
        new VantagePointTree(geometry.vectors(depots), 2 * geometry.chordError())
        .new Search(geometry.vectors(rows));
    for (int row = 0; row < rows.size(); row++) {
      for (int depot : search.nearest(row, -1)) {
        double distance = geometry.distance(rows, row, depots, depot);
        if (!VerificationErrors.isAtLeast(distance, certificate.lowerBound())) {
          return Optional.of(
              "%s is only %s from a fixed depot".formatted(nameRow(rows, row), distance));
        }
      }
    }
    return Optional.empty();
  }

  static String nameRow(Points rows, int row) {
    return "the certificate's row " + Verifier.text(rows, row);
  }

  private String describe(OverweightBall ball) {
    return certificate.discs().isEmpty()
        ? "a ball of that radius by %s holds weight %s, which is not less than %s / %s"
            .formatted(ball.near(), ball.weight(), rowTotal, k)
        : "a ball of that radius by %s holds weight %s, which with that of the discs is not less than %s / %s"
            .formatted(ball.near(), ball.weight(), (long) (rowTotal + discTotal), k);
  }

  private String notProved(String reason) {
    return "the bound %s is not proved: %s".formatted(certificate.lowerBound(), reason);
  }
}
