package depot.verify;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Assignment;
import depot.plan.Capacity;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Siting;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Checks a plan under a [Capacity], and under any [PartialCover] beside it: that its assignment
/// serves enough, that no depot is over, its radius and its sites' figures, and its certificate.
final class CapacityCheck implements RuleCheck {
  private static final double NEAREST_TOLERANCE_RADII = 1e-6;

  /// Far above the relative error of a distance that follows from a chord.
  private static final double CHORD_MARGIN = 1e-9;

  private final Plan plan;
  private final ReferenceGeometry geometry;
  private final double[] siteVectors;
  private final ReferenceCapacities capacities;
  private final BoxCertificateCheck certificate;
  private final Assignment assignment;
  private final int[] boxStarts;
  private final BoxDemands weights;
  private final BoxDemands counts;
  private final ClaimedDrops farthestDrop;
  private final ClaimedDrops dropsUnderSites;

  /// For each site, the distances of the farthest and the nearest drop of its boxes.
  private final DoubleAccumulator[] longest;

  private final DoubleAccumulator[] shortest;
  private final LongAdder totalWeight = new LongAdder();
  private final LongAdder totalDrops = new LongAdder();
  private final LongAdder dropsInTwoBoxes = new LongAdder();

  CapacityCheck(Capacity rule, Plan plan) {
    this.plan = plan;
    geometry = new ReferenceGeometry(plan.space());
    siteVectors = geometry.vectors(plan.sites());
    capacities = new ReferenceCapacities(rule, plan);
    certificate = new BoxCertificateCheck(plan, capacities);
    Points none = Points.of(plan.space());
    assignment =
        plan.details(Assignment.class)
            .filter(it -> it.lows().space() == plan.space())
            .filter(it -> Arrays.stream(it.sites()).allMatch(site -> site < plan.sites().size()))
            .orElseGet(() -> new Assignment(none, none, new int[0], new long[0]));
    boxStarts = assignment.boxStarts();

    weights = new BoxDemands(assignment.boxLows(), assignment.boxHighs());
    counts = new BoxDemands(weights);
    Plan.SiteStatistics statistics = plan.statistics();
    farthestDrop =
        new ClaimedDrops(
            statistics == null ? none : Points.of(plan.space(), statistics.farthestDrop()));
    dropsUnderSites = new ClaimedDrops(plan.sites());
    longest = new DoubleAccumulator[plan.sites().size()];
    shortest = new DoubleAccumulator[longest.length];
    Arrays.setAll(longest, _ -> new DoubleAccumulator(Math::max, 0));
    Arrays.setAll(shortest, _ -> new DoubleAccumulator(Math::min, Double.POSITIVE_INFINITY));
  }

  @Override
  public void accept(DropsInScope drops) {
    OrderedDrops rows = drops.ordered();
    totalWeight.add(rows.weight());
    totalDrops.add(rows.count());
    certificate.accept(drops);
    dropsUnderSites.markSeen(rows);
    weights.forEachRun(
        rows,
        (box, from, to, inAnother) -> {
          if (inAnother) {
            dropsInTwoBoxes.add(rows.count(from, to));
          }
          weights.add(box, rows.weight(from, to));
          counts.add(box, rows.count(from, to));
          for (int row = boxStarts[box]; row < boxStarts[box + 1]; row++) {
            measureTrips(rows, from, to, assignment.sites()[row]);
          }
        });
    Plan.SiteStatistics statistics = plan.statistics();
    if (statistics != null && statistics.farthestPartition() == drops.partition()) {
      farthestDrop.markSeen(rows);
    }
  }

