package depot.verify;

import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.PartialCover;
import depot.plan.Plan;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Checks a plan under [PartialCover]: that its radius is the least that leaves out no more than is
/// allowed, what it says lies beyond, its sites' statistics, and its certificate of boxes.
final class PartialCoverCheck implements RuleCheck {
  private final PartialCover rule;
  private final Plan plan;
  private final NearestSiteCheck nearest;
  private final BoxCertificateCheck certificate;

  /// The drops beyond the radius. Those of weight 1 within rounding of it may also go to one more
  /// site, after the last, which stands for being covered.
  private final NearestSiteCounts beyond;

  /// The same, if weighted drops that tie go by the [KdTreeOrder].
  private final NearestSiteCounts beyondInTreeOrder;

  private final KdTreeOrder treeOrder;

  private final LongAdder total = new LongAdder();

  /// The weight that a radius shorter by its allowed rounding would leave out.
  private final LongAdder atOrBeyond = new LongAdder();

  private double farthestCovered;

  PartialCoverCheck(PartialCover rule, Plan plan) {
    this.rule = rule;
    this.plan = plan;
    this.nearest = new NearestSiteCheck(plan);
    this.certificate = new BoxCertificateCheck(plan, null);
    this.beyond = new NearestSiteCounts(plan.sites().size());
    this.beyondInTreeOrder = new NearestSiteCounts(plan.sites().size());
    this.treeOrder = new KdTreeOrder(plan.sites());
  }

  @Override
  public void accept(DropsInScope drops) {
    total.add(drops.ordered().weight());
    certificate.accept(drops);
    nearest.accept(
        drops,
        (place, sites, distance) -> {
          if (VerificationErrors.isAtMostRoundedUp(plan.radius(), distance)) {
            addFar(drops, place, sites, distance);
          }
        });
  }

  private synchronized void addFar(DropsInScope drops, int place, int[] sites, double distance) {
    long count = drops.counts()[place];
    long weight = drops.weights()[place];
    boolean isWeighted = weight != count * Weights.UNIT;
    atOrBeyond.add(weight);
    if (VerificationErrors.isAtLeast(plan.radius(), distance)) {
      farthestCovered = Math.max(farthestCovered, distance);
      if (!isWeighted && distance > 0 && VerificationErrors.isAtLeast(distance, plan.radius())) {
        sites = Arrays.copyOf(sites, sites.length + 1);
        sites[sites.length - 1] = plan.sites().size();
      } else if (distance <= plan.radius()) {
        return;
      }
    }
    int[] inTreeOrder = sites;
    if (isWeighted && sites.length > 1) {
      Points places = drops.places();
      inTreeOrder = nearest.firstOf(sites, places, place, treeOrder.among(sites, places, place));
      sites = nearest.firstOf(sites, places, place, Comparator.naturalOrder());
    }
    beyond.add(sites, distance, count, weight);
    beyondInTreeOrder.add(inTreeOrder, distance, count, weight);
  }

  @Override
  public synchronized void writeShare(DataOutput out) throws IOException {
    nearest.writeShare(out);
    certificate.writeShare(out);
    beyond.writeShare(out);
    beyondInTreeOrder.writeShare(out);
    out.writeLong(total.sum());
    out.writeLong(atOrBeyond.sum());
    out.writeDouble(farthestCovered);
  }

  @Override
  public synchronized void readShare(DataInput in) throws IOException {
    nearest.readShare(in);
    certificate.readShare(in);
    beyond.readShare(in);
    beyondInTreeOrder.readShare(in);
    total.add(in.readLong());
    atOrBeyond.add(in.readLong());
    farthestCovered = Math.max(farthestCovered, in.readDouble());
  }

  @Override
  public boolean ownsCertificate() {
    return true;
  }

  @Override
  public synchronized double radius() {
    return farthestCovered;
  }

