package depot.verify;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.PricedBoxes;
import depot.plan.RowBoxes;
import depot.plan.Siting;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Decides whether a certificate of boxes proves its claim, where drops of weight z may be left
/// out.
///
/// Suppose that k open balls of the claimed radius leave out at most z. A box that none of them
/// touches is left out whole, so the demands of those boxes add up to at most z. The other boxes
/// then keep at least a weight that follows from the fractional knapsack. If every ball touches
/// less than a k-th of that, there are no such balls.
///
/// Under a capacity, a box needs a ball for each *piece* of its demand that fills a depot, and one
/// for the remainder. Its weight counts once for each, and pieces are what is left out. The balls
/// must also earn the [prices][BoxPrices]. Where a candidate takes only so many sites, it is enough
/// that the k best balls which can be had together fall short.
final class BoxCertificateCheck {
  /// Some equal pieces of one box.
  private record Pieces(long count, long demand, long weight) {}

  private final Plan plan;
  private final Certificate claim;
  private final int k;
  private final RowBoxes boxes;
  private final BoxDemands demands;
  private final BoxDemands pricedDemands;
  private final @Nullable ReferenceCapacities capacities;

  BoxCertificateCheck(Plan plan, @Nullable ReferenceCapacities capacities) {
    this.capacities = capacities;
    this.plan = plan;
    this.claim = Verifier.claimOf(plan);
    this.k = Verifier.sitesRuledOut(plan);
    Points none = Points.of(plan.space());
    this.boxes = Objects.requireNonNullElse(claim.boxes(), new RowBoxes(none, new long[0]));
    this.demands = new BoxDemands(claim.boxes() == null ? none : claim.rows(), boxes.highs());
    this.pricedDemands = new BoxDemands(boxes.priced().lows(), boxes.priced().highs());
  }

  void accept(RuleCheck.DropsInScope drops) {
    demands.add(drops.ordered());
    pricedDemands.add(drops.ordered());
  }

  void writeShare(DataOutput out) throws IOException {
    demands.writeShare(out);
    pricedDemands.writeShare(out);
  }