  /// A trip is measured exactly unless its chord shows that the site has a longer and a shorter
  /// one.
  private void measureTrips(OrderedDrops rows, int from, int to, int site) {
    double low = shortest[site].get() * (1 + CHORD_MARGIN) + 2 * geometry.chordError();
    double high = longest[site].get() * (1 - CHORD_MARGIN) - 2 * geometry.chordError();
    for (int place = from; place < to; place++) {
      double chord =
          Math.sqrt(ReferenceGeometry.squaredChord(rows.vectors, place, siteVectors, site));
      double estimate = geometry.quickArc(chord);
      if (!(estimate > low && estimate < high && geometry.isWellConditioned(chord))) {
        double distance = geometry.distance(rows.places, place, plan.sites(), site);
        longest[site].accumulate(distance);
        shortest[site].accumulate(distance);
      }
    }
  }

  @Override
  public void writeShare(DataOutput out) throws IOException {
    certificate.writeShare(out);
    weights.writeShare(out);
    counts.writeShare(out);
    farthestDrop.writeShare(out);
    dropsUnderSites.writeShare(out);
    out.writeLong(totalWeight.sum());
    out.writeLong(totalDrops.sum());
    out.writeLong(dropsInTwoBoxes.sum());
    for (int site = 0; site < longest.length; site++) {
      out.writeDouble(longest[site].get());
      out.writeDouble(shortest[site].get());
    }
  }

  @Override
  public void readShare(DataInput in) throws IOException {
    certificate.readShare(in);
    weights.readShare(in);
    counts.readShare(in);
    farthestDrop.readShare(in);
    dropsUnderSites.readShare(in);
    totalWeight.add(in.readLong());
    totalDrops.add(in.readLong());
    dropsInTwoBoxes.add(in.readLong());
    for (int site = 0; site < longest.length; site++) {
      longest[site].accumulate(in.readDouble());
      shortest[site].accumulate(in.readDouble());
    }
  }

  @Override
  public boolean ownsCertificate() {
    return true;
  }

  @Override
  public double radius() {
    return Stream.of(longest).mapToDouble(DoubleAccumulator::get).max().orElse(0);
  }

  @Override
  public void report(VerificationErrors errors) {
    capacities.report(totalDrops.sum(), totalWeight.sum(), errors);
    Optional<PartialCover> cover = plan.question().rules().find(PartialCover.class);
    long allowed = cover.map(rule -> PartialCoverCheck.allowed(rule, totalWeight.sum())).orElse(0L);
    errors.require(
        assignment.sites().length > 0, "the plan has no assignment of drops to its sites");
    errors.require(
        dropsInTwoBoxes.sum() == 0,
        "the boxes of the assignment share %s drops",
        dropsInTwoBoxes.sum());
    var served = new long[longest.length];
    var servedDrops = new long[longest.length];
    divideBoxes(served, servedDrops, errors);
    long unserved = totalWeight.sum() - Arrays.stream(served).sum();
    errors.require(
        unserved <= allowed,
        "the assignment gives no depot to drops that weigh %s, but only %s may have none",
        Weights.decimal(unserved),
        Weights.decimal(allowed));
    for (int site = 0; site < served.length; site++) {
      errors.require(
          served[site] <= capacities.ofSite(site),
          "site %s serves %s, which is over its capacity of %s",
          site,
          Weights.decimal(served[site]),
          Weights.decimal(capacities.ofSite(site)));
    }
    errors.require(
        isRoundedUp(plan.radius(), radius()),
        "the radius is %s, but the longest trip that the assignment allows is %s",
        plan.radius(),
        radius());
    checkStatistics(served, servedDrops, errors);
    if (cover.isPresent()) {
      checkUnserved(
          totalDrops.sum() - Arrays.stream(servedDrops).sum(), Weights.decimal(unserved), errors);
    }
    certificate.report(allowed, errors);
  }

  @Override
  public void reportUnconfirmed(VerificationErrors errors) {
    capacities.reportUnconfirmed(totalWeight.sum(), errors);
  }

