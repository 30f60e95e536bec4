package depot.verify;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.RowBoxes;
import depot.plan.Siting;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/// Decides whether a certificate of boxes proves its claim, where drops of weight z may be left
/// out.
///
/// Suppose that k open balls of the claimed radius leave out at most z. A box that none of them
/// touches is left out whole, so the demands of those boxes add up to at most z. The other boxes
/// then keep at least a weight that follows from the fractional knapsack. If every ball touches
/// less than a k-th of that, there are no such balls.
final class BoxCertificateCheck {
  private final Plan plan;
  private final Certificate claim;
  private final int k;
  private final RowBoxes boxes;
  private final BoxDemands demands;

  BoxCertificateCheck(Plan plan) {
    this.plan = plan;
    this.claim = Verifier.claimOf(plan);
    this.k = Verifier.sitesRuledOut(plan);
    Points none = Points.of(plan.space());
    this.boxes = Objects.requireNonNullElse(claim.boxes(), new RowBoxes(none, new long[0]));
    this.demands = new BoxDemands(claim.boxes() == null ? none : claim.rows(), boxes.highs());
  }

  void accept(RuleCheck.DropsInScope drops) {
    demands.add(drops.places(), drops.weights());
  }

  void writeShare(DataOutput out) throws IOException {
    demands.writeShare(out);
  }

  void readShare(DataInput in) throws IOException {
    demands.readShare(in);
  }

  /// @param allowed z, in thousandths
  void report(long allowed, VerificationErrors errors) {
    objection(allowed)
        .ifPresent(reason ->
            errors.require(false, "the bound %s is not proved: %s", claim.lowerBound(), reason));
  }

  private Optional<String> objection(long allowed) {
    Points rows = claim.rows();
    if (rows.size() != boxes.demands().length
        || rows.space() != plan.space()
        || plan.space().axes() != 2
        || !claim.discs().isEmpty()
        || claim.centres() != Certificate.Centres.ANYWHERE) {
      return Optional.of(
          "a cover needs a certificate of boxes alone, in the plan's space, for centres anywhere");
    }
    for (int row = 0; row < rows.size(); row++) {
      if (demands.seen(row) < boxes.demands()[row]) {
        return Optional.of(
            "the drops in the box of %s weigh %s, not %s"
                .formatted(
                    CertificateCheck.nameRow(rows, row),
                    Weights.decimal(demands.seen(row)),
                    Weights.decimal(boxes.demands()[row])));
      }
    }
    if (claim.lowerBound() == 0) {
      return Optional.empty();
    }
    long total;
    try {
      total = Arrays.stream(claim.weights()).reduce(0, Math::addExact);
    } catch (ArithmeticException _) {
      return Optional.of("the certificate's weights add up to more than " + Long.MAX_VALUE);
    }
    long kept = total - mostLeftOut(allowed);
    if (kept <= 0) {
      return Optional.of("all the certificate's boxes may be left out");
    }
    var balls = new TouchedBoxes(rows, boxes.highs(), claim.weights(), claim.lowerBound());
    Optional<String> served =
        balls
            .heavyCentreAmong(plan.question().fixedIn(plan.space()), 0)
            .map("the fixed depot at %s is nearer than that to a box"::formatted);
    if (served.isPresent() || k <= 0) {
      return served;
    }
    long limit = (kept - 1) / k;
    return (plan.question().siting() instanceof Siting.Among among
            ? balls.heavyCentreAmong(among.candidates(), limit)
            : balls.heavyCentreAnywhere(limit))
        .map(centre ->
            "a ball of that radius at %s touches boxes that weigh at least %s / %s"
                .formatted(centre, kept, k));
  }

  /// No less than the weight of any boxes whose demands add up to at most z. Such a sum is a
  /// multiple of the demands' greatest common divisor.
  private long mostLeftOut(long allowed) {
    long[] demand = boxes.demands();
    long[] weight = claim.weights();
    List<Integer> dearestFirst =
        IntStream.range(0, demand.length)
            .filter(row -> demand[row] <= allowed)
            .boxed()
            .sorted(
                (a, b) -> product(weight[b], demand[a]).compareTo(product(weight[a], demand[b])))
            .toList();
    long divisor =
        dearestFirst.stream()
            .map(row -> BigInteger.valueOf(demand[row]))
            .reduce(BigInteger::gcd)
            .orElse(BigInteger.ONE)
            .longValue();
    long room = allowed - allowed % divisor;
    long lost = 0;
    for (int row : dearestFirst) {
      if (demand[row] > room) {
        return lost
            + product(weight[row], room).divide(BigInteger.valueOf(demand[row])).longValue();
      }
      room -= demand[row];
      lost += weight[row];
    }
    return lost;
  }

  private static BigInteger product(long a, long b) {
    return BigInteger.valueOf(a).multiply(BigInteger.valueOf(b));
  }
}