  void readShare(DataInput in) throws IOException {
    demands.readShare(in);
    pricedDemands.readShare(in);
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
          "a cover or a capacity needs a certificate of boxes alone, in the plan's space, for centres anywhere");
    }
    PricedBoxes priced = boxes.priced();
    if (capacities == null && priced.size() > 0) {
      return Optional.of("it has prices, but the question has no capacity");
    }
    Optional<String> lacking =
        lackingDemand(rows, boxes.demands(), demands)
            .or(() -> lackingDemand(priced.lows(), priced.demands(), pricedDemands));
    if (lacking.isPresent() || claim.lowerBound() == 0) {
      return lacking;
    }
    try {
      long greatest = capacities == null ? Long.MAX_VALUE : capacities.greatest();
      var balls = new TouchedBoxes(rows, boxes.highs(), claim.weights(), claim.lowerBound());
      Optional<String> heavy = heavyBall(balls, allowed, _ -> greatest);
      if (heavy.isPresent() && holdsAsDrops(allowed)) {
        return Optional.empty();
      }
      return heavy.isPresent()
              && capacities != null
              && plan.question().siting() instanceof Siting.Among among
          ? heavyBall(balls, allowed, greatestInReach(balls, among.candidates(), capacities))
          : heavy;
    } catch (ArithmeticException _) {
      return Optional.of("the certificate's weights add up to more than " + Long.MAX_VALUE);
    }
  }

  private static Optional<String> lackingDemand(Points lows, long[] stated, BoxDemands found) {
    return IntStream.range(0, stated.length)
        .filter(box -> found.seen(box) < stated[box])
        .mapToObj(box ->
            "the drops in the box of %s weigh %s, not %s"
                .formatted(
                    CertificateCheck.nameRow(lows, box),
                    Weights.decimal(found.seen(box)),
                    Weights.decimal(stated[box])))
        .findFirst();
  }

  /// Whether the boxes are single places, and prove the claim without any rule, for one more site
  /// for each that can be left out. That check is exact even where they are too close for the
  /// margins of boxes.
  private boolean holdsAsDrops(long allowed) {
    long[] lightest = Arrays.stream(boxes.demands()).sorted().toArray();
    Arrays.parallelPrefix(lightest, Math::addExact);
    int sites = k + (int) Arrays.stream(lightest).filter(sum -> sum <= allowed).count();
    long total = Arrays.stream(claim.weights()).sum();
    return claim.rows().equals(boxes.highs())
        && boxes.priced().size() == 0
        && k > 0
        && total > 0
        && (sites == k || Arrays.stream(claim.weights()).allMatch(it -> it <= (total - 1) / sites))
        && new CertificateCheck(
                new Certificate(claim.rows(), claim.weights(), claim.lowerBound()),
                sites,
                plan.question().siting(),
                plan.question().fixed())
            .objections(1)
            .isEmpty();
  }

  /// For each box. Any capacity will do for one that no candidate touches.
  private static IntToLongFunction greatestInReach(
      TouchedBoxes balls, Points candidates, ReferenceCapacities capacities) {
    long[] own =
        IntStream.range(0, candidates.size())
            .mapToLong(candidate -> capacities.ofNewSite(candidates.select(candidate)))
            .toArray();
    long least = Math.max(1, Arrays.stream(own).min().orElse(1));
    IntFunction<int[]> touching = balls.touching(candidates);
    return box ->
        IntStream.of(touching.apply(box)).mapToLong(it -> own[it]).reduce(least, Math::max);
  }

  /// @param fullPiece for each box, no less than any new site can serve of it
  private Optional<String> heavyBall(
      TouchedBoxes balls, long allowed, IntToLongFunction fullPiece) {
    Points fixed = plan.question().fixedIn(plan.space());
    BoxPrices prices =
        capacities == null || boxes.priced().size() == 0
            ? null
            : new BoxPrices(boxes.priced(), capacities, claim.lowerBound());
    List<Pieces> pieces = pieces(balls, fixed, fullPiece);
    long total =
        pieces.stream()
            .mapToLong(it -> Math.multiplyExact(it.count, it.weight))
            .reduce(0, Math::addExact);
    // Boxes with no pieces count in a ball too.
    var _ = Arrays.stream(claim.weights()).reduce(0, Math::addExact);
    long kept =
        Math.addExact(
            total - mostLeftOut(pieces, allowed), prices == null ? 0 : prices.owed(fixed, allowed));
    if (kept <= 0) {
      return Optional.of("all the certificate's boxes may be left out");
    }
    Optional<String> served =
        capacities != null
            ? Optional.empty()
            : balls
                .heavyCentreAmong(fixed, 0, null)
                .map("the fixed depot at %s is nearer than that to a box"::formatted);
    if (served.isPresent() || k <= 0) {
      return served;
    }
    long limit = (kept - 1) / k;
    return (plan.question().siting() instanceof Siting.Among among
            ? balls.heavyCentreAmong(among.candidates(), limit, prices)
            : balls.heavyCentreAnywhere(limit, prices))
        .filter(_ -> !bestSitesFallShort(balls, prices, kept))
        .map(centre ->
            "a ball of that radius at %s touches boxes that weigh at least %s / %s"
                .formatted(centre, kept, k));
  }

  /// Whether no k sites that the candidates have room for are worth a total. False if the plan
  /// states no limit.
  private boolean bestSitesFallShort(TouchedBoxes balls, @Nullable BoxPrices prices, long total) {
    if (capacities == null || capacities.room().isEmpty()) {
      return false;
    }
    var places = new Points.Builder(plan.space());
    capacities.room().keySet().forEach(places::addAll);
    Points centres = places.build();
    var weights = new long[centres.size()];
    IntFunction<int[]> touching = balls.touching(centres);
    for (int row = 0; row < claim.weights().length; row++) {
      for (int centre : touching.apply(row)) {
        weights[centre] += claim.weights()[row];
      }
    }
    BoxPrices.Earnings earnings = prices == null ? (_, _) -> 0 : prices.at(centres);
    var sitesByWorth = new TreeMap<Long, Long>(Comparator.reverseOrder());
    int centre = 0;
    for (SortedMap<Long, Long> there : capacities.room().values()) {
      for (Map.Entry<Long, Long> sites : there.entrySet()) {
        sitesByWorth.merge(
            Math.addExact(weights[centre], earnings.of(centre, sites.getKey())),
            sites.getValue(),
            Long::sum);
      }
      centre++;
    }
    BigInteger worth = BigInteger.ZERO;
    long left = k;
    for (Map.Entry<Long, Long> sites : sitesByWorth.entrySet()) {
      long taken = Math.min(left, sites.getValue());
      worth = worth.add(product(taken, sites.getKey()));
      left -= taken;
    }
    return worth.compareTo(BigInteger.valueOf(total)) < 0;
  }

  /// What the new sites must serve of each box, after the fixed depots that touch it are full.
  private List<Pieces> pieces(TouchedBoxes balls, Points fixed, IntToLongFunction fullPiece) {
    IntFunction<int[]> touching = balls.touching(fixed);
    var pieces = new ArrayList<Pieces>();
    for (int row = 0; row < boxes.demands().length; row++) {
      long full = fullPiece.applyAsLong(row);
      long demand = boxes.demands()[row];
      if (capacities != null) {
        for (int depot : touching.apply(row)) {
          demand = Math.max(0, demand - capacities.ofSite(depot));
        }
      }
      if (demand >= full) {
        pieces.add(new Pieces(demand / full, full, claim.weights()[row]));
      }
      if (demand % full > 0) {
        pieces.add(new Pieces(1, demand % full, claim.weights()[row]));
      }
    }
    return pieces;
  }

  /// No less than the weight of any pieces whose demands add up to at most z. Such a sum is a
  /// multiple of the demands' greatest common divisor.
  private static long mostLeftOut(List<Pieces> pieces, long allowed) {
    List<Pieces> dearestFirst =
        pieces.stream()
            .filter(it -> it.demand <= allowed)
            .sorted((a, b) -> product(b.weight, a.demand).compareTo(product(a.weight, b.demand)))
            .toList();
    long divisor =
        dearestFirst.stream()
            .map(it -> BigInteger.valueOf(it.demand))
            .reduce(BigInteger::gcd)
            .orElse(BigInteger.ONE)
            .longValue();
    long room = allowed - allowed % divisor;
    long lost = 0;
    for (Pieces some : dearestFirst) {
      if (some.count * some.demand > room) {
        return lost
            + product(some.weight, room).divide(BigInteger.valueOf(some.demand)).longValue();
      }
      room -= some.count * some.demand;
      lost += some.count * some.weight;
    }
    return lost;
  }

  private static BigInteger product(long a, long b) {
    return BigInteger.valueOf(a).multiply(BigInteger.valueOf(b));
  }
}