  /// The first so many rows of a box get the same share of its drops as of its weight, rounded
  /// down.
  private void divideBoxes(long[] served, long[] servedDrops, VerificationErrors errors) {
    for (int box = 0; box + 1 < boxStarts.length; box++) {
      long given = 0;
      long dropsGiven = 0;
      for (int row = boxStarts[box]; row < boxStarts[box + 1]; row++) {
        if (assignment.weights()[row] > weights.seen(box) - given) {
          errors.require(
              false,
              "the assignment gives out more than the %s that the drops in its box at %s weigh",
              Weights.decimal(weights.seen(box)),
              Verifier.text(assignment.lows(), row));
          break;
        }
        given += assignment.weights()[row];
        long drops =
            BigInteger.valueOf(given)
                .multiply(BigInteger.valueOf(counts.seen(box)))
                .divide(BigInteger.valueOf(weights.seen(box)))
                .longValue();
        served[assignment.sites()[row]] += assignment.weights()[row];
        servedDrops[assignment.sites()[row]] += drops - dropsGiven;
        dropsGiven = drops;
      }
    }
  }

  private void checkStatistics(long[] served, long[] servedDrops, VerificationErrors errors) {
    Plan.SiteStatistics stated = plan.statistics();
    if (stated == null
        || stated.nearest() == null
        || IntStream.of(
                stated.drops().length,
                stated.radii().length,
                stated.nearest().length,
                stated.weightsInThousandths().length)
            .anyMatch(length -> length != served.length)) {
      errors.require(
          false, "the plan does not have figures for each of its %s sites", served.length);
      return;
    }
    errors.require(
        stated.distances() == null,
        "the plan gives distances, which an assignment of boxes does not determine");
    var byTheirBoxes = new BitSet();
    byTheirBoxes.set(
        0, plan.question().siting() instanceof Siting.Anywhere ? plan.fixedSites() : served.length);
    dropsUnderSites.unmatched().forEach(byTheirBoxes::set);
    long[] statedWeights = stated.weightsInThousandths();
    for (int site = 0; site < served.length; site++) {
      errors.require(
          stated.drops()[site] == servedDrops[site] && statedWeights[site] == served[site],
          "site %s is assigned %s drops of weight %s, not %s of weight %s",
          site,
          servedDrops[site],
          Weights.decimal(served[site]),
          stated.drops()[site],
          Weights.decimal(statedWeights[site]));
      double nearest = served[site] == 0 || !byTheirBoxes.get(site) ? 0 : shortest[site].get();
      errors.require(
          isRoundedUp(stated.radii()[site], longest[site].get())
              && Math.abs(stated.nearest()[site] - nearest)
                  <= NEAREST_TOLERANCE_RADII * longest[site].get(),
          "the drops of site %s are from %s to %s away, not from %s to %s",
          site,
          nearest,
          longest[site].get(),
          stated.nearest()[site],
          stated.radii()[site]);
    }
    Points drop = Points.of(plan.space(), stated.farthestDrop());
    int box = weights.boxOf(drop, 0);
    errors.require(
        farthestDrop.unmatched().findAny().isEmpty()
            && box >= 0
            && Arrays.stream(assignment.sites(), boxStarts[box], boxStarts[box + 1])
                .anyMatch(site ->
                    isRoundedUp(plan.radius(), geometry.distance(drop, 0, plan.sites(), site))),
        "the farthest drop %s is not a covered drop of partition %s with the longest trip",
        Verifier.text(drop, 0),
        stated.farthestPartition());
  }

  private void checkUnserved(long drops, BigDecimal weight, VerificationErrors errors) {
    errors.require(
        plan.details(PartialCover.Outcome.class)
            .filter(stated -> !stated.factorGuaranteed())
            .map(PartialCover.Outcome::beyond)
            .filter(it ->
                it.drops() == drops && it.weight().compareTo(weight) == 0 && it.sites().isEmpty())
            .isPresent(),
        "the plan's cover does not say just that %s drops of weight %s have no depot",
        drops,
        weight);
  }

  private static boolean isRoundedUp(double stated, double measured) {
    return VerificationErrors.isAtLeast(stated, measured)
        && VerificationErrors.isAtMostRoundedUp(stated, measured);
  }
}
