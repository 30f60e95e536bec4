package depot.verify;

import depot.geometry.Weights;
import depot.plan.PartialCover;
import depot.plan.Plan;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// The part of a [RoadCheck] for a cover: that the radius is the least that leaves out no more than
/// is allowed, what lies beyond it, and the certificate. Times are exact, so nothing ties.
final class RoadCoverCheck {
  private final PartialCover rule;
  private final Plan plan;
  private final RoadBoxCertificateCheck certificate;

  /// By site, and last for the drops that no site reaches.
  private final long[] dropsBeyond;

  private final long[] weightsBeyond;
  private long total;
  private long weightAtRadius;
  private double farthestCovered;

  RoadCoverCheck(PartialCover rule, Plan plan, ReferenceRoads roads) {
    this.rule = rule;
    this.plan = plan;
    certificate = new RoadBoxCertificateCheck(plan, roads, null);
    dropsBeyond = new long[plan.sites().size() + 1];
    weightsBeyond = new long[dropsBeyond.length];
  }

  /// For one thread at a time.
  void add(ReferenceStops.Snap drop, int site, double seconds, long count, long weight) {
    var _ = certificate.boxes.add(drop, count, weight);
    total += weight;
    weightAtRadius += seconds == plan.radius() ? weight : 0;
    if (seconds <= plan.radius()) {
      farthestCovered = Math.max(farthestCovered, seconds);
    } else {
      int nearest = Double.isFinite(seconds) ? site : dropsBeyond.length - 1;
      dropsBeyond[nearest] += count;
      weightsBeyond[nearest] += weight;
    }
  }

  boolean hasUnreachedDrops() {
    return dropsBeyond[dropsBeyond.length - 1] > 0;
  }

  double radius() {
    return farthestCovered;
  }

  void writeShare(DataOutput out) throws IOException {
    certificate.boxes.writeShare(out);
    out.writeLong(total);
    out.writeLong(weightAtRadius);
    out.writeDouble(farthestCovered);
    for (int site = 0; site < dropsBeyond.length; site++) {
      out.writeLong(dropsBeyond[site]);
      out.writeLong(weightsBeyond[site]);
    }
  }

  void readShare(DataInput in) throws IOException {
    certificate.boxes.readShare(in);
    total += in.readLong();
    weightAtRadius += in.readLong();
    farthestCovered = Math.max(farthestCovered, in.readDouble());
    for (int site = 0; site < dropsBeyond.length; site++) {
      dropsBeyond[site] += in.readLong();
      weightsBeyond[site] += in.readLong();
    }
  }

  void report(VerificationErrors errors) {
    long allowed = PartialCoverCheck.allowed(rule, total);
    long beyond = Arrays.stream(weightsBeyond).sum();
    errors.require(
        beyond <= allowed,
        "drops that weigh %s are beyond the radius of %s s, but only %s may be",
        Weights.decimal(beyond),
        plan.radius(),
        Weights.decimal(allowed));
    errors.require(
        beyond + weightAtRadius > allowed,
        "the radius is %s s, but a shorter one leaves out no more than the allowed weight of %s",
        plan.radius(),
        Weights.decimal(allowed));
    Set<List<Long>> bySite =
        IntStream.range(0, plan.sites().size())
            .filter(site -> dropsBeyond[site] > 0)
            .mapToObj(site -> List.of((long) site, dropsBeyond[site]))
            .collect(Collectors.toSet());
    errors.require(
        plan.details(PartialCover.Outcome.class)
            .filter(stated -> !stated.factorGuaranteed())
            .map(PartialCover.Outcome::beyond)
            .filter(stated ->
                stated.drops() == Arrays.stream(dropsBeyond).sum()
                    && stated.weight().compareTo(Weights.decimal(beyond)) == 0
                    && stated.sites().size() == bySite.size()
                    && stated.sites().stream()
                        .map(near -> List.of((long) near.site(), near.drops()))
                        .collect(Collectors.toSet())
                        .equals(bySite)
                    && stated.sites().stream()
                        .allMatch(near ->
                            near.weight().compareTo(Weights.decimal(weightsBeyond[near.site()]))
                                == 0)
                    && stated.sites().stream()
                        .sorted(Comparator.comparing(PartialCover.NearSite::weight).reversed())
                        .toList()
                        .equals(stated.sites()))
            .isPresent(),
        "the plan's cover does not say just that %s drops of weight %s are beyond the radius, and near which sites",
        Arrays.stream(dropsBeyond).sum(),
        Weights.decimal(beyond));
    certificate.report(allowed, errors);
  }
}