  @Override
  public synchronized void report(VerificationErrors errors) {
    long allowed = allowed(rule, total.sum());
    long surelyBeyond =
        beyond.groups().entrySet().stream()
            .filter(group -> !group.getKey().contains(plan.sites().size()))
            .mapToLong(group -> group.getValue().weight())
            .sum();
    errors.require(
        surelyBeyond <= allowed && plan.radius() >= 0,
        "drops that weigh %s are beyond the radius %s, but only %s may be",
        Weights.decimal(surelyBeyond),
        plan.radius(),
        Weights.decimal(allowed));
    errors.require(
        plan.radius() == 0 || atOrBeyond.sum() > allowed,
        "the radius is %s, but a shorter one leaves out no more than the allowed weight of %s",
        plan.radius(),
        Weights.decimal(allowed));
    errors.require(plan.statistics() != null, "the plan has no figures for its sites");
    nearest.reportStatistics(nearest.radius(), errors);
    plan.details(PartialCover.Outcome.class)
        .ifPresentOrElse(
            stated -> checkOutcome(stated, errors),
            () -> errors.require(false, "the plan does not say what lies beyond its radius"));
    certificate.report(allowed, errors);
  }

  /// The weight that may be left out of a total.
  static long allowed(PartialCover rule, long total) {
    return total
        + rule.leaveOut()
        - BigDecimal.valueOf(rule.share())
            .multiply(new BigDecimal(total))
            .setScale(0, RoundingMode.CEILING)
            .longValueExact();
  }

  private void checkOutcome(PartialCover.Outcome stated, VerificationErrors errors) {
    errors.require(
        !stated.factorGuaranteed(),
        "the plan says that a factor was guaranteed, but none is under a cover");
    var inTreeOrder = new VerificationErrors();
    checkBeyond(stated, beyondInTreeOrder.groups(), inTreeOrder);
    if (!inTreeOrder.lines().isEmpty()) {
      checkBeyond(stated, beyond.groups(), errors);
    }
  }

  private void checkBeyond(
      PartialCover.Outcome stated,
      Map<List<Integer>, NearestSiteCounts.Group> groups,
      VerificationErrors errors) {
    var drops = new long[plan.sites().size() + 1];
    var weights = new long[drops.length];
    long previous = Long.MAX_VALUE;
    for (PartialCover.NearSite near : stated.beyond().sites()) {
      int site = near.site();
      long weight = thousandths(near.weight());
      if (site < 0
          || site >= plan.sites().size()
          || drops[site] > 0
          || near.drops() <= 0
          || weight < near.drops()
          || weight > previous) {
        errors.require(
            false,
            "what lies beyond the radius near site %s is impossible, repeated or out of order",
            site);
        return;
      }
      drops[site] = near.drops();
      weights[site] = weight;
      previous = weight;
    }
    errors.require(
        isADivision(drops, stated.beyond().drops(), groups),
        "the drops beyond the radius do not number %s, or are not nearest to the sites that the plan names",
        stated.beyond().drops());
    errors.require(
        SiteStatisticsCheck.addUpTo(weights, thousandths(stated.beyond().weight()))
            && IntStream.range(0, plan.sites().size())
                .allMatch(site ->
                    weights[site] - drops[site] * Weights.UNIT
                        == excess(groups.get(List.of(site)))),
        "the drops beyond the radius do not weigh %s, or are not nearest to the sites that the plan names",
        stated.beyond().weight());
  }

  /// What a site's own drops weigh beyond their number. Tied drops add nothing to that.
  private static long excess(NearestSiteCounts.@Nullable Group own) {
    return own == null ? 0 : own.weight() - own.drops() * Weights.UNIT;
  }

  /// Whether some way of breaking the ties gives each site its stated drops, and those their sum.
  private static boolean isADivision(
      long[] bySite, long sum, Map<List<Integer>, NearestSiteCounts.Group> groups) {
    long seen = groups.values().stream().mapToLong(NearestSiteCounts.Group::drops).sum();
    if (sum > seen || !SiteStatisticsCheck.addUpTo(bySite, sum)) {
      return false;
    }
    bySite[bySite.length - 1] = seen - sum;
    var assignment = new TieAssignment(bySite);
    return groups.entrySet().stream()
        .allMatch(group -> assignment.place(group.getKey(), group.getValue().drops()));
  }

  /// Negative if it is no weight.
  private static long thousandths(BigDecimal weight) {
    try {
      return weight.scaleByPowerOfTen(3).longValueExact();
    } catch (ArithmeticException _) {
      return -1;
    }
  }
}
